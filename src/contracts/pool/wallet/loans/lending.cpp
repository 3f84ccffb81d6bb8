#include "contracts/pool/wallet/loans/lending.h"

#include <fmt/format.h>

#include "contracts/pool/rules/batch.h"
#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/state_of.h"
#include "notes/ref.h"
#include "wallet/recovery/request_replay.h"
#include "wallet/sync/ledger_clock.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kRepaysFromTable = "repays_unasked.1";  // A position, with no key.
constexpr std::string_view kSerialsTable = "line_serials.1";       // The last, by borrower.

bool holds_correction(const wallet::HistoryLine& line) {
  if (const auto* own = std::get_if<wallet::Decision>(&line.what)) {
    return is_correction(from_wallet(own->request.operation));
  }
  const auto* got = std::get_if<wallet::Transfer>(&line.what);
  return got != nullptr && is_correction(from_wallet(got->operation));
}

// A later try may be open, or in the transaction at hand. A first one there does not count.
bool was_drawn(const wallet::Host& host, const std::string& ref) {
  const wallet::RecordView draw =
      host.find_record(to_wallet(Operation::draw), ref).value_or(nullptr);
  return draw && draw->state().outcome == wallet::Outcome::committed &&
         (draw->request().round > 0 || draw != host.find_unsealed(to_wallet(Operation::draw), ref));
}

// Whether a payback can keep the shares that it had before a recovery.
bool loans_take(const LoanBook& book, const Posting& payback, std::span<const Share> shares,
                const LoanBook::Draft& draft) {
  Amount rest = payback.amount;
  return !shares.empty() && std::ranges::all_of(shares, [&](const Share& share) {
    const Amount principal = &share == &shares.back() ? rest : share.paid.principal;
    rest -= principal;
    const auto drafted = draft.changes.find(share.loan);
    const auto loan = drafted != draft.changes.end()
                          ? drafted->second.after
                          : book.find(payback.account, share.loan).value_or(std::nullopt);
    return loan && !loan->cancelled_ms && principal <= final_standing(*loan).outstanding;
  });
}

}  // namespace

Result<> Lending::load() {
  PLEDGER_TRY(loans_.load());
  PLEDGER_TRY(payback_cash_.load(std::bind_front(&Lending::bank_of, this)));
  PLEDGER_TRY(upgrade_.load(lines_));
  PLEDGER_TRY(loans_.upgrade(/*has_loans=*/upgrade_.is_done()));
  PLEDGER_TRY(loans_.upgrade_write_offs(host_.loop(), /*has_loans=*/upgrade_.is_done()));
  const auto serials = host_.store().list_as<Serial>(kSerialsTable);
  PLEDGER_TRY(serials);
  for (const Serial& last : *serials) last_serials_[last.borrower] = last.number;
  for (const auto& [id, line] : lines_.lines()) rely_on_the_date_if(line);
  return host_.store().get_as<ledger::Position>(kRepaysFromTable, {}).map([this](auto position) {
    repays_from_ = position;
  });
}

Result<> Lending::erase_saved() {
  upgrade_.call_off();
  PLEDGER_TRY(payback_cash_.erase_saved());
  PLEDGER_TRY(host_.store().clear({kSerialsTable}));
  return loans_.erase_saved();
}

void Lending::apply(const LineBook::Occasion& occasion, std::span<wallet::HistoryLine> lines) {
  if (!upgrade_.is_done() && std::ranges::any_of(lines, holds_correction)) {
    upgrade_.finish_postings();
  }
  lines_.apply(occasion, lines, [this](Posting posting) {
    if (posting.kind == Posting::payback && !posting.account.is_lent && posting.id) {
      // Between banks, only what it sets off against a debt is paid back. The rest is a new loan.
      payback_cash_.add(*posting.id, posting.account.other, -posting.change_of_loans());
    }
    rely_on_the_date_if(posting.after);
    return upgrade_.has_reached(posting) ? loans_.apply(std::move(posting)) : std::nullopt;
  });
}

// A borrower's wallet refuses a draw-and-pay that is beyond the line's tenor or its expiry.
void Lending::rely_on_the_date_if(const CreditLine& line) {
  if (line.terms && (line.terms->tenor_days || line.terms->expiry)) host_.clock().rely_on();
}

