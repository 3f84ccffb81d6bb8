// The steps that carry out each measure. Each requires the values that it replaces.
#pragma once

#include "consortium/governance.h"

namespace pledger::consortium {

Result<std::vector<ledger::Step>> steps_of(const PublicView& view, const Measure& measure,
                                           uint64_t act);
// Fails unless every public notice that the measure needs has run out by this time.
Result<> check_notices(const PublicView& view, const Measure& measure, uint64_t unix_time_ms);

pool::Intake intake_of(const Raise& raise);
Result<std::vector<notes::MemberId>> takers_of(const pool::State& pool, const Raise& raise);

}  // namespace pledger::consortium
