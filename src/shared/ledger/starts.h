// Each validator's newest start, which the validators write themselves. One that catches up by
// seals needs it to tell a machine that has been replaced from its successor.
#pragma once

#include "base/codec.h"
#include "ledger/validator_change.h"

namespace pledger::ledger {

inline constexpr const char* kStartsField = "starts";  // Items: validators' ids. Values: nonces.

inline FieldKey key_of_start(ValidatorId id) { return {kSystem, kStartsField, encode(id)}; }

}  // namespace pledger::ledger
