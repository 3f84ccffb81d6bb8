#pragma once

#include "base/attempt.h"
#include "service/api/backups.h"
#include "service/api/disk_watch.h"
#include "service/api/events.h"
#include "service/api/fresh_books.h"
#include "service/api/health.h"
#include "service/api/recent_calls.h"
#include "service/api/slots.h"
#include "service/api/slow_calls.h"
#include "service/api/views.h"
#include "service/approvals/approvals.h"
#include "service/clerks/audit_trail.h"
#include "service/clerks/handover.h"
#include "service/clerks/repair.h"
#include "service/sign_on/sign_on.h"
#include "wallet/link/https_transport.h"
#include "wallet/sync/fresh_seal.h"

namespace pledger::service {

// What a host lends to each wallet. Such a wallet is closed whenever it is at rest.
struct Hosting {
  Workers* in_order = nullptr;  // One thread, for small files that the loop must not wait for.
  Slots slow_calls{1};          // Shared by all its wallets.
  Slots receipts{1};  // Likewise, for those that read no ledger, and so take only a proof's time.
  // The start and end of a turn at reading the whole ledger. Thread-safe.
  std::function<std::pair<Instant, Instant>(Instant now)> book_reading{};
};

// What a service is given. The references must outlive it.
struct Setup {
  notes::Seed seed;
  ledger::Charter charter;
  std::shared_ptr<const wallet::Client::Validators> validators;
  std::filesystem::path data;  // Holds the encrypted seed, and gets the backups.
  Workers& hashing;            // For passwords. Anyone can keep these busy.
  Workers& workers;            // For spreadsheets and statements.
  // For reading the ledger again on connections of its own. Without it, disclosure is refused.
  std::shared_ptr<const wallet::Endpoints> endpoints;
  Backups::Setup backups;
  // What the operator has said of a group that was put back. It is in force from the first call.
  std::vector<Repair> restores{};
  size_t max_pending = wallet::Options{}.max_pending;
  wallet::FeedMode feed = wallet::FeedMode::full;
  std::optional<Hosting> hosting{};
  // While it fails, clerks add no request or file. Repeats are answered, and saved files go on.
  std::function<Result<>()> check_quota = [] { return Result<>(); };
  // A host's list. Without one, the administrator may choose any identity provider.
  std::optional<sign_on::ProviderList> identity_providers{};
};

// All that routes work with. Used from `loop`.
struct Context {
  Context(Setup setup, Loop& loop, wallet::Wallet& wallet, wallet::Proving& proving,
          const Plugins& plugins);

  Views views() const { return Views(wallet, plugins); }
  // Gives the latest time, no later than `until_ms`, before which the history is whole and will
  // never change. This machine's clock has no part in it. Fails with `catching_up`.
  void close_period(uint64_t until_ms, Callback<Result<uint64_t>> done);
  // Answers once what this call wrote is on disk.
  void reply_when_durable(Call::Ptr call, nlohmann::json body, unsigned status = 200,
                          net::Headers headers = {});
  // For a call that changed only what `handover` keeps, which on one machine waits for no disk.
  void reply_when_handed_over(Call::Ptr call, nlohmann::json body, net::Headers headers = {});
  // For a call that changed a clerk or the policy, which is in force already. It adds `action` to
  // the audit trail, and answers once the ledger has a mark of the change, or else with 202.
  // If `check_holds` fails by then, its error is the answer.
  void reply_to_change_of_access(Call::Ptr call, std::string action, nlohmann::json body,
                                 unsigned status = 200, std::function<Result<>()> check_holds = {});
  // The security log calls that a change of policy, and tells which by the route. This is for
  // others.
  void reply_to_change_of_access(Call::Ptr call, SecurityEvent change, std::string action,
                                 nlohmann::json body, unsigned status = 200,
                                 std::function<Result<>()> check_holds = {});
  // The same answer, for a call that repeats such a change.
  void reply_when_recorded(Call::Ptr call, nlohmann::json body, unsigned status = 200,
                           std::function<Result<>()> check_holds = {});

