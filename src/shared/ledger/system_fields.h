// Whether this release understands what the ledger's own fields hold.
#pragma once

#include "base/result.h"
#include "ledger/fields.h"

namespace pledger::ledger {

// The code of an error that only a later release can get past.
inline constexpr const char* kNeedsUpgrade = "needs_upgrade";

// Fails if a field that steers the validators has a value that this release cannot read. Their
// readers take such a value for an absent one, so whoever went on would act on the wrong validators
// or the wrong history.
Result<> check_understood(std::span<const FieldChange> changes);

}  // namespace pledger::ledger