// What another bank pays back is a payment, and is posted only where that is accepted.
Result<std::optional<MemberId>> Lending::bank_of(const Place& payback) const {
  const auto payment = lines_.payments().find(payback);
  PLEDGER_TRY(payment);
  if (*payment) return (*payment)->line.borrower;
  if (const auto reversed = lines_.reversals().find(payback); reversed != lines_.reversals().end())
    return reversed->second.line.lender;
  for (const auto& [id, line] : lines_.lines()) {
    const Account account{false, id.lender};
    const auto made = lines_.postings().read({Postings::key(account, {payback.position}),
                                              Postings::key(account, {payback.position + 1})},
                                             1);
    PLEDGER_TRY(made);
    if (!made->empty()) return id.lender;
  }
  return std::nullopt;
}

// A repayment under the reference of a draw that was never paid out gives that draw's cash back.
// Nor does a clerk repay with the paybacks that the wallet repays by itself.
void Lending::follow_cash(std::span<const wallet::HistoryLine> lines, Amount cash,
                          PaybackCash::IsLater is_later) {
  const auto is_kept = [this](const Place& payback) { return is_repaid_unasked(payback); };
  payback_cash_.apply(
      lines, lines_, cash, is_later, is_kept, [this](const wallet::Request& repayment) {
        const auto pay =
            host_.find_record(to_wallet(Operation::pay), repayment.ref).value_or(nullptr);
        const auto payment = pay ? lines_.payments()
                                       .find(pay->state().position, repayment.ref)
                                       .value_or(std::nullopt)
                                 : std::nullopt;
        const bool is_paid_out = payment && payment->status != PaymentStatus::returned &&
                                 !host_.find_unsealed(to_wallet(Operation::pay), repayment.ref);
        return !is_paid_out && was_drawn(host_, repayment.ref);
      });
}

// A payback that a recovery has lost is not new when it comes back.
bool Lending::is_repaid_unasked(const Place& payback) const {
  return repays_from_ &&
         host_.replay().transfers().spots_of({payback.position, payback.index}).back().position >=
             *repays_from_;
}

// Whether a recovery has lost its reversal, which its bank has yet to ask for again.
bool Lending::lacks_its_reversal(const Place& payback, MemberId bank) const {
  const wallet::LostTransfers& transfers = host_.replay().transfers();
  return transfers.lacks(
      bank, to_wallet(Operation::reverse), [&](const wallet::Transfer& reversal) {
        const Place named = unpack_details(reversal.details).value().payback.value_or(Place{});
        return std::ranges::count(transfers.spots_of({payback.position, payback.index}),
                                  wallet::TransferSpot{named.position, named.index}) > 0;
      });
}

bool Lending::awaits_payment(MemberId borrower, const Place& id,
                             const std::string& plain_ref) const {
  return host_.replay().transfers().awaits(
      borrower, UINT64_MAX, [&](const wallet::TransferSpot& was, const wallet::Transfer& lost) {
        return Place{was.position, was.index} == id && notes::plain_ref(lost.ref) == plain_ref;
      });
}

void Lending::on_taken(const Serial& serial, std::span<const Decision> decisions) {
  stated_principal_.on_read(serial, decisions);
  last_serials_[serial.borrower] = serial.number;
  host_.store().put(kSerialsTable, encode(serial.borrower), encode(serial));
}

uint64_t Lending::next_serial(MemberId borrower) const {
  const auto last = last_serials_.find(borrower);
  return last != last_serials_.end() ? last->second + 1 : 0;
}

Result<const LoanBook*> Lending::loans() const {
  if (upgrade_.is_done()) return &loans_;
  return fail("catching_up",
              "the wallet is working out its loans after the upgrade; try again in a moment");
}

Result<const LoanBook*> Lending::loans_of(const Account& account) const {
  if (!loans_.is_mending(account)) return loans();
  return fail("catching_up",
              "the wallet is booking this line again after a correction; try again in a moment");
}

uint64_t Lending::now_ms() const { return host_.clock().now_ms(); }

bool Lending::goes_by_value_dates() const {
  return books_by_value_dates(state_of(*host_.follower().head())->format());
}

