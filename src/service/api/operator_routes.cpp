// Health, metrics and backups.
#include <prometheus/text_serializer.h>

#include <limits>

#include "service/api/routes.h"

namespace pledger::service {
namespace {

Result<> show_live(Context&, const Call::Ptr& call) {
  call->send(net::make_reply(200, "text/plain", "live\n"));
  return {};
}

// Anyone may ask, so the answer names a fault by its code alone.
Result<> show_ready(Context& context, const Call::Ptr& call) {
  context.health.when_probed([&context, call] {
    const std::optional<Error> problem = context.health.problem();
    // A restored wallet must be reachable through a load balancer, or nobody could confirm it.
    const char* serving = context.restore.is_unconfirmed() ? "restored" : "ready";
    call->send(net::make_reply(problem ? 503 : 200, "text/plain",
                               (problem ? problem->code : serving) + "\n"));
  });
  return {};
}

Result<> show_metrics(Context& context, const Call::Ptr& call) {
  std::vector<prometheus::MetricFamily> families;
  const auto add = [&](const std::string& name, double value, std::string help) {
    using enum prometheus::MetricType;
    families.push_back({"pledger_wallet_" + name,
                        std::move(help),
                        name.ends_with("_total") ? Counter : Gauge,
                        {{.counter = {value}, .gauge = {value}}}});
  };
  wallet::Wallet& wallet = context.wallet;
  const wallet::Counters& counters = wallet.counters();
  const wallet::Progress progress = wallet.follower().progress();
  add("ready", !context.health.problem(), "Whether /readyz answers 200.");
  add("restored", context.restore.is_unconfirmed(), "Whether a restore awaits confirmation.");
  add("access_recorded", context.marks.are_recorded(),
      "Whether the ledger has a mark of every change of clerks and policy.");
  add("fault", wallet.fault().has_value(), "Whether it needs an operator.");
  const std::optional<Duration> backup_age = context.backups.age();
  add("backup_age_seconds",
      backup_age ? std::chrono::duration<double>(*backup_age).count()
                 : std::numeric_limits<double>::infinity(),
      "The age of the newest backup in backup_folder. It is infinite if there is none.");
  add("backup_failing", context.backups.status().problem.has_value(),
      "Whether the last scheduled backup failed.");
  add("position", progress.reached, "The ledger records that it has read.");
  add("confirmed_position", progress.confirmed, "The ledger records that a quorum confirmed.");
  add("pending_requests", wallet.pending().size(), "Requests with no answer yet.");
  add("requests_awaiting_approval", wallet.held().size(), "Requests that wait for a second clerk.");
  add("longest_call_seconds", std::chrono::duration<double>(wallet.client().longest_wait()).count(),
      "How long the oldest open call to the validators has waited.");
  add("answers_total", counters.committed + counters.refused, "Requests that got their answer.");
  add("transactions_total", counters.transactions, "Transactions that committed.");
  add("proofs_total", counters.proofs, "Proofs started.");
  add("proof_slots", context.proving.slots(),
      "How many proofs it makes at once. It falls when proofs run long.");
  add("proofs_again_total", counters.proofs_again, "Proofs whose transaction did not commit.");
  add("proof_faults_total", counters.faults, "Proofs that failed or were called invalid.");
  add("envelopes_total", wallet.client().counts().envelopes,
      "Calls sent, with hedges and retries.");
  add("busy_answers_total", wallet.client().counts().busy, "Times that a validator was busy.");
  call->send(net::make_reply(200, "text/plain; version=0.0.4",
                             prometheus::TextSerializer().Serialize(families)));
  return {};
}

Result<> back_up(Context& context, const Call::Ptr& call) {
  const std::filesystem::path folder =
      context.setup.data / "backups" / backup_name(context.loop.unix_time_ms());
  const auto slot = context.backup_slots.take();
  PLEDGER_TRY(slot);
  context.backups.make(folder, [call, folder, slot](const Result<>& made) {
    made ? call->reply({{"folder", folder.string()}}, 201) : call->send_error(made.error());
  });
  return {};
}

Result<> show_backups(Context& context, const Call::Ptr& call) {
  using nlohmann::json;
  const std::filesystem::path& folder = context.backups.schedule().folder;
  const Backups::Status& status = context.backups.status();
  const std::optional<Duration> age = context.backups.age();
  call->reply({{"folder", folder.empty() ? json() : json(folder.string())},
               {"newest", status.newest_ms ? json(time_text(*status.newest_ms)) : json()},
               {"age_seconds", age ? json(*age / std::chrono::seconds(1)) : json()},
               {"problem", status.problem ? json(status.problem->message) : json()},
               {"shares_disk", status.shares_disk}});
  return {};
}

}  // namespace

Routes operator_routes() {
  // Metrics show how busy the party is, so they need a token, though of a clerk with no role.
  return {{"GET", "/livez", Anyone{}, show_live},
          {"GET", "/readyz", Anyone{}, show_ready},
          {"GET", "/metrics", AnyClerk{}, show_metrics},
          {"GET", "/v1/backups", Role::administer, show_backups},
          {"POST", "/v1/backups", Role::administer, back_up}};
}

}  // namespace pledger::service
