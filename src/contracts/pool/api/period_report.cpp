#include "contracts/pool/api/period_report.h"

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/api/statement.h"

namespace pledger::service {
namespace {

struct PeriodReader {
  PeriodQuery query;
  std::unique_ptr<PeriodReport> report;
  wallet::KeyRange postings = query.accounts.keys();
  wallet::KeyRange loans = query.accounts.keys();
  bool has_read_postings = false;
  std::map<notes::MemberId, Charges> charges{};

  bool take(const pool::Posting& posting) {
    if (posting.unix_time_ms >= query.until_ms) return true;
    if (posting.unix_time_ms < query.from_ms) {
      report->pass(posting);
      return true;
    }
    report->add(posting);
    const pool::Parts paid = parts_paid_by(posting);
    if (paid.interest + paid.fees == notes::Amount{}) return true;
    Charges& line = charges[posting.account.other];
    line.interest_paid += pool::Charge::of(paid.interest);
    line.fees_paid += pool::Charge::of(paid.fees);
    line.interest_on_no_loan = line.interest_paid;  // Until the loans have been read.
    line.fees_on_no_loan = line.fees_paid;
    return true;
  }

  bool take(const pool::Loan& loan) {
    if (loan.booked_ms >= query.until_ms) return true;
    const auto at = [&](uint64_t time_ms) {
      return standing_of(loan, {time_ms, time_ms}).value_or(pool::LoanStanding());
    };
    const pool::LoanStanding start = at(query.from_ms);
    const pool::LoanStanding end = at(query.until_ms);
    Charges& line = charges[loan.account.other];
    line.interest += end.interest - start.interest;
    line.fees += end.fee - start.fee;
    line.interest_on_no_loan += start.interest_paid - end.interest_paid;
    line.fees_on_no_loan += start.fee_paid - end.fee_paid;
    return true;
  }

  Result<bool> operator()(wallet::Storage& storage) {
    const auto visit = [this](const auto& row) { return take(row); };
    const Result<bool> has_more =
        has_read_postings
            ? read_page<pool::Loan>(storage, pool::LoanBook::kTable, loans, visit)
            : read_page<pool::Posting>(storage, pool::Postings::kTable, postings, visit);
    PLEDGER_TRY(has_more);
    if (*has_more || !std::exchange(has_read_postings, true)) return true;
    report->finish(charges);
    return false;
  }
};

}  // namespace

Result<PeriodQuery> read_period_query(const Context& context, Input& query) {
  const uint64_t from_ms = query.time_ms("from").value_or(0);
  const uint64_t until_ms = query.time_ms("until").value_or(kOpenEnd);
  const Result<Accounts> accounts = read_accounts(context, query);
  PLEDGER_TRY(accounts);
  if (from_ms > until_ms) return fail("bad_request", "`from` is after `until`");
  return PeriodQuery{*accounts, from_ms, until_ms};
}

Result<> send_report(Context& context, const Call::Ptr& call, const PeriodQuery& query,
                     MakeReport make) {
  PLEDGER_TRY(engine_of(context).lending().loans());
  const auto read = [=, &context, make = std::move(make)](const BookMoment& end) -> Result<> {
    PLEDGER_TRY(check_has_begun({query.from_ms, end.until_ms}));
    return keep_reading(context, call,
                        PeriodReader{{query.accounts, query.from_ms, end.until_ms}, make(end)});
  };
  return at_moment(context, call, query.until_ms, read);
}

}  // namespace pledger::service
