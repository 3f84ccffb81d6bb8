#pragma once

#include <set>

#include "base/alarm.h"
#include "store/ledger_remake.h"
#include "validator/commit/replay.h"

namespace pledger::validator {

// Asks only how far a peer's ledger is certified. No seal has this number, which the reply repeats.
inline constexpr SealsWanted kHeadWanted{0, 0};

// Notices that this validator needs seals which it has dropped since they are coded, and that no
// peer has got further, so that none can give it those seals or a snapshot.
class DeadEnd {
 public:
  DeadEnd(Context& context, std::shared_ptr<const store::Archive> archive, const Head& head,
          Callback<store::CodingRecord> on_found);

  void heard(ValidatorId peer, ledger::SealNumber its_head);
  void tick();

 private:
  void wait_again();
  void find_record();

  Context& context_;
  std::shared_ptr<const store::Archive> archive_;
  const Head& head_;
  Callback<store::CodingRecord> on_found_;
  ledger::SealNumber waiting_at_ = 0;
  Instant act_at_;
  std::set<ValidatorId> no_further_;  // Voters, since it last began to wait.
  bool is_finding_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
