#include "base/files.h"

#include <absl/hash/hash.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <cstdio>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

namespace pledger {
namespace {

constexpr size_t kPartBytes = 1 << 16;
constexpr size_t kMostUnsyncedBytes = 4 << 20;

struct CloseFile {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, CloseFile>;

tl::unexpected<Error> io_error(std::string_view action, const std::filesystem::path& path) {
  return fail("io",
              fmt::format("cannot {} {}: {}", action, path.string(), explain_file_error(errno)));
}

int error_of_inode(const std::filesystem::path& path) {
  struct stat status{};
  return ::fstatat(AT_FDCWD, path.c_str(), &status, 0) == 0 ? 0 : errno;
}

// The link /dev/stdout leads to a plain file while the output is redirected.
bool is_stream(const std::filesystem::path& path) {
  std::error_code unknown;
  return std::filesystem::is_other(path, unknown) ||
         std::filesystem::read_symlink(path, unknown).parent_path() == "/proc/self/fd";
}

struct WrittenPart {
  size_t size;
  size_t hash;
};
using WrittenParts = std::vector<WrittenPart>;

Result<WrittenParts> write_parts(const std::filesystem::path& path, File file,
                                 const NextPart& next) {
  WrittenParts written;
  for (size_t unsynced = 0;;) {
    const Result<ByteView> part = next();
    PLEDGER_TRY(part);
    if (part->empty() || unsynced >= kMostUnsyncedBytes) {
      if (std::fflush(file.get()) != 0 || ::fsync(::fileno(file.get())) != 0) {
        return io_error("write", path);
      }
      unsynced = 0;
    }
    if (part->empty()) return written;
    if (std::fwrite(part->data(), part->size(), 1, file.get()) != 1) return io_error("write", path);
    unsynced += part->size();
    written.push_back({part->size(), absl::HashOf(as_text(*part))});
  }
}

// A thin volume that fills may drop part of a write, and still report that it was synced.
Result<> read_back(const std::filesystem::path& path, const std::string& draft,
                   const WrittenParts& written) {
  const File file(std::fopen(draft.c_str(), "rbe"));
  if (!file || settle_on_disk(::fileno(file.get())) != 0) return io_error("read back", path);
  Bytes found;
  for (const WrittenPart& part : written) {
    found.resize(part.size);
    const size_t size = std::fread(found.data(), 1, found.size(), file.get());
    if (std::ferror(file.get()) != 0) return io_error("read back", path);
    if (size != part.size || absl::HashOf(as_text(found)) != part.hash) {
      return fail(dropped_write(path));
    }
  }
  return {};
}

// The first extent that holds a byte at or past `offset`.
std::optional<fiemap_extent> next_extent(int descriptor, uint64_t offset) {
  alignas(fiemap) std::array<uint8_t, sizeof(fiemap) + sizeof(fiemap_extent)> room{};
  auto* map = reinterpret_cast<fiemap*>(room.data());
  map->fm_start = offset;
  map->fm_length = FIEMAP_MAX_OFFSET;
  map->fm_extent_count = 1;
  if (::ioctl(descriptor, FS_IOC_FIEMAP, map) != 0 || map->fm_mapped_extents == 0) return {};
  return map->fm_extents[0];
}

bool is_writable_on_ext4(int descriptor) {
  struct statfs system{};
  return (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR &&
         ::fstatfs(descriptor, &system) == 0 && system.f_type == EXT4_SUPER_MAGIC;
}

// After a failed sync, ext4 may go on listing blocks as waiting for a place on the disk, though it
// will never write them. Once their pages are dropped, reads of them fail until the next mount,
// which shows holes. This makes the same holes. Call it just after a sync that succeeded, when no
// block can rightly be waiting. Whatever it cannot clear stays a read error.
void clear_stranded_blocks(int descriptor) {
  if (!is_writable_on_ext4(descriptor)) return;
  for (uint64_t done = 0; const auto extent = next_extent(descriptor, done);) {
    const uint64_t start = extent->fe_logical;
    if (start + extent->fe_length <= done) return;
    done = start + extent->fe_length;
    if ((extent->fe_flags & FIEMAP_EXTENT_DELALLOC) == 0) continue;
    if (uint8_t byte = 0; ::pread(descriptor, &byte, 1, start) < 0 && errno == EIO) {
      ::fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, extent->fe_length);
    }
  }
}

}  // namespace

// A new folder is only as durable as its entry in the folder above.
Result<> make_folders(const std::filesystem::path& folder) {
  std::error_code reported_by_open;
  if (std::filesystem::exists(folder, reported_by_open) || !folder.has_relative_path()) return {};
  PLEDGER_TRY(make_folders(folder.parent_path()));
  if (!std::filesystem::create_directory(folder, reported_by_open)) return {};
  return sync_folder_of(folder);
}

Result<Bytes> read_file(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "rbe"));
  if (!file) return io_error("read", path);
  Bytes content;
  std::array<uint8_t, kPartBytes> chunk{};
  while (const size_t size = std::fread(chunk.data(), 1, chunk.size(), file.get())) {
    content.insert(content.end(), chunk.begin(), chunk.begin() + size);
  }
  if (std::ferror(file.get()) != 0) return io_error("read", path);
  return content;
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  const Result<Bytes> content = read_file(path);
  PLEDGER_TRY(content);
  const std::string_view text = as_text(*content);
  if (text.find('\0') != std::string_view::npos) {
    return fail("not_text", path.string() + " is not UTF-8 text: save it again in that encoding");
  }
  return std::string(text.substr(text.starts_with(kUtf8Mark) ? kUtf8Mark.size() : 0));
}

