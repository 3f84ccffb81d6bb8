#include "host/monitor.h"

#include "ledger/record_count.h"
#include "service/api/metric_list.h"

namespace pledger::host {
namespace {

std::string readiness(const Mailroom::Status& status, const net::Expiries& certificates,
                      const BackupRound& backups) {
  if (status.failure) return status.failure->code;
  if (!backups.check_knows_endings()) return "backups_unread";
  if (certificates.at("server").has_passed()) return "certificate_expired";
  if (status.obstacle) return status.obstacle->code;
  return status.is_level && status.seals_behind < ledger::kWindowSeals / 2 ? "ready"
                                                                           : "catching_up";
}

std::string metrics_of(Premises& premises, const Roster& roster, BackupRound& backups) {
  service::MetricList metrics{"pledger_host_"};
  const auto add = std::bind_front(&service::MetricList::add, &metrics);
  const Mailroom::Status status = premises.status();
  const ledger::SharedSet validators = premises.validators->set();
  const Tally& tally = premises.host->tally();
  const std::vector<Account::Ptr> accounts = roster.all();
  Account::Meter sum;
  for (const Account::Ptr& account : accounts) {
    const std::scoped_lock lock(account->mutex);
    sum.calls_limited += account->meter.calls_limited;
    sum.requests += account->meter.requests;
    sum.proofs += account->meter.proofs;
  }
  add("ready", readiness(status, premises.materials.certificates, backups) == "ready",
      "1 while clerks can get answers.");
  add("members", accounts.size(), "Wallets, open or closed.");
  add("members_failing", tally.failing + roster.unreadable().size() + roster.in_doubt()->size(),
      "Wallets that do not open, or have a fault.");
  add("members_awaiting_past", status.awaiting_past, "Wallets for which old seals are being read.");
  add("past_records_read", records_before(status.past_reached, *validators),
      "How far that reading has got.");
  add("records_read", status.head ? records_before(status.head->header.end, *validators) : 0,
      "How far the host has read.");
  add("wallets_open", tally.open.load(), "Wallets that are open.");
  add("wallets_awaiting_room", tally.awaiting_room.load(), "Closed wallets with rows or work.");
  add("openings_total", tally.openings.load(), "Times that a wallet was opened.");
  add("provers_busy", premises.host->provers().busy, "Proofs under way.");
  add("wallets_awaiting_prover", premises.host->provers().waiting,
      "Wallets in the provers' queue.");
  const size_t remote_cores = premises.host->provers().remote_cores;
  add("provers", premises.prover_count + remote_cores, "The most proofs at once.");
  add("remote_provers", remote_cores, "Those of them that are on other machines.");
  add("requests_total", sum.requests, "Requests that got their outcome.");
  add("proofs_total", sum.proofs, "Proofs that were started.");
  add("calls_limited_total", sum.calls_limited, "Calls that were past a member's limit.");
  const BackupRound::Status backed_up = backups.status();
  add("backup_lag_seconds",
      backed_up.lag == Duration::max() ? HUGE_VAL
                                       : std::chrono::duration<double>(backed_up.lag).count(),
      "The age of the oldest change that no backup has. Infinite with no backup folder.");
  add("backup_failing", backed_up.is_failing, "1 if the last try of some backup failed.");
  std::error_code unknown;
  const auto space = std::filesystem::space(premises.config.common.data, unknown);
  if (!unknown) add("disk_free_bytes", space.available, "Room left for the data folder.");
  const auto mail_bytes = file_size(premises.config.common.data / kMailFile, unknown);
  if (!unknown) add("mail_bytes", mail_bytes, "The size of mail.db.");
  if (premises.data.of_group() != nullptr) return metrics.text();  // Each member adds its own.
  return metrics.text() + net::process_metrics("host", premises.materials.certificates);
}

}  // namespace

net::HttpReply answer_monitor(Premises& premises, const Roster& roster, BackupRound& backups,
                              std::string_view target) {
  if (target == "/livez") return net::make_reply(200, "text/plain", "live\n");
  if (target == "/metrics")
    return net::make_reply(200, "text/plain; version=0.0.4", metrics_of(premises, roster, backups));
  if (target != "/readyz") return net::error_reply(404, "not_found", "there is no such path");
  const std::string word = readiness(premises.status(), premises.materials.certificates, backups);
  return net::make_reply(word == "ready" ? 200 : 503, "text/plain", word + "\n");
}

}  // namespace pledger::host
