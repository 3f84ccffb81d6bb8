// A member's earlier viewing keys, as the ledger keeps them. The act that gives a member a new key
// carries the viewing key that it replaces, encrypted under the new one. So the newest viewing key
// alone reads the member's whole history, and an earlier one reads nothing later.
#pragma once

#include "notes/frame.h"

namespace pledger::notes {

// In the registry's contract. Item: the encoded Owner of the earlier key. Value: wrap_key.
inline constexpr const char* kEarlierKeysField = "earlier_keys";
inline constexpr size_t kMaxWrappedKeyBytes = 512;

Bytes wrap_key(const ViewingKey& earlier, const ViewingKey& next);

// Those of the keys that the member had before the one with this number, by key number.
std::vector<Bytes> wrapped_keys(const ledger::Fields& fields, MemberId member, KeyNumber number);

// `key` is the one after the last of `wrapped`. Fails with `missing_key`.
Result<EarlierKeys> unwrap_keys(std::span<const Bytes> wrapped, const ViewingKey& key);

// Both steps, with each key checked against the registry. There are none for a stranger's key.
Result<EarlierKeys> earlier_keys_of(const ledger::Fields& fields, const Registry& registry,
                                    const ViewingKey& key);

}  // namespace pledger::notes
