#include "service/approvals/status.h"

namespace pledger::service {

std::string_view to_string(Status status) {
  constexpr std::array<std::string_view, 5> kNames = {"awaiting_approval", "pending", "committed",
                                                      "refused", "rejected"};
  return kNames[static_cast<size_t>(status)];
}

Status status_of(wallet::Outcome outcome) {
  using enum wallet::Outcome;
  if (outcome == committed) return Status::committed;
  return outcome == rejected || outcome == withdrawn ? Status::rejected : Status::refused;
}

Status status_of(const RequestState& state) {
  if (state.outcome) return status_of(*state.outcome);
  return state.is_held ? Status::awaiting_approval : Status::pending;
}

}  // namespace pledger::service
