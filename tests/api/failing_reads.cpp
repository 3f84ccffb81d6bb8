// A library to preload. While the file that FAILING_READS names exists, every `pread` of a file
// whose path holds that file's text fails with EIO. No byte is harmed. If the text is `inode:NAME`,
// it is each `openat` of that name that fails, as when its inode cannot be read. If it is
// `tail:TEXT`, the first block of each such file can be read, as if it were cached.
// `dropped:TEXT` does harm: the disk has kept only zeros of the last bytes of each such file, as
// a full thin volume may. That shows only once the file's cached pages are dropped.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

namespace {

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

bool read_fails(int descriptor, size_t end) {
  constexpr std::string_view kTail = "tail:";
  Rule rule{};
  if (!read_rule(rule)) return false;
  const bool is_tail = std::string_view(rule.data()).starts_with(kTail);
  if (is_tail && end <= 4096) return false;
  return path_holds(descriptor, &rule[is_tail ? kTail.size() : 0]);
}

}  // namespace

extern "C" ssize_t failing_pread(int descriptor, void* out, size_t size, off_t offset) {
  if (!read_fails(descriptor, offset + size)) {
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

extern "C" int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) noexcept {
  if (advice == POSIX_FADV_DONTNEED && size == 0) show_what_was_dropped(descriptor);
  return ::syscall(SYS_fadvise64, descriptor, offset, size, advice) == 0 ? 0 : errno;
}
