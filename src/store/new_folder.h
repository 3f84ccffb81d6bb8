// A file whose inode is damaged can be neither opened, renamed nor removed. Its folder can be.
#pragma once

#include <filesystem>
#include <span>

#include "base/result.h"

namespace pledger::store {

// Nothing has changed, as when the folder is a mount point or holds another folder.
inline constexpr const char* kFolderKept = "folder_kept";

// Puts a new folder in this one's place, in one step. It has the `sound` files themselves, and an
// empty file for each of the `ruined`, which are not touched. They stay in the old folder, whose
// new name is returned. `descriptor` holds the folder's lock, and is the new one's afterwards.
Result<std::filesystem::path> renew_folder(const std::filesystem::path& folder, int descriptor,
                                           std::span<const std::string> sound,
                                           std::span<const std::string> ruined);

}  // namespace pledger::store
