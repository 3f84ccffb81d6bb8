#include "service/approvals/version1.h"

#include <algorithm>

namespace pledger::service::version1 {
namespace {

constexpr const char* kWaitingTable = "approvals_waiting.1";
constexpr const char* kRejectedTable = "approvals_rejected.1";

Result<> move_one(wallet::Wallet& wallet, const Held& held) {
  const wallet::Request request = held.request.upgraded();
  const auto known = wallet.find(request.operation, request.ref);
  PLEDGER_TRY(known);
  // It was entered again after its rejection, or another copy of the wallet has answered it.
  if (*known && (*known)->request.ref == request.ref && (*known)->request.round >= request.round)
    return {};
  wallet::Order order = wallet::order_of(request, held.clerk);
  order.try_again = held.try_again;
  order.needs_approval = true;
  order.entered_ms = held.entered_ms;
  PLEDGER_TRY(wallet.enter(std::move(order), {}));
  if (held.rejected_by.empty()) return {};
  return wallet.decline({&request, 1}, *upgraded(held).outcome, held.rejected_by);
}

}  // namespace

wallet::RequestState upgraded(const HeldOrEntered& old) {
  const auto* held = std::get_if<Held>(&old);
  if (held == nullptr) return std::get<wallet::version1::RequestState>(old).upgraded();
  wallet::RequestState state{held->request.upgraded(), held->clerk, held->entered_ms};
  state.is_held = held->rejected_by.empty();
  state.declined_by = held->rejected_by;
  using enum wallet::Outcome;
  if (!state.is_held) state.outcome = held->rejected_by == held->clerk ? withdrawn : rejected;
  return state;
}

Result<> move_approvals(wallet::Wallet& wallet) {
  // The waiting ones go first, since one may have been entered again after its rejection.
  for (const char* table : {kWaitingTable, kRejectedTable}) {
    auto rows = wallet.store().list_as<Held>(table);
    PLEDGER_TRY(rows);
    std::ranges::sort(*rows, {}, &Held::sequence);
    for (const Held& held : *rows) {
      PLEDGER_TRY(move_one(wallet, held));
      wallet.store().erase(table, encode(held.request.operation, held.request.ref));
    }
  }
  return {};
}

}  // namespace pledger::service::version1
