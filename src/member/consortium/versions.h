// Each thing that acts change has a version, which every act that changes it raises. A proposal
// names the version that it was made for. So it is voided by an act about the same thing, for good,
// and by no other. Lists of exporters are the exception: they do not void each other.
//
// A measure must count as changing all that its steps are worked out from. An act that commits can
// then always be made again from the seal before, however many others share its seal.
#pragma once

#include "consortium/proposal.h"

namespace pledger::consortium {

// For a measure that changes several things, the sum of their versions, which also only rises.
uint64_t version_of(const ledger::Fields& fields, const Measure& measure);
bool changes_members(const Measure& measure);
// Whether it stays open when exporters are admitted. Its act changes, and must be signed again.
bool outlasts_admissions(const ledger::Fields& fields, const Measure& measure);
// Requires the present versions, and raises them.
ledger::Script raise_versions(const ledger::Fields& fields, const Measure& measure);

}  // namespace pledger::consortium
