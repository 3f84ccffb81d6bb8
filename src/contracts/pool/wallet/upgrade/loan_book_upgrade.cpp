// Release 0.5 listed no credits. If it ran beside a newer bank, it also booked as plain paybacks
// those that pass over a loan or spend a credit. Their lines are booked again from the first one.
// Release 0.6 knew only the sum that a line had written off, and not for which loans.
#include "contracts/pool/wallet/loans/loan_book.h"
#include "wallet/store/memory_storage.h"

namespace pledger::pool {
namespace {

// A store that lives within one task of the loop, and so never gets to save anything.
struct Scratch final : Workers {
  explicit Scratch(Loop& loop) : store(loop, *this, std::make_shared<wallet::MemoryStorage>()) {}

  void run(Task /*work*/) override {}

  wallet::Store store;
};

template <class Value>
Result<> visit_rows(const wallet::Store& store, std::string_view table, wallet::KeyRange rest,
                    absl::FunctionRef<void(const Value&)> visit) {
  for (;;) {
    const auto rows = store.range(table, rest, 4'096);
    const auto page = rows.and_then(wallet::values_in<Value>);
    PLEDGER_TRY(page);
    if (page->empty()) return {};
    for (const Value& value : *page) visit(value);
    rest.pass(rows->back().key);
  }
}

}  // namespace

Result<> LoanBook::upgrade(bool has_loans) {
  const auto is_upgraded = store_.get_as<uint8_t>(kUpgradedTable, {});
  PLEDGER_TRY(is_upgraded);
  if (*is_upgraded) return {};
  std::map<Account, Place> misread;
  const auto find_misread = [&](const Posting& one) {
    if (one.kind == Posting::payback &&
        (credit_spent_by(one) || unpack_details(one.details).value().passing != Passing::nothing))
      misread.try_emplace(one.account, one.step);
  };
  const auto list = [this](const Loan& loan) { list_credit(loan, final_standing(loan)); };
  if (has_loans) {
    PLEDGER_TRY(visit_rows<Loan>(store_, kTable, keys_of(/*is_lent=*/true, {}), list));
    PLEDGER_TRY(visit_rows<Posting>(store_, Postings::kTable, {.end = {0xFF}}, find_misread));
  }
  for (const auto& [account, first] : misread) PLEDGER_TRY(book_again(account, first.position));
  store_.put(kUpgradedTable, {}, encode(uint8_t{1}));
  return {};
}

Result<> LoanBook::upgrade_write_offs(Loop& loop, bool has_loans) {
  const auto is_done = store_.get_as<uint8_t>(kWriteOffsSpreadTable, {});
  PLEDGER_TRY(is_done);
  if (*is_done) return {};
  const auto accounts = has_loans ? postings_.with_write_offs() : std::vector<Account>();
  PLEDGER_TRY(accounts);
  for (const Account& account : *accounts) PLEDGER_TRY(copy_write_offs(loop, account));
  store_.put(kWriteOffsSpreadTable, {}, encode(uint8_t{1}));
  return {};
}

// The line is booked afresh on the side, so its loans get what a wallet from the seed gives them.
// Nothing else is taken from there.
Result<> LoanBook::copy_write_offs(Loop& loop, const Account& account) {
  PLEDGER_TRY(finish_backlog(account));
  const wallet::KeyRange keys = keys_of(account.is_lent, account.other);
  Scratch scratch(loop);
  LoanBook afresh(scratch.store, /*effort_at_once=*/SIZE_MAX);
  PLEDGER_TRY(visit_rows<Posting>(store_, Postings::kTable, keys, [&](Posting posting) {
    posting.loans.clear();
    afresh.postings_.put(posting);
    afresh.apply(std::move(posting));
  }));
  return visit_rows<Loan>(store_, kTable, keys, [&](Loan loan) {
    const std::vector<WrittenOff> right = afresh.stored(account, loan.id).value_or(loan).write_offs;
    if (right == loan.write_offs) return;
    write_offs_.set(loan, afresh.write_offs_.of(account, loan.id), 0);
    loan.write_offs = right;
    store_.put(kTable, key(account, loan.id), encode(loan));
  });
}

// It is a correction that comes after the line's last posting, of a mistake that no posting is.
Result<> LoanBook::book_again(const Account& account, ledger::Position first) {
  PLEDGER_TRY(finish_backlog(account));
  wallet::KeyRange keys = keys_of(account.is_lent, account.other);
  keys.is_backward = true;
  return postings_.read(keys, 1).map([&](const std::vector<Posting>& newest) {
    const Posting& last = newest.at(0);
    const Place end = step_after(last.step);
    put_off({account, end, end,
             Mending{end, last.unix_time_ms, {}, last.after.paid_out, {{first, UINT8_MAX}}}});
  });
}

}  // namespace pledger::pool
