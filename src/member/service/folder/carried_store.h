// A member's new key takes over the store of the key before it, so that the new wallet need not
// read the ledger from the member's admission. See journal/a-new-key-keeps-the-store.md.
#pragma once

#include <filesystem>

#include "notes/keys.h"

namespace pledger::service {

struct OldStore {
  std::filesystem::path place;  // The data folder of a stopped wallet, a backup, or its wallet.db.
  notes::Seed seed;
};

// Replaces the store in `data`, which must not have caught up yet. The new one has all that the old
// one had read from the ledger, and its audit trail. It has nothing that the old seed's holder
// could have left to act later: no clerk, unanswered request, file or standing vote. So it needs an
// administrator next. The old store keeps its contents, and a call that is cut short changes
// nothing.
Result<> carry_store(const OldStore& old, const std::filesystem::path& data,
                     const notes::Seed& seed);

}  // namespace pledger::service
