#include "wallet/sync/unsettled.h"

#include <ranges>

#include "base/check.h"
#include "wallet/sync/chain.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kUnsettledTable = "sync.unsettled";  // By the leap's last seal.
constexpr size_t kViewsKept = 256;

template <class Sorted>
void erase_before(Sorted& sorted, uint64_t key) {
  sorted.erase(sorted.begin(), sorted.lower_bound(key));
}

template <class Sorted>
void erase_from(Sorted& sorted, uint64_t key) {
  sorted.erase(sorted.lower_bound(key), sorted.end());
}

// Whether the member's own record or a bank's has changed. In a large consortium other exporters'
// change so often that a wallet with a backlog would never be free of them.
bool concerns(notes::MemberId self, const SealView& before, const SealView& after) {
  if (after.members == before.members) return false;
  const notes::Member* was = before.registry().find(self);
  const notes::Member* is = after.registry().find(self);
  return was == nullptr || is == nullptr || *was != *is ||
         !after.registry().banks().changed_since(before.registry().banks()).empty();
}

}  // namespace

// The wallet may have read scan files since, and so have another waypoint, or a cursor in the midst
// of a leap.
Result<SharedSeal> Unsettled::load() {
  applier_.rewind();
  last_ = last_certified_ = applier_.waypoint();
  applier_.on_certified(last_->header.number);
  auto all = store_.list_as<Saved>(kUnsettledTable);
  PLEDGER_TRY(all);
  const ledger::SealNumber cursor = applier_.bookmark().cursor().number;
  const auto is_outdated = [&](const Saved& saved) {
    return saved.epoch != epoch_ || (saved.after < cursor && cursor < saved.leap.header.number);
  };
  if (!all->empty() &&
      (all->front().after != last_->header.number || std::ranges::any_of(*all, is_outdated))) {
    all->clear();
    PLEDGER_TRY(store_.clear({kUnsettledTable}));
  }
  for (Saved& saved : *all) {
    const auto view = saved.leap.view(last_);
    PLEDGER_TRY(view);
    PLEDGER_TRY(push({std::move(saved), *view}));
  }
  saved_ = steps_.size();
  waypoint_ = last_->header;
  return last_;
}

Result<> Unsettled::add(HintSearch::Searched searched, bool is_certified) {
  const ledger::SealHeader& header = searched.view->header;
  const bool is_waypoint =
      is_certified && applier_.bookmark().is_due_after(waypoint_, *searched.view);
  if (is_waypoint) waypoint_ = header;
  is_waypoint_saved_ &= !is_waypoint;
  return push({{epoch_, last_->header.number, std::move(searched.leap), std::move(searched.hits),
                is_certified, is_waypoint},
               searched.view,
               std::move(searched.cues)});
}

Result<> Unsettled::push(Step step) {
  const SharedSeal view = step.view;
  if (!applier_.is_applied(*view)) {
    for (const Hit& hit : step.saved.hits) {
      waiting_[hit.position] = hit;
      if (hit.is_own) own_.insert(hit.position);
    }
    if (concerns(applier_.self()->id, *last_, *view)) with_acts_.insert(view->header.number);
  }
  last_ = view;
  if (!steps_.emplace_back(std::move(step)).saved.is_certified) return {};
  last_certified_ = view;
  for (; certified_ < steps_.size(); ++certified_) {
    PLEDGER_TRY(vouch_for(steps_[certified_]));
    if (certified_ >= kViewsKept) steps_[certified_ - kViewsKept].view = nullptr;
  }
  applier_.on_certified(view->header.number);
  return {};
}

// A later certificate does not cover all of a header. The cursor's had one of its own.
Result<> Unsettled::vouch_for(Step& step) {
  const ledger::SealHeader& cursor = applier_.bookmark().cursor();
  ledger::SealHeader& header = step.saved.leap.header;
  if (header.number > cursor.number) look_ahead(step);
  if (header.number != cursor.number) return {};
  if (header.outlines != cursor.outlines || header.root != cursor.root) {
    return fail(contradiction(cursor.number));
  }
  if (std::exchange(header, cursor) != cursor) step.view = nullptr;
  step.saved.is_certified = true;
  return {};
}

void Unsettled::look_ahead(Step& step) {
  applier_.look_ahead(step.view);
  for (const Hit& hit : step.saved.hits) {
    const auto cue = step.cues.extract(hit.position);
    if (cue && hit.is_own) continue;
    unread_.add(hit.position, cue ? std::optional(cue.mapped()) : std::nullopt);
  }
}

