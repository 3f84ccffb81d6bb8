// Copies the store to a member that needs entries which the others' logs have dropped.
//
// The taker asks for one part at a time, and asks again only after silence. So a lost message or a
// slow link costs only time.
#pragma once

#include <functional>
#include <map>

#include "base/alarm.h"
#include "group/applier.h"

namespace pledger::group {

// The references must outlive those who use them, from `loop`.
struct CopyPorts {
  Loop& loop;
  Workers& thread;  // One thread, so that work on the files runs in order.
  Disk& disk;
  Applier& applier;
  std::function<void(NodeId, Message)> send;
};

class CopyGiver {
 public:
  explicit CopyGiver(CopyPorts ports);

  void on_wanted(NodeId taker, const CopyWanted& wanted);
  // The taker will need the log from the copy on.
  bool is_giving() const { return is_making_ || copy_; }
  // Whether both other members have lately asked for a copy.
  bool has_the_only_store() const;

 private:
  void make();
  void forget_if_unwanted();
  void remove_copy();

  CopyPorts ports_;
  std::optional<CopyPart> copy_;  // With no bytes.
  bool is_making_ = false;
  Instant wanted_at_;
  std::map<NodeId, Instant> asked_at_;  // By taker.
  Instant paused_until_;                // After a copy could not be made.
  Alarm alarm_;
  Lifetime lifetime_;
};

class CopyTaker {
 public:
  CopyTaker(CopyPorts ports, NodeId self);

  // Fetches a copy of the store, unless the applier reaches `index` from the log first.
  void need(order::Index index, std::optional<NodeId> leader);
  // Asks this leader from now on, if it needs a copy.
  void turn_to(std::optional<NodeId> leader);
  void on_part(NodeId giver, CopyPart part);
  void receiving_from(NodeId peer);
  bool is_needed() const {
    return needed_ > ports_.applier.received() || ports_.applier.is_damaged();
  }

 private:
  order::Index least_reach() const { return std::max(needed_, ports_.applier.applied().index); }
  void ask();
  void on_silence();

  CopyPorts ports_;
  const NodeId self_;
  order::Index needed_ = 0;
  NodeId giver_;
  uint64_t copy_ = 0;
  uint64_t offset_ = 0;
  bool is_writing_ = false;
  Instant asked_at_;
  Instant heard_at_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::group
