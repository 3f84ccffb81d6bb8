// When the next proof may start.
#pragma once

#include <optional>

#include "wallet/outbox/proving.h"

namespace pledger::wallet {

// Four things decide it:
//
// - A wallet that is far behind reads the feed first.
// - A proof needs a slot of the provers.
// - Transactions in flight are capped. What waits is then not yet proved, and cannot go stale.
// - Proofs start evenly spaced, so that there is room for each start, and each takes the requests
//   that have gathered since the last. After a transaction that was not full, the gap is at least
//   the pace, so transactions get fewer and fuller. With many cores, full ones start together if
//   the free cores are enough for all that wait.
class Pacer {
 public:
  // What the link says just now.
  struct Conditions {
    Duration validators_pace{};
    Duration relays_pace{};
    size_t records_out = 0;     // Submitted, and without a verdict.
    uint64_t seals_behind = 0;  // That exist, and that this wallet has not read.
    double backlog = 0;         // Of all contracts. See Contract::backlog.
  };

  explicit Pacer(const Proving& proving) : proving_(proving) {}

  // Zero if a proof may start now. None if it must wait for a proof to end or a verdict to come.
  // Ask again sooner if the pace may have changed. Requests that a wallet resumes at its start are
  // late already, so full transactions of those are not spaced.
  std::optional<Duration> wait(Instant now, const Conditions& conditions, bool is_resuming);
  // Whether the pace holds back even a wallet with many cores.
  bool is_busy(const Conditions& conditions) const {
    return pace_of(conditions) > least_thin_gap();
  }

  // For this long after its start, nothing of a proof leaves the wallet. It then asks a quorum for
  // the ledger's position, which still comes before the proof ends.
  Duration silence() const;
  // Whether a proof may be abandoned for one that carries more. A relay cannot tell that it ever
  // began, and its `oldest` request loses much less than another round would cost the others.
  bool is_young(Instant now, Instant start, Instant oldest) const;

  // Returns how many are now running.
  size_t on_start(Instant now, bool is_full);
  // Nothing could go. With a long queue that is slow to find out, and every entry would ask again.
  void on_no_draft(Instant asked, Instant now);
  void on_end() { --running_; }
  void on_commit(Instant now);

 private:
  Duration time_for_reading(Instant now, const Conditions& conditions);
  static Duration pace_of(const Conditions& conditions);
  Duration least_thin_gap() const;
  double recent_commits(Instant now) const;
  size_t most_in_flight(Instant now, Duration pace, bool is_full) const;

  const Proving& proving_;
  std::optional<Instant> last_start_;
  Instant last_turn_;  // When that start was due, if it was a little late.
  Instant last_thin_start_;
  Instant rests_until_;
  std::optional<Instant> reads_since_;  // While it is too far behind.
  size_t running_ = 0;
  bool was_full_ = false;
  bool has_outrun_ledger_ = false;  // With its present backlog.
  double recent_commits_ = 0;       // In about the last two proofs' time, as of `committed_at_`.
  Instant committed_at_;
};

}  // namespace pledger::wallet