  // Runs a slice of long work for `call` in its turn, once the caller has taken most of what was
  // written to it. It never does if the caller leaves first. An error becomes the reply.
  using Slice = absl::AnyInvocable<Result<>()>;
  void in_next_slice(Call::Ptr call, Slice slice);
  // Answers with `rest`, and an array of `view(index)` for each index below `count`.
  void reply_with_list(const Call::Ptr& call, const std::string& array_name, size_t count,
                       absl::AnyInvocable<nlohmann::json(size_t)> view, nlohmann::json rest);

  // Runs `work()` on `workers`, then `done(its result)` here. An error from `done` becomes the
  // reply. `work` changes nothing of the wallet's, so a mistake in it fails only this call.
  template <class Work, class Done>
  Result<> offload(Workers& workers, const Slots& slots, Call::Ptr call, Work work, Done done) {
    auto slot = slots.take();
    PLEDGER_TRY(slot);
    pledger::offload(
        workers, loop, [work = std::move(work)]() mutable { return attempt_to_get(work); },
        lifetime.guard([slot = std::move(*slot), call = std::move(call),
                        done = std::move(done)](auto result) mutable {
          const Result<> handled = call->check_may_resume().and_then(
              [&] { return result ? Result<>(done(std::move(*result))) : fail(result.error()); });
          if (!handled) call->send_error(handled.error());
        }));
    return {};
  }

  const Setup setup;
  Loop& loop;
  const uint64_t opened_ms = loop.unix_time_ms();
  wallet::Wallet& wallet;
  wallet::Proving& proving;
  const Plugins& plugins;
  wallet::Marks& marks;
  AuditTrail audit_trail;
  RecentCalls recent_calls;
  Staff staff;
  Consents consents;
  Sessions sessions;
  Throttle throttle;
  Handover handover;
  Restore restore;
  sign_on::SignOn sign_on;
  Authenticator authenticator;
  Health health;
  DiskWatch disk_watch;
  Backups backups;
  wallet::FreshSeal fresh_seal;
  FreshBooks fresh_books{loop, wallet, health, restore};
  Approvals approvals;
  Events events;
  const Slots password_slots{64};
  const Slots stranger_password_slots{64};  // Apart, so that guessing cannot use up the clerks'.
  // The wallet's disk workers must outnumber these, or its writes could wait behind them.
  const Slots search_slots{4};
  const Slots download_slots{16};
  const Slots backup_slots{1};
  const Slots ledger_slots{64};  // For calls that wait on the validators, apart from requests.
  SlowCalls slow_calls{loop, setup.hosting.value_or(Hosting()).slow_calls};
  Lifetime lifetime;
};

// Fails with `catching_up` until the wallet is ready.
Result<> check_caught_up(const Context& context);
// Fails likewise unless `call.has_fresh_books`.
Result<> check_fresh(const Context& context, const Call& call);
// Whether a seal that the wallet has not read could make this refusal of the call wrong. The code
// `old_books` says just that, and never reaches a caller.
bool needs_fresh_books(const Call& call, const Result<>& handled);
// Runs `attempt`, which must change nothing if it fails. If its error needs fresh books, it runs
// once more with those, or else the call gets `catching_up`.
Result<> deny_only_on_fresh_books(Context& context, const Call::Ptr& call,
                                  std::function<Result<>()> attempt);
template <auto kHandler>
Result<> denying(Context& context, const Call::Ptr& call) {
  return deny_only_on_fresh_books(context, call,
                                  [&context, call] { return kHandler(context, call); });
}

// Whether a light wallet needs clearly longer than `wait` to fetch the rows that it knows of.
bool does_mail_outlast(const Context& context, Duration wait);

// The newest seal. Fails likewise until the wallet is open.
Result<wallet::SharedSeal> current_seal(const Context& context);

// Runs `answer(seal)` once the wallet shows all that had committed before now. It answers the
// call, or returns the error to reply with. If the ledger stays out of reach, it never runs, and
// the call gets `catching_up`.
using SealAnswer = absl::AnyInvocable<Result<>(const wallet::SealView&)>;
Result<> with_fresh_seal(Context& context, const Call::Ptr& call, SealAnswer answer);

}  // namespace pledger::service
