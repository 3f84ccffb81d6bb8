// A payment commits only if the open draw with its reference and amount does, and is else
// withdrawn.
//
// A payment of another lane is blocked until that draw's seal. One of the same lane cannot be, or a
// file of draws and payments would take a turnaround for each invoice. So it is *tied* to the draw
// by a counter, which the draw gives and the payment needs. The two may then share a transaction.
// If they do not, the payment's waits for the receipt of the draw's, and is dropped if that is.
// For packing and passing the two count as a draw-and-pay, so they still gather by bank.
#include "contracts/pool/wallet/judge/judge.h"

namespace pledger::pool::judging {

Counter counter_of_draw(Rank draw) { return {Counter::is_drawn, draw.value}; }

Stake stake_of_tied_draw(Rank draw, std::optional<Outcome> outcome) {
  return {.counter = counter_of_draw(draw),
          .given = outcome == Outcome::committed ? 1 : 0,
          .escrow = {.gives = 1}};
}

// The draw's job may have started before the payment came.
void Judge::tie(const Entry& payment) {
  const Entry* draw = docket_.find(payment.want.draw.value());
  if (draw == nullptr || !draw->job || draw->is_doomed) return;
  Job& job = jobs_.at(*draw->job);
  count(job, -1);
  job.stakes[counter_of_draw(draw->want.rank)] =
      stake_of_tied_draw(draw->want.rank, outcome_in(draw->result));
  count(job, 1);
}

bool Judge::untie(Rank payment, bool has_draw_failed) {
  Entry* entry = docket_.find(payment);
  if (entry == nullptr) return true;  // It has ended in the same transaction.
  if (!entry->want.draw || entry->want.is_blocked) return false;
  if (has_draw_failed) rule(*entry, Outcome::withdrawn);
  if (entry->job && !entry->is_doomed) {
    Job& job = jobs_.at(*entry->job);
    const bool is_wrong = !has_draw_failed && falls_with_its_draw(job, *entry);
    job.stakes[counter_of_draw(*entry->want.draw)].bounds =
        is_wrong ? Bounds{kFar, -kFar} : Bounds{};
  }
  docket_.untie(*entry);
  docket_.on_change();
  return true;
}

bool Judge::falls_with_its_draw(const Job& job, const Entry& entry) {
  const Stake* stake =
      entry.want.draw ? job.stakes.find(counter_of_draw(*entry.want.draw)) : nullptr;
  return stake != nullptr && stake->bounds.ceiling <= 1;
}

}  // namespace pledger::pool::judging
