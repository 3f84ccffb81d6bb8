#include "sim/approvals.h"

#include <algorithm>

#include "wallet/requests/overtaken.h"

namespace pledger::sim {

void Approvals::schedule(Duration span) {
  for (size_t count = world_.dice.any_of({1, 3, 6}); count > 0; --count) {
    Case& one = cases_.emplace_back(Case{{.operation = to_wallet(pool::Operation::draw),
                                          .ref = fmt::format("{}HELD-{}", kRefMark, count),
                                          .amount = {kUnit},
                                          .clerk = "clerk"}});
    one.order.needs_approval = true;
    world_.scheduler.after(world_.dice.up_to(span), [this, &one] {
      books_.on_entered(office_.member(), one.order, calls_.told_end());
      keep_attending(one);
    });
  }
}

bool Approvals::is_idle() const { return std::ranges::all_of(cases_, &Case::is_over); }

void Approvals::keep_attending(Case& one) {
  if (one.is_over) return;
  office_.with_ready_wallet([this, &one](wallet::Wallet& wallet) { attend(one, wallet); });
  world_.scheduler.after(50ms, [this, &one] { keep_attending(one); });
}

void Approvals::attend(Case& one, wallet::Wallet& wallet) {
  if (one.is_over) return;
  const auto state = wallet.find(one.order.operation, one.order.ref).value();
  if (!state) {
    world_.report.require(!one.is_saved, Promise::saved_is_kept, "a held request is gone");
    (void)wallet.enter(one.order, {[&one](const auto&) { one.is_saved = true; }});
  } else if (state->outcome) {
    close(one, *state);
  } else if (state->is_held) {
    world_.report.require(!one.withdrawn, Promise::saved_is_kept, "a saved decision is gone");
    decide(one, wallet);
  }
}

void Approvals::decide(Case& one, wallet::Wallet& wallet) {
  const std::array requests{one.order.request()};
  const bool withdraws = std::exchange(one.was_approved, true);
  if (!withdraws && !world_.dice.one_in(3)) group_.isolate_leader();
  world_.trace("{} {}", withdraws ? "withdraw" : "approve", one.order.ref);
  const Result<> decided = withdraws ? wallet.decline(requests, wallet::Outcome::withdrawn, "clerk")
                                     : wallet.approve(requests, "approver");
  if (decided) wallet.store().when_durable([&one, withdraws] { one.withdrawn = withdraws; });
}

void Approvals::close(Case& one, const wallet::RequestState& state) {
  one.is_over = true;
  // One that was overtaken had been approved, and a clerk's withdrawal would bear her name.
  const bool is_withdrawn =
      state.outcome == wallet::Outcome::withdrawn && !wallet::means_overtaken(state.declined_by);
  world_.report[Count::withdrawals] += is_withdrawn;
  world_.report.require(
      one.withdrawn.value_or(is_withdrawn) == is_withdrawn, Promise::decision_holds,
      fmt::format("{} was {}", one.order.ref,
                  is_withdrawn ? "withdrawn after its approval" : "sent though it was withdrawn"));
  books_.on_answer(office_.member(), one.order, {wallet::Novelty::repeat, state});
}

}  // namespace pledger::sim
