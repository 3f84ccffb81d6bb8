// Health, metrics and backups.
#include <absl/time/time.h>
#include <prometheus/text_serializer.h>

#include "base/files.h"
#include "service/api/routes.h"
#include "service/folder/vault.h"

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
  add("fault", wallet.fault().has_value(), "Whether it needs an operator.");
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

Result<> copy_sealed_seed(const std::filesystem::path& data, const std::filesystem::path& folder) {
  return read_file(data / kSeedFile)
      .and_then([&](const Bytes& sealed) {
        return write_file(folder / kSeedFile, sealed, Access::owner_only);
      })
      .map_error([](const Error& error) { return Error{"storage", error.message}; });
}

Result<> back_up(Context& context, const Call::Ptr& call) {
  const std::filesystem::path folder =
      context.setup.data / "backups" /
      absl::FormatTime("%Y%m%dT%H%M%E3SZ", absl::FromUnixMillis(context.loop.unix_time_ms()),
                       absl::UTCTimeZone());
  const auto slot = context.backup_slots.take();
  PLEDGER_TRY(slot);
  PLEDGER_TRY(copy_sealed_seed(context.setup.data, folder));
  context.wallet.store().back_up(
      folder / kStoreFile, [&context, call, folder, slot](const Result<>& copied) {
        context.setup.workers.run([seed = context.setup.seed, call, folder, slot, copied] {
          const Result<> done = copied.and_then([&] { return mark_as_backup(folder, seed); });
          if (done) return call->reply({{"folder", folder.string()}}, 201);
          std::error_code ignored;
          std::filesystem::remove_all(folder, ignored);  // Half a backup must not pass for one.
          call->refuse(done.error());
        });
      });
  return {};
}

}  // namespace

Routes operator_routes() {
  // Metrics show how busy the party is, so they need a token, though of a clerk with no role.
  return {{"GET", "/livez", Anyone{}, show_live},
          {"GET", "/readyz", Anyone{}, show_ready},
          {"GET", "/metrics", AnyClerk{}, show_metrics},
          {"POST", "/v1/backups", Role::administer, back_up}};
}

}  // namespace pledger::service
