#pragma once

#include "group/disk.h"
#include "notes/keys.h"

namespace pledger::group {

inline constexpr const char* kLogFolder = "group";  // Within the wallet's data.

// The store and the log in a wallet's data folder. Fails with `in_use` while the member runs.
// It refuses a store that has a damaged inode, and names the runbook's step.
Result<std::unique_ptr<Disk>> open_member_disk(const std::filesystem::path& data,
                                               const notes::Seed& seed);

}  // namespace pledger::group
