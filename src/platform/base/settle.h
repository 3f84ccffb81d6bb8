// Making a file show only what its disk really has.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace pledger {

// Makes an open file read as it would after a reboot, with all that it then shows durable. Call it
// before building on a file that was written in place. Linux reports a failed sync once, and keeps
// the pages as if they had been written. On ext4 even writing them again does not save them.
// Blocks that ext4 never wrote may fail to read unless the descriptor is open for writing too, and
// then nobody else may write the file during the call. It returns 0, or -1 with `errno` set.
int settle_on_disk(int descriptor);
// The same by name, if there is such a file. Both end this process's POSIX locks on it. The first
// opens it only for reading, and the second for writing too.
Result<> settle_on_disk(const std::filesystem::path& path);
Result<> settle_own_file(const std::filesystem::path& path);

}  // namespace pledger