Result<> write_file(const std::filesystem::path& path, ByteView content, Access access) {
  return write_file_in_parts(path, [&] { return std::exchange(content, {}); }, access);
}

Result<> write_file_in_parts(const std::filesystem::path& path, const NextPart& next,
                             Access access) {
  if (is_stream(path)) {
    return fail("io", path.string() + " is a device or a pipe, so give the name of a file");
  }
  PLEDGER_TRY(make_folders(std::filesystem::absolute(path).parent_path()));
  const auto draft = path.string() + ".draft";
  ::unlink(draft.c_str());  // A leftover would keep its old permissions.
  const int mode = access == Access::owner_only ? 0600 : 0644;
  const int descriptor = ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) return io_error("write", path);
  File file(::fdopen(descriptor, "wb"));
  if (!file) return io_error("write", path);
  Result<> written =
      write_parts(path, std::move(file), next)
          .and_then([&](const WrittenParts& parts) { return read_back(path, draft, parts); })
          .and_then([&] { return rename_durably(draft, path); });
  if (!written) ::unlink(draft.c_str());  // It may be what fills the disk.
  return written;
}

Result<> copy_large_file(const std::filesystem::path& from, const std::filesystem::path& to,
                         Access access, const std::function<bool()>& should_stop) {
  const File file(std::fopen(from.c_str(), "rbe"));
  if (!file) return io_error("read", from);
  Bytes part(kPartBytes);
  const auto next = [&]() -> Result<ByteView> {
    if (should_stop()) return fail("stopped", "the copy of " + from.string() + " was stopped");
    const size_t size = std::fread(part.data(), 1, part.size(), file.get());
    if (std::ferror(file.get()) != 0) return io_error("read", from);
    return ByteView(part).first(size);
  };
  return write_file_in_parts(to, next, access);
}

Result<> rename_durably(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return io_error("write", to);
  return sync_folder_of(to);
}

int settle_on_disk(int descriptor) {
  // Only clean pages can be dropped. A failure here is of writes that nobody was told of.
  const bool is_synced = ::fdatasync(descriptor) == 0;
  if (const int error = ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED); error != 0) {
    errno = error;
    return -1;
  }
  if (!is_synced && ::fdatasync(descriptor) != 0) return -1;
  clear_stranded_blocks(descriptor);
  return 0;
}

Result<> settle_on_disk(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "rbe"));
  if (!file && errno == ENOENT) return {};
  if (!file) return io_error("sync", path);
  // A file system that can only be read, such as a disc's, has no sync.
  if (settle_on_disk(::fileno(file.get())) != 0 && errno != EINVAL) return io_error("sync", path);
  return {};
}

Result<> settle_own_file(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "r+be"));
  if (!file) return settle_on_disk(path);
  if (settle_on_disk(::fileno(file.get())) != 0 && errno != EINVAL) return io_error("sync", path);
  return {};
}

Error dropped_write(const std::filesystem::path& path) {
  return {"io", fmt::format("cannot write {}: its disk did not keep what was written. If that is a "
                            "thin volume, give its pool room",
                            path.string())};
}

bool is_corruption(int number) { return number == EUCLEAN || number == EBADMSG; }

std::string explain_file_error(int number) {
  constexpr const char* kStep = "run fsck, as \"A damaged file system\" in the runbook says";
  if (is_corruption(number)) return fmt::format("its file system is damaged, so {}", kStep);
  std::string words = std::generic_category().message(number);
  if (number == EROFS) return fmt::format("{}. If it turned so by itself, {}", words, kStep);
  if (number == EIO) return fmt::format("{}. If that lasts, {}", words, kStep);
  return words;
}

bool has_damaged_inode(const std::filesystem::path& path) {
  return is_corruption(error_of_inode(path));
}

Result<> check_inode(const std::filesystem::path& path) {
  const int number = error_of_inode(path);
  if (!is_corruption(number) && number != EIO) return {};
  return fail("storage", fmt::format("cannot read the inode of {}: {}", path.string(),
                                     explain_file_error(number)));
}

Result<> sync_folder_of(const std::filesystem::path& path) {
  const auto folder = std::filesystem::absolute(path).parent_path();
  const File parent(std::fopen(folder.c_str(), "re"));
  if (!parent || ::fsync(::fileno(parent.get())) != 0) return io_error("sync", folder);
  return {};
}

}  // namespace pledger
