// Which loans a caller asks for, and where the last page of them ended.
#pragma once

#include "contracts/pool/api/book_reading.h"
#include "contracts/pool/api/loan_list.h"

namespace pledger::service {

// It holds nothing that can change. Open loans go by their due dates, which can, so a cursor among
// those has the moment of the first page. Every page has them in the order of that moment.
struct LoanCursor {
  pool::Account account;
  pool::LoanTurn turn;
  std::optional<uint64_t> ordered_at_ms;
};
std::string to_string(const LoanCursor& cursor);

struct LoanQuery {
  enum class Choice : uint8_t { open, overdue, repaid, cancelled, owing, written_off };

  Accounts accounts;
  std::optional<Choice> status;  // Loans that are overdue or written off count as open too.
  std::optional<size_t> age;
  std::optional<pool::Date> due_from;
  std::optional<pool::Date> due_until;
  std::optional<std::string> ref;
  std::optional<pool::Place> id;
  std::optional<pool::Date> on;
  ReportEnd end;
  std::optional<size_t> limit;
  std::optional<LoanCursor> after;
  bool is_csv = false;

  bool accepts(const ShownLoan& shown) const;
  // For a loan that is open.
  bool accepts_due(std::optional<pool::Date> due, int days_overdue) const;
  bool is_page_of_open_loans() const {
    return limit && !ref && !id && status && status <= Choice::overdue;
  }
  // That under which the index of loans has them, if it is the quicker way.
  std::optional<Bytes> label() const;
};
Result<LoanQuery> read_loan_query(const Context& context, Input in);

// The line of the payment with this id. Fails with `not_found`.
Result<pool::Account> account_of_loan(const Context& context, std::optional<pool::Place> id);

}  // namespace pledger::service
