// What reports on lines and loans share. They read the store off the wallet's loop, a page at a
// time, and show one moment of the books however long they take.
#pragma once

#include "contracts/pool/wallet/loans/filed_instalments.h"
#include "contracts/pool/wallet/loans/open_loans.h"
#include "service/api/context.h"

namespace pledger::service {

// The query's `side` and `member`.
struct Accounts {
  bool is_lent = false;
  std::optional<notes::MemberId> other;

  wallet::KeyRange keys() const { return pool::keys_of(is_lent, other); }
  bool has(const pool::Account& account) const {
    return account == pool::Account{is_lent, other.value_or(account.other)};
  }
};
// It checks `query`: read its other values first.
Result<Accounts> read_accounts(const Context& context, Input& query);
// The same, where `side` may also be `both`. What is lent comes first.
Result<std::vector<Accounts>> read_sides(const Context& context, Input& query);

// The query's `until` or `as_of`. They differ only for a time that is still to come. With `until`
// the report then stops at the present, and with `as_of` interest and ages run on to that time.
struct ReportEnd {
  std::optional<uint64_t> time_ms;
  bool looks_ahead = false;
};
ReportEnd read_report_end(Input& query);

struct BookMoment {
  enum Kind : uint8_t { present, past, foreseen };

  wallet::SharedSeal head;
  uint64_t until_ms = 0;      // All that is booked before this is in the store, and never changes.
  ledger::Position end = 0;   // Likewise.
  uint64_t unix_time_ms = 0;  // The time to which interest runs.
  Kind kind = present;
  // Empty for the present. Otherwise it has its time, and whether all that was asked for is closed.
  nlohmann::json heading = nlohmann::json::object();

  pool::Viewpoint viewpoint(std::optional<pool::Date> on = {}) const {
    pool::Viewpoint view = pool::Viewpoint::at_end(unix_time_ms);
    view.known_until_ms = until_ms;
    view.is_an_end = kind != present;
    view.on = on;
    return view;
  }
  // Whether the spells of this moment are the open loans of that day, if one is given.
  bool has_spells_for(std::optional<pool::Date> on) const {
    return !on || on >= pool::date_at(unix_time_ms, {pool::UtcOffset::kMostMinutes}) +
                            pool::kMostDaysAhead;
  }
  bool includes(const pool::OpenLoans::Brief& open) const {
    return kind != past || open.since_ms < until_ms;
  }
  // The rest of its spells.
  Result<pool::EndedSpells::Reader> ended_spells(const pool::OpenLoans& open) const {
    return kind != past ? pool::EndedSpells::Reader() : open.ended().lasting_at(until_ms);
  }
  const std::string& name_of(notes::MemberId member) const {
    return head->registry().find(member)->name;
  }
};

// Runs `answer` for the moment just before `end`, or else for the present. It answers the
// call, or returns the error that refuses it. No line is being mended as it runs, and for the
// present the loans in memory are those of the moment. Call it from `with_book`.
Result<> at_moment(Context& context, const Call::Ptr& call, const ReportEnd& end,
                   std::function<Result<>(const BookMoment&)> answer);

// Once all that has been booked is on disk, runs `step` on a worker for as long as it returns true,
// and no faster than the caller reads.
using ReadingStep = absl::AnyInvocable<Result<bool>(wallet::Storage&)>;
Result<> keep_reading(Context& context, const Call::Ptr& call, ReadingStep step);

template <class T>
Result<T> decode_row(wallet::Storage& storage, ByteView row) {
  Result<T> value = decode<T>(row);
  if constexpr (std::is_same_v<T, pool::Loan>) {
    if (value) return with_all_instalments(std::move(*value), storage);
  }
  return value;
}

// Passes the next page of a table's rows to `visit`, for as long as that returns true, and takes
// those off `rest`. It says whether to go on. With an `index`, `rest` is a part of that table,
// whose values are the keys of the rows.
template <class T>
Result<bool> read_page(wallet::Storage& storage, std::string_view table, wallet::KeyRange& rest,
                       auto visit, std::string_view index = {}) {
  constexpr size_t kRows = 1'024;
  const auto rows = storage.range(index.empty() ? table : index, rest, kRows);
  PLEDGER_TRY(rows);
  for (const wallet::Row& row : *rows) {
    const Result<T> value = index.empty()
                                ? decode_row<T>(storage, row.value)
                                : storage.get(table, row.value).and_then([&](const auto& found) {
                                    return decode_row<T>(storage, found.value_or(Bytes()));
                                  });
    PLEDGER_TRY(value);
    if (!visit(*value)) return false;
    rest.pass(row.key);
  }
  return rows->size() == kRows;
}

}  // namespace pledger::service
