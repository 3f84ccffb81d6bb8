#include "service/desk/ticket.h"

#include <absl/strings/str_split.h>

namespace pledger::service {
namespace {

constexpr char kJoint = '+';  // No clerk's name has one.

}  // namespace

std::string_view to_string(Status status) {
  constexpr std::array<std::string_view, 5> kNames = {"awaiting_approval", "pending", "committed",
                                                      "refused", "rejected"};
  return kNames[static_cast<size_t>(status)];
}

Status status_of(const Ticket& ticket) {
  if (const auto* held = std::get_if<Held>(&ticket)) {
    return held->rejected_by.empty() ? Status::awaiting_approval : Status::rejected;
  }
  const auto& outcome = std::get<wallet::RequestState>(ticket).outcome;
  if (!outcome) return Status::pending;
  return outcome == pool::Outcome::committed ? Status::committed : Status::refused;
}

const pool::Request& request_of(const Ticket& ticket) {
  return std::visit([](const auto& form) -> const pool::Request& { return form.request; }, ticket);
}

Signatures Signatures::split(std::string_view joined) {
  std::pair<std::string, std::string> names = absl::StrSplit(std::string(joined), kJoint);
  return {std::move(names.first), std::move(names.second)};
}

std::string Signatures::joined() const {
  return approved_by.empty() ? entered_by : entered_by + kJoint + approved_by;
}

}  // namespace pledger::service
