#include "validator/repair/snapshot_givers.h"

#include "validator/repair/dead_end.h"
#include "validator/repair/spent_check.h"

namespace pledger::validator {
namespace {

constexpr Duration kRollCallGap = 250ms;
constexpr Duration kPatienceForRollCall = 2s;
constexpr Duration kRollCallLasts = 10s;
constexpr Duration kShortestShun = 5s;
constexpr Duration kLongestShun = 24h;

}  // namespace

void SnapshotGivers::call_roll() {
  if (context_.now() < call_at_) return;
  if (answered_by_ == Instant{}) answered_by_ = context_.now() + kPatienceForRollCall;
  call_at_ = context_.now() + kRollCallGap;
  context_.broadcast(kHeadWanted);
}

void SnapshotGivers::heard(ValidatorId peer, ledger::Position snapshot_end, bool is_ahead) {
  peers_[peer].is_ahead = is_ahead;
  peers_[peer].snapshot_end = snapshot_end;
  peers_[peer].heard_until = context_.now() + kRollCallLasts;
}

bool SnapshotGivers::is_worth_fetching(ValidatorId giver, ledger::Position snapshot_end) const {
  const Instant now = context_.now();
  const auto can_vouch = [&](ValidatorId id) {
    const Peer peer = peers_.contains(id) ? peers_.at(id) : Peer{};
    return now >= peer.shunned_until &&
           (id == giver || (peer.snapshot_end >= snapshot_end && now < peer.heard_until &&
                            context_.transport.reaches(id)));
  };
  const size_t vouchers = std::ranges::count_if(context_.validators()->voters(), can_vouch);
  return can_vouch(giver) && vouchers >= vouchers_needed(context_);
}

bool SnapshotGivers::are_too_few() const {
  const size_t without = std::ranges::count_if(peers_, [&](const auto& one) {
    const auto& [id, peer] = one;
    return context_.phase_of(id) == ledger::Phase::voting && peer.snapshot_end == 0 &&
           !peer.is_ahead && context_.now() < peer.heard_until;
  });
  return without > 0 && context_.size() < 1 + without + vouchers_needed(context_);
}

void SnapshotGivers::heard_head(ValidatorId peer, ledger::SealNumber head) {
  const ledger::SignedUpdate* link = context_.validators()->last_recovery();
  if (link != nullptr && head > link->recovery->terms.kept.number)
    peers_[peer].has_begun = link->recovery->terms.epoch;
}

std::optional<ledger::KeptSeal> SnapshotGivers::vouched_kept_seal() const {
  const ledger::ValidatorSet& set = *context_.validators();
  if (set.last_recovery() == nullptr) return std::nullopt;
  const size_t vouchers = std::ranges::count_if(set.voters(), [&](ValidatorId id) {
    return peers_.contains(id) && peers_.at(id).has_begun == set.epoch();
  });
  if (vouchers < vouchers_needed(context_)) return std::nullopt;
  return set.last_recovery()->recovery->terms.kept;
}

// Nothing shows who was at fault. But with each failure one more peer counts for nothing, or does
// so for longer, until the seals have time to come.
void SnapshotGivers::failed(ValidatorId giver, Duration spent) {
  for (auto& [id, peer] : peers_) peer.heard_until = {};
  Peer& peer = peers_[giver];
  peer.shunned_for = std::clamp(2 * peer.shunned_for + 4 * spent, kShortestShun, kLongestShun);
  peer.shunned_until = context_.now() + peer.shunned_for;
}

}  // namespace pledger::validator
