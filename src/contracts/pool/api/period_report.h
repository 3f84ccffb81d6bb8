// What happened on some lines in a closed period, and what it cost.
#pragma once

#include "contracts/pool/api/book_reading.h"
#include "contracts/pool/api/entry_days.h"

namespace pledger::service {

struct Charges {
  pool::Charge interest;
  pool::Charge interest_suspended;  // The part of that which is no income, after a write-off.
  pool::Charge interest_opened;     // Nor is what loans brought along from another system.
  pool::Charge fees;
  pool::Charge interest_paid;
  pool::Charge fees_paid;
  // The parts of those two that no loan has, since none owed anything when they came.
  pool::Charge interest_on_no_loan;
  pool::Charge fees_on_no_loan;
  // The parts of what was paid that the bank forgave.
  pool::Charge interest_waived;
  pool::Charge fees_waived;
  // What has lapsed of waivers, since their charges fell.
  pool::Charge interest_lapsed;
  pool::Charge fees_lapsed;
};

// Used on any one thread at a time.
class PeriodReport {
 public:
  virtual ~PeriodReport() = default;
  // Each side of the query is begun, given its postings and ended, and then the report is finished.
  virtual void begin_side(const Accounts& accounts) = 0;
  // These get each line's postings in order: those before the period, and then those within it.
  virtual void pass(const pool::Posting& posting) = 0;
  virtual void add(const pool::Posting& posting, const EntryDay& day) = 0;
  // Each line's charges are its totals at the period's end, less those at its start, each as it was
  // known then. So periods add up exactly, and a correction counts in the one in which it is made.
  virtual void end_side(const std::map<notes::MemberId, Charges>& charges) = 0;
  virtual void finish() = 0;
};

struct PeriodQuery {
  std::vector<Accounts> sides;
  uint64_t from_ms = 0;
  uint64_t until_ms = 0;
};
// It checks `query`: read its other values first.
Result<PeriodQuery> read_period_query(const Context& context, Input& query);

using MakeReport = std::function<std::unique_ptr<PeriodReport>(const BookMoment& end)>;
Result<> send_report(Context& context, const Call::Ptr& call, const PeriodQuery& query,
                     MakeReport make);

}  // namespace pledger::service
