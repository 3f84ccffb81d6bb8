// The file that says whose disk this is, and whether it may have forgotten what it promised.
#pragma once

#include "ledger/types.h"
#include "store/file_system.h"

namespace pledger::store {

struct Identity {
  ledger::LedgerId ledger;
  bool blank = true;  // The disk was missing or damaged, and the node is not yet trusted again.
};

// The only way to a fresh disk that is not blank. Fails with `already_initialised` on a folder
// that has an identity or a log.
Result<> init_disk(FileSystem& disk, const ledger::LedgerId& ledger);

// A missing or damaged identity is saved as blank before this returns. Fails with `wrong_ledger`
// or `unknown_version` on a disk that this program must leave alone.
Result<Identity> load_identity(FileSystem& disk, const ledger::LedgerId& ledger);

// Durable and atomic.
// Says so, and makes the disk blank. For an empty log where the rest of the disk shows there was
// one.
Result<> mark_log_lost(FileSystem& disk, const ledger::LedgerId& ledger);

Result<> save_identity(FileSystem& disk, const Identity& identity);

}  // namespace pledger::store
