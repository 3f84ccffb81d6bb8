#pragma once

#include "sheets/profile.h"
#include "wallet/store/store.h"

namespace pledger::service {

// Moves the imports of release 0.1 to today's tables, in one atomic write. That release dropped the
// rows of a finished import, apart from those that did not commit.
Result<> upgrade_imports(wallet::Store& store);

// What releases up to 0.4 knew of the party's files. It is saved anew with the first profile.
Result<std::vector<sheets::Profile>> read_old_layouts(const wallet::Store& store);

}  // namespace pledger::service
