#include "service/api/context.h"

#include "service/api/download.h"

namespace pledger::service {
namespace {

// Longer than an election, and shorter than a client waits before it blames the wallet.
constexpr std::chrono::seconds kPatienceForLedger{10};
constexpr std::chrono::milliseconds kBetweenBufferChecks{5};

// Clients send a call again on this code, and the message tells people whose trouble it is.
Error why_behind(const Context& context) {
  const std::string cause = context.health.problem().value_or(Error{"", "try again"}).message;
  return {"catching_up", (context.health.is_ledger_reachable()
                              ? "the wallet is up, but is not level with the ledger: "
                              : "the ledger is out of reach, though the wallet is up: ") +
                             cause};
}

struct SealWaiter {
  Call::Ptr call;  // Null once it has its answer.
  SealAnswer answer;
};

void give_up_if_cut_off(Context& context, const std::weak_ptr<SealWaiter>& weak) {
  context.loop.after(kPatienceForLedger, context.lifetime.guard([&context, weak] {
    const std::shared_ptr<SealWaiter> waiter = weak.lock();
    if (!waiter || !waiter->call) return;
    if (context.wallet.ready() && context.health.is_ledger_reachable()) {
      return give_up_if_cut_off(context, weak);
    }
    waiter->call->send_error(why_behind(context));
    *waiter = {};
  }));
}

struct List {
  Call::Ptr call;
  JsonDownload download;
  size_t count = 0;
  absl::AnyInvocable<nlohmann::json(size_t)> view;
  nlohmann::json rest;
  size_t next = 0;
};

void send_some(Context& context, std::unique_ptr<List> list) {
  const size_t end = std::min(list->count, list->next + Slicer::kRows);
  while (list->next < end) list->download.add(list->view(list->next++));
  if (end == list->count) return list->download.finish(list->rest);
  const Call::Ptr call = list->call;
  context.in_next_slice(call, [&context, list = std::move(list)]() mutable {
    send_some(context, std::move(list));
    return Result<>();
  });
}

}  // namespace

Context::Context(Setup setup, Loop& loop, wallet::Wallet& wallet, wallet::Proving& proving,
                 const Plugins& plugins)
    : setup(std::move(setup)),
      loop(loop),
      wallet(wallet),
      proving(proving),
      plugins(plugins),
      marks(wallet.contract<wallet::Marks>()),
      audit_trail(loop, wallet.store()),
      recent_calls(loop, wallet.store()),
      staff(wallet.store()),
      consents(loop, staff, [this] { return sign_on.has_approvers(); }),
      sessions(loop),
      throttle(loop),
      handover(loop, wallet.store(), sessions, throttle, consents,
               wallet.store().is_replicated() || this->setup.hosting),
      restore(wallet.store(), marks, staff, sessions, consents, this->setup.data,
              this->setup.hosting.value_or(Hosting()).in_order),
      sign_on(loop, wallet.store(), staff, sessions, audit_trail, restore,
              this->setup.identity_providers),
      authenticator(staff, sessions, sign_on, *audit_trail.intake(), this->setup.seed),
      health(loop, wallet, restore, this->setup.hosting.has_value()),
      disk_watch(loop, wallet.store()),
      backups(loop, wallet, restore, this->setup.workers, this->setup.seed, this->setup.data,
              this->setup.backups),
      fresh_seal(loop, wallet.client(), wallet.follower()),
      approvals(loop, wallet, staff, audit_trail,
                [this](wallet::Operation operation, const std::string& clerk) {
                  const Plugin& owner = this->plugins.owner_of(operation, this->wallet.catalogue());
                  return owner.leaves_its_clerk_a_duty(operation)
                             ? std::optional(audit_trail.date_entry_by(clerk))
                             : std::nullopt;
                }),
      events(loop, wallet, plugins, authenticator) {}

void Context::close_period(uint64_t until_ms, Callback<Result<uint64_t>> done) {
  constexpr std::chrono::seconds kPatience{5};
  if (const auto head = current_seal(*this); !head) return done(fail(head.error()));
  // Each seal is dated later than the one before.
  if (until_ms <= wallet.follower().head()->header.unix_time_ms + 1) return done(until_ms);
  fresh_seal.await(
      kPatience, [until_ms, done = std::move(done)](const Result<uint64_t>& closed) mutable {
        done(closed.map([&](uint64_t closed_ms) { return std::min(until_ms, closed_ms); }));
      });
}

void Context::in_next_slice(Call::Ptr call, Slice slice) {
  wallet.store().slicer().run(
      lifetime.guard([this, call = std::move(call), slice = std::move(slice)]() mutable {
        if (!call->is_wanted()) return;
        if (call->unsent_bytes() > kMostUnsentBytes) {
          return loop.after(kBetweenBufferChecks,
                            lifetime.guard([this, call, slice = std::move(slice)]() mutable {
                              in_next_slice(call, std::move(slice));
                            }));
        }
        const Result<> done = call->check_may_resume().and_then([&] { return slice(); });
        if (!done) call->send_error(done.error());
      }));
}

void Context::reply_with_list(const Call::Ptr& call, const std::string& array_name, size_t count,
                              absl::AnyInvocable<nlohmann::json(size_t)> view,
                              nlohmann::json rest) {
  send_some(*this, std::make_unique<List>(call, JsonDownload(call, array_name), count,
                                          std::move(view), std::move(rest)));
}

void Context::reply_when_durable(Call::Ptr call, nlohmann::json body, unsigned status,
                                 net::Headers headers) {
  handover.save();
  wallet.store().when_durable(
      [call = std::move(call), body = std::move(body), status, headers = std::move(headers)] {
        call->reply(body, status, headers);
      });
}

void Context::reply_when_handed_over(Call::Ptr call, nlohmann::json body, net::Headers headers) {
  if (!wallet.store().is_replicated() && !setup.hosting) return call->reply(body, 200, headers);
  reply_when_durable(std::move(call), std::move(body), 200, std::move(headers));
}

void Context::reply_to_change_of_access(Call::Ptr call, std::string action, nlohmann::json body,
                                        unsigned status, std::function<Result<>()> check_holds) {
  SecurityEvent change = call->event(EventType::policy_changed);
  reply_to_change_of_access(std::move(call), std::move(change), std::move(action), std::move(body),
                            status, std::move(check_holds));
}

void Context::reply_to_change_of_access(Call::Ptr call, SecurityEvent change, std::string action,
                                        nlohmann::json body, unsigned status,
                                        std::function<Result<>()> check_holds) {
  audit_trail.add(std::move(change), std::move(action));
  restore.on_change_by_clerk();
  consents.forget_lapsed();
  handover.save();
  wallet.store().when_durable([] {});
  reply_when_recorded(std::move(call), std::move(body), status, std::move(check_holds));
}

void Context::reply_when_recorded(Call::Ptr call, nlohmann::json body, unsigned status,
                                  std::function<Result<>()> check_holds) {
  constexpr std::chrono::seconds kPatience{10};
  const std::optional<Error> problem = health.problem();
  const bool may_come = !problem || problem->code == "catching_up";
  marks.when_recorded(may_come ? kPatience : Duration{},
                      [this, call = std::move(call), body = std::move(body), status,
                       check_holds = std::move(check_holds)](bool is_recorded) mutable {
                        if (const Result<> holds = check_holds ? check_holds() : Result<>();
                            !holds) {
                          return call->send_error(holds.error());
                        }
                        if (is_recorded && !restore.is_undeclared())
                          return call->reply(body, status);
                        body["recorded"] = false;
                        reply_when_durable(std::move(call), std::move(body), 202);
                      });
}

Result<> check_caught_up(const Context& context) {
  return context.wallet.ready() ? Result<>() : fail(why_behind(context));
}

Result<> check_fresh(const Context& context, const Call& call) {
  return call.has_fresh_books ? Result<>() : fail(why_behind(context));
}

bool needs_fresh_books(const Call& call, const Result<>& handled) {
  constexpr std::array kDenials{"old_books",        "not_found",   "conflict",     "over_line",
                                "bad_counterparty", "not_allowed", "not_deployed", "old_format"};
  return !handled && !call.has_fresh_books &&
         std::ranges::count(kDenials, handled.error().code) > 0;
}

Result<> deny_only_on_fresh_books(Context& context, const Call::Ptr& call,
                                  std::function<Result<>()> attempt) {
  if (Result<> handled = attempt(); !needs_fresh_books(*call, handled)) return handled;
  context.fresh_books.await(call, [&context, call, attempt = std::move(attempt)] {
    const Result<> handled = check_fresh(context, *call).and_then(attempt);
    if (!handled) call->send_error(handled.error());
  });
  return {};
}

bool does_mail_outlast(const Context& context, Duration wait) {
  constexpr std::chrono::seconds kGrace{2};
  return time_to_fetch(context.wallet.follower().progress().waiting_rows) > wait + kGrace;
}

Result<wallet::SharedSeal> current_seal(const Context& context) {
  if (context.wallet.ready()) return context.wallet.follower().head();
  return fail(why_behind(context));
}

Result<> with_fresh_seal(Context& context, const Call::Ptr& call, SealAnswer answer) {
  const auto slot = context.ledger_slots.take();
  if (!slot) return fail(context.health.is_ledger_reachable() ? slot.error() : why_behind(context));
  const auto waiter = std::make_shared<SealWaiter>(call, std::move(answer));
  give_up_if_cut_off(context, waiter);
  context.wallet.catch_up(context.lifetime.guard([&context, waiter, slot] {
    if (!waiter->call) return;
    waiter->call->has_fresh_books = true;
    const Result<> handled = waiter->call->check_may_resume().and_then(
        [&] { return waiter->answer(*context.wallet.follower().head()); });
    if (!handled) waiter->call->send_error(handled.error());
    *waiter = {};
  }));
  return {};
}

}  // namespace pledger::service
