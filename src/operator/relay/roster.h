#pragma once

#include <mutex>

#include "protocol/detours.h"
#include "relay/upstream.h"

namespace pledger::relay {

// What the relay knows of each validator. The loop for calls writes it, and any thread may read.
class Roster {
 public:
  struct Standing {
    bool is_lost = false;
    bool is_ready = false;
    std::optional<Duration> round_trip;
    std::optional<ledger::SealNumber> newest_seal;  // By its own word.
  };
  struct Counts {
    size_t reachable = 0;
    size_t ready = 0;
  };

  explicit Roster(ledger::SharedSet validators);

  ledger::SharedSet validators() const;
  void follow(ledger::SharedSet validators);

  Standing standing_of(ValidatorId id) const;
  void set_standing(ValidatorId id, const Standing& standing, Instant now);

  // Takes the round trip of a probe, and what its reply said in protocol::kTimeAbroadHeader.
  void on_measured(ValidatorId id, Duration round_trip, Duration time_abroad, Instant now);
  // Adds the header protocol::kDetoursHeader, unless all validators are equally near.
  void add_detours(net::HttpReply& reply) const;
  // Whether that word gives it a detour.
  bool is_in_another_site(ValidatorId id) const;

  // Whether probes of a far validator have lately met a queue.
  bool are_links_full(Instant now) const;

  Counts counts() const;
  // Whether some validator has been in a quorum lately. That outlasts an election, unless too few
  // are in reach to hold one.
  bool reaches_quorum(Instant now) const;
  // The newest seal that enough validators name, so that one operator cannot inflate it.
  std::optional<ledger::SealNumber> newest_seal() const;
  // Whether no validator that is ready is in a nearer site.
  bool is_near(ValidatorId id) const;
  // A random one of the nearest that are ready, or else of any that are not lost.
  std::optional<ValidatorId> choose(const std::function<bool(ValidatorId)>& is_excluded) const;

 private:
  // The quickest probes of this period and of the one before, since a busy validator is no farther.
  struct Distance {
    Instant period_began = Instant::min();
    Duration least = Duration::max();
    Duration least_before = Duration::max();
    Duration time_abroad{};
    bool was_queued = false;  // The last probe.
  };

  void rewrite_detours();
  void leave_out_unready();

  mutable std::mutex mutex_;
  ledger::SharedSet validators_;
  std::vector<Standing> standings_;  // By id.
  std::vector<Distance> distances_;  // Likewise.
  protocol::Detours detours_;
  std::optional<Instant> ready_at_;
  Instant links_full_until_ = Instant::min();
};

}  // namespace pledger::relay
