#include "base/settle.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <optional>

#include "base/descriptor.h"
#include "base/file_errors.h"

namespace pledger {
namespace {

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
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0 && errno == ENOENT) return {};
  if (file.get() < 0) return io_error("sync", path);
  // A file system that can only be read, such as a disc's, has no sync.
  if (settle_on_disk(file.get()) != 0 && errno != EINVAL) return io_error("sync", path);
  return {};
}

Result<> settle_own_file(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (file.get() < 0) return settle_on_disk(path);
  if (settle_on_disk(file.get()) != 0 && errno != EINVAL) return io_error("sync", path);
  return {};
}

}  // namespace pledger
