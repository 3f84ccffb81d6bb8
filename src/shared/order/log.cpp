#include "order/log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace pledger::order {
namespace {

constexpr Duration kLongestWithoutWrite = std::chrono::seconds(2);

}  // namespace

Log::Log(Saved saved, NodeId founders)
    : hard_state_(saved.hard_state),
      base_(saved.base),
      entries_(std::make_move_iterator(saved.entries.begin()),
               std::make_move_iterator(saved.entries.end())),
      founders_(Membership::of_founders(founders)),
      // The mark must reach the disk before anything that would make it pass for a whole one.
      hard_state_changed_(hard_state_.blank),
      written_index_(last().index),
      synced_index_(last().index) {
  begin_with(saved.roll);
  for (Index index = base_.index + 1; index <= last().index; ++index) note_entry(index, at(index));
  if (hard_state_.term < last().term) {
    set_hard_state({.term = last().term, .blank = hard_state_.blank});
  }
}

void Log::set_hard_state(const HardState& hard_state) {
  hard_state_changed_ |= hard_state != hard_state_;
  hard_state_ = hard_state;
}

void Log::set_mandate(Mandate mandate) {
  hard_state_.mandate = std::move(mandate);
  mandate_changed_ = true;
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

const Timeline<Nonce>& Log::starts_of(NodeId node) const {
  static const Timeline<Nonce> kNone;
  const auto found = starts_.find(node);
  return found == starts_.end() ? kNone : found->second;
}

bool Log::has_named(NodeId id) const {
  return memberships_.was_ever([&](const Membership& one) { return one.has(id); });
}

void Log::begin_with(const Roll& roll) {
  memberships_ = Timeline(base_.index, roll.membership.value_or(founders_));
  all_voters_ = membership().all();
  old_disks_ = Timeline(base_.index, roll.old_disks);
  starts_.clear();
  for (const auto& [node, nonce] : roll.starts) starts_.try_emplace(node, base_.index, nonce);
}

Roll Log::roll_at_base() const {
  Roll roll{.old_disks = old_disks_.at(base_.index)};
  if (membership_at(base_.index) != founders_) roll.membership = membership_at(base_.index);
  for (const auto& [node, starts] : starts_) {
    if (const Nonce nonce = starts.at(base_.index)) roll.starts.push_back({node, nonce});
  }
  return roll;
}

void Log::note_entry(Index index, const Entry& entry) {
  if (const auto* rejoin = std::get_if<Rejoin>(&entry.payload)) {
    starts_[rejoin->start.node].set(index, rejoin->start.nonce);
  } else if (const auto* bound = std::get_if<Bound>(&entry.payload)) {
    old_disks_.set(index, bound->old_disks);
  } else if (const auto* membership = std::get_if<Membership>(&entry.payload)) {
    memberships_.set(index, *membership);
    all_voters_ = membership->all();
  }
}

void Log::append(Entry entry) {
  PLEDGER_CHECK(entry.term >= last().term);
  note_entry(last().index + 1, entry);
  entries_.push_back(std::move(entry));
  entries_changed_ = true;
}

void Log::truncate_from(Index index) {
  PLEDGER_CHECK(index > base_.index && index <= last().index);
  entries_.resize(index - base_.index - 1);
  memberships_.truncate_from(index);
  all_voters_ = membership().all();
  old_disks_.truncate_from(index);
  for (auto& [node, starts] : starts_) starts.truncate_from(index);
  rewrite_from(index);
}

void Log::compact(Index index) {
  if (index <= base_.index) return;
  const Point base = point_at(index);
  entries_.erase(entries_.begin(), entries_.begin() + (index - base_.index));
  base_ = base;
  base_changed_ = true;
  memberships_.compact(index);
  old_disks_.compact(index);
  for (auto& [node, starts] : starts_) starts.compact(index);
}

void Log::reset(Point base, const Roll& roll) {
  entries_.clear();
  base_ = base;
  base_changed_ = true;
  begin_with(roll);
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
  if (!last_synced_at_) last_synced_at_ = now;
  const bool is_due = unsynced_.empty() && now - *last_synced_at_ >= kLongestWithoutWrite;
  const bool changes_nothing =
      !hard_state_changed_ && !mandate_changed_ && !base_changed_ && !entries_changed_;
  if (changes_nothing && !is_due) return std::nullopt;
  Write write{.sequence = ++sequence_, .first = std::max(written_index_, base_.index) + 1};
  if (std::exchange(mandate_changed_, false)) write.hard_state = hard_state_;
  if (std::exchange(hard_state_changed_, false)) {
    write.hard_state = hard_state_;
    hard_state_sequence_ = sequence_;
  }
  if (std::exchange(base_changed_, false)) {
    write.base = base_;
    write.roll = roll_at_base();
  }
  write.entries.assign(entries_.begin() + (write.first - base_.index - 1), entries_.end());
  entries_changed_ = false;
  written_index_ = last().index;
  unsynced_.push_back({sequence_, written_index_, now, changes_nothing});
  return write;
}

void Log::synced(uint64_t sequence, Instant now) {
  PLEDGER_CHECK(sequence <= sequence_);
  synced_sequence_ = std::max(synced_sequence_, sequence);
  for (; !unsynced_.empty() && unsynced_.front().sequence <= sequence; unsynced_.pop_front()) {
    synced_index_ = std::max(synced_index_, unsynced_.front().last);
    last_sync_time_ = now - unsynced_.front().taken_at;
    last_synced_at_ = now;
  }
}

Duration Log::unsynced_for(Instant now) const {
  return unsynced_.empty() ? Duration{} : now - unsynced_.front().taken_at;
}

// A write that changes nothing holds up nobody, so it counts only once it has ended or is overdue.
bool Log::awaits_write(Instant now) const {
  return !unsynced_.empty() &&
         (!unsynced_.back().changes_nothing || unsynced_for(now) >= kLongestWithoutWrite);
}

Duration Log::sync_time(Instant now) const {
  return std::max(last_sync_time_, awaits_write(now) ? unsynced_for(now) : Duration{});
}

std::optional<uint64_t> Log::settled_write(Instant now) const {
  return awaits_write(now) ? std::nullopt : std::optional(synced_sequence_);
}

}  // namespace pledger::order
