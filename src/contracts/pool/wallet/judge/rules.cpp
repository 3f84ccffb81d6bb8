#include "contracts/pool/wallet/judge/rules.h"

#include "contracts/pool/rules/wire.h"

namespace pledger::pool::judging {
namespace {

using enum Counter::Kind;

// What a rule reads and writes the counters through. It notes the bounds within which each reading
// would have been the same.
class Transcript {
 public:
  explicit Transcript(Values values) : values_(values) {}

  // For a value that the outcome does not rest on.
  Cents glance(Counter counter) const { return values_(counter); }

  bool has(Counter counter, Cents least) {
    Stake& stake = verdict_.stakes[counter];
    stake.escrow.keep = std::max(stake.escrow.keep, least);
    const bool is_met = values_(counter) >= least;
    if (verdict_.outcome != Outcome::committed) return is_met;
    Bounds& bounds = stake.bounds;
    is_met ? bounds.floor = std::max(bounds.floor, least)
           : bounds.ceiling = std::min(bounds.ceiling, least);
    return is_met;
  }

  // The counter's value, held within a range.
  Cents clamped(Counter counter, Cents least, Cents most) {
    if (has(counter, most)) return most;
    const Cents value = std::max(values_(counter), least);
    if (value > least) has(counter, value);
    has(counter, value + 1);
    return value;
  }

  Cents exactly(Counter counter) {
    const Cents value = glance(counter);
    if (value > 0) keep_order_on(counter);
    return clamped(counter, value - 1, value + 1);
  }

  // The first that is not met gives the outcome.
  void need(Counter counter, Cents least, std::optional<Outcome> otherwise) {
    if (!has(counter, least) && verdict_.outcome == Outcome::committed)
      verdict_.outcome = otherwise;
  }

  // `at_most` is the change under the values that make it largest.
  void move(Counter counter, Cents change, Cents at_most) {
    Stake& stake = verdict_.stakes[counter];
    at_most < 0 ? stake.escrow.takes -= at_most : stake.escrow.gives += at_most;
    change < 0 ? stake.taken -= change : stake.given += change;
    stake.may_take_more |= at_most < change;
    stake.escrow.does_more_than_drain = true;
  }
  void move(Counter counter, Cents change) { move(counter, change, change); }

  void take(Counter counter, Cents amount, Outcome otherwise) {
    need(counter, amount, otherwise);
    move(counter, -amount);
  }

  // Takes the amount, or else all that there is. Returns how much that is.
  Cents drain(Counter counter, Cents amount) {
    const Cents taken = clamped(counter, 0, amount);
    move(counter, -taken, -amount);
    verdict_.stakes[counter].escrow.does_more_than_drain = false;
    return taken;
  }

  void expect_back(Cents part, Cents amount) {
    if (part > 0 && !is_refused()) verdict_.comes_back = part < amount ? Share::part : Share::all;
  }

  void refuse(Outcome outcome) {
    if (!is_refused()) verdict_.outcome = outcome;
  }
  void keep_order_on(Counter counter) { verdict_.stakes[counter].escrow.is_ordered = true; }
  void redraw() { verdict_.redraws = true; }
  // Other books would give it that verdict, so it holds in escrow what that one would.
  void may_instead(const Verdict& other) {
    for (const Stake& stake : other.stakes) {
      if (verdict_.stakes.find(stake.counter) != nullptr) continue;
      Escrow& escrow = verdict_.stakes[stake.counter].escrow = stake.escrow;
      escrow.keep += escrow.takes;
    }
  }
  void confirm() { verdict_.needs_confirming = true; }
  void spend_cash_from_notes() { verdict_.stakes[{cash}].needs_notes = true; }
  bool is_refused() const { return verdict_.outcome != Outcome::committed; }

  Verdict finish() && {
    for (Stake& stake : verdict_.stakes) {
      stake.escrow.keep -= stake.escrow.takes;
      if (is_refused())
        stake = {.counter = stake.counter, .bounds = stake.bounds, .escrow = stake.escrow};
      if (stake.bounds.ceiling < kFar)
        stake.least_lacked = is_refused() ? stake.bounds.ceiling : -kFar;
    }
    verdict_.needs_confirming |= is_refused();
    return std::move(verdict_);
  }

