#include "contracts/pool/wallet/loans/write_offs.h"

#include <ranges>

namespace pledger::pool {
namespace {

struct WrittenOffLoan {
  Account account;
  Place id;
  Amount amount;
};

}  // namespace

Result<> WriteOffs::load() {
  return store_.list_as<WrittenOffLoan>(kTable).map([this](const auto& saved) {
    for (const auto& [account, id, amount] : saved) keep(account, id, amount);
  });
}

Amount WriteOffs::of(const Account& account, const Place& loan) const {
  const auto line = lines_.find(account);
  if (line == lines_.end()) return {};
  const auto found = line->second.loans.find(loan);
  return found != line->second.loans.end() ? found->second : Amount{};
}

void WriteOffs::keep(const Account& account, const Place& loan, Amount amount) {
  OfLine& line = lines_[account];
  line.total += amount - std::exchange(line.loans[loan], amount);
  if (amount == Amount{}) line.loans.erase(loan);
}

void WriteOffs::set(Loan& loan, Amount amount, uint64_t now_ms) {
  loan.write_offs.push_back({amount, now_ms});
  keep(loan.account, loan.id, amount);
  const Bytes key = encode(loan.account, loan.id);
  if (amount == Amount{}) return store_.erase(kTable, key);
  store_.put(kTable, key, encode(WrittenOffLoan{loan.account, loan.id, amount}));
}

// What is written back leaves the loans that a write-off would reach last.
std::vector<std::pair<Place, Amount>> WriteOffs::changes_for(const Account& account, Amount total,
                                                             const OpenLoans& open) const {
  const auto known = lines_.find(account);
  Amount missing = total - (known != lines_.end() ? known->second.total : Amount{});
  std::vector<std::pair<Place, Amount>> changes;
  const auto spread_over = [&](auto&& loans) {
    for (const auto& [turn, brief] : loans) {
      if (missing == Amount{}) return;
      const Amount before = of(account, turn.id());
      const Amount after = std::clamp(before + missing, Amount{}, brief.outstanding);
      missing -= after - before;
      if (after != before) changes.emplace_back(turn.id(), after);
    }
  };
  if (missing == Amount{}) return changes;
  for (const auto& [its_account, loans] : open.of_lines(account.is_lent, account.other))
    missing > Amount{} ? spread_over(loans) : spread_over(loans | std::views::reverse);
  return changes;
}

}  // namespace pledger::pool
