#pragma once

#include "wallet/store/storage.h"

namespace pledger::wallet {

// Rewrites the answers and history that release 0.1 left, a few thousand rows to a write. After a
// crash it goes on at the next call, and once it has finished a call reads one row.
//
// Call it before anything else reads or writes those rows. It changes only their encoding, to one
// that release 0.2 reads too, so each member of a group does it alone and outside the group's log.
Result<> rewrite_old_rows(Storage& storage);

}  // namespace pledger::wallet