 private:
  Values values_;
  Verdict verdict_;
};

bool repeats_a_commit(const Transcript& books, const LedgerRequest& request) {
  return books.glance({is_repeated, number_of(request.ref)}) > 0;
}

void start_business(Transcript& books, const LedgerRequest& request) {
  const Cents amount = request.amount.cents;
  const bool ignores_cuts = repeats_a_commit(books, request);
  books.need({standing}, standing_under(Outcome::frozen), Outcome::suspended);
  books.need({standing}, standing_under(std::nullopt), Outcome::frozen);
  books.need({room}, amount - (ignores_cuts ? books.exactly({kept_room}) : 0), Outcome::no_room);
  books.move({room}, -amount);
}

// Cash is spent as ReturnedCash follows it: that of the request's own reference, then other cash,
// and then that of other references. Nobody sees the middle of a transaction, so a request that
// takes a reference's cash goes in one that yields none.
void spend_cash(Transcript& books, Cents amount, std::string_view ref = {}) {
  const Counter own_cash{returned_cash, number_of(ref)};
  const bool has_own = !ref.empty() && books.glance({was_returned, own_cash.of}) > 0;
  if (has_own) books.need({undipped}, 1, std::nullopt);  // Only a seal tells whose cash that took.
  books.take({cash}, amount, Outcome::no_cash);
  Cents rest = amount;
  if (has_own) {
    books.spend_cash_from_notes();
    books.keep_order_on(own_cash);
    rest -= books.drain(own_cash, amount);
  }
  if (books.glance({all_returned}) == 0) return books.move({other_cash}, -rest);
  if (rest == 0 || books.drain({other_cash}, rest) == rest) return;
  books.spend_cash_from_notes();
  books.move({undipped}, -1);
}

void yield_cash(Transcript& books, Cents amount) {
  books.move({cash}, amount);
  if (books.glance({all_returned}) > 0) books.move({other_cash}, amount);
}

struct Due {
  Date date;
  Counter::Kind held_against = is_open;
};

// One that is beyond the line commits, takes none of the line, and is returned.
void pay_bank(Transcript& books, Cents amount, MemberId bank, Due due) {
  const bool is_taken = books.has({due.held_against, bank}, open_through(due.date));
  const bool fits = books.has({available, bank}, amount);
  const Cents kept = is_taken && fits ? amount : 0;
  books.move({available, bank}, -kept, -amount);
  books.expect_back(amount - kept, amount);
}

// A pair that had committed before a recovery commits again, even if its payment had come back.
void take_line(Transcript& books, const LedgerRequest& request, Due due) {
  const Cents amount = request.amount.cents;
  const MemberId bank = request.to.value();
  books.confirm();
  if (repeats_a_commit(books, request)) return pay_bank(books, amount, bank, due);
  books.need({due.held_against, bank}, open_through(due.date), Outcome::no_room);
  books.take({available, bank}, amount, Outcome::no_room);
}

void draw_and_pay(Transcript& books, const LedgerRequest& request, Due due) {
  start_business(books, request);
  take_line(books, request, due);
  books.move({debt}, request.amount.cents);
}

// One for more than its standing draw is refused while all of that cash is there.
void try_pair_again(Transcript& books, const LedgerRequest& request, Due due) {
  const Cents amount = request.amount.cents;
  const auto pay_with = [&](Transcript& either, bool draws) {
    if (draws) return draw_and_pay(either, request, due);
    either.need({other_cash}, 0, std::nullopt);  // What was sent before the cash was kept may dip.
    either.need({returned_cash, number_of(request.ref)}, amount, Outcome::no_cash);
    spend_cash(either, amount, request.ref);
    take_line(either, request, due);
  };
  const Cents enough = std::min(amount, books.glance({was_drawn, number_of(request.ref)}));
  const bool draws = enough == 0 || !books.has({returned_cash, number_of(request.ref)}, enough);
  // A repayment of its reference that it passed would count against the new draw.
  books.keep_order_on({returned_cash, number_of(request.ref)});
  draws ? books.redraw() : books.need({undipped}, 1, std::nullopt);
  pay_with(books, draws);
  const auto values = [&books](Counter counter) { return books.glance(counter); };
  Transcript other(values);
  pay_with(other, !draws);
  books.may_instead(std::move(other).finish());
}

// What is beyond the exposure recovers a write-off.
void pay_back(Transcript& books, Cents amount, Cents to_credit, MemberId exporter, PayKind kind) {
  books.confirm();
  books.need({steady, exporter}, 1, std::nullopt);
  if (kind == PayKind::unfit) books.refuse(Outcome::no_debt);
  if (to_credit < 0) books.take({credit, exporter}, -to_credit, Outcome::no_debt);
  if (to_credit > 0) {
    if (books.has({credit, exporter}, notes::kMaxAmount.cents - to_credit + 1))
      books.refuse(Outcome::no_debt);
    books.move({credit, exporter}, to_credit);
  }
  books.take({paid_out, exporter}, amount, Outcome::no_debt);
  spend_cash(books, amount);
  books.drain({exposure, exporter}, amount);
  books.move({unused, exporter}, amount);
}

// As far as the bank keeps it, it pays off that bank's cut, out of the room that is kept for cuts.
void release(Transcript& books, const LedgerRequest& request) {
  const Cents amount = request.amount.cents;
  const MemberId bank = request.to.value();
  const Cents cut = books.exactly({called_back, bank});
  const Cents kept = std::min(books.clamped({limit, bank}, 0, amount),
                              books.clamped({available, bank}, -cut, amount - cut) + cut);
  const Cents for_cut = std::min(cut, kept);
  const bool ignores_cuts = for_cut == amount || repeats_a_commit(books, request);
  const Cents least_room = amount - (ignores_cuts ? books.exactly({kept_room}) : for_cut);
  books.need({room}, least_room, Outcome::no_room);
  books.move({room}, for_cut - amount, -amount);
  books.move({limit, bank}, -kept, -amount);
  books.move({available, bank}, for_cut - kept, -amount);
  books.move({called_back, bank}, -for_cut, -std::min(cut, amount));
  books.move({kept_room}, -for_cut, -std::min(cut, amount));
  books.expect_back(amount - kept, amount);
}

// Between banks, an acceptance frees the other line. What it frees of a cut there is kept from
// room.
void set_off(Transcript& books, Cents amount, MemberId bank) {
  books.move({available, bank}, amount);
  if (books.glance({is_bank, bank}) == 0 || !books.has({called_back, bank}, 1)) return;
  const Cents cut = books.glance({called_back, bank});
  books.keep_order_on({called_back, bank});
  const Cents before = books.clamped({available, bank}, -cut - amount, 0);
  const Cents kept = std::min<Cents>(before + amount, 0) - std::max(before, -cut);
  books.move({room}, -kept, -std::min(cut, amount));
  books.move({kept_room}, kept, std::min(cut, amount));
}

void accept(Transcript& books, const Place& place, MemberId borrower) {
  const Counter payment{acceptable, number_of(place)};
  const Cents amount = books.glance(payment);
  books.confirm();
  books.need(payment, 1, Outcome::no_room);
  if (books.is_refused()) return;  // Nothing lifts an objection, so it holds nothing in escrow.
  books.need({unstopped, borrower}, 1, Outcome::no_room);
  books.need({uncut, borrower}, 1, std::nullopt);
  yield_cash(books, amount);
  books.move({is_loan, payment.of}, 1);
  books.move({paid_out, borrower}, amount);
  books.move({exposure, borrower}, amount);
  set_off(books, amount, borrower);
}

// It takes reserved cash, which is there unless an altered copy of the wallet has spent it.
void return_payment(Transcript& books, Cents amount, MemberId borrower) {
  const Cents least = amount - books.glance({kept_cash});
  if (books.glance({cash}) < least) books.need({cash}, least, Outcome::no_cash);
  books.move({unused, borrower}, 0, amount);
}

// Which payments a cut turns back depends on all that await when it commits. More may come while it
// is on its way, so it keeps its order however much of the line is unused.
void narrow_line(Transcript& books, Cents amount, MemberId borrower) {
  books.keep_order_on({unused, borrower});
  books.move({unused, borrower}, -amount);
  books.move({uncut, borrower}, -1);
}

// One that had committed before a recovery may have raced a release, and cut less than it said.
void cut(Transcript& books, const LedgerRequest& request) {
  const Cents amount = request.amount.cents;
  const MemberId borrower = request.to.value();
  books.confirm();
  repeats_a_commit(books, request) ? void(books.drain({cuttable, borrower}, amount))
                                   : books.take({cuttable, borrower}, amount, Outcome::no_room);
  narrow_line(books, amount, borrower);
}

// Only a seal tells what a correction leaves written off.
void mend_exposure(Transcript& books, Cents at_most, MemberId borrower) {
  books.move({exposure, borrower}, at_most);
  books.move({unmended, borrower}, -1);
}

// It takes back any surplus, which may have been spent. Only a seal tells how much of that an
// earlier reversal has given back.
void reverse_payback(Transcript& books, Cents amount, Cents surplus, MemberId borrower) {
  if (surplus > 0) {
    books.need({steady, borrower}, 1, std::nullopt);
    books.take({credit, borrower}, surplus, Outcome::no_debt);
  }
  books.move({paid_out, borrower}, amount);
  books.move({steady, borrower}, -1);
  mend_exposure(books, amount, borrower);
  narrow_line(books, amount, borrower);
}

// The correction would move a waiver or misplace a payback, unless another on its way mends that.
void refuse_if_unfit(Transcript& books, PayKind kind, MemberId borrower) {
  if (kind != PayKind::unfit) return;
  books.confirm();
  books.need({steady, borrower}, 1, std::nullopt);
  books.refuse(Outcome::no_debt);
}

// Between banks, the payment may have been set off against the other line.
void cancel_acceptance(Transcript& books, Cents amount, MemberId borrower) {
  books.confirm();
  if (books.glance({is_bank, borrower}) == 0) {
    books.need({paid_out, borrower}, amount, Outcome::no_debt);
  }
  spend_cash(books, amount);
  books.move({paid_out, borrower}, -amount);
  books.move({unused, borrower}, amount);
  books.move({available, borrower}, -amount);
  books.move({steady, borrower}, -1);
  mend_exposure(books, -amount, borrower);
}

// The books would pass over a name that is no loan, and give a payback to another one.
void need_named_loan(Transcript& books, const Details& details) {
  for (const Place& id : details.named_loans())
    books.need({is_loan, number_of(id)}, 1, Outcome::no_debt);
}

// The books keep one write-off for a loan, and would pass over a second. One that had committed
// before a recovery may have raced a payback, as a cut may a release.
void write_off(Transcript& books, const LedgerRequest& request) {
  const Details details = unpack_details(request.details).value();
  const Counter exposed{exposure, request.to.value()};
  const bool is_replayed = repeats_a_commit(books, request);
  books.confirm();
  books.need({unmended, exposed.of}, 1, std::nullopt);
  need_named_loan(books, details);
  if (details.loan) {
    const Counter named{is_written_off, number_of(*details.loan)};
    if (!is_replayed && books.has(named, 1)) books.refuse(Outcome::no_debt);
    books.move(named, 1);
  }
  is_replayed ? void(books.drain(exposed, request.amount.cents))
              : books.take(exposed, request.amount.cents, Outcome::no_debt);
}

void pay(Transcript& books, const LedgerRequest& request, PayKind kind) {
  const Cents amount = request.amount.cents;
  const MemberId to = request.to.value();
  const Details details = unpack_details(request.details).value();
  const Due due{details.due.value_or(Date{}), details.is_asked_again ? was_open : is_open};
  if (kind == PayKind::with_draw) return draw_and_pay(books, request, due);
  if (kind == PayKind::again) return try_pair_again(books, request, due);
  need_named_loan(books, details);
  if (books.glance({is_bank, to}) == 0)
    return pay_back(books, amount, change_of_credit(request.amount, details).cents, to, kind);
  spend_cash(books, amount, request.ref);
  pay_bank(books, amount, to, due);
}

void repay(Transcript& books, Cents amount, const std::string& ref) {
  books.take({debt}, amount, Outcome::no_debt);
  books.keep_order_on({returned_cash, number_of(ref)});  // Even with no cash, no retry may pass it.
  spend_cash(books, amount, ref);
  books.move({room}, amount);
}

void apply_rule(Transcript& books, const LedgerRequest& request, PayKind kind) {
  const Cents amount = request.amount.cents;
  const MemberId other = request.to.value_or(0);
  switch (request.operation) {
    case Operation::draw:
      start_business(books, request);
      books.move({debt}, amount);
      return yield_cash(books, amount);
    case Operation::repay:
      return repay(books, amount, request.ref);
    case Operation::grant:
      start_business(books, request);
      books.move({cuttable, other}, amount);
      return books.move({unused, other}, amount);
    case Operation::release:
      return release(books, request);
    case Operation::pay:
      return pay(books, request, kind);
    case Operation::accept:
      return accept(books, parse_place(request.ref).value(), other);
    case Operation::return_payment:
      return return_payment(books, amount, other);
    case Operation::return_release:
      return;  // It spends the released note, which is in no counter.
    case Operation::stop:
      books.move({unstopped, other}, -1);
      return books.keep_order_on({unstopped, other});
    case Operation::resume:
      books.keep_order_on({terms, other});  // Or a payment could come in on the old ones.
      return books.keep_order_on({unstopped, other});
    case Operation::terms:
      return books.keep_order_on({terms, other});
    case Operation::extend:
    case Operation::reprice:
      need_named_loan(books, unpack_details(request.details).value());
      books.move({steady, other}, -1);
      return books.keep_order_on({terms, other});
    case Operation::cut:
      return cut(books, request);
    case Operation::write_off:
      return write_off(books, request);
    case Operation::reverse:
      refuse_if_unfit(books, kind, other);
      return reverse_payback(books, amount, unpack_details(request.details).value().surplus.cents,
                             other);
    case Operation::cancel:
      books.need({is_loan, number_of(parse_place(request.ref).value())}, 1, Outcome::no_debt);
      refuse_if_unfit(books, kind, other);
      return cancel_acceptance(books, amount, other);
    case Operation::write_back:
      return mend_exposure(books, amount, other);
    case Operation::refund:
      return spend_cash(books, amount);
  }
}

}  // namespace

Verdict verdict_on(const LedgerRequest& request, PayKind kind, Values values) {
  Transcript books(values);
  apply_rule(books, request, kind);
  return std::move(books).finish();
}

bool can_be_forestalled(const LedgerRequest& request, PayKind kind, Values values) {
  using enum Operation;
  if (request.operation == repay) return values({was_returned, number_of(request.ref)}) > 0;
  return request.operation == release || (request.operation == pay && kind != PayKind::with_draw);
}

bool books_loans(const LedgerRequest& request, Values values) {
  using enum Operation;
  if (request.operation == pay) return values({is_bank, request.to.value()}) == 0;
  return std::ranges::count(std::array{accept, extend, reprice, reverse, cancel},
                            request.operation) > 0;
}

bool only_opens_a_loan(const LedgerRequest& request, Values values) {
  return request.operation == Operation::accept && values({is_bank, request.to.value()}) == 0;
}

std::optional<MemberId> line_switched_by(const LedgerRequest& request) {
  using enum Operation;
  constexpr std::array kSwitches{stop, resume, terms, extend, reprice};
  return std::ranges::count(kSwitches, request.operation) > 0 ? request.to : std::nullopt;
}

// A stop is urgent, and also returns payments. So it never waits, and its own copy never withdraws
// it.
Precedence precedence_of(const LedgerRequest& later, const LedgerRequest& earlier) {
  using enum Operation;
  const std::pair both(later.operation, earlier.operation);
  if (both == std::pair(stop, resume) || both == std::pair(terms, terms))
    return Precedence::withdraws_it;
  const bool waits =
      both == std::pair(resume, stop) || both == std::pair(accept, stop) ||
      both == std::pair(reprice, reprice) ||
      (both == std::pair(extend, extend) &&
       unpack_details(later.details).value().loan == unpack_details(earlier.details).value().loan);
  return waits ? Precedence::waits : Precedence::either_order;
}

Cents standing_under(std::optional<Outcome> bar) {
  if (!bar) return 2;
  return bar == Outcome::frozen ? 1 : 0;
}

}  // namespace pledger::pool::judging
