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

std::optional<std::vector<crypto::SignerKey>> governors_before(std::span<const FieldChange> changes,
                                                               const Detail& detail) {
  const auto noted =
      std::ranges::find(changes, FieldKey{kSystem, kFormerGovernorsField}, &FieldChange::key);
  if (noted != changes.end()) {
    if (const auto former = decode<FormerGovernors>(noted->value.value_or(Bytes{})))
      return former->keys;
  }
  if (!detail.state_before) return std::nullopt;
  Fields fields;
  for (const FieldChange& entry : detail.state_before->fields) {
    if (entry.key.field == kGovernorsField) fields.apply(entry);
  }
  return governor_keys(fields);
}

GovernorsHash governors_hash(const std::vector<crypto::SignerKey>& keys) {
  return crypto::hash<GovernorsHash>("pledger.governors", keys);
}

GovernorsHash governors_hash(const Fields& fields) { return governors_hash(governor_keys(fields)); }

}  // namespace pledger::ledger
