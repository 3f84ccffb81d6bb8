// Answers the calls that wait for a disk which is not taking writes, or meet one that is damaged.
#pragma once

#include "base/alarm.h"
#include "service/api/call.h"
#include "wallet/store/store.h"

namespace pledger::service {

// New calls are refused once the store has failed. This is for those that it had already taken,
// whose writes stay in memory and are tried again. Used from the wallet's loop.
class DiskWatch {
 public:
  DiskWatch(Loop& loop, const wallet::Store& store)
      : loop_(loop), store_(store), alarm_(loop, [this] { look(); }) {}

  // The call gets `no_answer` if it is still open after `patience`, while the store has a failure.
  void watch(const Call::Ptr& call, Duration patience);

 private:
  struct Watched {
    std::weak_ptr<Call> call;
    Instant due;
  };

  void look();

  Loop& loop_;
  const wallet::Store& store_;
  std::vector<Watched> watched_;
  Alarm alarm_;
};

// Once a read of the store has failed, any reply may lack what that read would have shown. The
// channel that this returns then sends an error in its place, or breaks its stream off.
std::unique_ptr<Channel> unless_damaged(std::unique_ptr<Channel> channel,
                                        const wallet::Store& store, bool may_change_something);

}  // namespace pledger::service
