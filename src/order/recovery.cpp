#include "order/recovery.h"

#include <algorithm>

namespace pledger::order {

Recovery::Recovery(const Config& config, Nonce nonce, bool blank)
    : nonce_(nonce),
      standing_(blank ? Standing::blank : Standing::recovering),
      usual_max_old_disks_(config.max_old_disks.value_or((config.voters - 1) / 2)),
      quorum_{config.voters, usual_max_old_disks_} {}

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

void Recovery::lower_max_old_disks(NodeId count) {
  quorum_.max_old_disks = std::min<size_t>(count, usual_max_old_disks_);
}

void Recovery::note_trusted_voters(NodeId count) {
  if (count >= quorum_.majority()) quorum_.max_old_disks = usual_max_old_disks_;
}

}  // namespace pledger::order
