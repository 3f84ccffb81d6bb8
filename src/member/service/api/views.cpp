#include "service/api/views.h"

#include <absl/time/time.h>

#include "service/api/event_id.h"
#include "wallet/requests/like_index.h"
#include "wallet/requests/overtaken.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using wallet::Outcome;

json text_or_null(const std::string& text) { return text.empty() ? json() : json(text); }

}  // namespace

std::string time_text(uint64_t unix_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(unix_ms),
                          absl::UTCTimeZone());
}

json member_json(const notes::Member& member) {
  return {{"name", member.name},
          {"role", to_string(member.role)},
          {"suspended", member.suspended},
          {"locked", member.locked},
          {"retired", member.retired}};
}

json Views::request(const wallet::Request& request) const {
  json view{{"operation", catalogue_.name_of(request.operation)},
            {"ref", request.ref},
            {"amount", to_string(request.amount)},
            {"counterparty", name_of(request.to)}};
  add_details(view, request.operation, request.details);
  return view;
}

json Views::state(const RequestState& state) const {
  json view = request(state.request);
  view["status"] = to_string(status_of(state));
  view["entered_at"] = time_text(state.entered_ms);
  view["entered_by"] = text_or_null(state.clerk);
  view["approved_by"] = text_or_null(state.approver);
  if (!state.outcome && !state.declined_by.empty() && !wallet::means_overtaken(state.declined_by))
    view["declined_by"] = state.declined_by;
  if (const std::string* why = wallet_.losses().why_it_waits(state.request); why && !state.outcome)
    view["waits"] = "It waits after a recovery of the ledger: " + *why + ".";
  add_outcome(view, state.request.operation, state.outcome, state.position, state.declined_by);
  for (const auto& plugin : plugins_.all()) plugin->add_present(wallet_, state, view);
  return view;
}

json Views::entry(const wallet::HistoryEntry& entry) const {
  json view = recorded(entry);
  view["event_id"] = event_id_of(entry);
  for (const auto& plugin : plugins_.all()) plugin->add_present(wallet_, entry, view);
  return view;
}

json Views::recorded(const wallet::HistoryEntry& entry) const {
  Outcome outcome = Outcome::committed;
  wallet::Operation operation{};
  json view{{"operation", "opening"}, {"ref", nullptr}, {"counterparty", nullptr}};
  if (const auto* decision = std::get_if<wallet::Decision>(&entry.what)) {
    outcome = decision->outcome;
    operation = decision->request.operation;
    view = request(decision->request);
  } else if (const auto* transfer = std::get_if<wallet::Transfer>(&entry.what)) {
    view = request({transfer->operation, transfer->ref, transfer->amount, transfer->from, 0,
                    transfer->details});
    view["ref"] = text_or_null(transfer->ref);
  }
  view["sequence"] = entry.sequence;
  view["time"] = time_text(entry.unix_time_ms);
  view["received"] = std::holds_alternative<wallet::Transfer>(entry.what);
  view["status"] = to_string(status_of(outcome));
  view["entered_by"] = text_or_null(entry.clerk);
  view["approved_by"] = text_or_null(entry.approver);
  add_outcome(view, operation, outcome, entry.position, entry.declined_by);
  for (const auto& plugin : plugins_.all()) plugin->add_to_view(entry, view);
  return view;
}

void Views::add_details(json& view, wallet::Operation operation, ByteView details) const {
  if (details.empty()) return;
  view["details"] = plugins_.owner_of(operation, catalogue_).show_details(operation, details);
}

void Views::add_outcome(json& view, wallet::Operation operation, std::optional<Outcome> outcome,
                        ledger::Position position, const std::string& declined_by) const {
  view["receipt"] = outcome ? json{{"position", position}} : json();
  view["reason"] = nullptr;
  if (!outcome || outcome == Outcome::committed) return;
  if (const auto* refusal = catalogue_.refusal(operation, *outcome)) {
    view["reason"] = {{"code", refusal->name}, {"message", refusal->message}};
    return;
  }
  if (wallet::means_overtaken(declined_by)) {
    view["reason"] = {
        {"code", declined_by == wallet::kOvertaken ? "overtaken" : "withdrawn"},
        {"overtaken", true},
        {"message",
         "A cut, a freeze or another copy of the wallet came between this request and "
         "a later one, which had gone ahead. It had no effect: try it again."}};
    return;
  }
  if (declined_by == wallet::kMayHaveBeenWired) {
    view["reason"] = {{"code", "withdrawn"},
                      {"message",
                       "The wallet withdrew it, since its payment has been wired, or may have "
                       "been. Look at that payment's wire order."}};
    return;
  }
  if (declined_by == wallet::kAsLookalike) {
    view["reason"] = {
        {"code", "withdrawn"},
        {"message",
         "Another copy of the wallet had entered the same under nearly the same reference. If "
         "this one is different, try it again and state that."}};
    return;
  }
  // A wallet that was restored from its seed knows no clerks' names.
  const std::string by = declined_by.empty() ? "." : " by " + declined_by + ".";
  view["reason"] = outcome == Outcome::withdrawn
                       ? json{{"code", "withdrawn"}, {"message", "Withdrawn" + by}}
                       : json{{"code", "rejected"}, {"message", "Rejected" + by}};
}

json Views::name_of(std::optional<notes::MemberId> id) const {
  const notes::Member* member = id && head_ ? head_->registry().find(*id) : nullptr;
  return member == nullptr ? json() : json(member->name);
}

}  // namespace pledger::service
