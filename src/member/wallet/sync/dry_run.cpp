#include "wallet/sync/dry_run.h"

namespace pledger::wallet {
namespace {

constexpr Duration kPatienceForSeal = std::chrono::seconds(30);
constexpr Duration kPauseAfterFailure = std::chrono::seconds(5);

}  // namespace

DryRun::DryRun(const FollowerPorts& ports, const notes::Address& member, ledger::Epoch epoch,
               Task done)
    : ports_(ports), member_(member), epoch_(epoch), done_(std::move(done)) {
  start(ports_.next_start());
}

void DryRun::start(const std::optional<DryStart>& from) {
  feed_.emplace(ports_.loop, ports_.workers, ports_.client, ports_.check_acts, member_,
                ports_.commons);
  cursor_ = from ? from->cursor : ledger::SealHeader();
  feed_->start(from ? as_kept_by(member_, from->waypoint) : nullptr,
               attempt_.emplace().guard([this](const Result<SharedSeal>& seal) { receive(seal); }));
  start_again_after(kPatienceForSeal);
}

void DryRun::start_again_after(Duration delay) {
  next_attempt_ = ports_.loop.start_timer(delay, [this] { start(ports_.next_start()); });
}

void DryRun::receive(const Result<SharedSeal>& seal) {
  const bool is_sound =
      seal && ((*seal)->header.number != cursor_.number || (*seal)->header == cursor_);
  if (is_sound && ledger::epoch_start_of((*seal)->fields).epoch < epoch_) {
    start_again_after(kPatienceForSeal);
    return feed_->acknowledge(**seal);
  }
  feed_.reset();
  Lifetime& next = attempt_.emplace();
  if (!is_sound) return start_again_after(kPauseAfterFailure);
  next_attempt_ = {};
  ports_.loop.post(next.guard(std::move(done_)));
}

}  // namespace pledger::wallet
