#include "contracts/pool/wallet/loans/open_loans.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kOpenLoansTable = "open_loans.1";  // A Spell, by id.

}  // namespace

void FirstInTurn::add(const LoanTurn& turn, const Account& account) {
  if (is_beyond(turn)) return;
  found.emplace(turn, account);
  if (found.size() > most) found.erase(std::prev(found.end()));
}

Result<> OpenLoans::load() {
  for (wallet::KeyRange rest{.end = {0xFF}};;) {
    const auto rows = store_.range(kOpenLoansTable, rest, 4'096);
    const auto page = rows.and_then(wallet::values_in<Spell>);
    PLEDGER_TRY(page);
    if (page->empty()) return {};
    for (const Spell& spell : *page) keep(spell);
    rest.pass(rows->back().key);
  }
}

Result<> OpenLoans::erase_saved() {
  return ended_.erase_saved().and_then([this] { return store_.clear({kOpenLoansTable}); });
}

void OpenLoans::keep(const Spell& spell) {
  lines_[spell.account][spell.turn] = {spell.outstanding, spell.offset, spell.since_ms};
}

void OpenLoans::add(const Loan& loan, const LoanStanding& standing, uint64_t now_ms) {
  const Spell spell{loan.account, LoanTurn::of(standing.due, loan.id), standing.outstanding,
                    loan.offset(), now_ms};
  keep(spell);
  store_.put(kOpenLoansTable, wallet::ordered_key(loan.id.position, loan.id.index), encode(spell));
}

void OpenLoans::erase(const Account& account, const LoanTurn& turn, uint64_t now_ms) {
  const auto line = lines_.find(account);
  if (line == lines_.end()) return;
  const auto found = line->second.extract(turn);
  if (!found) return;
  const Brief& brief = found.mapped();
  ended_.add({account, turn, brief.outstanding, brief.offset, brief.since_ms}, now_ms);
  if (line->second.empty()) lines_.erase(line);
  store_.erase(kOpenLoansTable, wallet::ordered_key(turn.position, turn.index));
}

FirstInTurn OpenLoans::first(bool is_lent, std::optional<MemberId> other, size_t most,
                             Filter filter) const {
  FirstInTurn first{most};
  for (const auto& [account, loans] : of_lines(is_lent, other)) {
    for (const auto& [turn, brief] : loans) {
      if (first.is_beyond(turn)) break;
      if (filter(turn, brief)) first.add(turn, account);
    }
  }
  return first;
}

}  // namespace pledger::pool
