// Shares a server's connections, and its memory for unfinished requests, among clients' addresses.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/loop.h"

namespace pledger::net {

// An address may hold no more of either than is still free. So one address gets half, each of two
// gets a third, and there is always room for a newcomer. Any thread may use it. Own it through a
// shared_ptr.
class Occupancy : public std::enable_shared_from_this<Occupancy> {
 public:
  class Seat;

  Occupancy(size_t most_connections, size_t most_bytes)
      : most_connections_(most_connections), most_bytes_(most_bytes) {}

  // If the address has no room, its oldest connection that has made no request gives way. With no
  // such connection, the result is null. `evict` closes this one when its turn comes, and must not
  // call back.
  std::unique_ptr<Seat> admit(const std::string& address, Task evict);

 private:
  struct Share {
    size_t seats = 0;  // Evicted ones too, until they have closed.
    size_t connections = 0;
    size_t bytes = 0;
    std::list<Seat*> silent;  // Oldest first.
  };
  using Shares = std::map<std::string, Share>;

  const size_t most_connections_;
  const size_t most_bytes_;
  std::mutex mutex_;
  Shares shares_;
  size_t connections_ = 0;
  size_t bytes_ = 0;
};

// One connection's part.
class Occupancy::Seat {
 public:
  Seat(const Seat&) = delete;
  Seat& operator=(const Seat&) = delete;
  ~Seat();

  // Call it once the connection has made a request. It is then no longer closed to make room.
  void keep();
  // Changes one request's bytes from `before` to `after`. False if they grew past the share.
  bool resize(size_t before, size_t after);

 private:
  friend class Occupancy;

  Seat(Occupancy& owner, Shares::iterator share, Task evict);
  void leave_silent();
  void vacate();

  const std::shared_ptr<Occupancy> owner_;
  const Shares::iterator share_;
  Task evict_;
  std::optional<std::list<Seat*>::iterator> among_silent_;
  bool is_vacated_ = false;
};

}  // namespace pledger::net
