// One party's line to the network, which all its connections share. The benchmark uses it to give
// each of its wallets a slow line of its own, and to count what that carries.
#pragma once

#include <set>

#include "base/loop.h"

namespace pledger::net {

// The bytes that a TCP socket has received, and those of its own that the peer has acknowledged.
uint64_t bytes_moved_on(int socket);

// Used from one loop.
class Line {
 public:
  // By the kernel's count, with the headers of each packet.
  struct Carried {
    uint64_t received_bytes = 0;
    uint64_t sent_bytes = 0;
  };

  // It limits only what is received. 0 is no limit.
  explicit Line(double mbit = 0) : mbit_(mbit) {}

  Carried carried() const;

  // The rest is for Socket.
  bool is_limited() const { return mbit_ > 0; }
  void add(int socket);
  void remove(int socket);  // Before it is closed.
  // When bytes that were read just now would have come over this line.
  Instant arrival_of(size_t bytes, Instant now);

 private:
  double mbit_;
  Instant free_at_;
  std::set<int> sockets_;
  Carried by_closed_;
};

}  // namespace pledger::net
