#include "validator/commit/held_results.h"

namespace pledger::validator {

void HeldResults::hold(Progress progress) {
  for (Judged& judged : progress.judged) {
    cross_check_.want(judged.index);
    receipts_.push_back(std::move(judged));
  }
  for (const SharedSealed& sealed : progress.seals) {
    PLEDGER_CHECK(sealed->header.number > newest_released_.number);
    cross_check_.want(sealed->header.closed_at.index);
    seals_.push_back(sealed->header);
  }
}

void HeldResults::release_cross_checked() {
  const order::Index through = cross_check_.through();
  for (; !seals_.empty() && seals_.front().closed_at.index <= through; seals_.pop_front()) {
    newest_released_ = {seals_.front().number, ledger::hash_of(seals_.front())};
    events_.sealed(seals_.front());
  }
  for (; !receipts_.empty() && receipts_.front().index <= through; receipts_.pop_front()) {
    Judged& judged = receipts_.front();
    if (!cross_check_.has_compared_receipts(judged.index)) judged.receipts.clear();
    events_.judged(judged);
  }
}

}  // namespace pledger::validator
