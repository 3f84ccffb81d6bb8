#include "service/api/noted_answers.h"

#include <algorithm>

namespace pledger::service {
namespace {

constexpr auto kNotedRoutes = std::to_array<NotedRoute>({
    {"POST /v1/backups", EventType::data_exported},
    {"POST /v1/disclosure/statements", EventType::data_exported},
    {"POST /v1/disclosure/receipts", EventType::data_exported},
    {"POST /v1/disclosure/extracts", EventType::data_exported},
    {"POST /v1/wire-files", EventType::data_exported},
    {"POST /v1/governance/agenda/{id}/signature", EventType::key_used},
    {"POST /v1/governance/signatures", EventType::key_used},
    {"POST /v1/governance/openings", EventType::key_used},
    {"POST /v1/totals/{seal}/share", EventType::key_used},
});

// Its line is written with its entry in the audit trail.
constexpr std::string_view kBackupDownload = "GET /v1/backups/file";

std::optional<EventType> type_of_answer(std::string_view route, const net::Headers& headers) {
  const auto* const listed = std::ranges::find(kNotedRoutes, route, &NotedRoute::route);
  if (listed != kNotedRoutes.end()) return listed->type;
  const bool is_file = net::find_header(headers, "Content-Disposition").has_value();
  if (is_file && route != kBackupDownload) return EventType::data_exported;
  return std::nullopt;
}

}  // namespace

std::span<const NotedRoute> noted_routes() { return kNotedRoutes; }

void note_answer(Call& call, std::shared_ptr<EventIntake> intake) {
  call.on_success = [&call, intake = std::move(intake)](const net::Headers& headers) {
    if (const auto type = type_of_answer(call.route, headers)) intake->note(call.event(*type));
  };
}

}  // namespace pledger::service
