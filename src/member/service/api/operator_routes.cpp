// Health, metrics and backups.
#include <fstream>

#include "service/api/download.h"
#include "service/api/metrics.h"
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
    const char* serving = context.restore.is_unconfirmed()            ? "restored"
                          : context.wallet.losses().check_confirmed() ? "ready"
                                                                      : "recovered";
    call->send(net::make_reply(problem ? 503 : 200, "text/plain",
                               (problem ? problem->code : serving) + "\n"));
  });
  return {};
}

Result<> show_metrics(Context& context, const Call::Ptr& call) {
  call->send(net::make_reply(200, "text/plain; version=0.0.4", metrics_text(context)));
  return {};
}

Result<> back_up(Context& context, const Call::Ptr& call) {
  // A hosted member cannot remove old ones, so each takes the place of the last.
  const std::filesystem::path folder =
      context.setup.data / "backups" /
      (context.setup.hosting ? "newest" : backup_name(context.loop.unix_time_ms()));
  const auto slot = context.backup_slots.take();
  PLEDGER_TRY(slot);
  context.backups.make(folder, [call, folder, slot](const Result<>& made) {
    made ? call->reply({{"folder", folder.string()}}, 201) : call->send_error(made.error());
  });
  return {};
}

void send_rest_of_file(Context& context, const Call::Ptr& call, std::ifstream file,
                       Download download) {
  context.in_next_slice(call,
                        [&context, call, file = std::move(file),
                         download = std::move(download)]() mutable -> Result<> {
                          std::string part(kMostUnsentBytes, '\0');
                          part.resize(file.read(part.data(), std::ssize(part)).gcount());
                          if (!file && !file.eof())
                            return fail("storage", "the backup could not be read");
                          download.add(part);
                          file.eof() ? download.finish()
                                     : send_rest_of_file(context, call, std::move(file),
                                                         std::move(download));
                          return {};
                        });
}

Result<> download_backup(Context& context, const Call::Ptr& call) {
  PLEDGER_TRY(context.restore.check_confirmed());
  const auto slot = context.backup_slots.take();
  PLEDGER_TRY(slot);
  const std::filesystem::path folder = context.setup.data / "backup-for-download";
  context.audit_trail.add(call->event(EventType::backup_exported), "downloaded a backup");
  context.backups.make(folder, [&context, call, folder, slot = *slot](const Result<>& made) {
    if (!made) return call->send_error(made.error());
    std::ifstream file(folder / kStoreFile, std::ios::binary);
    std::error_code left_to_the_next;
    remove_all(folder, left_to_the_next);
    // The slot lasts as long as the copy takes room.
    const Call::Ptr holding(call.get(), [call, slot](Call*) {});
    send_rest_of_file(context, holding, std::move(file),
                      {call,
                       {{"Content-Type", "application/octet-stream"},
                        {"Content-Disposition", "attachment; filename=\"wallet.db\""}}});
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
          {"GET", "/v1/backups/file", Role::administer, download_backup},
          without_body({"POST", "/v1/backups", Role::administer, back_up})};
}

}  // namespace pledger::service
