// A library to preload. While the file that FAILING_READS names exists, every `pread` of a file
// whose path holds that file's text fails with EIO. No byte is harmed. If the text is `inode:NAME`,
// it is each `openat` of that name that fails, as when its inode cannot be read. If it is
// `tail:TEXT`, the first block of each such file can be read, as if it were cached.
// `dropped:TEXT` does harm: the disk has kept only zeros of the last bytes of each such file, as
// a full thin volume may. That shows only once the file's cached pages are dropped.
// Three more rules make each such file seem to lie on ext4, and concern only its blocks that a test
// has filled with 0xEE. With `stranded:TEXT` those have no place on the disk and cannot be read, as
// after a failed sync. With `placeless:TEXT` they can be read, and `bad:TEXT` gives them a place.
#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

namespace {

constexpr size_t kBlockBytes = 4096;

using Rule = std::array<char, 64>;
using Link = std::array<char, 32>;

bool read_rule(Rule& text) {
  const char* rule = std::getenv("FAILING_READS");
  const int file = rule == nullptr ? -1 : ::open(rule, O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  const bool has_text = ::read(file, text.data(), text.size() - 1) > 0;
  ::close(file);
  return has_text;
}

bool open_fails(const char* name) {
  constexpr std::string_view kInode = "inode:";
  Rule rule{};
  return read_rule(rule) && std::string_view(rule.data()).starts_with(kInode) &&
         std::strcmp(&rule[kInode.size()], name) == 0;
}

Link link_to(int descriptor) {
  Link link{};
  (void)std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor);
  return link;
}

bool path_holds(int descriptor, const char* text) {
  std::array<char, 4096> path{};
  return ::readlink(link_to(descriptor).data(), path.data(), path.size() - 1) > 0 &&
         std::strstr(path.data(), text) != nullptr;
}

void show_what_was_dropped(int descriptor) {
  constexpr std::string_view kDropped = "dropped:";
  constexpr std::array<char, 32> kZeros{};
  Rule rule{};
  if (!read_rule(rule) || !std::string_view(rule.data()).starts_with(kDropped) ||
      !path_holds(descriptor, &rule[kDropped.size()])) {
    return;
  }
  const int file = ::open(link_to(descriptor).data(), O_WRONLY | O_CLOEXEC);
  const off_t size = ::lseek(file, 0, SEEK_END);
  const off_t lost = std::min<off_t>(size, kZeros.size());
  if (size < 0 || ::pwrite(file, kZeros.data(), lost, size - lost) != lost) std::abort();
  ::close(file);
}

bool has_rule(int descriptor, std::string_view kind) {
  Rule rule{};
  return read_rule(rule) && std::string_view(rule.data()).starts_with(kind) &&
         path_holds(descriptor, &rule[kind.size()]);
}

bool has_rule_for_blocks(int descriptor) {
  return has_rule(descriptor, "stranded:") || has_rule(descriptor, "placeless:") ||
         has_rule(descriptor, "bad:");
}

bool is_filled(int descriptor, size_t block) {
  alignas(kBlockBytes) std::array<uint8_t, kBlockBytes> bytes{};
  return ::syscall(SYS_pread64, descriptor, bytes.data(), bytes.size(), block * kBlockBytes) > 0 &&
         std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0xEE; });
}

// Each block is an extent of its own.
void map_blocks(int descriptor, fiemap& map) {
  const bool is_bad = has_rule(descriptor, "bad:");
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) std::abort();
  map.fm_mapped_extents = 0;
  for (size_t block = map.fm_start / kBlockBytes;
       block * kBlockBytes < size_t(status.st_size) && map.fm_mapped_extents < map.fm_extent_count;
       ++block) {
    fiemap_extent& extent = map.fm_extents[map.fm_mapped_extents++] = {};
    extent.fe_logical = block * kBlockBytes;
    extent.fe_length = kBlockBytes;
    if (!is_bad && is_filled(descriptor, block)) {
      extent.fe_flags = FIEMAP_EXTENT_DELALLOC | FIEMAP_EXTENT_UNKNOWN;
    }
  }
}

bool read_fails(int descriptor, size_t offset, size_t end) {
  constexpr std::string_view kTail = "tail:";
  Rule rule{};
  if (!read_rule(rule)) return false;
  if (has_rule(descriptor, "stranded:") || has_rule(descriptor, "bad:")) {
    for (size_t block = offset / kBlockBytes; block * kBlockBytes < end; ++block) {
      if (is_filled(descriptor, block)) return true;
    }
  }
  const bool is_tail = std::string_view(rule.data()).starts_with(kTail);
  if (is_tail && end <= kBlockBytes) return false;
  return path_holds(descriptor, &rule[is_tail ? kTail.size() : 0]);
}

}  // namespace

extern "C" ssize_t failing_pread(int descriptor, void* out, size_t size, off_t offset) {
  if (!read_fails(descriptor, offset, offset + size)) {
    return ::syscall(SYS_pread64, descriptor, out, size, offset);
  }
  errno = EIO;
  return -1;
}

extern "C" int failing_openat(int folder, const char* name, int flags, mode_t mode) {
  if (!open_fails(name)) return static_cast<int>(::syscall(SYS_openat, folder, name, flags, mode));
  errno = EIO;
  return -1;
}

extern "C" int failing_fstatfs(int descriptor, struct statfs* out) {
  if (::syscall(SYS_fstatfs, descriptor, out) != 0) return -1;
  if (has_rule_for_blocks(descriptor)) out->f_type = EXT4_SUPER_MAGIC;
  return 0;
}

extern "C" int failing_ioctl(int descriptor, uint64_t request, void* argument) {
  if (request != FS_IOC_FIEMAP || !has_rule_for_blocks(descriptor)) {
    return static_cast<int>(::syscall(SYS_ioctl, descriptor, request, argument));
  }
  map_blocks(descriptor, *static_cast<fiemap*>(argument));
  return 0;
}

extern "C" int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) noexcept {
  if (advice == POSIX_FADV_DONTNEED && size == 0) show_what_was_dropped(descriptor);
  return ::syscall(SYS_fadvise64, descriptor, offset, size, advice) == 0 ? 0 : errno;
}
