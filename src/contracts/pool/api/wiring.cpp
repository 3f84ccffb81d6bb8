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
  return fmt::format("Do not wire it. {} accepted it first, and wires it.",
                     state.clerk.empty() ? "A clerk of another copy of the wallet" : state.clerk);
}

}  // namespace

Wirer who_wires(std::string_view caller, std::string_view clerk) {
  if (clerk == wallet::kUnknownClerk) return Wirer::unknown;
  return !clerk.empty() && clerk == caller ? Wirer::you : Wirer::another;
}

void add_wiring(const Context& context, std::string_view caller, const RequestState& state,
                nlohmann::json& view) {
  if (state.request.operation != to_wallet(pool::Operation::accept)) return;
  constexpr std::array kNames{"you", "another", "unknown", "nobody"};
  const Wirer wirer =
      state.outcome == wallet::Outcome::committed ? who_wires(caller, state.clerk) : Wirer::nobody;
  view["wire"] = {{"by", kNames.at(static_cast<size_t>(wirer))},
                  {"message", instruction(context, wirer, state)}};
}

}  // namespace pledger::service
