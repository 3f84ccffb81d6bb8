#include "relay/addresses.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/descriptor.h"
#include "net/lookup.h"

namespace pledger::relay {
namespace {

constexpr std::chrono::seconds kBetweenLookUps(5);

// Returns once HAProxy has run the command.
Result<> tell_haproxy(const std::filesystem::path& scratch, const std::string& command) {
  // A socket's path may have only 107 bytes, so it is reached through the open folder.
  const Descriptor folder(::open(scratch.c_str(), O_PATH | O_CLOEXEC));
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

}  // namespace

Result<> refresh_addresses(const Config& config, const LookUp& look_up) {
  for (size_t id = 0; id < config.validators.size(); ++id) {
    const std::optional<std::string> address = look_up(config.validators[id].host);
    if (!address) continue;
    PLEDGER_TRY(
        tell_haproxy(config.scratch, fmt::format("set server feed/validator-{0} addr {1}; "
                                                 "set server call-{0}/validator-{0} addr {1}\n",
                                                 id, *address)));
  }
  return {};
}

Result<> keep_addresses_fresh(const Config& config) {
  const auto is_numeric = [](const net::Address& one) { return net::is_ip_address(one.host); };
  if (std::ranges::all_of(config.validators, is_numeric)) return {};
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return fail("cannot_run", "cannot start the process that looks names up");
  if (child > 0) return {};
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (::getppid() == parent) {
    std::this_thread::sleep_for(kBetweenLookUps);
    refresh_addresses(config, net::look_up);  // If HAProxy is not up yet, the next round tells it.
  }
  std::_Exit(0);
}

}  // namespace pledger::relay
