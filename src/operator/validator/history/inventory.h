// Which of the segments that the ledger records this disk has checked, and which shards it lacks.
#pragma once

#include <map>

#include "store/coded/segment.h"
#include "validator/history/history_messages.h"

namespace pledger::validator {

// A walk down the chain of descriptions, from a hash that the ledger records. On the way it looks
// for this validator's shards. It removes nothing: a disk that was reset keeps those that match.
struct ChainWalk {
  struct Absent {
    store::SegmentIndex index = 0;
    ledger::SealNumber first = 0;
    bool was_gone = false;  // As the disk has noted.
  };

  ledger::CodedHistory from;
  uint64_t unchecked = 0;        // Segments below this are still to come,
  uint64_t floor = 0;            // down to this one.
  ledger::SegmentHash expected;  // Of the next.
  // What the last step found.
  std::vector<Absent> absent;
  bool needs_copy = false;  // Neither the disk nor the copies had the next description.

  bool is_done() const { return unchecked == floor; }
  // Blocks. Saves those of a peer's `copies` that the disk lacks.
  Result<> step(store::FileSystem& disk, ledger::HolderId self,
                std::span<const store::Segment> copies);
};

// Notes which segments nobody can rebuild. After a restart a validator could not find that out
// again while another is down, since that one might have the last shard needed.
Result<> save_gone(store::FileSystem& disk, const std::vector<SegmentRun>& gone);

// A set that takes one bit of memory for each segment.
class SegmentSet {
 public:
  bool contains(store::SegmentIndex index) const { return index < bits_.size() && bits_[index]; }
  size_t size() const { return size_; }
  void insert(store::SegmentIndex index);
  void erase(store::SegmentIndex index);
  // Each in turn, so that one that cannot be rebuilt now holds up no other. Needs size() > 0.
  store::SegmentIndex next();
  store::SegmentIndex previous();  // The same from the newest down.
  void rewind() { turn_ = 0; }
  store::SegmentIndex limit() const { return bits_.size(); }  // All are below it.

 private:
  std::vector<bool> bits_;
  size_t size_ = 0;
  store::SegmentIndex turn_ = 0;
};

class Inventory {
 public:
  const ledger::CodedHistory& checked() const { return checked_; }
  void note_checked(ledger::CodedHistory checked) { checked_ = std::move(checked); }

  // A missing shard is codable while its seals are whole on this disk, and otherwise lost. A lost
  // one becomes gone once it is known that too few validators have theirs to rebuild it.
  void note_codable(const ChainWalk::Absent& absent);
  void note_lost(store::SegmentIndex index);
  void note_gone(store::SegmentIndex index);
  void note_held(store::SegmentIndex index);

  bool is_missing(store::SegmentIndex index) const;
  size_t lost() const { return lost_.size(); }
  size_t gone() const { return gone_.size(); }
  bool is_gone(store::SegmentIndex index) const { return gone_.contains(index); }
  std::optional<ChainWalk::Absent> oldest_codable() const;
  // One that is lost, or else one that is gone. There must be one.
  store::SegmentIndex next_to_rebuild() { return lost() > 0 ? lost_.next() : gone_.previous(); }
  // The newest of those that are gone is the likeliest to be whole at a peer.
  void retry_newest_gone() { gone_.rewind(); }
  ShardsLacking report() const;

 private:
  bool needs_peers(store::SegmentIndex index) const {
    return lost_.contains(index) || gone_.contains(index);
  }

  ledger::CodedHistory checked_;
  std::map<store::SegmentIndex, ledger::SealNumber> codable_;
  SegmentSet lost_;
  SegmentSet gone_;
};

}  // namespace pledger::validator