void Unsettled::drop_uncertified() {
  steps_.resize(certified_);
  last_ = last_certified_;
  erase_from(waiting_, last_->header.end);
  erase_from(found_, last_->header.end);
  erase_from(own_, last_->header.end);
  erase_from(with_acts_, last_->header.number + 1);
}

const Unsettled::Step& Unsettled::step_with(ledger::Position position) const {
  const auto end_of = [](const Step& step) { return step.saved.leap.cover.end; };
  return *std::ranges::upper_bound(steps_, position, {}, end_of);
}

const ledger::Cover* Unsettled::cover_of_hit(ledger::Position position) const {
  return waiting_.contains(position) ? &step_with(position).saved.leap.cover : nullptr;
}

void Unsettled::fill(ledger::Position position, std::vector<FoundRow> rows) {
  const ledger::Cover* cover = cover_of_hit(position);
  if (cover == nullptr) return;
  waiting_.erase(position);
  if (rows.empty()) unread_.erase(position);
  const SharedSeal& view = step_with(position).view;
  for (FoundRow& row : rows) {
    row.siblings.resize(NodeId::covering(position, cover->begin, cover->end).level);
    if (view && row.sender == applier_.self()->id) applier_.keep_ahead(view->tree, row);
    found_.emplace(position, std::move(row));
  }
}

// It stops only after a certified step, so no other's header is ever saved as the cursor.
Result<bool> Unsettled::settle() {
  const ledger::Position known_end = waiting_.empty() ? UINT64_MAX : waiting_.begin()->first;
  bool needs_disk = false;
  for (size_t next = taken_; next < certified_ && !applier_.is_stopped();) {
    const Saved& last = steps_[next++].saved;
    if (last.leap.header.end > known_end) break;
    if (!last.is_certified) continue;
    needs_disk = applier_.needs_disk(last.leap.header.number);
    if (needs_disk) break;
    while (taken_ < next) PLEDGER_TRY(take(steps_[taken_++]));
    if (last.is_waypoint) forget_taken();
    next = taken_;
  }
  if (!std::exchange(is_waypoint_saved_, true)) save_waypoint();
  applier_.wake_waiters();
  return needs_disk;
}

Result<> Unsettled::take(const Step& step) {
  const auto view = step.view ? step.view : step.saved.leap.view(applier_.taken());
  PLEDGER_TRY(view);
  const ledger::SealHeader& header = (*view)->header;
  std::vector<FoundRow> rows;
  while (!found_.empty() && found_.begin()->first < header.end) {
    rows.push_back(std::move(found_.extract(found_.begin()).mapped()));
  }
  erase_before(own_, header.end);
  unread_.erase_before(header.end);
  erase_before(with_acts_, header.number + 1);
  applier_.take(*view, rows, step.saved.is_waypoint);
  return {};
}

void Unsettled::forget_taken() {
  for (; taken_ > 0; --taken_, --certified_, steps_.pop_front()) {
    if (saved_ == 0) continue;
    --saved_;
    store_.erase(kUnsettledTable, ordered_key(steps_.front().saved.leap.header.number));
  }
}

void Unsettled::save_waypoint() {
  for (; saved_ < steps_.size(); ++saved_) {
    const Saved& saved = steps_[saved_].saved;
    if (saved.leap.header.number > waypoint_.number) break;
    store_.put(kUnsettledTable, ordered_key(saved.leap.header.number), encode(saved));
  }
  store_.when_durable([] {});
}

// Exactly once rests on this. A transaction of the member's that lies between the two cursors must
// be one whose attempt still holds its requests and notes. Only the row itself shows that, since
// another copy of the wallet may have used the same hint, and a receipt is one validator's word.
bool Unsettled::may_name_tip() const {
  const ledger::SealHeader& tip = applier_.tip()->header;
  const auto is_explained = [&](ledger::Position position) {
    const auto [begin, end] = found_.equal_range(position);
    return !waiting_.contains(position) && std::none_of(begin, end, [&](const auto& row) {
      return applier_.is_from_elsewhere(*last_, row.second);
    });
  };
  return std::all_of(own_.begin(), own_.lower_bound(tip.end), is_explained) &&
         (with_acts_.empty() || *with_acts_.begin() > tip.number);
}

}  // namespace pledger::wallet
