#pragma once

#include "contracts/auction/wallet/auctioneer.h"
#include "contracts/pool/wallet/total/period_ends.h"
#include "service/api/errand.h"
#include "service/api/events.h"
#include "service/api/health.h"
#include "service/api/slots.h"
#include "service/api/views.h"
#include "service/clerks/consents.h"
#include "service/clerks/throttle.h"
#include "service/desk/imports.h"
#include "wallet/link/https_transport.h"
#include "wallet/sync/fresh_seal.h"

namespace pledger::service {

// What a service is given. The references must outlive it.
struct Setup {
  notes::Seed seed;
  ledger::Charter charter;
  std::shared_ptr<const wallet::Client::Validators> validators;
  std::filesystem::path data;  // Holds the sealed seed, and gets the backups.
  Workers& hashing;            // For passwords. Anyone can keep these busy.
  Workers& workers;            // For spreadsheets and statements.
  // For reading the ledger again on connections of its own. Without it, disclosure is refused.
  std::shared_ptr<const wallet::Endpoints> endpoints;
};

// What follows the ledger beside the pool's wallet.
struct Listeners {
  wallet::AuctionBook auctions;
  wallet::PeriodEnds period_ends;
};

// All that routes work with. Used from `loop`.
struct Context {
  Context(Setup setup, Loop& loop, wallet::Wallet& wallet, wallet::Proving& proving,
          Listeners& listeners);

  Views views() const { return Views(wallet); }
  // Gives the latest time, no later than `until_ms`, before which the history is whole and will
  // never change. This machine's clock has no part in it. Fails with `catching_up`.
  void close_period(uint64_t until_ms, Callback<Result<uint64_t>> done);
  // Answers once what this call wrote is on disk.
  void reply_when_durable(Call::Ptr call, nlohmann::json body, unsigned status = 200);
  // The same, for a call that changed a clerk or the policy.
  void reply_to_change_of_access(Call::Ptr call, nlohmann::json body, unsigned status = 200);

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
  wallet::Proving& proving;
  Listeners& listeners;
  wallet::Auctioneer auctioneer;
  Staff staff;
  Consents consents;
  Sessions sessions;
  Throttle throttle;
  Gate gate;
  Restore restore;
  Health health;
  wallet::FreshSeal fresh_seal;
  Desk desk;
  Imports imports;
  Events events;
  const Slots password_slots{64};
  const Slots stranger_password_slots{64};  // Apart, so that guessing cannot use up the clerks'.
  const Slots upload_slots{4};
  const Slots import_walk_slots{4};  // For calls that look up each row of a file.
  // The wallet's disk workers must outnumber these, or its writes could wait behind them.
  const Slots search_slots{4};
  const Slots statement_slots{2};
  const Slots backup_slots{1};
  const Slots ledger_slots{64};  // For calls that wait on the validators, apart from requests.
  Errand errand;
  Lifetime lifetime;
};

}  // namespace pledger::service