// A loan knows its waivers by their steps, so in a draft they share none with other paybacks.
Posting Lending::as_next_payback(const LedgerRequest& payback, uint64_t unix_time_ms) const {
  return {.account = {true, payback.to.value()},
          .step = {UINT64_MAX, uint8_t(is_waiver(unpack_details(payback.details).value().cause))},
          .unix_time_ms = unix_time_ms,
          .kind = Posting::payback,
          .ref = payback.ref,
          .amount = payback.amount,
          .details = payback.details,
          .goes_by_value_dates = goes_by_value_dates()};
}

const Payment* Lending::payment_of(const LedgerRequest& acceptance) const {
  if (acceptance.operation != Operation::accept) return nullptr;
  const auto& undecided = lines_.payments().open();
  const auto found = undecided.find(parse_place(acceptance.ref).value());
  return found != undecided.end() ? &found->second : nullptr;
}

std::optional<Posting> Lending::as_next_payout(const LedgerRequest& acceptance) const {
  const Payment* payment = payment_of(acceptance);
  if (payment == nullptr) return std::nullopt;
  Details details = unpack_details(payment->details).value();
  const Details accepted = unpack_details(acceptance.details).value();
  details.value_date = accepted.value_date;
  details.is_opening = accepted.is_opening;
  return Posting{.account = {true, payment->line.borrower},
                 .step = {UINT64_MAX - 1},
                 .unix_time_ms = now_ms(),
                 .kind = Posting::payout,
                 .amount = payment->amount,
                 .id = payment->place,
                 .details = pack(details),
                 .goes_by_value_dates = goes_by_value_dates()};
}

void Lending::expect(const LedgerRequest& request, LoanBook::Draft& draft) const {
  if (request.operation == Operation::pay) {
    const Posting payback = as_next_payback(request, now_ms());
    if (const Amount change = payback.change_of_credit(); change != Amount{})
      draft.credit_moves[value_date_of(payback, offset_of(*request.to))] += change;
    loans_.expect(payback, draft);
  } else if (const std::optional<Posting> payout = as_next_payout(request)) {
    loans_.expect(*payout, draft);
  }
}

LoanBook::Completion Lending::complete(const wallet::RequestRecord& payback,
                                       const LoanBook::Draft& draft) const {
  const uint64_t entered_ms = std::min(payback.ledger_entered_ms(), now_ms());
  const LedgerRequest asked = without_shares(from_wallet(payback.request()));
  const Posting posting = as_next_payback(asked, is_wire(asked) ? entered_ms : now_ms());
  const Details stated = unpack_details(payback.request().details).value();
  if (payback.is_asked_again && loans_take(loans_, posting, stated.shares, draft))
    return {{}, asked.amount, stated};
  const auto is_settled = [&](const Place& id) {
    return loans_.is_settled(posting.account, id, draft);
  };
  if (stated.is_by_invoice && !stated.holds_surplus &&
      std::ranges::any_of(stated.named_loans(), is_settled)) {
    return {LoanBook::Misfit::too_much};
  }
  LoanBook::Completion completion =
      loans_.complete(posting, now_ms(), draft, payback.is_asked_again);
  if (completion.misfit) return completion;
  Details& details = completion.details;
  if (is_wire(asked) && !details.value_date && details.surplus == asked.amount) {
    details.value_date = date_at(entered_ms, offset_of(*asked.to));  // No loan has given it a day.
  }
  if (const Amount used = -change_of_credit(completion.principal, details);
      used > Amount{} && !payback.is_asked_again) {
    const std::optional<Amount> credit = credit_back_on(details.value_date, *asked.to, draft);
    if (credit && *credit < used) return {LoanBook::Misfit::before_its_credit};
  }
  // Format 4 has no serial to say how a payback of release 0.6 was entered.
  if (states_shares() && stated.value_date && stated.passing == Passing::nothing &&
      stated_principal_.contains(payback.state())) {
    details.passing = std::max(details.passing, Passing::newer_loans);
  }
  state_shares(asked, draft, completion);
  return completion;
}

UtcOffset Lending::offset_of(MemberId borrower) const {
  return lines_.lent_to(borrower).terms.value_or(LineTerms{}).offset;
}

