// The banks whose majority signs an act.
#pragma once

#include "ledger/seal.h"

namespace pledger::ledger {

using GovernorsHash = Digest<struct GovernorsHashTag>;

// In byte order. An entry that is no key still counts towards their number, as a zero key.
std::vector<crypto::SignerKey> governor_keys(const Fields& fields);

// From format 3, a seal that changes the governors writes this field of kSystem.
inline constexpr const char* kFormerGovernorsField = "former_governors";
struct FormerGovernors {
  SealNumber through = 0;
  std::vector<crypto::SignerKey> keys;
};

// Those before a seal, if it names them. From format 2, every seal that changes them does.
std::optional<std::vector<crypto::SignerKey>> governors_before(std::span<const FieldChange> changes,
                                                               const Detail& detail);

GovernorsHash governors_hash(const std::vector<crypto::SignerKey>& keys);
GovernorsHash governors_hash(const Fields& fields);

}  // namespace pledger::ledger
