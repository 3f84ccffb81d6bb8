#include "order/recovery.h"

#include <algorithm>

namespace pledger::order {

Recovery::Recovery(Nonce nonce, bool blank)
    : nonce_(nonce), standing_(blank ? Standing::blank : Standing::recovering) {}

void Recovery::rejoin_committed_at(Index index) {
  if (rejoined_at_ == 0) rejoined_at_ = index;
}

void Recovery::advance(Log& log, Index commit) {
  if (standing_ == Standing::trusted || rejoined_at_ == 0) return;
  if (std::min(commit, log.synced_index()) < rejoined_at_) return;
  standing_ = Standing::trusted;
  HardState hard_state = log.hard_state();
  hard_state.blank = false;
  log.set_hard_state(hard_state);
}

}  // namespace pledger::order
