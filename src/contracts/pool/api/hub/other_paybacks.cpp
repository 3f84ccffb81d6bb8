#include "contracts/pool/api/hub/other_paybacks.h"

#include <fmt/format.h>

#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/loans/loan.h"
#include "notes/ref.h"

namespace pledger::hub {

Result<> OtherPaybacks::read_open() {
  for (const wallet::SharedRecord& record : hub_.context.wallet.unsealed()) {
    const wallet::Request& request = record->request();
    if (!is_a_wire_back(request) ||
        service::status_of(record->state()) > service::Status::committed) {
      continue;
    }
    PLEDGER_TRY(add(lines_[*request.to], {request.ref, day_of(hub_.context, request),
                                          whole_sum_of(pool::from_wallet(request))}));
  }
  return {};
}

// It goes from the newest posting back. No payback is booked before its value date.
Result<bool> OtherPaybacks::read_more(notes::MemberId borrower, pool::Date day) {
  Line& line = lines_[borrower];
  if (line.read_back_to && day - *line.read_back_to > kDaysApart + 1) return false;
  if (!line.unread) (line.unread = pool::keys_of(true, borrower))->is_backward = true;
  const auto postings =
      pool::Postings(hub_.context.wallet.store()).read(*line.unread, Slicer::kRows);
  PLEDGER_TRY(postings);
  for (const pool::Posting& posting : *postings) {
    line.unread->pass(pool::Postings::key(posting.account, posting.step));
    line.read_back_to = pool::date_at(posting.unix_time_ms, {});
    if (posting.kind == pool::Posting::reversal) line.reversed.insert(posting.id.value());
    if (posting.kind != pool::Posting::payback || credit_spent_by(posting) ||
        (posting.id && line.reversed.contains(*posting.id))) {
      continue;
    }
    const wallet::Request request{
        to_wallet(pool::Operation::pay), posting.ref, posting.amount, borrower, 0, posting.details};
    if (!is_a_wire_back(request)) continue;
    PLEDGER_TRY(add(
        line, {posting.ref, value_date_of(posting, {}), whole_sum_of(pool::from_wallet(request))}));
  }
  if (postings->size() < Slicer::kRows) line.unread->first = line.unread->end;
  return !postings->empty();
}

Result<> OtherPaybacks::add(Line& line, Payback payback) {
  const std::string entry = entry_of_payback(payback.ref).value_or("");
  const auto known = entry.empty() ? std::nullopt : hub_.entries.find(entry);
  PLEDGER_TRY(known);
  if (*known || !line.by_ref.emplace(payback.ref, payback).second) return {};
  line.by_sum.emplace(payback.sum, payback);
  const auto [whole, is_first] = line.wholes.try_emplace({entry, payback.day}, payback);
  if (!is_first) whole->second.sum += payback.sum;
  if (!is_first) line.by_sum.emplace(whole->second.sum, whole->second);
  return {};
}

Verdict OtherPaybacks::doubt_about(const iso20022::ListedMovement& credit, notes::MemberId borrower,
                                   pool::Date day, notes::Amount sum) const {
  const auto line = lines_.find(borrower);
  if (line == lines_.end() || line->second.by_ref.empty()) return std::nullopt;
  const auto is_that_week = [&](const Payback& one) {
    return std::abs(one.day - day) <= kDaysApart;
  };
  const auto as_doubt = [](const Payback& one) {
    return Error{"maybe_a_repeat",
                 fmt::format("It may be the wire of {} on {} that was booked as {}.",
                             to_string(one.sum), to_string(one.day), one.ref)};
  };
  std::vector<std::string> ids = credit.bank_refs;
  ids.insert(ids.end(), {credit.transaction_id, credit.ids.uetr, credit.ids.end_to_end});
  for (const std::string& id : ids) {
    const auto found = line->second.by_ref.find(notes::normalise_ref(id).value_or(""));
    if (found != line->second.by_ref.end() && is_that_week(found->second))
      return as_doubt(found->second);
  }
  const NearAmounts near(sum);
  const auto& by_sum = line->second.by_sum;
  for (auto at = by_sum.lower_bound(near.least); at != by_sum.end() && near.has(at->first); ++at) {
    if (is_that_week(at->second)) return as_doubt(at->second);
  }
  return std::nullopt;
}

}  // namespace pledger::hub
