#include "service/api/metrics.h"

#include <prometheus/text_serializer.h>

#include <limits>

#include "service/api/watched_channel.h"

namespace pledger::service {
namespace {

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// A large file takes long on a healthy wallet, and gives way to single requests, so only those
// count.
Duration longest_wait_of_a_clerk(const Context& context) {
  const Instant now = context.loop.now();
  Instant earliest = now;
  for (const auto& [ticket, record] : context.wallet.pending()) {
    if (record->is_row()) continue;
    const Plugin& plugin =
        context.plugins.owner_of(record->request().operation, context.wallet.catalogue());
    earliest = std::min(earliest, plugin.waits_since(context, *record));
  }
  return now - earliest;
}

prometheus::MetricFamily histograms_of(const wallet::Waits& waits) {
  using wallet::Waits;
  prometheus::MetricFamily family{"pledger_wallet_wait_seconds",
                                  "How long answered requests spent in each stage, files apart.",
                                  prometheus::MetricType::Histogram};
  for (size_t stage = 0; stage < waits.stages.size(); ++stage) {
    const auto& [counts, sum] = waits.stages[stage];
    prometheus::ClientMetric& metric = family.metric.emplace_back();
    metric.label = {{"stage", std::string(Waits::kStages[stage])}};
    metric.histogram.sample_sum = seconds(sum);
    for (size_t bucket = 0; bucket < counts.size(); ++bucket) {
      const bool is_last = bucket == Waits::kBucketEndsS.size();
      metric.histogram.bucket.push_back(
          {metric.histogram.sample_count += counts[bucket],
           is_last ? std::numeric_limits<double>::infinity() : Waits::kBucketEndsS[bucket]});
    }
  }
  return family;
}

}  // namespace

std::string metrics_text(Context& context) {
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
  add("ready", !context.health.problem() && !progress.is_host_cut_off,
      "Whether /readyz answers 200.");
  add("restored", context.restore.is_unconfirmed(), "Whether a restore awaits confirmation.");
  add("access_recorded", context.marks.are_recorded(),
      "Whether the ledger has a mark of every change of clerks and policy.");
  add("fault", wallet.fault() || !wallet.losses().check_confirmed(),
      "Whether it needs an operator.");
  const std::optional<Duration> backup_age = context.backups.age();
  add("backup_age_seconds",
      backup_age ? seconds(*backup_age) : std::numeric_limits<double>::infinity(),
      "The age of the newest backup in backup_folder. It is infinite if there is none.");
  add("backup_failing", context.backups.status().problem.has_value(),
      "Whether the last scheduled backup failed.");
  add("position", progress.reached, "The position up to which it has read. A recovery skips some.");
  add("confirmed_position", progress.confirmed, "The newest position that a quorum confirmed.");
  add("light", progress.is_light, "Whether it is reading the light feed.");
  add("waiting_rows", progress.waiting_rows, "Rows that a light wallet has yet to fetch.");
  add("pending_requests", wallet.pending().size(), "Requests with no answer yet.");
  add("requests_awaiting_approval", wallet.held().size(), "Requests that wait for a second clerk.");
  add("oldest_request_seconds", seconds(longest_wait_of_a_clerk(context)),
      "How long the oldest pending request has waited since its entry or approval, files apart.");
  add("longest_call_seconds", seconds(wallet.client().longest_wait()),
      "How long the oldest open call to the validators has waited.");
  add("pace_seconds", seconds(wallet.client().pace()),
      "The least gap between its transactions that validators or relays ask for. 0 unless they are "
      "short of capacity.");
  add("answers_total", counters.committed + counters.refused, "Requests that got their answer.");
  add("transactions_total", counters.transactions, "Transactions that committed.");
  add("proofs_total", counters.proofs, "Proofs started.");
  add("proof_slots", context.proving.slots(),
      "How many proofs it makes at once. It falls when proofs run long.");
  add("proofs_again_total", counters.proofs_again, "Proofs whose transaction did not commit.");
  add("proofs_abandoned_total", counters.proofs_abandoned,
      "Proofs given up for one that carried more.");
  add("proof_faults_total", counters.faults, "Proofs that failed or were called invalid.");
  add("envelopes_total", wallet.client().counts().envelopes,
      "Calls sent, with hedges and retries.");
  add("busy_answers_total", wallet.client().counts().busy, "Times that a validator was busy.");
  families.push_back(histograms_of(counters.waits));
  for (const auto& plugin : context.plugins.all()) plugin->add_metrics(context, add);
  return prometheus::TextSerializer().Serialize(families);
}

std::unique_ptr<Channel> with_process_metrics(std::unique_ptr<Channel> channel,
                                              const net::Expiries& certificates,
                                              const std::string& more) {
  return std::make_unique<WatchedChannel>(
      std::move(channel),
      [text = net::process_metrics("wallet", certificates) + more](net::HttpReply& reply) {
        if (reply.status == 200) reply.body.push_back(net::share(text));
      });
}

}  // namespace pledger::service
