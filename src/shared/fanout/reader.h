#pragma once

#include <functional>

#include "net/http.h"

namespace pledger::fanout {

// Somebody who waits for a reply.
struct Reader {
  Callback<net::HttpReply> respond;
  std::function<bool()> is_waiting = nullptr;  // Null if the server cannot tell.
  const void* sender = nullptr;                // Equal for readers that one thread serves.
  uint64_t name = 0;                           // Equal for the requests of one wallet.

  bool has_left() const { return is_waiting && !is_waiting(); }
};

}  // namespace pledger::fanout
