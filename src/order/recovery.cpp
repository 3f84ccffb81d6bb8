#include "order/recovery.h"

#include <algorithm>

#include "order/message.h"

namespace pledger::order {

Recovery::Recovery(Nonce nonce, bool blank)
    : nonce_(nonce), standing_(blank ? Standing::blank : Standing::recovering) {}

void Recovery::rejoin_committed_at(Index index) {
  if (rejoined_at_ == 0 || index == kSuperseded) rejoined_at_ = index;
}

bool Recovery::is_superseded(const Log& log, NodeId self) const {
  if (rejoined_at_ == kSuperseded) return true;
  const auto starts = log.starts().find(self);
  if (rejoined_at_ == 0 || starts == log.starts().end()) return false;
  return std::any_of(starts->second.upper_bound(rejoined_at_), starts->second.end(),
                     [&](const auto& start) { return start.second != nonce_; });
}

void Recovery::start_again(const Log& log) { *this = Recovery(nonce_ + 1, log.hard_state().blank); }

void Recovery::advance(Log& log, Index commit) {
  if (standing_ == Standing::trusted || rejoined_at_ == 0) return;
  if (std::min(commit, log.synced_index()) < rejoined_at_) return;
  standing_ = Standing::trusted;
  HardState hard_state = log.hard_state();
  hard_state.blank = false;
  log.set_hard_state(hard_state);
}

}  // namespace pledger::order
