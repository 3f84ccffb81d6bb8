// When validators' word on a thing is enough, where no certificate can prove it.
#pragma once

#include <set>

#include "ledger/validator_set.h"

namespace pledger::protocol {

// Whether these are of two operators. Two validators of an operator with a majority of the voters
// are enough too, since it could certify anything, and so is a ledger's only voter.
bool has_second_word(const ledger::ValidatorSet& set, const std::set<ledger::ValidatorId>& ids);

}  // namespace pledger::protocol
