// When the next proof may start.
#pragma once

#include "wallet/link/client.h"
#include "wallet/outbox/gathering.h"
#include "wallet/outbox/proving.h"

namespace pledger::wallet {

// Proofs start evenly spaced, so that a core comes free for each start, and a request waits for
// one gap at most. Each takes the requests that have gathered since the last. When the ledger is
// busy the gap widens, and transactions get fuller. After a full one, only cores set the gap.
//
// `Link` is the Client, or a benchmark's model of what the pacer asks it.
template <class Link>
class PacerOver {
 public:
  PacerOver(const Proving& proving, Link& client) : proving_(proving), client_(client) {}

  // Zero if a proof may start now. None if it must wait for another proof to end. Requests that a
  // wallet resumes at its start are late already, so full transactions of those are not spaced.
  std::optional<Duration> wait(Instant now, bool is_resuming) const {
    if (running_ >= proving_.slots()) return std::nullopt;
    // A proof names a root that soon expires, so it starts only if the link will soon carry it.
    if (running_ >= client_.room()) return kLookForRoom;
    if (is_resuming && was_full_) return Duration{};
    return last_start_ ? std::max(*last_start_ + gap(now) - now, Duration{}) : Duration{};
  }

  // The requests that a transaction counts for when the link cuts its limit. One that is full with
  // few, as a bank's grant is, gains nothing by waiting either.
  static size_t weight_of(size_t requests, bool is_full) {
    return is_full ? std::max(requests, ledger::kRequestKeysPerTx / 2) : requests;
  }

  // For this long after its start, nothing of a proof leaves the wallet. It then asks a quorum for
  // the ledger's position, which still comes before the proof ends.
  Duration silence() const { return proving_.proof_time() * 9 / 20; }
  // Whether a proof may be abandoned for one that carries more. A relay cannot tell that it ever
  // began, and its `oldest` request loses much less than another round would cost the others.
  bool is_young(Instant now, Instant start, Instant oldest) const {
    return now - start < silence() && now - oldest < proving_.proof_time() * 3 / 5;
  }

  // Returns how many are now running.
  size_t on_start(Instant now, size_t requests, bool is_full) {
    last_requests_ = requests;
    was_full_ = is_full;
    last_start_ = now;
    client_.set_proofs_running(++running_);
    return running_;
  }
  void on_end() { client_.set_proofs_running(--running_); }
  void on_seal(Instant now, size_t records, Duration span) {
    gathering_.on_seal(now, records, span);
  }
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
    if (was_full_) return for_cores;
    const size_t unanswered = client_.transactions_in_hand();
    return std::max(for_cores,
                    gathering_.time(now, proving_.proof_time(), unanswered, last_requests_));
  }

  const Proving& proving_;
  Link& client_;
  std::optional<Instant> last_start_;
  Gathering gathering_;
  size_t running_ = 0;
  size_t last_requests_ = 0;
  bool was_full_ = false;
};

using Pacer = PacerOver<Client>;

}  // namespace pledger::wallet
