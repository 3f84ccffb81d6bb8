// A library to preload. While the file that FAILING_READS names exists, every `pread` of a file
// whose path holds that file's text fails with EIO. No byte is harmed.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace {

bool read_fails(int descriptor) {
  const char* rule = std::getenv("FAILING_READS");
  const int file = rule == nullptr ? -1 : ::open(rule, O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  std::array<char, 64> part{};
  const bool has_part = ::read(file, part.data(), part.size() - 1) > 0;
  ::close(file);
  std::array<char, 32> link{};
  std::array<char, 4096> path{};
  return has_part && std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor) > 0 &&
         ::readlink(link.data(), path.data(), path.size() - 1) > 0 &&
         std::strstr(path.data(), part.data()) != nullptr;
}

}  // namespace

extern "C" ssize_t failing_pread(int descriptor, void* out, size_t size, off_t offset) {
  if (!read_fails(descriptor)) return ::syscall(SYS_pread64, descriptor, out, size, offset);
  errno = EIO;
  return -1;
}
