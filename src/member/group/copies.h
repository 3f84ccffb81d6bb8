// Copies a store to a member that needs entries which the others' logs have dropped, or whose own
// copy is damaged.
//
// For each store the taker asks for one part at a time, and asks again only after silence. So a
// lost message or a slow link costs only time. It fetches many side stores at once.
#pragma once

#include <functional>
#include <map>

#include "base/alarm.h"
#include "group/applier.h"

namespace pledger::group {

// The references must outlive those who use them, from `loop`.
struct CopyPorts {
  Loop& loop;
  Workers& thread;
  Disk& disk;
  Applier& applier;
  std::function<void(NodeId, Message)> send;
  Workers* side_threads = nullptr;

  Workers& threads_for(StoreId store) const { return store == kMainStore ? thread : *side_threads; }
  std::shared_ptr<StoreFiles> files_of(StoreId store) const;
};

class CopyGiver {
 public:
  explicit CopyGiver(CopyPorts ports);

  void on_wanted(NodeId taker, const CopyWanted& wanted);
  void on_taken(NodeId taker, StoreId store);
  // Of the main store. The taker will need the log from the copy on.
  bool is_giving() const;
  // Whether both other members have lately asked for a copy of that.
  bool has_the_only_store() const;

 private:
  struct Gift {
    std::optional<CopyPart> copy;  // With no bytes.
    bool is_busy = false;          // Its file is being made or removed.
    Instant wanted_at;
    Instant paused_until;  // After a copy could not be made.
    std::map<NodeId, Instant> asked_at;
    std::map<NodeId, CopyWanted> unanswered;
  };

  void make_if_able(StoreId store, order::Index needed);
  void make(StoreId store, order::Index reaches, std::shared_ptr<wallet::Storage> storage);
  void send_part(NodeId taker, const Gift& gift, const CopyWanted& wanted);
  void forget_unwanted();
  void forget(StoreId store);

  CopyPorts ports_;
  std::map<StoreId, Gift> gifts_;
  Alarm alarm_;
  Lifetime lifetime_;
};

class CopyTaker {
 public:
  CopyTaker(CopyPorts ports, NodeId self);

  // Fetches a copy of the main store, unless the applier reaches `index` from the log first.
  void need(order::Index index, std::optional<NodeId> leader);
  // Asks this leader from now on, if it needs that copy.
  void turn_to(std::optional<NodeId> leader);
  // Call it when a side store has come to be lacked.
  void fetch_side_stores();
  void on_part(NodeId giver, CopyPart part);
  void on_notice(NodeId giver, const CopyNotice& notice);
  void receiving_from(NodeId peer);
  bool is_needed() const {
    return needed_ > ports_.applier.received() || ports_.applier.is_damaged();
  }

 private:
  struct Fetch {
    NodeId giver = 0;
    Duration patience{};  // With silence, before it asks again.
    Instant turned_at;    // To this giver.
    Instant heard_at;
    Instant asked_at{};
    uint64_t copy = 0;
    uint64_t offset = 0;
    size_t part_bytes = 0;
    bool is_writing = false;
    unsigned turns = 0;  // These three are since the last part.
    unsigned lacked_too = 0;
    bool is_unusable = false;
  };

  // What a copy must reach, or 0 if none is wanted now.
  order::Index least_reach(StoreId store) const;
  void ask(StoreId store);
  void on_silence();
  void turn_to_other(StoreId store);
  void on_written(StoreId store, const CopyPart& part, uint64_t end, const Result<>& written);
  void finish(StoreId store);

  CopyPorts ports_;
  const NodeId self_;
  order::Index needed_ = 0;
  std::map<StoreId, Fetch> fetches_;  // The main store's is always here.
  NodeId giver_of_sides_;
  size_t first_part_bytes_;  // For a side store, by how the last parts came.
  StoreId last_begun_ = kMainStore;
  std::map<StoreId, Instant> resting_until_;  // After neither other member gave a copy.
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::group
