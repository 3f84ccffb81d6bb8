// A library to preload. While the file that FAILING_READS names exists, every `pread` of a file
// whose path holds that file's text fails with EIO. No byte is harmed. If the text is `inode:NAME`,
// it is each `openat` of that name that fails, as when its inode cannot be read. If it is
// `tail:TEXT`, the first block of each such file can be read, as if it were cached.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

namespace {

using Rule = std::array<char, 64>;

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

bool read_fails(int descriptor, size_t end) {
  constexpr std::string_view kTail = "tail:";
  Rule rule{};
  if (!read_rule(rule)) return false;
  const bool is_tail = std::string_view(rule.data()).starts_with(kTail);
  if (is_tail && end <= 4096) return false;
  std::array<char, 32> link{};
  std::array<char, 4096> path{};
  return std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor) > 0 &&
         ::readlink(link.data(), path.data(), path.size() - 1) > 0 &&
         std::strstr(path.data(), &rule[is_tail ? kTail.size() : 0]) != nullptr;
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
