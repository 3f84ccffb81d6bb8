// Requests that wait for approval in a group, whose leader is often cut off just as one is
// approved.
#pragma once

#include "sim/group.h"

namespace pledger::sim {

// A request that is still held when its approver looks again is withdrawn. The group's log decides
// between the two, so whichever it saved must be the outcome.
class Approvals {
 public:
  Approvals(World& world, Books& books, const CallCheck& calls, Office& office, Group& group)
      : world_(world), books_(books), calls_(calls), office_(office), group_(group) {}

  void schedule(Duration span);
  bool is_idle() const;

 private:
  struct Case {
    wallet::Order order;
    bool is_saved = false;
    bool was_approved = false;      // By some leader, which may not have saved that.
    std::optional<bool> withdrawn;  // As the group saved it.
    bool is_over = false;
  };

  void keep_attending(Case& one);
  void attend(Case& one, wallet::Wallet& wallet);
  void decide(Case& one, wallet::Wallet& wallet);
  void close(Case& one, const wallet::RequestState& state);

  World& world_;
  Books& books_;
  const CallCheck& calls_;
  Office& office_;
  Group& group_;
  std::deque<Case> cases_;
};

}  // namespace pledger::sim
