// When the next proof may start.
#pragma once

#include "wallet/link/client.h"
#include "wallet/outbox/gathering.h"
#include "wallet/outbox/proving.h"

namespace pledger::wallet {

// Proofs start evenly spaced, so that a core comes free for each start, and a request waits for
// one gap at most. Each takes the requests that have gathered since the last. When the ledger is
// busy the gap widens, and transactions get fuller. After a full one, only cores set the gap.
class Pacer {
 public:
  Pacer(const Proving& proving, const Client& client) : proving_(proving), client_(client) {}

  // Zero if a proof may start now. None if it must wait for another proof to end. Requests that a
  // wallet resumes at its start are late already, so full transactions of those are not spaced.
  std::optional<Duration> wait(Instant now, bool is_resuming) const {
    if (running_ >= proving_.slots()) return std::nullopt;
    // A proof names a root that soon expires, so it starts only if the link will soon carry it.
    if (running_ >= client_.room()) return kLookForRoom;
    if (is_resuming && was_full_) return Duration{};
    return last_start_ ? std::max(*last_start_ + gap(now) - now, Duration{}) : Duration{};
  }

  // Returns how many are now running.
  size_t on_start(Instant now, bool is_full) {
    was_full_ = is_full;
    last_start_ = now;
    return ++running_;
  }
  void on_end() { --running_; }
  // A transaction committed, `wait` after it was sent.
  void on_commit(Instant now, Duration wait) { gathering_.on_commit(now, wait); }
  bool is_ledger_busy(Instant now) const {
    return client_.limit() < proving_.slots() || gathering_.is_ledger_busy(now);
  }

 private:
  static constexpr Duration kLookForRoom = std::chrono::milliseconds(20);

  Duration gap(Instant now) const {
    const size_t at_once = std::min(proving_.slots(), client_.limit());
    const Duration for_cores = proving_.proof_time() / static_cast<int64_t>(at_once);
    return was_full_ ? for_cores : std::max(for_cores, gathering_.time(now, proving_.proof_time()));
  }

  const Proving& proving_;
  const Client& client_;
  std::optional<Instant> last_start_;
  Gathering gathering_;
  size_t running_ = 0;
  bool was_full_ = false;
};

}  // namespace pledger::wallet
