// Asks a quorum how far the ledger has committed, for attempts whose proving starts.
#pragma once

#include "wallet/sync/follower.h"

namespace pledger::wallet {

// Only a refusal needs the answer, but every attempt asks, or the call would give refusals away.
// Attempts that start close together share one call.
class Confirmer {
 public:
  Confirmer(Loop& loop, Client& client, Follower& follower)
      : loop_(loop), client_(client), follower_(follower) {}

  // Runs `task`, if any, once the wallet has reached a position confirmed after this call.
  void ask(Task task);

 private:
  void call();

  Loop& loop_;
  Client& client_;
  Follower& follower_;
  std::optional<std::vector<Task>> next_;  // Those who asked since the last call began.
  bool is_busy_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
