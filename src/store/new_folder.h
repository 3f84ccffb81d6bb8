// A file whose inode is damaged can be neither opened, renamed nor removed. Its folder can be left.
#pragma once

#include <filesystem>
#include <span>

#include "base/result.h"

namespace pledger::store {

// Nothing has changed.
inline constexpr const char* kFolderKept = "folder_kept";

// Puts a new folder in this one's place, in one step. It has the `sound` files themselves, new
// folders with the files of the `sound` ones, and an empty file for each of the `ruined`, which are
// not touched. All else stays in the old folder, whose new name is returned. `descriptor` holds the
// folder's lock, and is the new one's afterwards. It cannot be done to a mount point.
Result<std::filesystem::path> renew_folder(const std::filesystem::path& folder, int descriptor,
                                           std::span<const std::string> sound,
                                           std::span<const std::string> ruined);

inline constexpr const char* kRenewedFolder = "renewed";

// The same for a folder that must stay where it is, such as a mount point. The new one is
// kRenewedFolder within it, and inner folders stay behind. The caller syncs `folder`, and then
// calls `tidy_up_renewal`. A read-only folder gives kIoError.
Result<> renew_within(const std::filesystem::path& folder, int descriptor,
                      std::span<const std::string> sound, std::span<const std::string> ruined);

// Removes what it can of the drafts that `renew_within` has left in `folder`, and the old names of
// the store's files that are now in `files`. Any other file keeps its name. The caller holds a lock
// that keeps other processes from renewing the folder.
void tidy_up_renewal(const std::filesystem::path& folder, const std::filesystem::path& files);

// Where a folder's files are: itself, unless it has been renewed within.
Result<std::filesystem::path> files_of(const std::filesystem::path& folder);

}  // namespace pledger::store
