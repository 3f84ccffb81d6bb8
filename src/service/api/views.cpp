#include "service/api/views.h"

#include <absl/time/time.h>

#include "base/overloaded.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Outcome;

json text_or_null(const std::string& text) { return text.empty() ? json() : json(text); }

std::string_view explain(Outcome outcome) {
  switch (outcome) {
    case Outcome::no_room:
      return "The amount is more than the unused limit.";
    case Outcome::no_debt:
      return "The amount is more than what is drawn.";
    case Outcome::no_cash:
      return "The amount is more than the cash held in the pool.";
    case Outcome::frozen:
      return "The pool is frozen.";
    case Outcome::suspended:
      return "The party is suspended.";
    case Outcome::committed:
      break;
  }
  return "";
}

void add_signatures(json& view, std::string_view clerks) {
  const Signatures signatures = Signatures::split(clerks);
  view["entered_by"] = text_or_null(signatures.entered_by);
  view["approved_by"] = text_or_null(signatures.approved_by);
}

void add_outcome(json& view, std::optional<Outcome> outcome, ledger::Position position) {
  view["receipt"] = outcome ? json{{"position", position}} : json();
  view["reason"] = outcome && outcome != Outcome::committed
                       ? json{{"code", to_string(*outcome)}, {"message", explain(*outcome)}}
                       : json();
}

}  // namespace

std::string time_text(uint64_t unix_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(unix_ms),
                          absl::UTCTimeZone());
}

json Views::request(const pool::Request& request) const {
  return {{"operation", to_string(request.operation)},
          {"ref", request.ref},
          {"amount", to_string(request.amount)},
          {"counterparty", name_of(request.to)}};
}

json Views::ticket(const Ticket& ticket) const {
  json view = request(request_of(ticket));
  view["status"] = to_string(status_of(ticket));
  std::visit(
      [&](const auto& form) {
        view["entered_at"] = time_text(form.entered_ms);
        add_signatures(view, form.clerk);
      },
      ticket);
  const auto* held = std::get_if<Held>(&ticket);
  const auto* state = std::get_if<wallet::RequestState>(&ticket);
  add_outcome(view, state ? state->outcome : std::nullopt, state ? state->position : 0);
  if (held != nullptr && !held->rejected_by.empty()) {
    view["reason"] = {{"code", "rejected"}, {"message", "Rejected by " + held->rejected_by + "."}};
  }
  return view;
}

json Views::entry(const wallet::HistoryEntry& entry) const {
  Outcome outcome = Outcome::committed;
  json view = std::visit(Overloaded{[&](const pool::Decision& decision) {
                                      outcome = decision.outcome;
                                      return request(decision.request);
                                    },
                                    [&](const pool::Transfer& transfer) {
                                      return json{{"operation", to_string(transfer.operation)},
                                                  {"ref", nullptr},
                                                  {"amount", to_string(transfer.amount)},
                                                  {"counterparty", name_of(transfer.from)}};
                                    },
                                    [&](const wallet::Opening&) {
                                      return json{{"operation", "opening"},
                                                  {"ref", nullptr},
                                                  {"amount", to_string(entry.change.limit())},
                                                  {"counterparty", nullptr}};
                                    }},
                         entry.what);
  view["sequence"] = entry.sequence;
  view["time"] = time_text(entry.unix_time_ms);
  view["received"] = std::holds_alternative<pool::Transfer>(entry.what);
  view["status"] = to_string(outcome == Outcome::committed ? Status::committed : Status::refused);
  add_signatures(view, entry.clerk);
  add_outcome(view, outcome, entry.position);
  view["change"] = balances_json(entry.change);
  view["balances"] = balances_json(entry.after);
  return view;
}

json Views::name_of(std::optional<notes::MemberId> id) const {
  const notes::Member* member = id && state_ ? state_->registry().find(*id) : nullptr;
  return member == nullptr ? json() : json(member->name);
}

}  // namespace pledger::service