// After a read that fails the store saves nothing more, so no outcome rests on that.
std::optional<Amount> Lending::credit_back_on(std::optional<Date> day, MemberId borrower,
                                              const LoanBook::Draft& draft) const {
  if (!day || *day >= date_at(now_ms(), offset_of(borrower))) return std::nullopt;
  return credit_days_
      .least_from(*day, {true, borrower}, lines_.lent_to(borrower), draft.credit_moves)
      .value_or(Amount{});
}

// A payback with no shares must be booked alone, which suits one that rests on all that its line
// owes. Longer shares would crowd others out of a scan row.
void Lending::state_shares(const LedgerRequest& payback, const LoanBook::Draft& draft,
                           LoanBook::Completion& completion) const {
  constexpr size_t kMostBytes = 40;
  Details details = completion.details;
  if (!states_shares() || spends_a_credit(payback) || details.surplus != Amount{}) return;
  LedgerRequest booked = payback;
  booked.amount = completion.principal;
  booked.details = pack(details);
  const size_t bytes_before = booked.details.size();
  details.shares = loans_.shares_to_state(as_next_payback(booked, now_ms()), draft);
  if (details.shares.size() > kMostNamedLoans) return;
  booked.details = pack(details);
  if (booked.details.size() <= bytes_before + kMostBytes && fits_a_scan_row(booked) &&
      unpack_details(booked.details)) {
    completion.details = std::move(details);
  }
}

std::string Lending::advice_on(const LedgerRequest& payback, Amount under_way) const {
  const Posting posting = as_next_payback(payback, now_ms());
  if (!loans_of(posting.account) || spends_a_credit(payback)) return "";
  const Details stated = unpack_details(payback.details).value();
  const Amount credit = lines_.lent_to(*payback.to).credit.value;
  if (spends_the_lines_credit(stated.cause) && whole_sum_of(payback) <= credit) {
    const std::optional<Amount> then = credit_back_on(stated.value_date, *payback.to, {});
    if (then && *then < whole_sum_of(payback)) {
      return fmt::format(
          " A credit can be used only from the day on which it came, and the line had {} to use "
          "on {}. Give a later value date.",
          to_string(std::max(Amount{}, *then)), to_string(*stated.value_date));
    }
  }
  if (spends_the_lines_credit(stated.cause) &&
      (whole_sum_of(payback) > credit || stated.cause == Cause::wired_back)) {
    return fmt::format(" It cannot take more than the line's credit, which is now {}.",
                       to_string(credit));
  }
  if (stated.holds_surplus && whole_sum_of(payback) > notes::kMaxAmount - credit)
    return fmt::format(" A line's credit can be at most {}.", to_string(notes::kMaxAmount));
  const Amount most = loans_.most_for(posting);
  if (is_waiver(stated.cause))
    return fmt::format(" The most that can be waived in this way is now {}.", to_string(most));
  const auto misfit =
      payback.amount <= most ? loans_.complete(posting, now_ms(), {}).misfit : std::nullopt;
  if (misfit == LoanBook::Misfit::dated_ahead) {
    return " This one's value date has not come yet in the time zone of a loan that it pays, so "
           "leave the date out.";
  }
  if (misfit == LoanBook::Misfit::needs_several_names) {
    return " This one pays several loans, past one that is not paid out yet, which takes format 4. "
           "Enter it loan by loan, under a reference each.";
  }
  const std::vector<Place> named = stated.named_loans();
  const auto any_named = [&](auto is_so) { return std::ranges::any_of(named, is_so); };
  if (any_named([&](auto id) { return !loans_.find(posting.account, id).value_or(std::nullopt); }))
    return " This one's loan has not been accepted.";
  const bool is_settled =
      any_named([&](auto id) { return loans_.is_settled(posting.account, id, {}); });
  return fmt::format("{} {} now {}.",
                     is_settled ? " This one's loan is settled, so name none." : "",
                     is_wire(payback) ? "The most that a wire can pay is"
                                      : "The most principal that can be paid back is",
                     to_string(std::max(Amount{}, most - under_way)));
}

std::string Lending::advice_on_write_off(const LedgerRequest& write_off) const {
  const std::optional<Place> loan = unpack_details(write_off.details).value().loan;
  if (!loan || !lines_.lent_to(write_off.to.value()).has_written_off(*loan)) return "";
  return " This loan has a write-off already. Write that one back first, and then write the whole "
         "loan off under a new reference.";
}

