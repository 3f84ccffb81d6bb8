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

// Where a step that makes several files first writes the one that completes them, which it renames
// at its end. If that draft is there, the other files are an interrupted run's.
std::filesystem::path unfinished(std::filesystem::path last);

// Makes it durable that a file or folder is at `path`, or that it is gone.
Result<> sync_folder_of(const std::filesystem::path& path);

}  // namespace pledger
