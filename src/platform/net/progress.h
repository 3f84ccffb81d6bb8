#pragma once

#include "net/http.h"

namespace pledger::net {

// Tells a response that is slow from one that has stopped, whether or not it had begun.
class Progress {
 public:
  explicit Progress(Instant sent_at) : moved_at_(sent_at) {}

  // When more was last seen to have come, or else when the request was sent.
  Instant moved_at(const RequestControl& control, Instant now) {
    if (std::exchange(seen_bytes_, control.received_bytes) != control.received_bytes)
      moved_at_ = now;
    return moved_at_;
  }

 private:
  size_t seen_bytes_ = 0;
  Instant moved_at_;
};

}  // namespace pledger::net
