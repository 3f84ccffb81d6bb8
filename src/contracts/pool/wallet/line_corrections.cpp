// What corrections do to a line. The relation does not hold anyone to a real payment or payback,
// so a correction that fits none changes nothing.
#include "contracts/pool/wallet/line_book.h"

namespace pledger::pool {

// The borrower owes the money again at once, whenever its wallet gives the cash back.
void LineBook::reverse(const Dealing& dealing) {
  const LineId id = dealing.senders_line();
  const Place place = dealing.unpacked().payback.value();
  const auto payback =
      postings_.find_payback(account_of(id), place.position, dealing.ref).value_or(std::nullopt);
  if (!payback || payback->id != place || payback->amount != dealing.amount ||
      reversals_.contains(place)) {
    return;
  }
  put(Reversal{place, id, dealing.ref, dealing.amount, dealing.occasion.unix_time_ms,
               dealing.amount == Amount{}});
  change(id, [&](CreditLine& line) { line.reversing += dealing.amount; });
  Details details = unpack_details(payback->details).value();
  details.overtaken_by = std::min(dealing.unpacked().overtaken_by, place.position);
  undo_payback(dealing, id, {.ref = dealing.ref, .id = place, .details = pack(details)});
}

void LineBook::undo_payback(const Dealing& dealing, const LineId& id, Posting reversal) {
  reversal.kind = Posting::reversal;
  reversal.amount = dealing.amount;
  change(id, [&](CreditLine& line) {
    line.paid_out += dealing.amount;
    line.add_credit(reversal.change_of_credit());
  });
  object_beyond(id, line(id).cuttable() - line(id).paid_out, Objection::over_line);
  post_correction(dealing, id, std::move(reversal));
}

void LineBook::refund(const Dealing& dealing) {
  const Place place = parse_place(dealing.ref).value();
  const LineId id = dealing.receivers_line();
  const auto found = reversals_.find(place);
  if (found == reversals_.end()) return;
  Reversal reversal = found->second;
  if (reversal.line != id || reversal.amount != dealing.amount || reversal.is_refunded) return;
  reversal.is_refunded = true;
  put(reversal);
  change(id, [&](CreditLine& line) { line.reversing -= dealing.amount; });
  post(dealing, id,
       {.kind = Posting::refund, .ref = dealing.ref, .amount = dealing.amount, .id = place});
}

std::optional<Payment> LineBook::cancelled_by(const Dealing& dealing) const {
  auto payment = payments_.find(parse_place(dealing.ref).value()).value_or(std::nullopt);
  const bool fits = payment && payment->line == dealing.senders_line() &&
                    payment->status == PaymentStatus::accepted && !payment->predates_lines() &&
                    payment->amount == dealing.amount;
  return fits ? payment : std::nullopt;
}

void LineBook::cancel(const Dealing& dealing) {
  std::optional<Payment> payment = cancelled_by(dealing);
  if (!payment) return;
  payment->status = PaymentStatus::returned;
  payment->objection = Objection::cancelled;
  payment->cancelled_ms = dealing.occasion.unix_time_ms;
  put(*payment);

  const auto [lender, borrower] = payment->line;
  change(payment->line, [&](CreditLine& line) { line.paid_out -= payment->amount; });
  post_correction(dealing, payment->line,
                  {.kind = Posting::cancellation, .ref = payment->ref, .id = payment->place});
  if (dealing.occasion.is_bank(borrower)) {
    undo_payback(dealing, {borrower, lender}, {.ref = payment->ref, .id = payment->place});
  }
}

void LineBook::post_correction(const Dealing& dealing, const LineId& id, Posting correction) {
  correction.amount = dealing.amount;
  post(dealing, id, std::move(correction));
  Posting& posted = posted_.back();
  const CreditLine before = std::exchange(posted.after, postings_.with_write_offs_after(posted));
  for (const NamedWriteOff& named : before.named_write_offs.value) {
    if (posted.kind == Posting::write_back && !posted.after.has_written_off(named.loan))
      posted.id = named.loan;
  }
  change(id, [&](CreditLine& line) { line = posted.after; });
  postings_.put(posted);
}

void LineBook::put(const Reversal& reversal) {
  reversals_[reversal.payback] = reversal;
  store_.put(kReversalsTable, encode(reversal.payback), encode(reversal));
}

}  // namespace pledger::pool
