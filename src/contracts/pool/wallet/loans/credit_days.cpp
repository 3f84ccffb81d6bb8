#include "contracts/pool/wallet/loans/credit_days.h"

#include <ranges>

#include "base/slicer.h"
#include "contracts/pool/wallet/loans/loan.h"

namespace pledger::pool {

Result<Amount> CreditDays::least_from(Date day, const Account& account, const CreditLine& line,
                                      CreditMoves coming) {
  const UtcOffset offset = line.terms.value_or(LineTerms{}).offset;
  auto known = lines_.extract(account);  // A read that fails leaves nothing half counted.
  Read read = known && known.mapped().offset == offset ? std::move(known.mapped()) : Read{offset};
  PLEDGER_TRY(read_newer(account, read));
  PLEDGER_TRY(read_back_to(day, account, read));

  Amount credit = line.credit.value;
  for (const auto& [on, change] : coming) credit += change;
  for (auto move = read.moves.upper_bound(day); move != read.moves.end(); ++move)
    coming[move->first] += move->second;
  lines_.emplace(account, std::move(read));
  Amount least = credit;
  for (const auto& [on, change] : coming | std::views::reverse) {
    if (on > day) least = std::min(least, credit -= change);
  }
  return least;
}

// If it has read nothing that still stands, it starts again from the newest posting.
Result<> CreditDays::read_newer(const Account& account, Read& read) const {
  wallet::KeyRange keys = keys_of(account.is_lent, account.other);
  const auto last = postings_.read(
      {Postings::key(account, read.last), Postings::key(account, step_after(read.last))}, 1);
  PLEDGER_TRY(last);
  if (last->empty() || last->front().unix_time_ms != read.last_ms) {
    keys.is_backward = true;
    return postings_.read(keys, 1).map([&](const std::vector<Posting>& newest) {
      read = {read.offset};
      if (newest.empty()) return;
      read.first = step_after(read.last = newest.front().step);
      read.last_ms = newest.front().unix_time_ms;
    });
  }
  for (;;) {
    keys.pass(Postings::key(account, read.last));
    const auto page = postings_.read(keys, Slicer::kRows);
    PLEDGER_TRY(page);
    if (page->empty()) return {};
    for (const Posting& posting : *page) PLEDGER_TRY(count(posting, read));
    read.last = page->back().step;
    read.last_ms = page->back().unix_time_ms;
  }
}

// No value date is later than the day of its booking, which may be one more in a loan's calendar.
Result<> CreditDays::read_back_to(Date day, const Account& account, Read& read) const {
  while (read.whole_after > day) {
    const auto page = postings_.read(
        {Postings::key(account, {}), Postings::key(account, read.first), true}, Slicer::kRows);
    PLEDGER_TRY(page);
    if (page->empty()) break;
    for (const Posting& posting : *page) PLEDGER_TRY(count(posting, read));
    read.first = page->back().step;
    read.whole_after = date_at(page->back().unix_time_ms, read.offset) + 1;
  }
  return {};
}

// A reversal counts on the day of the payback that it takes back.
Result<> CreditDays::count(const Posting& posting, Read& read) const {
  const Amount change = posting.change_of_credit();
  if (change == Amount{}) return {};
  Result<std::optional<Posting>> payback = std::optional(posting);
  if (posting.kind == Posting::reversal)
    payback = postings_.find_payback(posting.account, posting.id.value().position, posting.ref);
  return payback.map([&](const std::optional<Posting>& found) {
    read.moves[value_date_of(found.value_or(posting), read.offset)] += change;
  });
}

}  // namespace pledger::pool
