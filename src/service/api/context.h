#pragma once

#include "service/api/events.h"
#include "service/api/slots.h"
#include "service/api/views.h"
#include "service/clerks/throttle.h"
#include "service/desk/imports.h"
#include "service/desk/waiters.h"

namespace pledger::service {

// What a service is given. The references must outlive it.
struct Setup {
  notes::Seed seed;
  ledger::Charter charter;
  std::filesystem::path data;  // Holds the sealed seed, and gets the backups.
  Workers& hashing;            // For passwords. Anyone can keep these busy.
  Workers& workers;            // For spreadsheets and statements.
};

// All that routes work with. Used from `loop`.
struct Context {
  Context(Setup setup, Loop& loop, wallet::Wallet& wallet);

  void on_final(const Ticket& ticket);
  Views views() const { return Views(wallet.pool_state()); }
  // Answers once what this call wrote is on disk.
  void reply_when_durable(Call::Ptr call, nlohmann::json body, unsigned status = 200);

  // Runs `work()` on `workers`, then `done(its result)` here. An error from `done` refuses the
  // call.
  template <class Work, class Done>
  Result<> offload(Workers& workers, const Slots& slots, Call::Ptr call, Work work, Done done) {
    auto slot = slots.take();
    PLEDGER_TRY(slot);
    pledger::offload(workers, loop, std::move(work),
                     lifetime.guard([slot = std::move(*slot), call = std::move(call),
                                     done = std::move(done)](auto result) mutable {
                       const Result<> handled = done(std::move(result));
                       if (!handled) call->refuse(handled.error());
                     }));
    return {};
  }

  const Setup setup;
  Loop& loop;
  wallet::Wallet& wallet;
  Staff staff;
  Sessions sessions;
  Throttle throttle;
  Gate gate;
  Waiters waiters;
  Desk desk;
  Imports imports;
  Events events;
  const Slots password_slots{64};
  const Slots upload_slots{4};
  const Slots statement_slots{2};
  const Slots backup_slots{1};
  Lifetime lifetime;
};

}  // namespace pledger::service
