#include "wallet/sync/dry_run.h"

namespace pledger::wallet {

DryRun::DryRun(const FollowerPorts& ports, const notes::Address& member, ledger::Epoch epoch,
               Task done)
    : ports_(ports), member_(member), epoch_(epoch), done_(std::move(done)) {
  start();
}

void DryRun::start() {
  feed_.emplace(ports_.loop, ports_.workers, ports_.client, ports_.check_acts, member_,
                ports_.commons);
  feed_->start(nullptr,
               attempt_.emplace().guard([this](const Result<SharedSeal>& seal) { receive(seal); }));
}

void DryRun::receive(const Result<SharedSeal>& seal) {
  constexpr Duration kPauseAfterFailure = std::chrono::seconds(5);
  if (seal && ledger::epoch_start_of((*seal)->fields).epoch < epoch_)
    return feed_->acknowledge(**seal);
  feed_.reset();
  Lifetime& next = attempt_.emplace();
  if (seal) return ports_.loop.post(next.guard(std::move(done_)));
  ports_.loop.after(kPauseAfterFailure, next.guard([this] { start(); }));
}

}  // namespace pledger::wallet
