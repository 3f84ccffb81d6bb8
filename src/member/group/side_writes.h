// A leader's batches for side stores, from their proposal until their stores show them.
#pragma once

#include "group/side_stores.h"

namespace pledger::group {

// A batch of one entry enters the log at once. Longer ones take turns, and only a few of their
// entries are uncommitted at a time, so one member's upload delays no other's request. Each store's
// batches keep their order. Used from one loop, for one term. No callback runs after destruction.
class SideWrites {
 public:
  // It gives nothing if this member is about to be deposed.
  using Propose = std::function<std::optional<order::Index>(Bytes)>;

  SideWrites(SideStores& sides, Propose propose) : sides_(sides), propose_(std::move(propose)) {}

  void add(StoreId store, Commands commands, SideStores::Borrower done);  // As Replica::commit.
  void on_committed(order::Index index);  // The side stores have been given all up to here.

 private:
  struct Write {
    Commands commands;
    SideStores::Borrower done;
    size_t proposed = 0;
  };

  void take_turns();
  // Proposes the next entry, if there is one. Returns whether the write has no more.
  bool advance(StoreId store, Write& write);

  SideStores& sides_;
  const Propose propose_;
  std::map<StoreId, std::deque<Write>> queues_;
  std::deque<StoreId> turns_;
  std::deque<order::Index> from_queues_;    // Uncommitted.
  std::map<StoreId, order::Index> newest_;  // Likewise.
  std::multimap<order::Index, std::pair<StoreId, SideStores::Borrower>> proposed_;
  bool is_deposed_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::group
