#pragma once

#include <map>

#include "base/loop.h"
#include "service/desk/ticket.h"

namespace pledger::service {

// Calls that wait for a request to become final. Each holds a connection, which bounds them.
class Waiters {
 public:
  explicit Waiters(Loop& loop) : loop_(loop) {}

  // `done` gets the final ticket, or none once `limit` has passed.
  void wait(const RequestKey& key, Duration limit, Callback<std::optional<Ticket>> done);
  void on_final(const Ticket& ticket);

 private:
  Loop& loop_;
  uint64_t next_id_ = 0;
  std::map<std::pair<RequestKey, uint64_t>, Callback<std::optional<Ticket>>> waiting_;
  Lifetime lifetime_;
};

}  // namespace pledger::service
