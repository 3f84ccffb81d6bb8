// Fetches and checks the seals that a restore would need, and keeps none of them. When it is stuck,
// it begins again at FollowerPorts::next_start.
#pragma once

#include "wallet/sync/feed.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

class DryRun {
 public:
  // `done` runs once it has come to a seal of that epoch. No other feed may be using the client.
  DryRun(const FollowerPorts& ports, const notes::Address& member, ledger::Epoch epoch, Task done);

 private:
  void start(const std::optional<DryStart>& from);
  void start_again_after(Duration delay);
  void receive(const Result<SharedSeal>& seal);

  const FollowerPorts& ports_;
  const notes::Address member_;
  const ledger::Epoch epoch_;
  Task done_;
  std::optional<Feed> feed_;
  ledger::SealHeader cursor_;  // Of the start. The seals must lead through it.
  Timer next_attempt_;
  std::optional<Lifetime> attempt_;
};

}  // namespace pledger::wallet
