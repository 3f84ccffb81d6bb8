#pragma once

#include "wallet/store/store.h"

namespace pledger::service {

// Moves the imports of release 0.1 to today's tables, in one atomic write. That release dropped the
// rows of a finished import, apart from those that did not commit.
Result<> upgrade_imports(wallet::Store& store);

}  // namespace pledger::service
