#pragma once

#include <filesystem>
#include <functional>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger {

inline constexpr std::string_view kUtf8Mark = "\uFEFF";

enum class Access { owner_only, everyone };

Result<Bytes> read_file(const std::filesystem::path& path);
// Without the byte-order mark that Windows puts first. A file in UTF-16 is refused.
Result<std::string> read_text_file(const std::filesystem::path& path);

// Makes a folder and those above it, durably. Its path must be absolute.
Result<> make_folders(const std::filesystem::path& folder);

// Replaces the file whole or not at all, durably, making its folder if need be. The content is
// read back from the disk before it takes the name. A device or a pipe is refused.
Result<> write_file(const std::filesystem::path& path, ByteView content,
                    Access access = Access::everyone);

// For a file that may be too large to hold in memory. Gives its next part, which stays valid until
// the next call. An empty one ends the file.
using NextPart = std::function<Result<ByteView>()>;

// As `write_file`. It syncs as it goes, so that another program's sync never waits for all of it.
Result<> write_file_in_parts(const std::filesystem::path& path, const NextPart& next,
                             Access access);

// The same for a copy of `from`. It fails with `stopped` once `should_stop` says so.
Result<> copy_large_file(const std::filesystem::path& from, const std::filesystem::path& to,
                         Access access, const std::function<bool()>& should_stop);

// Renames a file or folder within its folder, durably.
Result<> rename_durably(const std::filesystem::path& from, const std::filesystem::path& to);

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
// For a file that read otherwise from the disk than it was written.
Error dropped_write(const std::filesystem::path& path);

// Whether this `errno` is how Linux says that a file system's own records are wrong, or fail their
// checksum. `EIO` is not, since it may pass.
bool is_corruption(int number);
// The words for an `errno` of a file, with the runbook's step if the fault is the file system's.
std::string explain_file_error(int number);
// Such a file can be neither opened, renamed nor removed.
bool has_damaged_inode(const std::filesystem::path& path);
// Fails, with advice, only if the file's inode is damaged or cannot be read.
Result<> check_inode(const std::filesystem::path& path);

// Makes it durable that a file or folder is at `path`, or that it is gone.
Result<> sync_folder_of(const std::filesystem::path& path);

}  // namespace pledger
