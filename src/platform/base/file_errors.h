// What went wrong with a file, and what its operator should do about it.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace pledger {

// From `errno`. The action is a verb, such as "read".
tl::unexpected<Error> io_error(std::string_view action, const std::filesystem::path& path);
// For a file that read otherwise from the disk than it was written.
Error dropped_write(const std::filesystem::path& path);

// The words for an `errno` of a file, with the runbook's step if the fault is the file system's.
std::string explain_file_error(int number);
// Such a file can be neither opened, renamed nor removed.
bool has_damaged_inode(const std::filesystem::path& path);
// Fails, with advice, only if the file's inode is damaged or cannot be read.
Result<> check_inode(const std::filesystem::path& path);

}  // namespace pledger
