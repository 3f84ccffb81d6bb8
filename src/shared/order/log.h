// The log and the hard state in memory, and how much of them the disk is known to hold.
#pragma once

#include <deque>
#include <map>

#include "base/loop.h"
#include "order/timeline.h"

namespace pledger::order {

class Log {
 public:
  Log(Saved saved, NodeId founders);

  const HardState& hard_state() const { return hard_state_; }
  void set_hard_state(const HardState& hard_state);
  void set_mandate(Mandate mandate);  // It promises nothing, so nothing waits for its sync.
  bool hard_state_synced() const {
    return !hard_state_changed_ && synced_sequence_ >= hard_state_sequence_;
  }

  Point base() const { return base_; }
  Point last() const { return point_at(base_.index + entries_.size()); }
  Index synced_index() const { return synced_index_; }

  const Entry& at(Index index) const;
  Point point_at(Index index) const;  // From the base to the last entry.
  bool matches(Point point) const;
  // The last point that is later than `limit` in neither index nor term, or else the base. No log
  // that holds `limit` can agree with this one after that point.
  Point latest_within(Point limit) const;

  // Each of these is the newest in the log, committed or not. Its index is that of its entry, or
  // else of the base.
  const Timeline<Nonce>& starts_of(NodeId node) const;
  Nonce newest_start(NodeId node) const { return starts_of(node).newest(); }
  bool has_any_start() const { return !starts_.empty(); }
  std::optional<NodeId> old_disks() const { return old_disks_.newest(); }
  const Membership& membership() const { return memberships_.newest(); }
  Index membership_index() const { return memberships_.changed_at(); }
  const Membership& membership_at(Index index) const { return memberships_.at(index); }
  bool has_named(NodeId id) const;  // In any membership from the base on.
  const NodeIds& all_voters() const { return all_voters_; }

  void append(Entry entry);
  void truncate_from(Index index);
  void compact(Index index);
  // Drops every entry. The host's seals must hold everything up to `base`.
  void reset(Point base, const Roll& roll);

  // Everything that has changed since the last call. After a quiet spell it gives a write that
  // changes nothing, since only a write shows whether the disk still works.
  std::optional<Write> take_write(Instant now);
  void synced(uint64_t sequence, Instant now);
  // How long the oldest unfinished write has taken, or zero.
  Duration unsynced_for(Instant now) const;
  // How long the last write took, or the oldest awaited one has taken if that is longer.
  Duration sync_time(Instant now) const;
  // The sequence of the last finished write, unless another is awaited.
  std::optional<uint64_t> settled_write(Instant now) const;

 private:
  struct Unsynced {
    uint64_t sequence;
    Index last;  // How much of today's log that write makes durable.
    Instant taken_at;
    bool changes_nothing;
  };

  bool awaits_write(Instant now) const;
  void rewrite_from(Index index);
  void begin_with(const Roll& roll);
  Roll roll_at_base() const;
  void note_entry(Index index, const Entry& entry);

  HardState hard_state_;
  Point base_;
  std::deque<Entry> entries_;
  Membership founders_;
  Timeline<Membership> memberships_;
  NodeIds all_voters_;
  std::map<NodeId, Timeline<Nonce>> starts_;
  Timeline<std::optional<NodeId>> old_disks_;

  bool hard_state_changed_;
  bool mandate_changed_ = false;
  bool base_changed_ = false;
  bool entries_changed_ = false;
  Index written_index_;
  Index synced_index_;
  uint64_t sequence_ = 0;
  uint64_t synced_sequence_ = 0;
  uint64_t hard_state_sequence_ = 0;
  std::deque<Unsynced> unsynced_;
  Duration last_sync_time_{};
  std::optional<Instant> last_synced_at_;
};

}  // namespace pledger::order
