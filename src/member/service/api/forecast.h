// Says how far a wallet has caught up, and how long the rest should take. No I/O.
#pragma once

#include <deque>

#include "ledger/validator_set.h"
#include "wallet/sync/follower.h"

namespace pledger::service {

// With counts of records in place of positions, as a Forecast needs.
wallet::Progress counted(wallet::Progress progress, const ledger::ValidatorSet& validators);

class Forecast {
 public:
  // Call it every few seconds.
  void note(Instant now, const wallet::Progress& progress);
  // None while nothing moves.
  std::optional<Duration> time_left() const;
  std::string describe(const wallet::Progress& progress) const;

 private:
  struct Sample {
    Instant time;
    wallet::Progress progress;
  };

  std::deque<Sample> samples_;
};

// Such as "40 seconds" or "3 hours".
std::string in_round_words(Duration time);
// The time that a light wallet's slots take to fetch so many rows.
Duration time_to_fetch(size_t rows);

}  // namespace pledger::service
