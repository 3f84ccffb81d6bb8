#include "contracts/pool/wallet/credit_line.h"

namespace pledger::pool {

void CreditLine::keep_write_off_within(const Place& loan, Amount outstanding) {
  for (NamedWriteOff& one : named_write_offs.value) {
    if (one.loan == loan && one.amount > outstanding)
      written_off -= std::exchange(one.amount, outstanding) - outstanding;
  }
}

void CreditLine::pay_back(Amount amount) {
  std::vector<NamedWriteOff>& named = named_write_offs.value;
  paid_out -= amount;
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
