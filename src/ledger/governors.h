// The banks whose majority signs an act.
#pragma once

#include "ledger/act.h"

namespace pledger::ledger {

using GovernorsHash = Digest<struct GovernorsHashTag>;

// In byte order. An entry that is no key still counts towards their number, as a zero key.
std::vector<crypto::SignerKey> governor_keys(const Fields& fields);

GovernorsHash governors_hash(const std::vector<crypto::SignerKey>& keys);
GovernorsHash governors_hash(const Fields& fields);

}  // namespace pledger::ledger
