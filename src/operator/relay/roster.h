#pragma once

#include <mutex>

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

  Counts counts() const;
  // Whether some validator has been in a quorum lately. That outlasts an election.
  bool reaches_quorum(Instant now) const;
  // The newest seal that enough validators name, so that one operator cannot inflate it.
  std::optional<ledger::SealNumber> newest_seal() const;
  // A random one of the nearest that are ready, or else of any that are not lost.
  std::optional<ValidatorId> choose(const std::function<bool(ValidatorId)>& is_excluded) const;

 private:
  mutable std::mutex mutex_;
  ledger::SharedSet validators_;
  std::vector<Standing> standings_;  // By id.
  std::optional<Instant> ready_at_;
};

}  // namespace pledger::relay
