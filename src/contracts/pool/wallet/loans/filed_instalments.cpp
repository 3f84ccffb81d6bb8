#include "contracts/pool/wallet/loans/filed_instalments.h"

#include <map>
#include <set>

namespace pledger::pool {
namespace {

constexpr size_t kMostInARow = 8;

Bytes filed_key(const Loan& loan, const Place& step) {
  Bytes key = Postings::key(loan.account, loan.id);
  append_encoded(key, __builtin_bswap64(step.position), step.index);
  return key;
}

void add_to_sums(Loan& loan, const Instalment& one, bool is_added) {
  if (one.undone_ms) return;
  std::vector<DaySum>& sums = loan.filed_sums;
  auto sum = std::ranges::lower_bound(sums, one.value_date, {}, &DaySum::value_date);
  if (sum == sums.end() || sum->value_date != one.value_date)
    sum = sums.insert(sum, {one.value_date});
  sum->paid = sum->paid + (is_added ? one.paid : -one.paid);
  if (sum->paid == Parts{}) sums.erase(sum);
}

// The sums must give the same standing as the instalments, and never overflow.
bool can_be_summed(const Loan& loan, const Instalment& one) {
  const auto sum = std::ranges::find(loan.filed_sums, one.value_date, &DaySum::value_date);
  const bool is_full =
      sum != loan.filed_sums.end() && std::max(sum->paid.interest, sum->paid.fees) > kMaxCharge;
  return one.step != loan.step && !loan.is_waived(one) && !one.paid.has_one_below_zero() &&
         !is_full;
}

}  // namespace

void file_instalments(Loan& loan, wallet::Store* store) {
  if (loan.instalments.size() <= kMostInARow) return;
  std::map<Place, std::vector<Instalment>> by_step;
  for (const Instalment& one : loan.instalments) by_step[one.step].push_back(one);
  std::set<Place> filed;
  for (const auto& [step, all] : by_step) {
    if (!std::ranges::all_of(all, std::bind_front(can_be_summed, std::cref(loan)))) continue;
    for (const Instalment& one : all) add_to_sums(loan, one, /*is_added=*/true);
    if (store != nullptr) store->put(kFiledTable, filed_key(loan, step), encode(all));
    filed.insert(step);
  }
  std::erase_if(loan.instalments, [&](const Instalment& one) { return filed.contains(one.step); });
  if (store != nullptr && !filed.empty())
    loan.last_filed = std::max(loan.last_filed, std::optional(*filed.rbegin()));
}

// After a read that fails the store saves nothing more.
void take_out_instalments(Loan& loan, const Place& step, const wallet::Store& store) {
  if (loan.last_filed < step || std::ranges::count(loan.instalments, step, &Instalment::step) > 0)
    return;
  const auto filed = store.get_as<std::vector<Instalment>>(kFiledTable, filed_key(loan, step));
  if (!filed || !*filed) return;
  for (const Instalment& one : **filed) {
    add_to_sums(loan, one, /*is_added=*/false);
    loan.instalments.push_back(one);
  }
}

wallet::KeyRange keys_of_filed(const Loan& loan) {
  return {filed_key(loan, {}), filed_key(loan, step_after(loan.last_filed.value()))};
}

Result<Loan> with_filed(Loan loan, const std::vector<wallet::Row>& filed) {
  const auto steps = wallet::values_in<std::vector<Instalment>>(filed);
  PLEDGER_TRY(steps);
  std::set<Place> in_the_row;
  for (const Instalment& one : loan.instalments) in_the_row.insert(one.step);
  for (const std::vector<Instalment>& all : *steps) {
    std::ranges::copy_if(all, std::back_inserter(loan.instalments),
                         [&](const Instalment& one) { return !in_the_row.contains(one.step); });
  }
  std::ranges::stable_sort(loan.instalments, {}, [](const Instalment& one) {
    return std::pair(one.booked_ms, one.step);
  });
  loan.last_filed.reset();
  loan.filed_sums.clear();
  return loan;
}

}  // namespace pledger::pool
