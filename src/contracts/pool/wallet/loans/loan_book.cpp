#include "contracts/pool/wallet/loans/loan_book.h"

#include "base/check.h"

namespace pledger::pool {
namespace {

// The loans that owe only interest or a fee. A bank that never books those has ever more of them,
// so they are not in memory. It has a LoanTurn by account and turn.
constexpr std::string_view kChargedTable = "charged_loans.1";

Bytes charged_key(const Account& account, const LoanTurn& turn) {
  Bytes key = prefix_of(account);
  append_encoded(key, __builtin_bswap16(turn.sorted_by.days), __builtin_bswap64(turn.position),
                 turn.index);
  return key;
}

bool owes_only_charges(const LoanStanding& standing) {
  return standing.outstanding == Amount{} && standing.unpaid() != Charge{};
}

// A correction takes instalments off and books them afresh. One that comes out the same stays.
void add_instalment(Loan& loan, Instalment added) {
  const auto same = std::ranges::find_if(loan.instalments, [&](const Instalment& one) {
    return one.step == added.step && one.paid == added.paid && one.value_date == added.value_date &&
           one.undone_ms == added.booked_ms;
  });
  if (same != loan.instalments.end()) return same->undone_ms.reset();
  loan.instalments.push_back(std::move(added));
}

// The borrower agreed to the first due date, so the bank cannot name an earlier one.
void add_extension(Loan& loan, const Posting& posting) {
  const Extension added{posting.step, unpack_details(posting.details).value().due.value(),
                        posting.unix_time_ms};
  if (added.step < loan.step || !loan.first_due || added.due < *loan.first_due) return;
  if (std::ranges::count(loan.extensions, added) == 0) loan.extensions.push_back(added);
}

Loan loan_of(const Posting& payout) {
  const Details details = unpack_details(payout.details).value();
  Loan loan{.account = payout.account,
            .id = payout.id.value(),
            .step = payout.step,
            .ref = payout.ref,
            .amount = payout.amount,
            .is_between_banks = payout.is_between_banks,
            .first_due = details.due,
            .terms = details.terms,
            .booked_ms = payout.unix_time_ms,
            .goes_by_its_value_date = payout.goes_by_value_dates};
  loan.value_date = value_date_of(payout, loan.offset());
  return loan;
}

}  // namespace

Bytes LoanBook::key(const Account& account, const Place& id) {
  return Postings::key(account, {~id.position, uint8_t(~id.index)});
}

wallet::KeyRange LoanBook::labelled(const Bytes& label, wallet::KeyRange keys) {
  for (Bytes* key : {&keys.first, &keys.end}) key->insert(key->begin(), label.begin(), label.end());
  return keys;
}

Result<> LoanBook::load() {
  PLEDGER_TRY(credits_.load());
  PLEDGER_TRY(write_offs_.load());
  return open_.load().and_then([this] { return load_backlogs(); });
}

Result<> LoanBook::erase_saved() {
  backlogs_.clear();
  PLEDGER_TRY(open_.erase_saved());
  return store_.clear({kTable, kChargedTable, kIndexTable, kBacklogsTable, DueCredits::kTable,
                       WriteOffs::kTable, kWriteOffsSpreadTable});
}

Result<std::optional<Loan>> LoanBook::find(const Account& account, const Place& id) const {
  return store_.get_as<Loan>(kTable, key(account, id));
}

// After a read that fails the store saves nothing more.
std::optional<Loan> LoanBook::stored(const Account& account, const Place& id) const {
  return find(account, id).value_or(std::nullopt);
}

std::optional<Loan> LoanBook::drafted(const Account& account, const Place& id,
                                      const Draft& draft) const {
  const auto changed = draft.changes.find(id);
  return changed != draft.changes.end() ? changed->second.after : stored(account, id);
}

Result<std::vector<Loan>> LoanBook::find_all(const Account& account, const std::string& ref) const {
  const auto named = store_.range(
      kIndexTable, labelled(label_of(ref), keys_of(account.is_lent, account.other)), SIZE_MAX);
  PLEDGER_TRY(named);
  std::vector<Loan> loans;
  for (const wallet::Row& row : *named) {
    auto loan = store_.get_as<Loan>(kTable, row.value);
    PLEDGER_TRY(loan);
    loans.push_back(std::move(loan->value()));
  }
  return loans;
}

Result<std::optional<Loan>> LoanBook::find_unsettled(const Account& account,
                                                     const std::string& ref) const {
  auto loans = find_all(account, ref);
  PLEDGER_TRY(loans);
  for (Loan& loan : *loans) {
    if (final_standing(loan).unpaid() != Charge{}) return std::move(loan);
  }
  return std::nullopt;
}

bool LoanBook::is_settled(const Account& account, const Place& id, const Draft& draft) const {
  const std::optional<Loan> loan = drafted(account, id, draft);
  return loan && !loan->cancelled_ms && final_standing(*loan).unpaid() == Charge{};
}

Result<std::vector<LoanTurn>> LoanBook::owing_only_charges(const wallet::KeyRange& accounts,
                                                           size_t most) const {
  return store_.range(kChargedTable, accounts, most).and_then(wallet::values_in<LoanTurn>);
}

// What a line is below zero is set off against its next loans.
void LoanBook::book(Posting posting, Amount paid_out_before, uint64_t now_ms) {
  const Booking at{posting.step, now_ms};
  if (posting.kind == Posting::payout && paid_out_before < Amount{}) {
    const Parts set_off{.principal = std::min(-paid_out_before, posting.amount)};
    revise(posting.account, posting.id.value(), at, at.step, [&](Loan& loan) {
      add_instalment(loan, {loan.step, "", loan.value_date, set_off, now_ms});
    });
  } else if (posting.kind == Posting::extension) {
    revise(posting.account, posting.id.value(), at, step_after(at.step),
           [&](Loan& loan) { add_extension(loan, posting); });
  } else if (posting.kind == Posting::payback) {
    Draft draft;
    const std::optional<CreditKind> credit = credit_spent_by(posting);
    if (credit && posting.account.is_lent && !has_its_credit(posting, draft))
      credits_.put(
          {posting.id.value(), posting.account.other, {*credit, posting.amount}, posting.ref});
    allot(posting, now_ms, draft);
    posting.loans.clear();
    for (const auto& [id, change] : draft.changes) {
      unlist(change.before, at);
      save(change.after, at);
      posting.loans.push_back(id);
    }
    postings_.put(posting);
  }
}

void LoanBook::expect(const Posting& payout, Draft& draft) {
  const Loan loan = loan_of(payout);
  draft.changes[loan.id] = {loan, loan};
  draft.new_loans.insert(LoanTurn::of(loan.first_due, loan.id));
}

void LoanBook::pay_out(const Posting& payout) {
  const Loan loan = loan_of(payout);
  save(loan, {payout.step, payout.unix_time_ms});
  label(loan, label_of(loan.ref));
}

bool LoanBook::has_its_credit(const Posting& payback, const Draft& draft) const {
  const Place id = unpack_details(payback.details).value().loan.value();
  const std::optional<Loan> loan = drafted(payback.account, id, draft);
  return loan && settlement_of(*loan, final_standing(*loan, payback.step)) ==
                     Settlement{credit_spent_by(payback).value(), payback.amount};
}

// Principal that is left over goes to what the payback has passed, so that a line's loans always
// add up to what it has paid out.
void LoanBook::allot(const Posting& payback, uint64_t now_ms, Draft& draft) const {
  const Details details = unpack_details(payback.details).value();
  Parts left{details.fees, details.interest, payback.amount};
  const Passing first = passing_of(payback);
  allot_once(payback, first, /*is_left_over=*/false, left, now_ms, draft);
  for (const Passing passing : {Passing::newer_loans, Passing::nothing}) {
    if (first != Passing::nothing && left != Parts{})
      allot_once(payback, passing, /*is_left_over=*/true, left, now_ms, draft);
  }
}

// Each part goes through the loans by itself. Charges follow the principal as far as a wire's
// would, and any that no loan owes stay with the first, since a bank may reckon interest in its own
// way.
void LoanBook::allot_once(const Posting& payback, Passing passing, bool is_left_over, Parts& left,
                          uint64_t now_ms, Draft& draft) const {
  std::vector<std::pair<Loan, Instalment>> shares;
  const auto pay = [&](Loan loan, const LoanStanding& owed) {
    const std::optional<Payable> due = payable_on(loan, owed, payback.step, passing, is_left_over);
    if (!due) return true;
    const bool is_past_principal =
        payback.amount > Amount{} && left.principal == Amount{} && due->principal != Charge{};
    const Parts paid{take_from(left.fees, due->fee), take_from(left.interest, due->interest),
                     take_from(left.principal, due->principal)};
    if (shares.empty() || paid != Parts{}) {
      shares.emplace_back(std::move(loan),
                          Instalment{payback.step, payback.ref, owed.day, paid, now_ms});
    }
    return left != Parts{} && !is_past_principal;
  };
  in_turn(payback, left.fees + left.interest > Amount{}, draft, pay);
  const std::optional<CreditKind> credit = credit_spent_by(payback);
  const bool is_to_be_reversed = credit && !has_its_credit(payback, draft);
  for (auto& [loan, instalment] : shares) {
    instalment.paid.fees += std::exchange(left.fees, {});
    instalment.paid.interest += std::exchange(left.interest, {});
    if (instalment.paid == Parts{}) continue;
    if (credit) {
      instalment.paid = parts_of_credit(*credit, instalment.paid.principal);
      // Until its reversal it must save no interest, since a wire may be split meanwhile.
      instalment.value_date =
          is_to_be_reversed ? date_at(now_ms, loan.offset()) : loan.last_paid_on();
    }
    add_instalment(draft.changes.try_emplace(loan.id, Change{loan, loan}).first->second.after,
                   std::move(instalment));
  }
}

void LoanBook::in_turn(const Posting& payback, bool pays_charges, const Draft& draft,
                       absl::FunctionRef<bool(Loan, const LoanStanding&)> visit) const {
  const Details details = unpack_details(payback.details).value();
  const auto goes_on_after = [&](const Place& id) {
    if (payback.step.position < id.position || draft.passed_over.contains(id)) return true;
    auto loan = drafted(payback.account, id, draft);
    if (!loan || loan->cancelled_ms || payback.step < loan->step) return true;
    if (draft.changes.contains(id) && id != details.loan) {
      // The lists still have a loan that the draft has paid off.
      const LoanStanding last = final_standing(*loan);
      if (last.outstanding == Amount{} && !(pays_charges && owes_only_charges(last))) return true;
    }
    // Instalments with a later value date count too, so that nothing is paid twice.
    const uint64_t time_ms = late_on(value_date_of(payback, loan->offset()), loan->offset());
    const auto owed =
        standing_of(*loan, {.unix_time_ms = time_ms, .extended_before = payback.step});
    return !owed || visit(std::move(*loan), *owed);
  };
  const auto goes_on_unnamed = [&](const Place& id) {
    return id == details.loan || goes_on_after(id);
  };
  auto new_loan = draft.new_loans.begin();
  const auto goes_on_in_turn = [&](const LoanTurn& turn) {
    for (; new_loan != draft.new_loans.end() && *new_loan < turn; ++new_loan) {
      if (!goes_on_unnamed(new_loan->id())) return false;
    }
    return goes_on_unnamed(turn.id());
  };
  if (details.loan && !goes_on_after(*details.loan)) return;

  const auto [is_lent, other] = payback.account;
  wallet::KeyRange rest = keys_of(is_lent, other);
  const auto next_charged = [&]() -> std::optional<LoanTurn> {
    const auto turns = owing_only_charges(rest, 1);
    if (!turns || turns->empty()) return std::nullopt;
    rest.pass(charged_key(payback.account, turns->front()));
    return turns->front();
  };
  std::optional<LoanTurn> charged = pays_charges ? next_charged() : std::nullopt;
  for (const auto& line : open_.of_lines(is_lent, other)) {
    for (const auto& [turn, brief] : line.second) {
      for (; charged && *charged < turn; charged = next_charged()) {
        if (!goes_on_in_turn(*charged)) return;
      }
      if (!goes_on_in_turn(turn)) return;
    }
  }
  while (charged && goes_on_in_turn(*charged)) charged = next_charged();
  while (!charged && new_loan != draft.new_loans.end() && goes_on_unnamed(new_loan->id()))
    ++new_loan;
}

void LoanBook::spread_write_offs(const Posting& posting) {
  for (const auto& [id, amount] :
       write_offs_.changes_for(posting.account, posting.after.written_off, open_)) {
    std::optional<Loan> loan = stored(posting.account, id);
    if (!loan) return;
    write_offs_.set(*loan, amount, posting.unix_time_ms);
    store_.put(kTable, key(loan->account, id), encode(*loan));
    closings_.add(id);
  }
}

void LoanBook::revise(const Account& account, const Place& id, const Booking& at, const Place& next,
                      absl::FunctionRef<void(Loan&)> edit) {
  std::optional<Loan> loan = stored(account, id);
  if (!loan) return;
  unlist(*loan, at);
  edit(*loan);
  save(std::move(*loan), {next, at.now_ms});
}

void LoanBook::unlist(const Loan& loan, const Booking& at) {
  const LoanStanding standing = final_standing(loan, at.step);
  const LoanTurn turn = LoanTurn::of(standing.due, loan.id);
  open_.erase(loan.account, turn, at.now_ms);
  if (!owes_only_charges(standing)) return;
  store_.erase(kChargedTable, charged_key(loan.account, turn));
}

void LoanBook::save(Loan loan, const Booking& at) {
  ++loans_saved_;
  known_most_.clear();
  const LoanStanding standing = final_standing(loan, at.step);
  if (write_offs_.of(loan.account, loan.id) > standing.outstanding)
    write_offs_.set(loan, standing.outstanding, at.now_ms);
  store_.put(kTable, key(loan.account, loan.id), encode(loan));
  if (loan.account.is_lent && !(loan.instalments.empty() && loan.write_offs.empty()))
    closings_.add(loan.id);
  if (standing.status >= LoanStatus::repaid) label(loan, label_of(standing.status));
  PLEDGER_CHECK(standing.outstanding >= Amount{});
  list_credit(loan, standing);
  if (standing.outstanding > Amount{}) open_.add(loan, standing, at.now_ms);
  if (!owes_only_charges(standing)) return;
  const LoanTurn turn = LoanTurn::of(standing.due, loan.id);
  store_.put(kChargedTable, charged_key(loan.account, turn), encode(turn));
}

void LoanBook::list_credit(const Loan& loan, const LoanStanding& last) {
  if (!loan.account.is_lent) return;
  const std::optional<Settlement> due = settlement_of(loan, last);
  due ? credits_.put({loan.id, loan.account.other, *due, ""}) : credits_.erase(loan.id);
}

void LoanBook::label(const Loan& loan, const Bytes& label) {
  const Bytes its_key = key(loan.account, loan.id);
  store_.put(kIndexTable, labelled(label, {its_key}).first, its_key);
}

}  // namespace pledger::pool
