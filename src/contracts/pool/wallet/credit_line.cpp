#include "contracts/pool/wallet/credit_line.h"

namespace pledger::pool {

void CreditLine::pay_back(Amount amount, std::span<const Share> shares) {
  std::vector<NamedWriteOff>& named = named_write_offs.value;
  paid_out -= amount;
  for (const Share& share : shares) {
    const Amount paid = &share == &shares.back() ? amount : std::min(amount, share.paid.principal);
    amount -= paid;
    const auto found = std::ranges::find(named, share.loan, &NamedWriteOff::loan);
    if (found == named.end()) continue;
    const Amount recovered = std::min(paid, found->amount);
    found->amount -= recovered;
    written_off -= recovered;
  }
  written_off = std::min(written_off, std::max(Amount{}, paid_out));
  Amount left = written_off;
  for (NamedWriteOff& one : named) left -= one.amount = std::min(one.amount, left);
  std::erase_if(named, [](const NamedWriteOff& one) { return one.amount == Amount{}; });
}

void CreditLine::write_off(Amount amount, std::optional<Place> loan) {
  amount = std::min(amount, exposure());
  if (amount == Amount{} || (loan && has_written_off(*loan))) return;
  written_off += amount;
  if (loan) named_write_offs.value.push_back({*loan, amount});
}

}  // namespace pledger::pool
