#include "contracts/pool/wallet/loans/open_loans.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kOpenLoansTable = "open_loans.1";  // By id.

}  // namespace

Result<> OpenLoans::load() {
  for (wallet::KeyRange rest{.end = {0xFF}};;) {
    const auto rows = store_.range(kOpenLoansTable, rest, 4'096);
    const auto page = rows.and_then(wallet::values_in<Saved>);
    PLEDGER_TRY(page);
    if (page->empty()) return {};
    for (const Saved& saved : *page) lines_[saved.account][saved.turn] = saved.brief;
    rest.pass(rows->back().key);
  }
}

Result<> OpenLoans::erase_saved() { return store_.clear({kOpenLoansTable}); }

void OpenLoans::add(const Loan& loan, const LoanStanding& standing) {
  const Saved saved{
      loan.account, LoanTurn::of(standing.due, loan.id), {standing.outstanding, loan.offset()}};
  lines_[saved.account][saved.turn] = saved.brief;
  store_.put(kOpenLoansTable, wallet::ordered_key(loan.id.position, loan.id.index), encode(saved));
}

void OpenLoans::erase(const Account& account, const LoanTurn& turn) {
  const auto line = lines_.find(account);
  if (line == lines_.end() || line->second.erase(turn) == 0) return;
  if (line->second.empty()) lines_.erase(line);
  store_.erase(kOpenLoansTable, wallet::ordered_key(turn.position, turn.index));
}

std::map<LoanTurn, Account> OpenLoans::first(bool is_lent, std::optional<MemberId> other,
                                             size_t most, Filter filter) const {
  std::map<LoanTurn, Account> found;
  for (const auto& [account, loans] : of_lines(is_lent, other)) {
    for (const auto& [turn, brief] : loans) {
      if (found.size() == most && found.rbegin()->first < turn) break;
      if (!filter(turn, brief)) continue;
      found.emplace(turn, account);
      if (found.size() > most) found.erase(std::prev(found.end()));
    }
  }
  return found;
}

}  // namespace pledger::pool
