// The steps that carry out each measure. Each requires the values that it replaces.
#pragma once

#include "consortium/governance.h"

namespace pledger::consortium {

Result<std::vector<ledger::Step>> steps_of(const PublicView& view, const Measure& measure);

pool::Intake intake_of(const Raise& raise);
Result<std::vector<notes::MemberId>> takers_of(const pool::State& pool, const Raise& raise);

}  // namespace pledger::consortium
