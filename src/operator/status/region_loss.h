#pragma once

#include "status/survey.h"

namespace pledger::status {

// The voters of the region whose loss would cost most, if that is more than may fail. Validators
// find their regions by their round trips. It is empty if the cluster cannot commit as it is.
std::vector<uint32_t> fatal_region(const Survey& survey);

// A line that warns of it, or nothing.
std::string warning_of_fatal_region(const Survey& survey);

}  // namespace pledger::status
