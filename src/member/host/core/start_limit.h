// How many transactions a host should have in the making at once.
#pragma once

#include <deque>

#include "base/loop.h"

namespace pledger::host {

// Thousands of quiet wallets each start one proof, so no wallet's own pace can hold a host back.
// If they start more than its threads and disk can finish, every step queues until roots go stale.
// So the limit falls while transactions are held up inside the host, and requests wait before their
// proofs instead. That costs nothing, and they then share transactions.
// It never falls below what the host has just shown that it finishes in time. Otherwise thousands
// that began together, as after a takeover, would each cut it for the same delay.
class StartLimit {
 public:
  explicit StartLimit(size_t most) : most_(most), limit_(static_cast<double>(most)) {}

  size_t get() const { return static_cast<size_t>(limit_); }
  // Cores have come or gone. A limit that had not fallen follows at once.
  void set_most(size_t most);
  // A transaction is ready to send. It waited this long for threads and the disk, besides the time
  // of its proof.
  void on_made(Instant now, Duration held_up, size_t in_the_making);

 private:
  std::deque<Instant> made_at_;  // Within the last round.
  size_t most_;
  double limit_;
};

}  // namespace pledger::host
