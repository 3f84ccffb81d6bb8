#include "contracts/pool/api/period_report.h"

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/statement.h"

namespace pledger::service {
namespace {

struct SideReader {
  uint64_t from_ms = 0;
  uint64_t until_ms = 0;
  PeriodReport& report;
  wallet::KeyRange postings;
  wallet::KeyRange loans = postings;
  bool has_read_postings = false;
  EntryDays days{};
  std::map<notes::MemberId, Charges> charges{};

  Result<> take(const pool::Posting& posting, wallet::Storage& storage) {
    if (posting.unix_time_ms >= until_ms) return {};
    days.note(posting);
    if (posting.unix_time_ms < from_ms) {
      report.pass(posting);
      return {};
    }
    PLEDGER_TRY(days.of(posting, storage).map([&](const auto& day) { report.add(posting, day); }));
    const pool::Parts paid = parts_paid_by(posting);
    if (paid.interest + paid.fees == notes::Amount{}) return {};
    Charges& line = charges[posting.account.other];
    line.interest_paid += pool::Charge::of(paid.interest);
    line.fees_paid += pool::Charge::of(paid.fees);
    line.interest_on_no_loan = line.interest_paid;  // Until the loans have been read.
    line.fees_on_no_loan = line.fees_paid;
    if (!is_waiver(pool::unpack_details(posting.details).value().cause)) return {};
    line.interest_waived += pool::Charge::of(paid.interest);
    line.fees_waived += pool::Charge::of(paid.fees);
    return {};
  }

  Result<> take(const pool::Loan& loan, wallet::Storage& /*storage*/) {
    if (loan.booked_ms >= until_ms) return {};
    const auto at = [&](uint64_t time_ms) {
      const auto viewpoint = pool::Viewpoint::at_end(time_ms);
      const pool::LoanStanding standing =
          standing_of(loan, viewpoint).value_or(pool::LoanStanding());
      return std::pair(standing, impairment_of(loan, viewpoint, standing).interest_suspended);
    };
    const auto [start, suspended_at_start] = at(from_ms);
    const auto [end, suspended_at_end] = at(until_ms);
    Charges& line = charges[loan.account.other];
    line.interest += end.interest - start.interest;
    line.interest_suspended += suspended_at_end - suspended_at_start;
    line.fees += end.fee - start.fee;
    line.interest_lapsed += end.interest_lapsed() - start.interest_lapsed();
    line.fees_lapsed += end.fee_lapsed() - start.fee_lapsed();
    if (loan.is_opened) {
      const auto stands = [&](uint64_t time_ms) {
        return loan.booked_ms < time_ms && loan.cancelled_ms.value_or(UINT64_MAX) >= time_ms;
      };
      const pool::Charge brought = at(loan.booked_ms + 1).first.interest;
      if (stands(until_ms)) line.interest_opened += brought;
      if (stands(from_ms)) line.interest_opened = line.interest_opened - brought;
    }
    line.interest_on_no_loan += start.interest_paid - end.interest_paid;
    line.fees_on_no_loan += start.fee_paid - end.fee_paid;
    return {};
  }

  // It says whether there is more.
  Result<bool> read_some(wallet::Storage& storage) {
    Result<> taken;
    const auto visit = [&](const auto& row) { return (taken = take(row, storage)).has_value(); };
    const Result<bool> has_more =
        has_read_postings
            ? read_page<pool::Loan>(storage, pool::LoanBook::kTable, loans, visit)
            : read_page<pool::Posting>(storage, pool::Postings::kTable, postings, visit);
    PLEDGER_TRY(taken);
    PLEDGER_TRY(has_more);
    return *has_more || !std::exchange(has_read_postings, true);
  }
};

struct PeriodReader {
  PeriodQuery query;
  std::unique_ptr<PeriodReport> report;
  size_t sides_begun = 0;
  std::unique_ptr<SideReader> side{};

  Result<bool> operator()(wallet::Storage& storage) {
    if (!side) {
      const Accounts& accounts = query.sides.at(sides_begun++);
      report->begin_side(accounts);
      side = std::make_unique<SideReader>(query.from_ms, query.until_ms, *report, accounts.keys());
    }
    if (Result<bool> has_more = side->read_some(storage); !has_more || *has_more) return has_more;
    report->end_side(std::exchange(side, nullptr)->charges);
    if (sides_begun < query.sides.size()) return true;
    report->finish();
    return false;
  }
};

}  // namespace

Result<PeriodQuery> read_period_query(const Context& context, Input& query) {
  const uint64_t from_ms = query.time_ms("from").value_or(0);
  const uint64_t until_ms = query.time_ms("until").value_or(kOpenEnd);
  const auto sides = read_sides(context, query);
  PLEDGER_TRY(sides);
  if (from_ms > until_ms) return fail("bad_request", "`from` is after `until`");
  return PeriodQuery{*sides, from_ms, until_ms};
}

Result<> send_report(Context& context, const Call::Ptr& call, const PeriodQuery& query,
                     MakeReport make) {
  PLEDGER_TRY(engine_of(context).lending().loans());
  const auto read = [=, &context, make = std::move(make)](const BookMoment& end) -> Result<> {
    PLEDGER_TRY(check_has_begun({query.from_ms, end.until_ms}));
    return keep_reading(context, call,
                        PeriodReader{{query.sides, query.from_ms, end.until_ms}, make(end)});
  };
  return at_moment(context, call, {query.until_ms}, read);
}

}  // namespace pledger::service
