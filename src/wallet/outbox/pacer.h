// When the next proof may start.
#pragma once

#include "wallet/link/client.h"
#include "wallet/outbox/proving.h"

namespace pledger::wallet {

// Proofs start evenly spaced, so that a core comes free for each start, and a request waits for
// one gap at most. Each takes the requests that have gathered since the last. When the ledger is
// busy the gap widens, and transactions get fuller.
class Pacer {
 public:
  Pacer(const Proving& proving, const Client& client) : proving_(proving), client_(client) {}

  // Zero if a proof may start now. None if it must wait for another proof to end.
  std::optional<Duration> wait(Instant now) const {
    if (running_ >= proving_.slots()) return std::nullopt;
    // A proof names a root that soon expires, so it starts only if the link will soon carry it.
    if (running_ >= client_.room()) return kLookForRoom;
    return last_start_ ? std::max(*last_start_ + gap() - now, Duration{}) : Duration{};
  }

  // Returns how many are now running.
  size_t on_start(Instant now) {
    last_start_ = now;
    return ++running_;
  }
  void on_end() { --running_; }

 private:
  static constexpr Duration kLookForRoom = std::chrono::milliseconds(20);

  Duration gap() const {
    const size_t at_once = std::min(proving_.slots(), client_.limit());
    return proving_.proof_time() / static_cast<int64_t>(at_once);
  }

  const Proving& proving_;
  const Client& client_;
  std::optional<Instant> last_start_;
  size_t running_ = 0;
};

}  // namespace pledger::wallet
