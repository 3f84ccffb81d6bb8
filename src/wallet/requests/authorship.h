// Whose entries a transaction was made from. Any copy of a wallet may get a request through, and a
// store may be older than the attempt that did. So a transaction's salt holds a digest of its
// entries' clerks and times, which looks random to anyone without the spending key.
#pragma once

#include "ledger/transaction.h"
#include "notes/keys.h"
#include "wallet/requests/record.h"

namespace pledger::wallet {

enum class Authorship : uint8_t {
  own,
  anothers,
  unclear,   // This store lacks some of its requests.
  unstated,  // An earlier release or an earlier key made it.
};

// A fresh salt for a transaction that answers `entries`.
ledger::Salt salt_for(const notes::SpendingKey& key, std::span<const RecordView> entries);

// `entries` has this store's record for each of the transaction's requests, or null.
Authorship authorship_of(const notes::SpendingKey& key, const ledger::Salt& salt,
                         std::span<const RecordView> entries);

}  // namespace pledger::wallet
