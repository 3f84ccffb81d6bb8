#include "contracts/pool/wallet/line_queue.h"

#include "contracts/pool/wallet/line_rules.h"

namespace pledger::pool {
namespace {

using enum Operation;
using wallet::Ticket;

// Whether the operation takes a part of the line on which the member borrows.
bool claims(Operation operation) {
  return operation == draw || operation == pay || operation == release;
}

// A payment beyond the line takes none of it, and a release only what the bank keeps.
Amount claim_of(const LineBook& book, const LedgerRequest& request) {
  if (!claims(request.operation)) return {};
  const CreditLine line = book.borrowed_from(*request.to);
  if (request.operation == release) return std::min(request.amount, line.releasable());
  return request.amount <= line.available() ? request.amount : Amount{};
}

// Whether what `one` does to a line depends on whether `other` came first.
bool reads(Operation one, Operation other, const CreditLine& lent, bool is_to_bank) {
  // What a bank pays out to another is set off against what it has borrowed there.
  if (is_to_bank && claims(one)) return other == accept;
  if (is_switch(one)) return is_switch(other);
  if (one == accept) return other == stop || other == cut;
  if (one == cut) return other == cut || other == grant || other == pay || answers_a_payment(other);
  if (one == write_off) return other == write_off || other == accept || other == pay;
  // What is paid back beyond the exposure recovers a write-off.
  return one == pay && other == accept && lent.written_off > Amount{};
}

}  // namespace

void LineQueue::Tally::count(Ticket ticket, Amount amount, bool is_added) {
  is_added ? void(tickets.insert(ticket)) : void(tickets.erase(ticket));
  sum += is_added ? amount.cents : -amount.cents;
}

void LineQueue::put(const LineBook& book, Ticket ticket, Item item) {
  erase(ticket);
  item.claim = claim_of(book, item.request);
  count(ticket, items_[ticket] = std::move(item), true);
}

void LineQueue::erase(Ticket ticket) {
  if (const auto earlier = items_.extract(ticket)) count(ticket, earlier.mapped(), false);
}

void LineQueue::count(Ticket ticket, const Item& item, bool is_added) {
  const Operation operation = item.request.operation;
  const Amount amount = item.request.amount;
  if (operation == pay) paying_ += is_added ? amount.cents : -amount.cents;
  if (item.stage == Stage::waiting) {
    is_added ? void(waiting_.insert(ticket)) : void(waiting_.erase(ticket));
  }
  if (item.stage == Stage::going) going_.at(size_t(operation)).count(ticket, amount, is_added);
  const bool has_claimed = item.stage == Stage::going || item.is_promised;
  if (has_claimed && item.claim > Amount{}) claims_.count(ticket, item.claim, is_added);
  if (item.file == 0 && item.stage != Stage::waiting) return;

  Lane& lane = lanes_[item.file];
  lane.rows[operation].count(ticket, amount, is_added);
  if (claims(operation) && !has_claimed && item.stage != Stage::behind_draw) {
    lane.unclaimed.count(ticket, amount, is_added);
  }
  if (lane.rows[operation].tickets.empty()) lane.rows.erase(operation);
  if (lane.rows.empty()) lanes_.erase(item.file);
}

Amount LineQueue::paying() const {
  return {int64_t(std::min<Cents>(paying_, notes::kMaxAmount.cents))};
}

bool LineQueue::has_later_switch(Operation operation, Ticket ticket) const {
  const Operation opposite = operation == stop ? resume : stop;
  const auto is_later_opposite = [&](Ticket other) {
    return other > ticket && at(other).request.operation == opposite;
  };
  return std::ranges::any_of(going(opposite).tickets, is_later_opposite) ||
         std::ranges::any_of(waiting_, is_later_opposite);
}

LineQueue::Turn LineQueue::turn_of(const LineBook& book, Ticket ticket) const {
  const LedgerRequest& request = at(ticket).request;
  const CreditLine lent = book.lent_to(*request.to);
  const std::optional<Outcome> refusal = refusal_on_line(book, request);
  // Nothing lifts the objection to a payment, and its return must not wait for a file.
  if (refusal && request.operation == accept) return {.refusal = refusal};
  if (follows_in_its_lane(lent, ticket) || depends_on_going(lent, ticket)) {
    return {.must_wait = true};
  }
  return refusal || !claims(request.operation) ? Turn{.refusal = refusal}
                                               : turn_to_claim(book, ticket);
}

// A file's row must also leave the outcomes of its earlier rows alone. A single request need not,
// so that a stop never queues behind acceptances.
bool LineQueue::follows_in_its_lane(const CreditLine& lent, Ticket ticket) const {
  const Item& item = at(ticket);
  const Operation own = item.request.operation;
  return std::ranges::any_of(lanes_.at(item.file).rows, [&](const auto& rows) {
    const auto& [other, tally] = rows;
    return tally.has_before(ticket) &&
           (reads(own, other, lent, item.is_to_bank) ||
            (item.file != 0 && reads(other, own, lent, item.is_to_bank)));
  });
}

// Whether the request's outcome is open until some that are under way have theirs.
bool LineQueue::depends_on_going(const CreditLine& lent, Ticket ticket) const {
  const LedgerRequest& request = at(ticket).request;
  const auto is_going = [&](Operation other) { return !going(other).tickets.empty(); };
  const Cents with_others = going(request.operation).sum + request.amount.cents;
  if (is_switch(request.operation)) return is_going(stop) || is_going(resume);
  if (request.operation == accept) return is_going(stop) || is_going(cut);
  if (request.operation == cut) {
    return with_others > lent.cuttable().cents &&
           (is_going(cut) || going(grant).has_before(ticket));
  }
  return request.operation == write_off && with_others + going(pay).sum > lent.exposure().cents &&
         (is_going(write_off) || going(accept).has_before(ticket) || going(pay).has_before(ticket));
}

// Of payments and releases that do not all fit the line, the bank takes those that come first.
LineQueue::Turn LineQueue::turn_to_claim(const LineBook& book, Ticket ticket) const {
  const Item& item = at(ticket);
  const bool is_draw = item.request.operation == draw;
  const Amount claim = claim_of(book, item.request);
  if (item.is_promised || claim == Amount{} || (item.file == 0 && !is_draw)) return {};
  const Cents left = book.borrowed_from(*item.request.to).available().cents - claims_.sum;
  const Tally& unclaimed = lanes_.at(item.file).unclaimed;
  if (unclaimed.sum > left && unclaimed.has_before(ticket)) return {.must_wait = true};
  if (claim.cents <= left) return {};
  if (item.file == 0 || claims_.has_before(ticket)) return {.must_wait = true};
  // Only later requests are in its way, and they may be waiting for this one.
  return {.refusal = is_draw ? std::optional(Outcome::no_room) : std::nullopt};
}

}  // namespace pledger::pool
