#include "net/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <random>

namespace pledger::net {

Result<ReservedPorts> ReservedPorts::reserve(unsigned count) {
  // Below the range from which Linux picks the ports of outgoing connections.
  constexpr unsigned kLowest = 16'384;
  constexpr unsigned kEnd = 32'768;
  constexpr int kAttempts = 200;
  std::random_device random;
  for (int attempt = 0; attempt < kAttempts && count < kEnd - kLowest; ++attempt) {
    ReservedPorts ports(static_cast<uint16_t>(kLowest + random() % (kEnd - kLowest - count)));
    bool free = true;
    while (free && ports.sockets_.size() < count) free = ports.hold_next();
    if (free) return ports;
  }
  return fail("no_ports", "there are no " + std::to_string(count) + " free ports in a row");
}

// Binding without SO_REUSEADDR fails if anyone has the port. Setting it afterwards lets a server,
// which sets it too, bind beside this socket, since this one never listens.
bool ReservedPorts::hold_next() {
  sockaddr_in address{};
  address.sin_family = AF_INET;
  address.sin_port = htons(static_cast<uint16_t>(first_ + sockets_.size()));
  const int socket = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (socket < 0) return false;
  sockets_.emplace_back(socket);
  const int on = 1;
  return ::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
         ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0;
}

}  // namespace pledger::net