void Lending::set_repays_unasked(bool does) {
  if (does == repays_unasked()) return;
  if (does) {
    repays_from_ = host_.follower().tip()->header.end;  // Unread mail came before the choice.
    host_.store().put(kRepaysFromTable, {}, encode(*repays_from_));
  } else {
    repays_from_.reset();
    host_.store().erase(kRepaysFromTable, {});
  }
}

void Lending::add_unasked(std::vector<wallet::Request>& requests, Balances free,
                          size_t most) const {
  add_credits(requests, free.cash, most);
  PaybackCash::Shares earmarked;
  for (const auto& [payback, reversal] : lines_.reversals()) {
    if (!reversal.is_refunded && !lines_.account_of(reversal.line).is_lent) {
      add_refund(reversal, requests, free, earmarked);
    }
  }
  if (!repays_from_) return;
  const auto& unspent = payback_cash_.unspent();
  // Another copy's refund has spent a newer payback while this draw was on its way.
  for (const auto& [payback, reversal] : lines_.reversals()) {
    const auto left = reversal.is_refunded ? unspent.find(payback) : unspent.end();
    if (left == unspent.end() || earmarked.contains(payback)) continue;
    const Amount amount = std::min(left->second.amount, free.drawn);
    if (requests.size() >= most || amount == Amount{} || amount > free.cash) continue;
    free += change_for_sender(Operation::repay, amount);
    requests.push_back(
        {to_wallet(Operation::repay), next_ref_of_redraw(Operation::repay, payback), amount});
  }
  for (const auto& [payback, left] :
       std::ranges::subrange(unspent.lower_bound({*repays_from_}), unspent.end())) {
    const Amount amount = std::min(left.amount, free.drawn);
    if (requests.size() >= most || amount == Amount{}) return;
    if (!is_repaid_unasked(payback) || lacks_its_reversal(payback, left.bank)) continue;
    std::string ref = ref_of_repayment(payback);
    if (amount > free.cash || earmarked.contains(payback) || lines_.reversals().contains(payback) ||
        is_sealed_as_committed(Operation::repay, ref)) {
      continue;
    }
    free += change_for_sender(Operation::repay, amount);
    requests.push_back({to_wallet(Operation::repay), std::move(ref), amount});
  }
}

// A credit that built on one which is about to be reversed would have to be reversed in its turn.
// So a line gets no new one until its reversals are done.
void Lending::add_credits(std::vector<wallet::Request>& requests, Amount& cash, size_t most) const {
  std::set<MemberId> await_reversals;
  for (const auto& [id, due] : loans_.due_credits().all()) {
    if (!due.ref_to_reverse.empty()) await_reversals.insert(due.borrower);
  }
  for (const auto& [id, due] : loans_.due_credits().all()) {
    if (requests.size() >= most) return;
    const auto [kind, amount] = due.settlement;
    if (!loans_of({true, due.borrower})) continue;
    if (!due.ref_to_reverse.empty()) {
      requests.push_back(to_wallet(LedgerRequest{Operation::reverse, due.ref_to_reverse, amount,
                                                 due.borrower, 0, pack({.payback = id})}));
    } else if (amount <= cash && !await_reversals.contains(due.borrower)) {
      unsigned attempt = 1;
      while (is_sealed_as_committed(Operation::pay, ref_of_credit(kind, id, attempt))) ++attempt;
      cash -= amount;
      requests.push_back(to_wallet(LedgerRequest{Operation::pay, ref_of_credit(kind, id, attempt),
                                                 amount, due.borrower, 0, pack({.loan = id})}));
    }
  }
}

bool Lending::may_draw() const {
  const wallet::Follower& follower = host_.follower();
  return follower.self() != nullptr &&
         !bar(state_of(*follower.head())->terms().frozen, *follower.self(), Operation::draw);
}

bool Lending::awaits_an_act() const {
  return !may_draw() && std::ranges::any_of(lines_.reversals(), [this](const auto& entry) {
    return !entry.second.is_refunded && !lines_.account_of(entry.second.line).is_lent;
  });
}

