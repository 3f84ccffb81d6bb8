// Closes a period of the ledger's time, for statements.
#pragma once

#include <list>

#include "wallet/link/confirm_loop.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

// An idle ledger makes no seals, so its newest seal says nothing about the time since. This has the
// ledger close one, even an empty one, and waits until the wallet has read it.
// Used from one loop. Callbacks run later than the call, and never after destruction.
class FreshSeal {
 public:
  FreshSeal(Loop& loop, Client& client, Follower& follower)
      : loop_(loop), client_(client), follower_(follower) {}

  // Gives a Unix time in milliseconds. The wallet has read every seal that is, or ever will be,
  // dated before it, and those hold all that had committed before this call.
  // Fails with `catching_up` if that takes longer than `patience`.
  void await(Duration patience, Callback<Result<uint64_t>> done);

 private:
  struct Wait {
    Instant give_up_at;
    Callback<Result<uint64_t>> done;
    ledger::SealNumber wanted = 0;  // Known once the first call is answered.
    std::optional<ConfirmLoop> asking;
  };

  void poll(std::list<Wait>::iterator wait);

  Loop& loop_;
  Client& client_;
  Follower& follower_;
  std::list<Wait> waits_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
