#include "contracts/pool/wallet/loans/loan_book.h"

#include "base/check.h"

namespace pledger::pool {
namespace {

// The loans that owe only interest or a fee. A bank that never books those has ever more of them,
// so they are not in memory. It has a LoanTurn by account and turn.
constexpr std::string_view kChargedTable = "charged_loans.1";

// A correction takes instalments off and books them afresh. One that comes out the same stays.
void add_instalment(Loan& loan, Instalment added) {
  const auto same = std::ranges::find_if(loan.instalments, [&](const Instalment& one) {
    return one.step == added.step && one.ref == added.ref && one.paid == added.paid &&
           one.value_date == added.value_date && one.undone_ms == added.booked_ms;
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
            .goes_by_its_value_date = payout.goes_by_value_dates,
            .is_opened = details.is_opening};
  if (loan.is_opened && loan.terms) loan.terms->fee = {};  // The other system has charged it.
  loan.value_date = value_date_of(payout, loan.offset());
  return loan;
}

}  // namespace

Bytes LoanBook::key(const Account& account, const Place& id) {
  return Postings::key(account, {~id.position, uint8_t(~id.index)});
}

Bytes LoanBook::charged_key(const Account& account, const LoanTurn& turn) {
  Bytes key = prefix_of(account);
  append_encoded(key, __builtin_bswap16(turn.sorted_by.days), __builtin_bswap64(turn.position),
                 turn.index);
  return key;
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
                       WriteOffs::kTable, WriteOffs::kNamedTable, kWriteOffsSpreadTable,
                       kFiledTable});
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
void LoanBook::book(Posting& posting, Amount paid_out_before, const Mending* mending) {
  const uint64_t now_ms = mending != nullptr ? mending->now_ms : posting.unix_time_ms;
  const Booking at{posting.step, now_ms};
  if (posting.kind == Posting::payout && paid_out_before < Amount{}) {
    const Parts set_off{.principal = std::min(-paid_out_before, posting.amount)};
    revise(posting.account, posting.id.value(), at, at.step, [&](Loan& loan) {
      add_instalment(loan, {loan.step, "", loan.value_date, set_off, now_ms});
    });
  } else if (posting.kind == Posting::extension) {
    revise(posting.account, posting.id.value(), at, step_after(at.step),
           [&](Loan& loan) { add_extension(loan, posting); });
  } else if (posting.kind == Posting::repricing) {
    reprice(posting, now_ms);
  } else if (posting.kind == Posting::payback) {
    Draft draft{.goes_by_value_dates = mending != nullptr && mending->goes_by_value_dates};
    const std::optional<CreditKind> credit = credit_spent_by(posting);
    if (credit && posting.account.is_lent && !has_its_credit(posting, draft))
      credits_.put(
          {posting.id.value(), posting.account.other, {*credit, posting.amount}, posting.ref});
    if (mending != nullptr && is_waiver(unpack_details(posting.details).value().cause)) {
      waive_again(posting, now_ms, draft);
    } else if (mending != nullptr || !add_shares(posting, now_ms, draft)) {
      allot(posting, now_ms, draft);
    }
    if (mending != nullptr && misplaced_ != nullptr) note_if_misplaced(posting, now_ms, draft);
    posting.loans.clear();
    for (const auto& [id, change] : draft.changes) {
      unlist(change.before, at);
      save(change.after, at);
      posting.loans.push_back(id);
    }
    postings_.put(posting);
  }
}

// After a correction it also reaches the loans that turn out to have been open at its step.
void LoanBook::reprice(Posting& posting, uint64_t now_ms) {
  const Details details = unpack_details(posting.details).value();
  const Repricing added{
      posting.step, {details.value_date.value(), details.new_rate.value()}, now_ms};
  std::set<Place> ids(posting.loans.begin(), posting.loans.end());
  for (const auto& line : open_.of_lines(posting.account.is_lent, posting.account.other)) {
    for (const auto& [turn, brief] : line.second) {
      if (!details.loan) ids.insert(turn.id());
    }
  }
  if (details.loan) ids.insert(*details.loan);
  posting.loans.clear();
  for (const Place& id : ids) {
    const std::optional<Loan> found = stored(posting.account, id);
    if (!found || !found->terms || found->step > added.step) continue;
    posting.loans.push_back(id);
    revise(posting.account, id, {added.step, now_ms}, step_after(added.step), [&](Loan& loan) {
      const auto next = std::ranges::lower_bound(loan.repricings, added.step, {}, &Repricing::step);
      if (next == loan.repricings.end() || next->step != added.step)
        loan.repricings.insert(next, added);
    });
  }
  postings_.put(posting);
}

// An honest bank's shares always fit, in whatever order its paybacks commit.
bool LoanBook::add_shares(const Posting& payback, uint64_t now_ms, Draft& draft) const {
  const Details details = unpack_details(payback.details).value();
  Parts rest{details.fees, details.interest, payback.amount};
  Allotment all;
  for (const Share& share : details.shares) {
    const Parts paid = &share == &details.shares.back() ? rest : share.paid;
    rest = rest - paid;
    std::optional<Loan> loan = drafted(payback.account, share.loan, draft);
    if (!loan || loan->cancelled_ms || paid == Parts{} || paid.has_one_below_zero() ||
        paid.principal > final_standing(*loan).outstanding) {
      return false;
    }
    const Date day = value_date_of(payback, loan->offset());
    all.emplace_back(std::move(*loan), Instalment{payback.step, payback.ref, day, paid, now_ms});
  }
  for (const auto& [loan, instalment] : all) pay(loan, instalment, details.cause, draft);
  return !all.empty();
}

void LoanBook::pay(const Loan& loan, Instalment instalment, Cause cause, Draft& draft) const {
  auto change = draft.changes.find(loan.id);
  if (change == draft.changes.end())
    change = draft.changes.emplace(loan.id, Change{loan, loan}).first;
  Loan& after = change->second.after;
  take_out_instalments(after, instalment.step, store_);
  if (is_waiver(cause) && !after.is_waived(instalment)) after.waivers.push_back(instalment.step);
  add_instalment(after, std::move(instalment));
}

void LoanBook::expect(const Posting& posting, Draft& draft) const {
  if (posting.kind == Posting::payout) {
    const Loan loan = loan_of(posting);
    draft.changes[loan.id] = {loan, loan};
    draft.new_loans.insert(LoanTurn::of(loan.first_due, loan.id));
    return;
  }
  if (!add_shares(posting, posting.unix_time_ms, draft))
    return allot(posting, posting.unix_time_ms, draft);
  const Details details = unpack_details(posting.details).value();
  for (const Share& share : details.shares) {
    Loan& loan = draft.changes.at(share.loan).after;
    file_instalments(loan, /*store=*/nullptr);
    if (final_standing(loan).unpaid() == Charge{}) draft.settled.insert(loan.id);
  }
}

void LoanBook::pay_out(const Posting& payout) {
  const Loan loan = loan_of(payout);
  save(loan, {payout.step, payout.unix_time_ms});
  label(loan, label_of(loan.ref));
}

void LoanBook::follow_named_write_offs(Posting& posting) {
  if (!write_offs_.may_change_a_named_one(posting)) return;
  std::map<Place, Loan> named;
  const auto outstanding = [&](const Place& id, const Place& step) {
    const auto [found, is_new] = named.try_emplace(id);
    Loan& loan = found->second;
    if (const auto row = is_new ? stored(posting.account, id) : std::nullopt)
      loan = with_all_instalments(*row, store_).value_or(*row);
    Amount left = loan.cancelled_ms ? Amount{} : loan.amount;
    for (const Instalment& one : loan.instalments) {
      if (!one.undone_ms && one.step <= step) left -= one.paid.principal;
    }
    return left;
  };
  posting.after = postings_.with_write_offs_after(posting, outstanding);
  postings_.put(posting);
}

void LoanBook::spread_write_offs(Posting& posting) {
  follow_named_write_offs(posting);
  for (const auto& [id, amount] : write_offs_.changes_for(posting, open_)) {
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
  take_out_instalments(*loan, at.step, store_);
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
  if (loan.account.is_lent &&
      (loan.last_filed || !loan.instalments.empty() || !loan.write_offs.empty())) {
    closings_.add(loan.id);
  }
  file_instalments(loan, &store_);
  store_.put(kTable, key(loan.account, loan.id), encode(loan));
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
