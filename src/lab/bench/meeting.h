// Lets drivers on different machines start together, however long each takes to get ready.
#pragma once

#include <chrono>
#include <functional>

#include "base/loop.h"
#include "net/address.h"
#include "net/identity.h"

namespace pledger::bench {

struct Meeting {
  net::Address place;  // Driver 0 listens on this port.
  net::Identity authority;
  uint32_t drivers = 1;
  Duration patience = std::chrono::minutes(15);
  std::function<Result<>()> check_others = {};  // If set, it is asked during the wait.
};

// Blocks until every driver has called it, and gives all of them the same time, a little ahead.
Result<std::chrono::system_clock::time_point> meet(const Meeting& meeting, uint32_t driver);

}  // namespace pledger::bench
