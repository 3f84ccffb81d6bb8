#include "host/tenant.h"

#include <spdlog/spdlog.h>

#include "host/register.h"

namespace pledger::host {
namespace {

void note_problem(Account& account, const std::optional<Error>& problem, bool is_for_operator) {
  const std::scoped_lock lock(account.mutex);
  const std::optional<Error> before = std::exchange(account.problem, problem);
  if (problem && is_for_operator && (!before || before->message != problem->message))
    spdlog::error("member {}: {}", account.label, problem->message);
}

// Only its wallet knows whether a problem still holds, so the host's next start must wake it. After
// a rebuild every member is `restored`, so that has a flag of its own.
bool must_wake_at_next_start(Account& account) {
  const std::scoped_lock lock(account.mutex);
  return account.problem && account.problem->code != "restored";
}

}  // namespace

Member Tenant::member_for(Premises& premises, const Account::Ptr& account,
                          const MakePlugins& make_plugins) {
  const auto hide = [account](const Error& cause) {
    // A group's leader is fetching the store, or has just been replaced.
    if (cause.code == "catching_up" || cause.code == "no_answer") {
      const Error passing{"catching_up", cause.message};
      if (cause.code == passing.code)
        note_problem(*account, passing, cause.message == kStoreIsOutOfReach.message);
      return passing;
    }
    note_problem(*account, Error{"storage", cause.message}, true);
    return kStoreDoesNotOpen;
  };
  return {account->key,
          [=] { return account->folder.open_store(account->seed).map_error(hide); },
          [=, &premises](wallet::Ports ports) -> Result<std::unique_ptr<Guest>> {
            auto tenant = std::make_unique<Tenant>(premises, account, ports.loop);
            PLEDGER_TRY(tenant->open(make_plugins(account), std::move(ports)).map_error(hide));
            return tenant;
          },
          [account] {
            if (!must_wake_at_next_start(*account))
              account->folder.clear(MemberFolder::Flag::awake);
          },
          [account] {
            note_problem(*account, Error{"internal", "its wallet made a mistake, and starts again"},
                         true);
          },
          [&premises, account](bool is_busy) {
            premises.in_order.run([account, is_busy] {
              is_busy ? account->folder.set(MemberFolder::Flag::busy)
                      : account->folder.clear(MemberFolder::Flag::busy);
            });
          },
          account->folder.is_set(MemberFolder::Flag::busy)};
}

void Tenant::visit(Premises& premises, const Account& account, Callback<Result<Tenant*>> visit) {
  premises.host->visit(account.seat, [visit = std::move(visit)](Result<Guest*> guest) mutable {
    visit(std::move(guest).map([](Guest* each) { return static_cast<Tenant*>(each); }));
  });
}

Tenant::Tenant(Premises& premises, Account::Ptr account, Loop& loop)
    : premises_(premises), account_(std::move(account)), loop_(loop) {}

// Work on other threads may refer to the service.
Tenant::~Tenant() {
  hashing_.stop();
  sheets_.stop();
  if (service_) loop_.contain([this] { report(); });
  const std::scoped_lock lock(account_->mutex);
  account_->authenticator = nullptr;
}

Result<> Tenant::open(service::Plugins plugins, wallet::Ports ports) {
  service::Backups::Setup backups{premises_.config.common.backups, &premises_.backing_up,
                                  premises_.stopping.get_token(), account_->sealed_seed};
  backups.schedule.folder = account_->folder.backups();
  backups.kept_by_host = [account = account_] {
    const std::scoped_lock lock(account->mutex);
    return account->backup;
  };
  if (Register* group = premises_.data.of_group()) {
    replication_ = group->replication_for(account_->label, loop_);
    ports.replication = replication_.get();
    lent_ = ports.storage;
  }
  const auto check_quota = [this]() -> Result<> {
    if (account_->folder.store_bytes() >> 20 < premises_.config.member_store_mib) return {};
    return fail("not_allowed", "this wallet has used up its room at the host; ask for more");
  };
  auto service = service::Service::open(
      {.seed = account_->seed,
       .charter = premises_.materials.charter,
       .validators = premises_.validators,
       .data = account_->folder.data(),
       .hashing = contained_hashing_,
       .workers = contained_sheets_,
       .endpoints = premises_.endpoints,
       .backups = std::move(backups),
       .max_pending = premises_.config.member_pending,
       .hosting = premises_.hosting,
       .check_quota = check_quota,
       .identity_providers = service::sign_on::ProviderList{premises_.config.identity_providers}},
      std::move(plugins), std::move(ports));
  if (!service) return fail(as_problem(service.error()));
  service_ = std::move(*service);
  // Even a call that only reads may leave an entry, which the backups must get.
  service_->context().audit_trail.set_observer([account = account_] { account->note_change(); });
  report();
  report_now_and_then();
  const std::scoped_lock lock(account_->mutex);
  account_->authenticator = &service_->context().authenticator;
  return {};
}

bool Tenant::is_in_use() const {
  const service::Context& context = service_->context();
  if (holders_.use_count() > 1 || !hashing_.is_idle() || !sheets_.is_idle()) return true;
  if (context.audit_trail.intake()->has_unwritten()) return true;
  // Until a restore is confirmed, a wallet trusts no session that its store has kept, so closing
  // would sign its clerks out. A file goes on only after that call, which opens the wallet.
  if (service_->awaits_confirmation()) return context.sessions.is_anyone_signed_in();
  return std::ranges::any_of(context.plugins.all(), &service::Plugin::has_work);
}

// A group replaces a store that is damaged at this machine. Only the group can say that it is lost.
Error Tenant::as_problem(const Error& fault) const {
  return lent_ && lent_->damage() ? kStoreIsComing : fault;
}

void Tenant::report_now_and_then() {
  report_ = service_->context().loop.start_timer(std::chrono::seconds(2), [this] {
    report();
    report_now_and_then();
  });
}

void Tenant::report() {
  std::optional<Error> problem = wallet().fault();
  if (problem) problem = as_problem(*problem);
  const bool is_for_operator =
      problem && problem->code != "locked" && problem->code != "catching_up";
  for (const Result<>& confirmed :
       {service_->context().restore.check_confirmed(), wallet().losses().check_confirmed()}) {
    if (!problem && !confirmed) problem = confirmed.error();
  }
  note_problem(*account_, problem, is_for_operator);
  if (const bool is_restored = service_->awaits_confirmation();
      std::exchange(has_flag_of_restore_, is_restored) != is_restored) {
    premises_.in_order.run([account = account_, is_restored] {
      is_restored ? account->folder.set(MemberFolder::Flag::restored)
                  : account->folder.clear(MemberFolder::Flag::restored);
    });
  }

  const wallet::Counters& counters = wallet().counters();
  const uint64_t requests = counters.committed + counters.refused;
  const std::scoped_lock lock(account_->mutex);
  account_->meter.proofs += counters.proofs - std::exchange(reported_.proofs, counters.proofs);
  account_->meter.requests += requests - std::exchange(reported_.requests, requests);
}

}  // namespace pledger::host
