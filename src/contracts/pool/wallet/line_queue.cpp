#include "contracts/pool/wallet/line_queue.h"

#include <limits>

#include "contracts/pool/wallet/line_rules.h"

namespace pledger::pool {
namespace {

using enum Operation;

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

void LineQueue::Tally::count(Rank rank, Amount amount, bool is_added) {
  is_added ? void(ranks.insert(rank)) : void(ranks.erase(rank));
  sum += is_added ? amount.cents : -amount.cents;
}

void LineQueue::put(const LineBook& book, Rank rank, Item item) {
  erase(rank);
  item.claim = claim_of(book, item.request);
  count(rank, items_[rank] = std::move(item), true);
}

void LineQueue::erase(Rank rank) {
  if (const auto earlier = items_.extract(rank)) count(rank, earlier.mapped(), false);
}

void LineQueue::count(Rank rank, const Item& item, bool is_added) {
  const Operation operation = item.request.operation;
  const Amount amount = item.request.amount;
  if (operation == pay) paying_ += is_added ? amount.cents : -amount.cents;
  if (item.stage == Stage::waiting) {
    is_added ? void(waiting_.insert(rank)) : void(waiting_.erase(rank));
  }
  if (item.stage == Stage::going) going_.at(size_t(operation)).count(rank, amount, is_added);
  const bool has_claimed = item.stage == Stage::going || item.is_promised;
  if (has_claimed && item.claim > Amount{}) {
    claims_.count(rank, item.claim, is_added);
    if (operation == release) releases_.count(rank, item.claim, is_added);
  }
  if (!item.is_in_file() && item.stage < Stage::waiting) return;
  if (!item.is_in_file() && item.stage != Stage::going) {
    waiting_singles_[operation].count(rank, amount, is_added);
  }

  Lane& lane = lanes_[item.lane];
  lane.rows[operation].count(rank, amount, is_added);
  if (has_claimed && item.claim > Amount{}) lane.claimed.count(rank, item.claim, is_added);
  if (claims(operation) && !has_claimed && item.stage != Stage::behind_draw) {
    lane.unclaimed.count(rank, amount, is_added);
  }
  if (lane.rows[operation].ranks.empty()) lane.rows.erase(operation);
  if (lane.rows.empty()) lanes_.erase(item.lane);
}

Amount LineQueue::paying() const {
  return {int64_t(std::min<Cents>(paying_, notes::kMaxAmount.cents))};
}

bool LineQueue::has_later_switch(Operation operation, Rank rank) const {
  const Operation opposite = operation == stop ? resume : stop;
  const auto is_later_opposite = [&](Rank other) {
    return other > rank && at(other).request.operation == opposite;
  };
  // A row that waits in a file does not count, since other requests overtake it.
  const auto waiting = waiting_singles_.find(opposite);
  return std::ranges::any_of(going(opposite).ranks, is_later_opposite) ||
         (waiting != waiting_singles_.end() &&
          std::ranges::any_of(waiting->second.ranks, is_later_opposite));
}

std::optional<Rank> LineQueue::claim_before(Rank rank) const {
  if (at(rank).stage != Stage::going || !claims_.ranks.contains(rank)) return std::nullopt;
  const std::set<Rank>& claimed = lanes_.at(at(rank).lane).claimed.ranks;
  const auto found = std::find_if(std::reverse_iterator(claimed.find(rank)), claimed.rend(),
                                  [this](Rank other) { return !at(other).is_promised; });
  return found != claimed.rend() ? std::optional(*found) : std::nullopt;
}

// Draws give way to any claim, and other requests only to earlier claims of their own lane.
std::vector<Rank> LineQueue::recall_excess(const LineBook& book,
                                           absl::FunctionRef<bool(Rank)> may_recall) {
  std::vector<Rank> recalled;
  for (Rank end = std::numeric_limits<Rank>::max(); !going(draw).ranks.empty();) {
    if (!claims_.has_before(end)) break;
    const Rank rank = end = *std::prev(claims_.ranks.lower_bound(end));
    Item item = at(rank);
    if (claims_.sum <= claimable(book, *item.request.to)) break;
    if (item.is_promised || !may_recall(rank)) continue;
    if (item.request.operation != draw && !lanes_.at(item.lane).claimed.has_before(rank)) continue;
    item.stage = Stage::recalled;
    put(book, rank, std::move(item));
    recalled.push_back(rank);
  }
  return recalled;
}

LineQueue::Turn LineQueue::turn_of(const LineBook& book, Rank rank, IsEnding is_ending) const {
  const LedgerRequest& request = at(rank).request;
  const CreditLine lent = book.lent_to(*request.to);
  const std::optional<Outcome> refusal = refusal_on_line(book, request);
  // Nothing lifts the objection to a payment, and its return must not wait for a file.
  if (refusal && request.operation == accept) return {.refusal = refusal};
  if (follows_another(lent, rank) || depends_on_going(lent, rank)) {
    return {.must_wait = true};
  }
  return refusal || !claims(request.operation) ? Turn{.refusal = refusal}
                                               : turn_to_claim(book, rank, is_ending);
}

// A request must also leave the outcomes of the earlier ones in its lane alone. It need not do so
// for a colleague's, so that a stop does not queue behind her acceptances.
bool LineQueue::follows_another(const CreditLine& lent, Rank rank) const {
  const Item& item = at(rank);
  const Operation own = item.request.operation;
  const auto has_any = [&](const std::map<Operation, Tally>& others, bool is_own_lane) {
    return std::ranges::any_of(others, [&](const auto& rows) {
      const auto& [other, tally] = rows;
      return tally.has_before(rank) && (reads(own, other, lent, item.is_to_bank) ||
                                        (is_own_lane && reads(other, own, lent, item.is_to_bank)));
    });
  };
  return has_any(lanes_.at(item.lane).rows, true) ||
         ((!item.is_in_file() || is_switch(own)) && has_any(waiting_singles_, false));
}

// Whether the request's outcome is open until some that are under way have theirs.
bool LineQueue::depends_on_going(const CreditLine& lent, Rank rank) const {
  const LedgerRequest& request = at(rank).request;
  const auto is_going = [&](Operation other) { return !going(other).ranks.empty(); };
  const Cents with_others = going(request.operation).sum + request.amount.cents;
  if (is_switch(request.operation)) return is_going(stop) || is_going(resume);
  if (request.operation == accept) return is_going(stop) || is_going(cut);
  if (request.operation == cut) {
    return with_others > lent.cuttable().cents && (is_going(cut) || going(grant).has_before(rank));
  }
  return request.operation == write_off && with_others + going(pay).sum > lent.exposure().cents &&
         (is_going(write_off) || going(accept).has_before(rank) || going(pay).has_before(rank));
}

// A release goes to the cut first, and that is already off what is available.
LineQueue::Cents LineQueue::claimable(const LineBook& book, MemberId bank) const {
  const CreditLine line = book.borrowed_from(bank);
  return line.available().cents + std::min<Cents>(line.cut.cents, releases_.sum);
}

// Of payments and releases that do not all fit the line, the bank takes those that come first.
LineQueue::Turn LineQueue::turn_to_claim(const LineBook& book, Rank rank,
                                         IsEnding is_ending) const {
  const Item& item = at(rank);
  const bool is_draw = item.request.operation == draw;
  const Amount claim = claim_of(book, item.request);
  if (item.is_promised || claim == Amount{}) return {};
  const Cents whole = claimable(book, *item.request.to);
  const Cents left = whole - claims_.sum;
  const Lane& lane = lanes_.at(item.lane);
  if (lane.unclaimed.sum > left && lane.unclaimed.has_before(rank)) return {.must_wait = true};
  if (claim.cents <= left) return {};
  if (!item.is_in_file() && !is_draw) return {.must_wait = lane.claimed.has_before(rank)};
  if (claims_.has_before(rank)) return {.must_wait = true};
  // Only later claims are in its way. They may yet fail, so it waits for those that end without it.
  Cents at_best = left;
  for (const Rank later : claims_.ranks) {
    const Item& other = at(later);
    if (other.stage == Stage::held ? item.is_in_file() : !is_ending(later)) continue;
    at_best += other.claim.cents;
    if (claim.cents <= at_best) return {.must_wait = true, .is_for_later_claims = true};
  }
  // The others may be waiting for this one.
  return {.refusal = is_draw ? std::optional(Outcome::no_room) : std::nullopt};
}

}  // namespace pledger::pool
