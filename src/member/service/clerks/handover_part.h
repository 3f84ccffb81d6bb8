// What a part of the service offers so that its memory can be handed over. See handover.h.
#pragma once

#include <atomic>
#include <map>

#include "base/codec.h"
#include "base/loop.h"

namespace pledger::service {

// Turns this machine's instants into times that another can read, and back.
class Calendar {
 public:
  explicit Calendar(const Loop& loop)
      : epoch_(loop.now() - std::chrono::milliseconds(loop.unix_time_ms())) {}

  int64_t to_unix_ms(Instant at) const { return (at - epoch_) / std::chrono::milliseconds(1); }
  Instant to_instant(int64_t unix_ms) const { return epoch_ + std::chrono::milliseconds(unix_ms); }

 private:
  Instant epoch_;
};

class HandoverPart {
 public:
  using Rows = std::map<Bytes, Bytes>;

  virtual ~HandoverPart() = default;
  virtual Rows rows(const Calendar& calendar) = 0;
  // Rows come in the order of their keys.
  virtual Result<> take_row(ByteView key, ByteView value, const Calendar& calendar) = 0;
  // Whether the rows may have changed since the last call.
  bool take_changed() { return has_changed_.exchange(false); }

 protected:
  void note_change() { has_changed_ = true; }

 private:
  std::atomic<bool> has_changed_ = false;
};

}  // namespace pledger::service
