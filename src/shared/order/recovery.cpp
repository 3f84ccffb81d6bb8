#include "order/recovery.h"

#include <algorithm>

#include "base/codec.h"

namespace pledger::order {

Recovery::Recovery(const Notary& notary, Start start, bool blank)
    : notary_(&notary), start_(start), standing_(blank ? Standing::blank : Standing::recovering) {}

// Were a nonce in a log twice, its node could take the first for the reason to trust itself, though
// it lacks what the start in between has promised.
std::optional<Rejoin> Recovery::rejoin_after(Nonce newest) {
  if (standing_ == Standing::trusted || newest == nonce()) return std::nullopt;
  if (rejoin_ && rejoin_->replaces != newest) renew_nonce();
  if (!rejoin_) rejoin_ = {start_, newest, notary_->sign(RejoinClaim{start_, newest})};
  return rejoin_;
}

// A leader that foresaw it could have this start agree to replace the next.
void Recovery::renew_nonce() {
  const Signature secret = notary_->sign(NextNonceClaim{nonce()});
  start_.nonce += 1 + decode<Nonce>(ByteView(secret.bytes).first(sizeof(Nonce))).value();
  rejoin_.reset();
}

bool Recovery::is_superseded(const Log& log) const {
  return standing_ == Standing::trusted && log.newest_start(start_.node) != nonce();
}

void Recovery::start_again() {
  standing_ = Standing::recovering;
  renew_nonce();
}

void Recovery::advance(Log& log, Index commit) {
  if (standing_ == Standing::trusted) return;
  const Timeline<Nonce>& starts = log.starts_of(start_.node);
  if (starts.newest() != nonce() || std::min(commit, log.synced_index()) < starts.changed_at()) {
    return;
  }
  standing_ = Standing::trusted;
  HardState hard_state = log.hard_state();
  hard_state.blank = false;
  log.set_hard_state(hard_state);
}

}  // namespace pledger::order
