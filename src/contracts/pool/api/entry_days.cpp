#include "contracts/pool/api/entry_days.h"

#include <ranges>

#include "contracts/pool/api/book_reading.h"
#include "contracts/pool/wallet/loans/loan_book.h"

namespace pledger::service {
namespace {

pool::UtcOffset offset_under(const std::optional<pool::LineTerms>& terms) {
  return terms.value_or(pool::LineTerms{}).offset;
}

// A loan keeps the terms that its line had when it was asked for.
pool::UtcOffset offset_of_loan(const pool::Posting& payout) {
  return offset_under(pool::unpack_details(payout.details).value().terms);
}

Result<pool::Loan> saved_loan(wallet::Storage& storage, const pool::Account& account,
                              const pool::Place& id) {
  return storage.get(pool::LoanBook::kTable, pool::LoanBook::key(account, id))
      .and_then([](const auto& row) { return decode<pool::Loan>(row.value_or(Bytes())); });
}

// Between banks a payback is posted where its payment is accepted, which makes the other line's
// loan.
Result<pool::Posting> payback_undone_by(const pool::Posting& reversal, wallet::Storage& storage) {
  const pool::Account& account = reversal.account;
  ledger::Position position = reversal.id.value().position;
  if (reversal.is_between_banks) {
    PLEDGER_TRY(saved_loan(storage, {!account.is_lent, account.other}, *reversal.id)
                    .map([&](const pool::Loan& loan) { position = loan.step.position; }));
  }
  using pool::Postings;
  const wallet::KeyRange keys{Postings::key(account, {position}),
                              Postings::key(account, {position + 1})};
  auto made = storage.range(Postings::kTable, keys, ledger::kRequestKeysPerTx)
                  .and_then(wallet::values_in<pool::Posting>);
  PLEDGER_TRY(made);
  for (pool::Posting& one : *made) {
    if (one.kind == pool::Posting::payback && one.id == reversal.id) return std::move(one);
  }
  return fail(wallet::damaged_store());
}

}  // namespace

void EntryDays::note(const pool::Posting& posting) {
  if (posting.account != line_.account) line_ = {posting.account};
  if (posting.kind != pool::Posting::payout) return;
  if (!line_.first_payout) {
    line_.first_payout = posting.step;
    line_.offset = offset_of_loan(posting);
  }
  line_.has_other_offsets |= offset_of_loan(posting) != line_.offset;
}

Result<EntryDay> EntryDays::of(const pool::Posting& posting, wallet::Storage& storage) {
  switch (posting.kind) {
    case pool::Posting::payout:
      return EntryDay{value_date_of(posting, offset_of_loan(posting))};
    case pool::Posting::payback:
      return of_payback(posting, storage);
    case pool::Posting::cancellation:
      return saved_loan(storage, posting.account, posting.id.value()).map([](const auto& loan) {
        return EntryDay{.day = loan.value_date, .undoes_an_opening = loan.is_opened};
      });
    case pool::Posting::reversal: {
      Result<EntryDay> entry = payback_undone_by(posting, storage).and_then([&](const auto& paid) {
        return of_payback(paid, storage);
      });
      PLEDGER_TRY(entry);
      for (auto& [day, parts] : entry->later_parts)
        parts = {-parts.fees, -parts.interest, -parts.principal};
      return entry;
    }
    default:
      return EntryDay{date_at(posting.unix_time_ms, offset_under(posting.after.terms))};
  }
}

// It goes by the loans that the payback was first booked on, whatever corrections have done since.
Result<EntryDay> EntryDays::of_payback(const pool::Posting& payback, wallet::Storage& storage) {
  const bool had_loans = line_.first_payout && *line_.first_payout < payback.step;
  EntryDay usual{
      value_date_of(payback, had_loans ? line_.offset : offset_under(payback.after.terms))};
  const bool is_dated = pool::unpack_details(payback.details).value().value_date.has_value();
  if (!credit_spent_by(payback) && (is_dated || !line_.has_other_offsets)) return usual;
  PLEDGER_TRY(read_instalments(storage));
  std::map<pool::Date, pool::Parts> by_day;
  const auto [first, end] = line_.instalments->equal_range(payback.step);
  for (const pool::Instalment& one : std::ranges::subrange(first, end) | std::views::values) {
    if (one.booked_ms != payback.unix_time_ms || one.undone_ms == one.booked_ms) continue;
    pool::Parts& sum = by_day[one.value_date];
    sum = {sum.fees + one.paid.fees, sum.interest + one.paid.interest,
           sum.principal + one.paid.principal};
  }
  if (by_day.empty()) return usual;
  const pool::Date earliest = by_day.extract(by_day.begin()).key();
  return EntryDay{earliest, std::move(by_day)};
}

Result<> EntryDays::read_instalments(wallet::Storage& storage) {
  if (line_.instalments) return {};
  auto& instalments = line_.instalments.emplace();
  const auto keep = [&](const pool::Loan& loan) {
    for (const pool::Instalment& one : loan.instalments) instalments.emplace(one.step, one);
    return true;
  };
  for (wallet::KeyRange rest = pool::keys_of(line_.account.is_lent, line_.account.other);;) {
    const Result<bool> has_more =
        read_page<pool::Loan>(storage, pool::LoanBook::kTable, rest, keep);
    PLEDGER_TRY(has_more);
    if (!*has_more) return {};
  }
}

}  // namespace pledger::service
