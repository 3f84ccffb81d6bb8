#pragma once

#include <map>
#include <set>

#include "validator/context.h"

namespace pledger::validator {

// So many voters include a sound one, for as long as fewer than half of them lie. If fewer disks
// than that survived a disaster, the banks have signed that the ledger goes on from those.
inline size_t vouchers_needed(const Context& context) {
  return std::min<size_t>((context.size() + 1) / 2, context.survivors.value_or(SIZE_MAX));
}

// Has the voters vouch for nullifiers that were fetched, since the sum that the ledger records of
// them can be forged. Each adds up its own set under a salt that the giver could not know.
class SpentCheck {
 public:
  // `own` is what the fetched set gives for all portions. `on_progress` runs after each reply, and
  // fails once too few voters are left to vouch.
  SpentCheck(Context& context, ValidatorId giver, const SpentSum& own,
             Callback<const Result<>&> on_progress);

  bool has_passed() const { return vouchers_ >= needed_; }
  void receive(ValidatorId from, const SpentSum& reply);
  void tick();

 private:
  struct Witness {
    ledger::SpentHash sum;
    std::set<uint32_t> asked;
    uint32_t next_to_ask = 0;
    Instant heard_at;  // Or when it was last asked again.
  };

  void ask(ValidatorId id, uint32_t portion) const;
  void ask_more(ValidatorId id, Witness& witness) const;

  Context& context_;
  const SpentSum own_;
  Callback<const Result<>&> on_progress_;
  const Instant started_at_;
  const size_t needed_;
  size_t vouchers_ = 0;
  std::map<ValidatorId, Witness> witnesses_;  // That have yet to finish.
};

}  // namespace pledger::validator
