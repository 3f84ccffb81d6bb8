#include "ledger/governors.h"

#include "base/codec.h"
#include "crypto/hash.h"

namespace pledger::ledger {

std::vector<crypto::SignerKey> governor_keys(const Fields& fields) {
  std::vector<crypto::SignerKey> keys;
  for (const FieldChange& entry : fields.entries(kSystem, kGovernorsField)) {
    const auto key = decode<crypto::SignerKey>(entry.key.item.value_or(Bytes{}));
    keys.push_back(key.value_or(crypto::SignerKey{}));
  }
  return keys;
}

GovernorsHash governors_hash(const std::vector<crypto::SignerKey>& keys) {
  return crypto::hash<GovernorsHash>("pledger.governors", keys);
}

GovernorsHash governors_hash(const Fields& fields) { return governors_hash(governor_keys(fields)); }

}  // namespace pledger::ledger
