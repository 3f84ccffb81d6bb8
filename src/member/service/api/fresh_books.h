// For answers that anything which committed before their call could make wrong, such as an order to
// wire money. Another copy of the wallet, or another party, may have acted a moment ago.
#pragma once

#include <map>

#include "service/api/call.h"
#include "service/api/health.h"

namespace pledger::service {

// However many calls wait, it has one question out to the validators. Used from one loop.
class FreshBooks {
 public:
  FreshBooks(Loop& loop, wallet::Wallet& wallet, const Health& health, const Restore& restore)
      : loop_(loop), wallet_(wallet), health_(health), restore_(restore) {}

  // Runs `done` once `call->has_fresh_books`, which may be at once. If that takes some seconds, or
  // the ledger is known to be out of reach, `done` runs without it. So it does if those books
  // show a restore, since the caller may have been removed. It never runs for a call that may not
  // resume, which gets that error.
  void await(const Call::Ptr& call, Task done);

 private:
  struct Waiter {
    Call::Ptr call;
    Task done;
    std::shared_ptr<const Restore::Credentials> credentials;

    void resume();
  };

  void ask();
  void release_before(uint64_t end);

  Loop& loop_;
  wallet::Wallet& wallet_;
  const Health& health_;
  const Restore& restore_;
  std::map<uint64_t, Waiter> waiters_;  // In order of arrival.
  uint64_t next_waiter_ = 0;
  bool is_asking_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::service
