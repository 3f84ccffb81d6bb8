// Moves the lead away from a member that reaches its group but not the ledger.
#pragma once

#include "group/types.h"
#include "wallet/link/https_transport.h"

namespace pledger::group {

struct ReachAsked {
  uint64_t round = 0;
};
struct ReachFound {
  uint64_t round = 0;
};
using ReachMessage = std::variant<ReachAsked, ReachFound>;

// The leader makes way only if no relay answers it and one answers another member. If none can
// reach the ledger it stays, since it can still take requests and a new leader could not. Used from
// `loop`, which must be stopped before it is destroyed.
class Reach {
 public:
  Reach(net::EventLoop& loop, const wallet::Endpoints& endpoints, NodeId self,
        std::function<void(NodeId, ReachMessage)> send, Task resign);

  // On the leader, again and again while its calls to the ledger are late.
  void on_ledger_late();
  void on_new_leader() { ++round_; }
  void receive(NodeId from, const ReachMessage& message);

 private:
  void ping_all(Callback<bool> done);

  Loop& loop_;
  std::unique_ptr<wallet::Transport> transport_;
  const NodeId self_;
  std::function<void(NodeId, ReachMessage)> send_;
  Task resign_;
  uint64_t round_ = 0;
  Instant next_round_at_;
};

}  // namespace pledger::group
