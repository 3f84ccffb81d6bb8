#include "wallet/sync/applier.h"

#include <algorithm>

#include "base/check.h"
#include "crypto/random.h"

namespace pledger::wallet {

Applier::Applier(const FollowerPorts& ports, Keyring& keyring, std::vector<Listener*> listeners)
    : ports_(ports),
      keyring_(keyring),
      listeners_(std::move(listeners)),
      bookmark_(ports.store, ports.commons,
                ports.waypoints_phase ? *ports.waypoints_phase : crypto::random<uint32_t>()),
      tree_(ports.store) {}

Result<> Applier::load(const ledger::LedgerId& ledger) {
  const auto waypoint = bookmark_.load(ledger);
  PLEDGER_TRY(waypoint);
  PLEDGER_TRY(tree_.load());
  waypoint_ = *waypoint;
  if (keyring_.awaits_own_act()) {
    bookmark_.set_details_for_others(DetailNeed::kOpen);
    // Release 0.6 moved it past the act, so reading begins at the admission.
    if (waypoint_ && keyring_.has_own_key(*waypoint_)) {
      waypoint_ = nullptr;
      PLEDGER_TRY(bookmark_.forget_waypoint());
    }
  }
  const auto head = bookmark_.is_certified() ? bookmark_.view_of_cursor(waypoint_) : waypoint_;
  PLEDGER_TRY(head);
  if (!waypoint_) return {};
  const bool is_at_waypoint = *head == waypoint_;
  waypoint_ = as_kept(waypoint_);
  head_ = is_at_waypoint ? waypoint_ : as_kept(*head);
  return {};
}

bool Applier::is_certified() const {
  return head_ && (bookmark_.is_certified() || head_number() <= certified_);
}

void Applier::keep(ledger::Position position) {
  const auto row = std::ranges::lower_bound(at_hand_, position, {}, &FoundRow::position);
  PLEDGER_CHECK(row != at_hand_.end() && row->position == position);
  tree_.keep(KeptLeaf::in(taken_->tree, position, row->siblings));
}

ledger::TreePath Applier::path(ledger::Position position) const {
  PLEDGER_CHECK(is_at_cursor());
  return tree_.path(position, tip()->tree);
}

std::optional<ledger::Position> Applier::position_ahead(const ledger::TreeHash& leaf) const {
  const auto found = own_ahead_.find(leaf);
  return found != own_ahead_.end() ? std::optional(found->second) : std::nullopt;
}

void Applier::when_reached(ledger::Position end, Task task) {
  waiters_.emplace(end, std::move(task));
  wake_waiters();
}

Result<> Applier::forget_all() {
  PLEDGER_CHECK(is_stopped_);
  // Any seal that it has read may hold a transaction of the member's.
  bookmark_.set_details_for_others(
      std::max(bookmark_.details_for_others(), bookmark_.cursor().number));
  PLEDGER_TRY(tree_.erase_saved());
  return bookmark_.start_over().map([this] { bookmark_.save(); });
}

const notes::Member* Applier::member_in(const SealView& seal) const {
  return keyring_.member_in(seal);
}

bool Applier::is_applied(const SealView& seal) const {
  return seal.header.number <= bookmark_.cursor().number;
}

bool Applier::is_from_elsewhere(const SealView& seal, const FoundRow& row) const {
  return row.sender == member_in(seal)->id &&
         std::ranges::none_of(listeners_,
                              [&](const Listener* each) { return each->made(row.scan); });
}

bool Applier::needs_details(const SealView& seal, std::span<const FoundRow> found) const {
  return !is_applied(seal) && std::ranges::any_of(found, [&](const FoundRow& row) {
    return !row.detail && is_from_elsewhere(seal, row);
  });
}

// A wallet that is being rebuilt reads seals faster than a disk takes its history.
bool Applier::needs_disk(ledger::SealNumber seal) const {
  return ports_.store.is_far_behind() || (seal > bookmark_.cursor().number && !ports_.may_hear());
}

// A restore's source decides what it may take, since a skip or a failure brings no certificate.
bool Applier::may_take(ledger::SealNumber seal) const {
  return !bookmark_.is_certified() || seal <= certified_;
}

SharedSeal Applier::as_kept(const SharedSeal& seal) const {
  return ports_.needs_every_row || ports_.hides_member || ports_.commons
             ? seal
             : as_kept_by(keyring_.first_address(), seal);
}

void Applier::rewind() {
  taken_ = waypoint_;
  certified_ = 0;
  tip_ = nullptr;
  tree_.forget_ahead();
  own_ahead_.clear();
}

void Applier::look_ahead(const SharedSeal& seal) {
  PLEDGER_CHECK(seal->tree.first() == tip()->header.end);
  tip_ = seal;
  tree_.look_ahead(seal->tree);
}

void Applier::keep_ahead(const TreeStep& step, const FoundRow& row) {
  if (row.position >= tip()->header.end) return;
  tree_.keep_ahead(KeptLeaf::in(step, row.position, row.siblings));
  own_ahead_[row.scan.leaf] = row.position;
}

void Applier::take(const SharedSeal& given, std::span<const FoundRow> found, bool is_waypoint) {
  const SharedSeal seal = as_kept(given);
  const bool is_new = !is_applied(*seal);
  const bool is_own_act = keyring_.awaits_own_act() && keyring_.has_own_key(*seal);
  if (is_own_act) on_own_act(*seal);
  const SharedSeal& skipped = seal->skipped_through;
  // Nothing of the member's can be in the seals that were skipped.
  PLEDGER_CHECK(!is_new ||
                (skipped ? self() == nullptr : seal->tree.first() >= bookmark_.cursor().end));
  if (is_new && !skipped && seal->tree.first() > reached())
    tree_.skip(head_->tree, seal->tree.first());
  if (is_new && keyring_.is_replaced_in(*seal)) keep_place_for_next_key();
  bookmark_.advance(*seal);
  taken_ = seal;
  if (is_new || seal->header.number >= head_number()) head_ = seal;
  const uint64_t writes = ports_.store.writes();
  if (is_new) apply(seal, found);
  if (!is_new && !bookmark_.is_certified()) {
    for (Listener* listener : listeners_) {
      for (const SharedSeal& passed : seal->passed) listener->on_earlier_seal(*passed);
      listener->on_earlier_seal(*seal);
    }
  }
  if (skipped || is_waypoint || is_own_act) return save_waypoint(seal);
  // A store must know of every seal that has left a trace in it, in case a recovery loses that.
  if (is_new && (!found.empty() || ports_.store.writes() != writes)) save();
}

// No row after this seal is for an earlier key, and none up to it is for this one.
void Applier::on_own_act(const SealView& seal) {
  keyring_.on_own_act();
  if (is_applied(seal)) bookmark_.pull_back_to(seal.header);
}

// The member's next key may take the store over, and must then read on from before its act. So the
// saved waypoint goes to the last seal before that, and stays there.
void Applier::keep_place_for_next_key() {
  if (!bookmark_.is_certified() || !taken_ || keyring_.is_replaced_in(*taken_)) return;
  bookmark_.set_waypoint(*taken_);
  save();
}

void Applier::apply(const SharedSeal& seal, std::span<const FoundRow> found) {
  tree_.advance(seal->tree);
  tree_.forget_ahead(seal->header.end);
  for (const FoundRow& row : found) own_ahead_.erase(row.scan.leaf);
  if (tip_ && tip_->header.number <= seal->header.number) tip_ = nullptr;
  for (const SharedSeal& passed : seal->passed) {
    const auto later = std::ranges::lower_bound(found, passed->header.end, {}, &FoundRow::position);
    tell(passed, {found.begin(), later});
    found = {later, found.end()};
  }
  tell(seal, found);
}

void Applier::tell(const SharedSeal& seal, std::span<const FoundRow> found) {
  std::vector<Finding> findings;
  std::vector<KeptLeaf> leaves;
  leaves.reserve(found.size());
  for (const FoundRow& row : found) {
    leaves.push_back(KeptLeaf::in(taken_->tree, row.position, row.siblings));
    findings.push_back({.position = row.position,
                        .sender = row.sender,
                        .scan = &row.scan,
                        .detail = row.detail ? &*row.detail : nullptr,
                        .key = &keyring_.keys().at(row.key_number),
                        .leaf = &leaves.back(),
                        .later_root = taken_->header.number});
  }
  head_ = seal;
  at_hand_ = found;
  for (Listener* listener : listeners_) listener->on_seal(*seal, findings);
  at_hand_ = {};
}

void Applier::wake_waiters() {
  const bool is_level =
      !is_stopped_ && is_at_cursor() && taken_ && taken_->header == head_->header && is_certified();
  while (is_level && !waiters_.empty() && waiters_.begin()->first <= reached()) {
    if (!bookmark_.is_certified() && !ports_.needs_every_row) {
      bookmark_.set_certified(true);
      save_at_once();
    }
    ports_.loop.post(lifetime_.guard(std::move(waiters_.extract(waiters_.begin()).mapped())));
  }
}

Result<> Applier::start_over() {
  PLEDGER_TRY(bookmark_.start_over());
  waypoint_ = nullptr;
  save_at_once();
  return {};
}

void Applier::set_details_for_others(ledger::SealNumber last) {
  if (bookmark_.details_for_others() == last) return;
  bookmark_.set_details_for_others(last);
  save_at_once();
}

void Applier::save_waypoint(const SharedSeal& seal) {
  waypoint_ = seal;
  if (bookmark_.is_certified() && keyring_.is_replaced_in(*seal)) return save();
  bookmark_.set_waypoint(*seal);
  save_at_once();
}

// Left to linger, it would reach the disk sooner in a wallet that has other things to write, and
// a crash would show which kind this is.
void Applier::save_at_once() {
  save();
  ports_.store.when_durable([] {});
}

void Applier::save() {
  tree_.save();
  bookmark_.save();
}

}  // namespace pledger::wallet
