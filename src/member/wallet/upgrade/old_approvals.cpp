#include "wallet/upgrade/old_approvals.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "wallet/upgrade/version1.h"

namespace pledger::wallet {
namespace {

using version1::Held;

// The waiting ones come first, since one may have been entered again after its rejection.
constexpr std::array kOldTables{"approvals_waiting.1", "approvals_rejected.1"};

Result<> move_one(Wallet& wallet, const Held& held) {
  const Request request = held.request.upgraded();
  const auto known = wallet.find(request.operation, request.ref);
  PLEDGER_TRY(known);
  // It was entered again after its rejection, or another copy of the wallet has answered it.
  if (*known && (*known)->request.ref == request.ref && (*known)->request.round >= request.round)
    return {};
  Order order = order_of(request, held.clerk);
  order.try_again = held.try_again;
  order.needs_approval = true;
  order.entered_ms = held.entered_ms;
  order.has_exact_ref = true;
  PLEDGER_TRY(wallet.enter(std::move(order), {}));
  if (held.rejected_by.empty()) return {};
  const Outcome outcome = held.rejected_by == held.clerk ? Outcome::withdrawn : Outcome::rejected;
  return wallet.decline({&request, 1}, outcome, held.rejected_by);
}

Result<> move_all(Wallet& wallet) {
  for (const char* table : kOldTables) {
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

void move_or_try_later(Loop& loop, Wallet& wallet, const Lifetime& lifetime) {
  const Result<> moved = move_all(wallet);
  if (moved) return;
  const bool awaits_confirmation = moved.error().code == "restored";
  if (!awaits_confirmation) {
    spdlog::error("could not take over the requests that await approval: {}",
                  moved.error().message);
  }
  loop.after(std::chrono::milliseconds(awaits_confirmation ? 100 : 10'000),
             lifetime.guard([&] { move_or_try_later(loop, wallet, lifetime); }));
}

}  // namespace

Result<> upgrade_approvals(Loop& loop, Wallet& wallet, const Lifetime& lifetime) {
  for (const char* table : kOldTables) {
    const auto rows = wallet.store().list(table);
    PLEDGER_TRY(rows);
    if (rows->empty()) continue;
    wallet.when_ready(lifetime.guard([&] { move_or_try_later(loop, wallet, lifetime); }));
    break;
  }
  return {};
}

}  // namespace pledger::wallet
