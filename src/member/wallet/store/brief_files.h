// Lets a process have more stores open than it may have files.
#pragma once

#include <sqlite3.h>

namespace pledger::wallet::sql {

// A VFS that has a file open only during a call, or from a write until a sync covers it. So a
// failed write is still reported to the descriptor that made it. A file that has been removed or
// replaced meanwhile fails every call. It takes no locks, and offers no shared memory.
sqlite3_vfs* brief_files();

}  // namespace pledger::wallet::sql
