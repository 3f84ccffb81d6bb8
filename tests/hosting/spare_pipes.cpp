// Preloaded into a process that will be left with no descriptors. UBSan opens a pipe whenever it
// meets a new type, and calls the object invalid if it cannot. So it gets pipes that were opened
// beforehand. Closing them frees nothing for the program, whose limit is zero.
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>

namespace {

constexpr int kSpares = 400;

std::array<std::array<int, 2>, kSpares> spares;
std::atomic<int> left;

[[gnu::constructor]] void open_spares() {
  while (left < kSpares && ::pipe2(spares[left].data(), O_CLOEXEC) == 0) ++left;
}

}  // namespace

extern "C" int spare_pipe(int* ends) {
  if (::pipe2(ends, 0) == 0) return 0;
  Dl_info caller{};
  if (errno != EMFILE || ::dladdr(__builtin_return_address(0), &caller) == 0 ||
      std::strstr(caller.dli_fname, "/libubsan.") == nullptr) {
    return -1;
  }
  const int spare = --left;
  if (spare < 0) return -1;
  std::ranges::copy(spares[spare], ends);
  return 0;
}
