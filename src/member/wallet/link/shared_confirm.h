// One Confirm that answers for several of a host's wallets.
#pragma once

#include <memory>
#include <vector>

#include "protocol/call.h"

namespace pledger::wallet {

// One wallet's call carries it, and owns it. Others may join only until its first copy is sent, so
// the answer is confirmed after each of them asked. If the carrier is slow or gone, each sends a
// Confirm of its own.
struct SharedConfirm {
  struct Answer {
    protocol::Reply reply;
    Duration pace{};
    uint32_t validator = 0;
    uint32_t route = 0;
    Instant sent;
    ledger::Epoch epoch{};
  };
  // What the clients of one loop have in common.
  struct Queue {
    std::weak_ptr<SharedConfirm> unsent;
    Instant last_due = Instant::min();
  };

  std::vector<Callback<const Answer&>> joiners;
};

}  // namespace pledger::wallet
