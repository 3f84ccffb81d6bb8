#pragma once

#include <map>

#include "validator/context.h"

namespace pledger::validator {

// Proves a date to a follower whose clock is slow, after the majority that dated an entry has lost
// a member. Certified seals do that on a busy ledger. Once the last seal is a minute old, each
// voter signs its clock every minute for all the others.
//
// A signature counts only for one who has no later seal, so a liar cannot collect those of clocks
// that were wrong at different times.
class ClockEvidence {
 public:
  static std::vector<SignedClock> load(store::FileSystem& disk);  // None, if it cannot.

  ClockEvidence(Context& context, const std::vector<SignedClock>& saved);

  // The latest time that a majority of the voters have signed, or 0.
  uint64_t time_ms() const;

  void tick(const ledger::SealHeader& head);
  // Either of the two may have been away when somebody signed.
  void meet(ValidatorId leader) const;
  void receive(ValidatorId from, const SignedClocks& clocks);
  void show_if_later(ValidatorId peer, uint64_t unix_time_ms) const;

 private:
  bool is_news(const SignedClock& clock) const;
  Result<> take(const std::vector<SignedClock>& clocks);
  std::vector<SignedClock> all() const;
  void save_if_due();

  Context& context_;
  std::optional<ledger::SealNumber> head_;
  std::map<ValidatorId, SignedClock> newest_;  // Older ones still count at a peer that is behind.
  uint64_t saved_ms_ = 0;
};

}  // namespace pledger::validator
