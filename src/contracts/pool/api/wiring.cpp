#include "contracts/pool/api/wiring.h"

#include <fmt/format.h>

#include "contracts/pool/wallet/codes.h"

namespace pledger::service {
namespace {

std::string how_to_wire(const Context& context, const wallet::Request& acceptance) {
  const notes::Member& payer =
      context.wallet.follower().head()->registry().members().at(acceptance.to.value());
  std::string order = fmt::format("You accepted it, so you wire {} to {}, once.",
                                  to_string(acceptance.amount), payer.name);
  if (payer.role != notes::Role::bank) return order;
  return order + " If this pays back what you owe that bank, send no other wire for that.";
}

std::string instruction(const Context& context, Wirer wirer, const RequestState& state) {
  if (wirer == Wirer::you) return how_to_wire(context, state.request);
  if (wirer == Wirer::unknown) {
    return "Do not wire it. The wallet cannot tell who accepted it, so ask an administrator.";
  }
  if (wirer == Wirer::nobody) return state.outcome ? "Do not wire it." : "Do not wire it yet.";
  if (context.audit_trail.was_removed_since(state.clerk, state.entered_ms)) {
    return fmt::format(
        "Do not wire it. A clerk called {} accepted it and has since been removed, so ask an "
        "administrator whether it was wired.",
        state.clerk);
  }
  return fmt::format("Do not wire it. {} accepted it first, and wires it.",
                     state.clerk.empty() ? "A clerk of another copy of the wallet" : state.clerk);
}

// An entry of history has the time of its seal, and a clerk may be removed before that.
Result<RequestState> with_time_of_entry(const Context& context, RequestState state) {
  if (state.outcome != wallet::Outcome::committed ||
      !context.audit_trail.was_removed_since(state.clerk, 0)) {
    return state;
  }
  const auto saved = context.wallet.find(state.request.operation, state.request.ref);
  PLEDGER_TRY(saved);
  return saved->value_or(state);
}

}  // namespace

Wirer who_wires(const Context& context, std::string_view caller, std::string_view clerk,
                uint64_t entered_ms) {
  if (clerk == wallet::kUnknownClerk) return Wirer::unknown;
  const bool is_callers = !clerk.empty() && clerk == caller &&
                          !context.audit_trail.was_removed_since(clerk, entered_ms);
  return is_callers ? Wirer::you : Wirer::another;
}

void add_wiring(const Context& context, std::string_view caller, const RequestState& shown,
                nlohmann::json& view) {
  if (shown.request.operation != to_wallet(pool::Operation::accept)) return;
  constexpr std::array kNames{"you", "another", "unknown", "nobody"};
  const Result<RequestState> state = with_time_of_entry(context, shown);
  Wirer wirer = Wirer::unknown;
  if (state) {
    wirer = state->outcome == wallet::Outcome::committed
                ? who_wires(context, caller, state->clerk, state->entered_ms)
                : Wirer::nobody;
  }
  view["wire"] = {{"by", kNames.at(static_cast<size_t>(wirer))},
                  {"message", instruction(context, wirer, state.value_or(shown))}};
}

}  // namespace pledger::service
