#include "relay/addresses.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/descriptor.h"
#include "net/lookup.h"

namespace pledger::relay {

Result<> tell_haproxy(const Config& config, std::string command) {
  command += '\n';
  // A socket's path may have only 107 bytes, so it is reached through the open folder.
  const Descriptor folder(::open(config.scratch.c_str(), O_PATH | O_CLOEXEC));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", folder.get(), kAdminSocket);
  const Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      ::send(socket.get(), command.data(), command.size(), MSG_NOSIGNAL) != std::ssize(command)) {
    return fail("unreachable", "HAProxy does not take commands");
  }
  std::array<char, 512> reply{};
  while (::read(socket.get(), reply.data(), reply.size()) > 0) {
  }
  return {};
}

Result<> refresh_addresses(const Config& config, const LookUp& look_up) {
  for (size_t id = 0; id < config.validators.size(); ++id) {
    if (net::is_ip_address(config.validators[id].host)) continue;
    const std::optional<std::string> address = look_up(config.validators[id].host);
    if (!address) continue;
    PLEDGER_TRY(tell_haproxy(config, fmt::format("set server feed/validator-{0} addr {1}; "
                                                 "set server call-{0}/validator-{0} addr {1}",
                                                 id, *address)));
  }
  return {};
}

}  // namespace pledger::relay