// Another copy of the wallet may be about to repay with the payback's cash. Only one outcome of
// that request can be on the ledger, so this copy withdraws it, and then knows which it was.
bool Lending::close_repayment(const LineBook::Reversal& reversal,
                              std::vector<wallet::Request>& requests) const {
  const wallet::Operation repay = to_wallet(Operation::repay);
  std::string ref = ref_of_repayment(reversal.payback);
  if (host_.find_unsealed(repay, ref)) return false;
  const wallet::RecordView last = host_.find_record(repay, ref).value_or(nullptr);
  if (last && (last->state().outcome == wallet::Outcome::committed ||
               last->state().outcome == wallet::Outcome::withdrawn))
    return true;
  requests.push_back({repay, std::move(ref), last ? last->request().amount : reversal.amount});
  return false;
}

bool Lending::is_to_be_withdrawn(const wallet::Request& unasked) const {
  if (unasked.operation != to_wallet(Operation::repay)) return false;
  const std::optional<Place> payback = payback_of_repayment(unasked.ref);
  return payback && lines_.reversals().contains(*payback);
}

// Whether a payback's cash is for its own refund, or for a repayment that is open.
bool Lending::is_spoken_for(const Place& payback) const {
  const auto reversal = lines_.reversals().find(payback);
  const bool is_reversed = reversal != lines_.reversals().end();
  if (is_reversed && !reversal->second.is_refunded) return true;
  const std::string ref =
      is_reversed ? next_ref_of_redraw(Operation::repay, payback) : ref_of_repayment(payback);
  return host_.find_unsealed(to_wallet(Operation::repay), ref) != nullptr;
}

// It spends what is left of that bank's paybacks, and draws the rest. It draws only within that
// bank's own limit, or a bank could take the room that others granted.
void Lending::add_refund(const LineBook::Reversal& reversal, std::vector<wallet::Request>& requests,
                         Balances& free, PaybackCash::Shares& earmarked) const {
  const auto& [payback, id, ref, amount, unix_time_ms, is_refunded] = reversal;
  const bool is_closed = close_repayment(reversal, requests);
  const PaybackCash::Shares shares = payback_cash_.shares_for(reversal, [&](const Place& one) {
    if (one != reversal.payback && is_spoken_for(one)) return notes::kMaxAmount;
    return earmarked.contains(one) ? earmarked.at(one) : Amount{};
  });
  Amount unspent;
  for (const auto& [one, share] : shares) unspent += share;
  const CreditLine line = lines_.line(id);
  const auto can_draw = [&](Amount sum) {
    return line.paid_out + line.awaiting <= line.limit && sum <= free.room && may_draw();
  };
  if (payback.position < upgrade_.first_new_position()) unspent = free.cash;  // It was not traced.
  const Amount lacking = amount - std::clamp(std::min(unspent, free.cash), Amount{}, amount);
  if (lacking > Amount{} && !can_draw(lacking)) return;
  for (const auto& [one, share] : shares) earmarked[one] += share;
  if (!is_closed) return;
  const std::string redraw = next_ref_of_redraw(Operation::draw, payback);
  // A refund that passed its draw would spend a newer payback, and the draw would be for nothing.
  if (lacking > Amount{}) {
    requests.push_back({to_wallet(Operation::draw), redraw, lacking});
    free.room -= lacking;
    free.cash -= amount - lacking;
    return;
  }
  if (host_.find_unsealed(to_wallet(Operation::draw), redraw)) return;
  requests.push_back({to_wallet(Operation::refund), to_string(payback), amount, id.lender});
  free += change_for_sender(Operation::refund, amount);
}

// A clerk may have spent what an earlier one drew.
std::string Lending::next_ref_of_redraw(Operation operation, const Place& payback) const {
  unsigned attempt = 1;
  while (is_sealed_as_committed(operation, ref_of_redraw(payback, attempt))) ++attempt;
  return ref_of_redraw(payback, attempt);
}

bool Lending::is_sealed_as_committed(Operation operation, const std::string& ref) const {
  if (host_.find_unsealed(to_wallet(operation), ref)) return false;
  const wallet::RecordView record = host_.find_record(to_wallet(operation), ref).value_or(nullptr);
  return record && record->state().outcome == wallet::Outcome::committed;
}

}  // namespace pledger::pool
