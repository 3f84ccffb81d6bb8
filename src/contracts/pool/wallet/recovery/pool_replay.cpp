#include "contracts/pool/wallet/recovery/pool_replay.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/line_rules.h"
#include "contracts/pool/wallet/state_of.h"
#include "wallet/recovery/request_replay.h"

namespace pledger::pool {
namespace {

// These decide what becomes of a payment, so the two must come in their old order.
constexpr std::array kLineChanges{Operation::stop, Operation::resume, Operation::cut,
                                  Operation::terms};

// A bank's wallet settles a loan from its credit only while the credit is there. So that payback
// may not come again, nor its reversal, nor the refund. See `lasting_form` for its reference.
bool is_sure_to_come(const LineBook& book, const wallet::Transfer& lost) {
  const Operation operation = from_wallet(lost.operation);
  if (operation == Operation::pay || operation == Operation::reverse) return !lost.ref.empty();
  return operation != Operation::refund ||
         std::ranges::any_of(book.reversals(), [&](const auto& one) {
           const LineBook::Reversal& reversal = one.second;
           return !reversal.is_refunded && reversal.line.borrower == lost.from &&
                  reversal.amount == lost.amount;
         });
}

bool awaits_other_side(const LineBook& book, const LedgerRequest& request, ledger::Position was_at,
                       const wallet::LostTransfers& transfers) {
  const auto awaits = [&](Operation theirs) {
    return transfers.awaits(*request.to, to_wallet(theirs), was_at,
                            std::bind_front(is_sure_to_come, std::cref(book)));
  };
  // A payment that passed a reversal could be sent back by it. A refund could spend a payback that
  // had passed it.
  if (request.operation == Operation::pay) {
    return awaits(Operation::reverse) || awaits(Operation::refund) ||
           std::ranges::any_of(kLineChanges, awaits);
  }
  // A reversal that passed a payment could leave it over the line. One that passed a refund could
  // claim the cash that this had spent.
  if (request.operation == Operation::reverse)
    return awaits(Operation::pay) || awaits(Operation::refund);
  // A refund draws only while its line is within its limit.
  if (request.operation == Operation::cut && awaits(Operation::refund)) return true;
  return std::ranges::count(kLineChanges, request.operation) > 0 && awaits(Operation::pay);
}

// A clerk's release that came later would pay off the cut. The wallet's own, which has no lasting
// reference, would wait until there is room for both cuts.
// A reversal waits only for a release that it would keep from fitting the line. The borrower may
// have used that room since, and the line's paybacks would then wait for nothing.
bool awaits_release(const LineBook& book, const LedgerRequest& request, ledger::Position was_at,
                    const wallet::LostTransfers& transfers) {
  const bool is_cut = request.operation == Operation::cut;
  if (!is_cut && request.operation != Operation::reverse) return false;
  const CreditLine line = book.lent_to(*request.to);
  return transfers.awaits(*request.to, to_wallet(Operation::release), was_at,
                          [&](const wallet::Transfer& release) {
                            const Amount spare = line.releasable() - release.amount;
                            return (!release.ref.empty() || release.amount == line.cut) &&
                                   (is_cut || (spare >= Amount{} && spare < request.amount));
                          });
}

bool awaits_from_a_bank(std::initializer_list<Operation> operations, const LineBook& book,
                        ledger::Position was_at, const wallet::LostTransfers& transfers) {
  return std::ranges::any_of(book.lines(), [&](const auto& line) {
    return std::ranges::any_of(operations, [&](Operation theirs) {
      return transfers.awaits(line.first.lender, to_wallet(theirs), was_at,
                              std::bind_front(is_sure_to_come, std::cref(book)));
    });
  });
}

bool owes_a_refund(const LineBook& book) {
  return std::ranges::any_of(book.reversals(), [&](const auto& one) {
    return !one.second.is_refunded && !book.account_of(one.second.line).is_lent;
  });
}

Result<Place> new_id_of(const Place& payment, const wallet::LostTransfers& transfers) {
  return transfers.find({payment.position, payment.index})
      .map([](wallet::LostTransfers::Spot spot) { return Place{spot.position, spot.index}; });
}

// An unasked repayment is named after its payback, so every copy gives it the same new reference.
// A copy that has not waited for it may have made it anew by then, or closed it for a refund.
Result<wallet::Request> restate_repayment(wallet::Request repayment, const Place& payback,
                                          const wallet::Host& host,
                                          const wallet::LostTransfers& transfers) {
  const Result<Place> id = new_id_of(payback, transfers);
  PLEDGER_TRY(id);
  if (*id == payback) return repayment;
  repayment.ref = ref_of_repayment(*id);
  const auto rival = host.find_record(repayment.operation, repayment.ref);
  PLEDGER_TRY(rival);
  if (*rival) return fail("conflict", "the payback has been seen to");
  return repayment;
}

}  // namespace

// Another copy's entries name no clerk, so its duties are known by their references.
// A payment that was sent back must go back again even if the line would take it now, since its
// payer may have tried another bank. So no return or cancellation is left to the ledger's state.
// Nor is a repayment, whose room and cash may have been used before its payback was reversed.
bool PoolReplay::is_duty(const wallet::RequestState& state) const {
  const Operation operation = from_wallet(state.request.operation);
  const std::string& ref = state.request.ref;
  if (operation == Operation::refund || operation == Operation::return_release) return true;
  if (operation == Operation::repay) return false;
  if (state.clerk == wallet::kWalletsOwnName) return !names_a_payment(operation);
  return state.clerk.empty() &&
         (is_ref_of_credit(ref) || (operation == Operation::draw && payback_of_redraw(ref)) ||
          (operation == Operation::release && is_ref_of_due_release(ref)));
}

// A payment that was accepted too late, and so cancelled, is simply returned the next time.
wallet::Transfer PoolReplay::lasting_form(const wallet::Transfer& transfer,
                                          const std::string& about) const {
  const Operation operation = from_wallet(transfer.operation);
  const bool has_id = names_a_payment(operation) || operation == Operation::refund ||
                      operation == Operation::return_release || is_ref_of_credit(transfer.ref) ||
                      (operation == Operation::release && is_ref_of_due_release(transfer.ref));
  wallet::Transfer lasting = transfer;
  if (has_id) lasting.ref = about;
  if (operation == Operation::cancel) lasting.operation = to_wallet(Operation::return_payment);
  return lasting;
}

// The loan that a payment between banks names was its receiver's own payment. An exporter answers
// no payback, so only its sum matters there.
wallet::Transfer PoolReplay::with_old_ids(const wallet::Transfer& arrived,
                                          const wallet::Transfer& lost,
                                          const wallet::Losses& losses) const {
  if (arrived.operation != to_wallet(Operation::pay)) return arrived;
  if (parts_.host.follower().self()->role != notes::Role::bank) return lost;
  Details details = unpack_details(arrived.details).value();
  const std::optional<Place> old_id = unpack_details(lost.details).value().loan;
  if (!details.loan || !old_id || details.loan == old_id) return arrived;
  const auto loan = book().payments().find(*details.loan).value_or(std::nullopt);
  const auto was_that_loan = [&, about = to_string(*old_id)](const auto& numbered) {
    const wallet::Loss& loss = numbered.second;
    return loss.about == about && loss.state.request.ref == loan->ref;
  };
  if (!loan || std::ranges::none_of(losses.all(), was_that_loan)) return arrived;
  details.loan = old_id;
  wallet::Transfer as_then = arrived;
  as_then.details = pack(details);
  return as_then;
}

Result<wallet::Request> PoolReplay::restate(const wallet::Request& request, ledger::Position was_at,
                                            const wallet::LostTransfers& transfers) const {
  const LedgerRequest asked = from_wallet(request);
  if (awaits_other_side(book(), asked, was_at, transfers) ||
      awaits_release(book(), asked, was_at, transfers)) {
    return fail(wallet::LostTransfers::kAwaited, "the other side of the line comes first");
  }
  if (const std::optional<Place> payback = payback_of_repayment(asked.ref);
      asked.operation == Operation::repay && payback && asked.ref == ref_of_repayment(*payback))
    return restate_repayment(request, *payback, parts_.host, transfers);
  // A repayment that passed one of these could spend a payback's cash, whose refund would then
  // draw. A draw or a payment could take what a refund needs, and so hold up the paybacks behind
  // that.
  using enum Operation;
  const bool is_repayment = asked.operation == repay;
  const bool takes = asked.operation == draw || asked.operation == pay;
  if ((is_repayment &&
       awaits_from_a_bank({return_payment, pay, reverse}, book(), was_at, transfers)) ||
      (takes && awaits_from_a_bank({reverse}, book(), was_at, transfers))) {
    return fail(wallet::LostTransfers::kAwaited, "what its banks had sent before it comes first");
  }
  if ((is_repayment || (takes && owes_a_refund(book()))) && was_at > 0 &&
      is_about_to_spend_a_payback())
    return fail(wallet::LostTransfers::kAwaited, "the wallet's own duties before it come first");
  wallet::Request anew = request;
  if (names_a_payment(asked.operation)) {
    const Result<Place> id = new_id_of(parse_place(asked.ref).value(), transfers);
    PLEDGER_TRY(id);
    anew.ref = to_string(*id);
    if (asked.operation == Operation::accept && was_at != wallet::Past::kUnsent &&
        book().payments_to_return().contains(*id)) {
      return fail("conflict", "the payment must go back, and cannot while this is open");
    }
  }
  Details details = unpack_details(request.details).value();
  if (details.loan) {
    const Result<Place> id = new_id_of(*details.loan, transfers);
    PLEDGER_TRY(id);
    details.loan = *id;
  }
  if (details.payback) {
    const auto own = parts_.host.find_record(to_wallet(Operation::pay), asked.ref);
    PLEDGER_TRY(own);
    const auto payback = book().postings().find_payback(
        {true, *asked.to}, *own ? (*own)->state().position : 0, asked.ref);
    PLEDGER_TRY(payback);
    if (*payback) details.payback = (*payback)->id;
  }
  anew.details = pack(details);
  return anew;
}

// With no value date, money counts as moved on the day of its seal.
void PoolReplay::backdate(wallet::Request& request, uint64_t unix_time_ms) const {
  const Operation operation = from_wallet(request.operation);
  const wallet::SealView& head = *parts_.host.follower().head();
  Details details = unpack_details(request.details).value();
  if (details.value_date || !check_has_loans(state_of(head)->format())) return;
  std::optional<LineTerms> terms;
  if (operation == Operation::accept) {
    const Payment payment = received_payment(book(), request.ref).value_or(Payment());
    terms = unpack_details(payment.details).value().terms;
  } else if (operation == Operation::pay && sealed({judging::Counter::is_bank, *request.to}) == 0) {
    terms = book().lent_to(*request.to).terms;
  } else {
    return;
  }
  const UtcOffset offset = terms.value_or(LineTerms()).offset;
  details.value_date = date_at(unix_time_ms, offset);
  if (details.value_date < date_at(parts_.lending.now_ms(), offset))
    request.details = pack(details);
}

// The mark takes a payment past its line's expiry. It states the due date that the tenor gave it.
void PoolReplay::mark_as_asked_again(wallet::Request& request, uint64_t unix_time_ms) const {
  if (request.operation != to_wallet(Operation::pay) ||
      sealed({judging::Counter::is_bank, *request.to}) == 0 ||
      !check_has_loans(state_of(*parts_.host.follower().head())->format())) {
    return;
  }
  Details details = unpack_details(request.details).value();
  const LineTerms terms = book().borrowed_from(*request.to).terms.value_or(LineTerms());
  if (details.is_asked_again || terms.has_expired(unix_time_ms)) return;
  details.is_asked_again = true;
  if (!details.due && terms.latest_due(unix_time_ms) != terms.latest_due(parts_.lending.now_ms()))
    details.due = terms.latest_due(unix_time_ms);
  request.details = pack(details);
}

std::optional<wallet::Operation> PoolReplay::setting_changed_by(
    const wallet::Request& request) const {
  const Operation operation = from_wallet(request.operation);
  if (is_switch(operation)) return to_wallet(Operation::stop);
  return operation == Operation::terms ? std::optional(request.operation) : std::nullopt;
}

// Only its payer's word says that a payment had come before its line expired.
bool PoolReplay::may_have_been_answered(const wallet::Request& request,
                                        ledger::Position blind_end) const {
  if (!answers_a_payment(from_wallet(request.operation))) return false;
  const Place place = parse_place(request.ref).value();
  if (place.position < blind_end) return true;
  if (ledger::epoch_start_of(parts_.host.follower().head()->fields).epoch == 0) return false;
  const Payment payment = book().payments().find(place).value_or(std::nullopt).value_or(Payment());
  const Details details = unpack_details(payment.details).value();
  return details.is_asked_again &&
         (blind_end > 0 || (details.terms && details.terms->has_expired(payment.unix_time_ms)));
}

}  // namespace pledger::pool
