// Whose entries a transaction was made from. Any copy of a wallet may get a request through, and a
// store may be older than the attempt that did. So a transaction's salt holds a digest of its
// entries' clerks and times, and says which store made it and at which seal. It looks random to
// anyone without the spending key.
#pragma once

#include "ledger/transaction.h"
#include "notes/keys.h"
#include "wallet/requests/record.h"

namespace pledger::wallet {

// A store chooses its own at random, and a new one when it is restored.
using StoreId = uint32_t;

enum class Authorship : uint8_t {
  own,
  anothers,
  unclear,   // This store lacks some of its requests, or another made it from equal entries.
  unstated,  // An earlier release or an earlier key made it.
};

struct Origin {
  Authorship authorship{};
  // The seal whose root it names. If the salt does not say, the oldest that it can have named.
  ledger::SealNumber root = 0;
  // This very store made it, from entries that it no longer has, or that still await approval.
  // Entries and decisions are durable before they are sent, so no crash or takeover leads to that.
  bool is_forgotten = false;
};

// Two salts are equal by chance only if their nonces and entries are.
using SaltNonce = std::array<uint8_t, 5>;

// A fresh salt for a transaction that answers `entries`, and names the root of this seal. It starts
// with the nonce, which must be fresh too, and is drawn if there is none.
ledger::Salt salt_for(const notes::SpendingKey& key, StoreId store, ledger::SealNumber root,
                      std::span<const RecordView> entries, std::optional<SaltNonce> given = {});

// For a transaction in `seal`. `entries` has this store's record for each of its requests, or null.
// `restored_ms` is when a restore gave the store its id, or zero.
Origin origin_of(const notes::SpendingKey& key, StoreId store, uint64_t restored_ms,
                 const ledger::Salt& salt, ledger::SealNumber seal,
                 std::span<const RecordView> entries);

}  // namespace pledger::wallet
