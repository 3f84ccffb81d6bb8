// The security log, for a SIEM.
#include "service/api/routes.h"

namespace pledger::service {
namespace {

using nlohmann::json;

constexpr size_t kMaxEventsInPage = 1'000;

json line_json(const EventLog::Line& line) {
  const SecurityEvent& event = line.event;
  const auto or_null = [](const std::string& text) { return text.empty() ? json() : json(text); };
  return {{"id", line.id},
          {"time", time_text(line.unix_time_ms)},
          {"type", to_string(event.type)},
          {"outcome", kind_of(event.type) == EventKind::failure ? "failure" : "success"},
          {"count", line.count},
          {"clerk", or_null(event.clerk)},
          {"address", or_null(event.address)},
          {"route", or_null(event.route)},
          {"subject", or_null(event.subject)},
          {"roles", event.roles ? json(*event.roles) : json()},
          {"method", or_null(event.method)},
          {"reason", or_null(event.reason)}};
}

// The answer waits until its lines are durable, so that no crash or takeover takes one back.
Result<> list_security_log(Context& context, const Call::Ptr& call) {
  Input query = query_of(*call);
  const uint64_t after = query.number("after", 0, INT64_MAX).value_or(0);
  const size_t limit = query.number("limit", 1, kMaxEventsInPage).value_or(50);
  PLEDGER_TRY(query.check());
  const auto lines = context.audit_trail.events().list(after, limit);
  PLEDGER_TRY(lines);
  json events = json::array();
  for (const EventLog::Line& line : *lines) events.push_back(line_json(line));
  context.reply_when_durable(call, {{"events", std::move(events)},
                                    {"next_after", lines->empty() ? after : lines->back().id}});
  return {};
}

}  // namespace

Routes security_routes() {
  return {with_query({"GET", "/v1/security-log", Role::audit, list_security_log})};
}

}  // namespace pledger::service
