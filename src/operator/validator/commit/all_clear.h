#pragma once

#include <set>

#include "order/core.h"
#include "validator/commit/replay.h"

namespace pledger::validator {

// A validator that has been away may have missed word of a bad proof, and its signature may be the
// one that the liars lack. So after a start, a pause or a partition it pings every voter before it
// signs. One that has halted answers with its finding in place of a Pong. If any stays silent, the
// validator verifies every proof of the seals that were still uncertified when it came back.
class AllClear {
 public:
  AllClear(Context& context, const order::Core& core, std::shared_ptr<const store::Archive> archive,
           const Head& head, Callback<const BadProofFound&> on_bad_proof);

  bool covers(ledger::SealNumber number) const;  // And every seal before it.
  void heard(ValidatorId peer) { unheard_.erase(peer); }
  void tick(ledger::SealNumber certified);

 private:
  void begin();
  bool has_slept() const;
  bool is_given() const;
  void note_return();
  void verify_more();

  Context& context_;
  const order::Core& core_;
  std::shared_ptr<const store::Archive> archive_;
  const Head& head_;
  Callback<const BadProofFound&> on_bad_proof_;
  std::set<ValidatorId> unheard_;
  std::optional<order::Index> end_at_return_;      // Of the log.
  std::optional<ledger::SealNumber> last_missed_;  // Known once that has been replayed.
  ledger::SealNumber sound_through_ = 0;           // Certified, or verified here.
  std::map<ledger::SealNumber, bool> verified_;    // The seals after that. False while under way.
  Instant ticked_at_;
  Instant ping_at_;
  Instant verify_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
