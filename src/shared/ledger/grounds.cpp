#include "ledger/grounds.h"

#include <algorithm>

namespace pledger::ledger {

SharedSet after_hearing(const SharedSet& set, std::span<const SignedUpdate> updates,
                        const Grounds& grounds) {
  SharedSet after = advanced(set, updates, grounds.governors);
  if (grounds.governors || !has_later_recovery(updates, *after)) return after;
  const SharedSet other = advanced(set->as_of(grounds.first_version), updates);
  return other->epoch() > after->epoch() ? other : after;
}

bool has_later_recovery(std::span<const SignedUpdate> updates, const ValidatorSet& set) {
  return std::ranges::any_of(updates, [&](const SignedUpdate& one) {
    return one.recovery && one.recovery->terms.epoch > set.epoch();
  });
}

}  // namespace pledger::ledger
