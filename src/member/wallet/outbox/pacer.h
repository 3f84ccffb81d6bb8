// When the next proof may start.
#pragma once

#include <deque>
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
//   A *quiet* wallet, whose requests come too slowly to use up its cores, needs no such spacing.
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
  // the ledger's position. At a distance it must ask sooner, to have read that far when the proof
  // ends.
  Duration silence() const;
  void set_verdict_time(Duration usual) { verdict_time_ = usual; }
  // Whether a proof may be abandoned for one that carries more. A relay cannot tell that it ever
  // began, and its `oldest` request loses much less than another round would cost the others.
  bool is_young(Instant now, Instant start, Instant oldest) const;

  void on_request(Instant now) { recent_requests_.add(now, memory()); }
  // Returns how many are now running.
  size_t on_start(Instant now, bool is_full);
  // If a proof that starts now has to be held back, it should stay so for this long. A relay could
  // otherwise see that it was sent just as an earlier transaction got its verdict.
  Duration least_hold(Instant now) const;
  // Nothing could go. With a long queue that is slow to find out, and every entry would ask again.
  void on_no_draft(Instant asked, Instant now);
  void on_end() { running_.pop_front(); }
  void on_commit(Instant now) { recent_commits_.add(now, memory()); }

 private:
  // How many events there were in about the last `memory`.
  struct Recent {
    double at(Instant now, Duration memory) const;
    void add(Instant now, Duration memory) { *this = {at(now, memory) + 1, now}; }

    double count = 0;
    Instant as_of;
  };

  Duration memory() const;
  Duration even_gap() const;
  Duration thin_gap(Instant now, size_t places) const;
  Duration time_for_reading(Instant now, const Conditions& conditions);
  static Duration pace_of(const Conditions& conditions);
  Duration least_thin_gap() const;
  double recent_commits(Instant now) const { return recent_commits_.at(now, memory()); }
  size_t most_in_flight(Instant now, Duration pace, bool is_full) const;

  const Proving& proving_;
  std::optional<Instant> last_start_;
  Instant last_turn_;  // When that start was due, if it was a little late.
  Instant last_thin_start_;
  Instant rests_until_;
  std::optional<Instant> reads_since_;  // While it is too far behind.
  std::deque<Instant> running_;         // When each began.
  Duration verdict_time_{};
  bool was_full_ = false;
  bool has_outrun_ledger_ = false;  // With its present backlog.
  Recent recent_commits_;
  Recent recent_requests_;
};

}  // namespace pledger::wallet
