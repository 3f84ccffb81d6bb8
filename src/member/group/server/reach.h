// Which members reach the ledger, and moving the lead away from one that reaches only its group.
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
struct ReachReport {
  bool is_reached = false;
};
using ReachMessage = std::variant<ReachAsked, ReachFound, ReachReport>;

// The leader makes way only if no relay answers it and one answers another member. If none can
// reach the ledger it stays, since it can still take requests and a new leader could not. Used from
// `loop`, which must be stopped before it is destroyed.
class Reach {
 public:
  Reach(net::EventLoop& loop, const wallet::Endpoints& endpoints, NodeId self,
        std::function<void(NodeId, ReachMessage)> send, Task resign);
  void start();  // Once it can send.

  // On the leader, again and again while its calls to the ledger are late.
  void on_ledger_late();
  void on_new_leader() { ++round_; }
  void receive(NodeId from, const ReachMessage& message);

  // The members that are not known to reach a relay. Each pings one at a steady pace, whether or
  // not it leads, so the pings say nothing of how busy the party is.
  std::vector<NodeId> cut_off() const;

 private:
  void watch();
  void on_watched(bool is_reached);
  void report();
  void ping_all(Duration patience, Callback<bool> done);

  Loop& loop_;
  std::unique_ptr<wallet::Transport> transport_;
  const NodeId self_;
  std::function<void(NodeId, ReachMessage)> send_;
  Task resign_;
  std::array<bool, kMembers> reaches_{};
  uint32_t answering_server_ = 0;
  uint64_t round_ = 0;
  Instant next_round_at_;
};

}  // namespace pledger::group
