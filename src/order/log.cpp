#include "order/log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace pledger::order {

Log::Log(Saved saved, NodeId founders)
    : hard_state_(saved.hard_state),
      base_(saved.base),
      entries_(std::make_move_iterator(saved.entries.begin()),
               std::make_move_iterator(saved.entries.end())),
      founders_(Membership::of_founders(founders)),
      memberships_{{base_.index, saved.base_membership.value_or(founders_)}},
      all_voters_(membership().all()),
      lacks_starts_(base_.index > 0 && entries_.empty() && saved.base_starts.empty()),
      // The mark must reach the disk before anything that would make it pass for a whole one.
      hard_state_changed_(hard_state_.blank),
      written_index_(last().index),
      synced_index_(last().index) {
  for (const auto& [index, rejoin] : saved.base_starts) starts_[rejoin.node][index] = rejoin.nonce;
  for (Index index = base_.index + 1; index <= last().index; ++index) note_entry(index, at(index));
  if (hard_state_.term < last().term) {
    set_hard_state({.term = last().term, .blank = hard_state_.blank});
  }
}

void Log::set_hard_state(const HardState& hard_state) {
  hard_state_changed_ |= hard_state != hard_state_;
  hard_state_ = hard_state;
}

const Entry& Log::at(Index index) const {
  PLEDGER_CHECK(index > base_.index && index - base_.index <= entries_.size());
  return entries_[index - base_.index - 1];
}

Point Log::point_at(Index index) const {
  return index == base_.index ? base_ : Point{index, at(index).term};
}

bool Log::matches(Point point) const {
  return point.index >= base_.index && point.index <= last().index &&
         point_at(point.index) == point;
}

Point Log::latest_within(Point limit) const {
  const auto later = std::ranges::upper_bound(entries_, limit.term, {}, &Entry::term);
  return point_at(std::clamp(limit.index, base_.index, base_.index + (later - entries_.begin())));
}

Index Log::find(const Rejoin& rejoin) const {
  const auto found = std::ranges::find(entries_, Payload(rejoin), &Entry::payload);
  return found == entries_.end() ? 0 : base_.index + 1 + (found - entries_.begin());
}

const Membership& Log::membership_at(Index index) const {
  PLEDGER_CHECK(index >= base_.index);
  return std::prev(memberships_.upper_bound(index))->second;
}

bool Log::has_named(NodeId id) const {
  return std::ranges::any_of(memberships_, [&](const auto& one) { return one.second.has(id); });
}

std::optional<Nonce> Log::newest_start(NodeId node) const {
  const auto found = starts_.find(node);
  if (found == starts_.end() || found->second.empty()) return std::nullopt;
  return found->second.rbegin()->second;
}

bool Log::has_other_start(const Rejoin& start) const {
  return newest_start(start.node).value_or(start.nonce) != start.nonce;
}

std::vector<Start> Log::starts_at(Index index) const {
  PLEDGER_CHECK(index >= base_.index);
  std::vector<Start> newest;
  for (const auto& [node, starts] : starts_) {
    const auto later = starts.upper_bound(index);
    if (later == starts.begin()) continue;
    const auto& [at, nonce] = *std::prev(later);
    newest.push_back({at, {node, nonce}});
  }
  return newest;
}

void Log::learn_starts(const std::vector<Start>& at_base) {
  PLEDGER_CHECK(lacks_starts_);
  for (const auto& [index, rejoin] : at_base) starts_[rejoin.node][index] = rejoin.nonce;
  lacks_starts_ = false;
  base_changed_ = true;
}

void Log::note_entry(Index index, const Entry& entry) {
  if (const auto* rejoin = std::get_if<Rejoin>(&entry.payload)) {
    starts_[rejoin->node][index] = rejoin->nonce;
  }
  const auto* membership = std::get_if<Membership>(&entry.payload);
  if (membership == nullptr) return;
  memberships_[index] = *membership;
  all_voters_ = membership->all();
}

void Log::append(Entry entry) {
  note_entry(last().index + 1, entry);
  entries_.push_back(std::move(entry));
  lacks_starts_ = false;  // See Election::may_lead_without_starts.
  entries_changed_ = true;
}

void Log::truncate_from(Index index) {
  PLEDGER_CHECK(index > base_.index && index <= last().index);
  entries_.resize(index - base_.index - 1);
  memberships_.erase(memberships_.lower_bound(index), memberships_.end());
  all_voters_ = membership().all();
  for (auto& [node, starts] : starts_) starts.erase(starts.lower_bound(index), starts.end());
  rewrite_from(index);
}

void Log::compact(Index index) {
  if (index <= base_.index) return;
  const Point base = point_at(index);
  entries_.erase(entries_.begin(), entries_.begin() + (index - base_.index));
  set_base(base, membership_at(index));
  for (auto& [node, starts] : starts_) {
    const auto kept = starts.upper_bound(index);
    if (kept != starts.begin()) starts.erase(starts.begin(), std::prev(kept));
  }
}

void Log::set_base(Point base, Membership membership) {
  memberships_.erase(memberships_.begin(), memberships_.upper_bound(base.index));
  memberships_[base.index] = std::move(membership);
  base_ = base;
  base_changed_ = true;
}

void Log::reset(Point base, const std::optional<Membership>& membership) {
  entries_.clear();
  memberships_.clear();
  starts_.clear();  // Any of them may have been superseded in what is skipped.
  lacks_starts_ = true;
  set_base(base, membership.value_or(founders_));
  all_voters_ = this->membership().all();
  rewrite_from(base.index + 1);
  synced_index_ = base.index;
}

// Writes still on their way hold the old entries, so their sync must not vouch for the new ones.
void Log::rewrite_from(Index index) {
  entries_changed_ = true;
  written_index_ = std::min(written_index_, index - 1);
  synced_index_ = std::min(synced_index_, index - 1);
  for (Unsynced& write : unsynced_) write.last = std::min(write.last, index - 1);
}

std::optional<Write> Log::take_write(Instant now) {
  if (!hard_state_changed_ && !base_changed_ && !entries_changed_) return std::nullopt;
  Write write{.sequence = ++sequence_, .first = std::max(written_index_, base_.index) + 1};
  if (std::exchange(hard_state_changed_, false)) {
    write.hard_state = hard_state_;
    hard_state_sequence_ = sequence_;
  }
  if (std::exchange(base_changed_, false)) {
    write.base = base_;
    if (membership_at(base_.index) != founders_) write.base_membership = membership_at(base_.index);
    write.base_starts = starts_at(base_.index);
  }
  write.entries.assign(entries_.begin() + (write.first - base_.index - 1), entries_.end());
  entries_changed_ = false;
  written_index_ = last().index;
  unsynced_.push_back({sequence_, written_index_, now});
  return write;
}

void Log::synced(uint64_t sequence, Instant now) {
  PLEDGER_CHECK(sequence <= sequence_);
  synced_sequence_ = std::max(synced_sequence_, sequence);
  for (; !unsynced_.empty() && unsynced_.front().sequence <= sequence; unsynced_.pop_front()) {
    synced_index_ = std::max(synced_index_, unsynced_.front().last);
    last_sync_time_ = now - unsynced_.front().taken_at;
  }
}

Duration Log::unsynced_for(Instant now) const {
  return unsynced_.empty() ? Duration{} : now - unsynced_.front().taken_at;
}

Duration Log::sync_time(Instant now) const { return std::max(last_sync_time_, unsynced_for(now)); }

}  // namespace pledger::order
