// The order in which requests are judged, on balances and on lines.
//
// It is the order of their tickets, with one exception. A single request that awaits approval holds
// nothing up, so it counts as entered when it is approved, and gets a new ticket as its *rank*.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "contracts/pool/wallet/plan/job.h"
#include "wallet/contract.h"

namespace pledger::pool {

using Rank = plan::Ticket;

// The request's file, or else its clerk.
plan::LaneId lane_of(const wallet::RequestRecord& record);

class EntryOrder {
 public:
  explicit EntryOrder(wallet::Host& host) : host_(host) {}
  Result<> load();

  // Returns whether the request has just been given a new rank. That is saved with its approval.
  bool on_entered(const wallet::RequestRecord& record);
  void on_settled(wallet::Ticket ticket);

  Rank rank_of(wallet::Ticket ticket) const;
  wallet::Ticket ticket_at(Rank rank) const;

 private:
  struct Row {
    wallet::Ticket ticket = 0;
    Rank rank = 0;
  };

  void remember(const Row& row);

  wallet::Host& host_;
  absl::flat_hash_set<wallet::Ticket> held_;
  absl::flat_hash_map<wallet::Ticket, Rank> ranks_;
  absl::flat_hash_map<Rank, wallet::Ticket> tickets_;
};

}  // namespace pledger::pool
