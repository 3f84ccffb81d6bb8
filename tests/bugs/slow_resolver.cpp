// A library to preload. A name such as `127.0.0.1.slow.test` spells its address, and each lookup
// takes five seconds, as when the first name server is down.
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <string>
#include <string_view>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** found) {
  static const auto kUsual =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  constexpr std::string_view kZone = ".slow.test";
  const std::string_view name = host == nullptr ? "" : host;
  if (!name.ends_with(kZone)) return kUsual(host, port, hints, found);
  sleep(5);
  return kUsual(std::string(name.substr(0, name.size() - kZone.size())).c_str(), port, hints,
                found);
}
