#include "contracts/pool/api/coming_loans.h"

#include <ranges>

namespace pledger::service {
namespace {

template <class T>
void keep_least(std::optional<T>& least, T value) {
  least = std::min(least.value_or(value), value);
}

// A new request passes one that awaits approval, and a file's row that has had no turn yet.
bool is_ahead_of_new_ones(const wallet::RequestRecord& record) {
  if (record.state().outcome) return record.state().outcome == wallet::Outcome::committed;
  return !record.saved.ruling && !record.state().is_held &&
         (!record.is_row() || record.saved.admission);
}

}  // namespace

void ComingLoans::add(const pool::LedgerRequest& request) {
  using enum pool::Operation;
  if (request.operation == cancel)
    cancelled_.insert(pool::parse_place(request.ref).value_or(pool::Place{}));
  if ((request.operation != accept && request.operation != reverse) || !request.to) return;
  const pool::Details details = pool::unpack_details(request.details).value_or(pool::Details());
  Line& line = lines_[*request.to];
  if (request.operation == reverse) {
    if (details.payback) keep_least(line.first_reversed, details.payback->position);
    return;
  }
  const auto& open = wallet_.contract<pool::Engine>().book().payments().open();
  const auto payment = open.find(pool::parse_place(request.ref).value_or(pool::Place{}));
  if (payment == open.end() || payment->second.objection) return;
  line.accepted[payment->second.ref] = payment->first;
  line.payments.insert(payment->first);
  if (details.value_date) keep_least(line.first_value_date, *details.value_date);
}

const ComingLoans::Line& ComingLoans::line_of(notes::MemberId borrower) {
  if (!std::exchange(has_read_wallet_, true)) {
    for (const wallet::SharedRecord& record : wallet_.unsealed()) {
      const wallet::Request& request = record->request();
      if (request.to && pool::is_pools(request.operation) && is_ahead_of_new_ones(*record))
        add(pool::from_wallet(request));
    }
  }
  return lines_[borrower];
}

// A reversal has the later paybacks allotted afresh, so it may open any loan that one of them paid.
Result<std::optional<pool::Place>> ComingLoans::find(const pool::LoanBook& book,
                                                     notes::MemberId borrower,
                                                     const std::string& invoice) {
  const Line& line = line_of(borrower);
  if (const auto found = line.accepted.find(invoice);
      found != line.accepted.end() && !is_being_cancelled(found->second)) {
    return found->second;
  }
  if (!line.first_reversed) return std::nullopt;
  const auto loans = book.find_all({true, borrower}, invoice);
  PLEDGER_TRY(loans);
  const auto may_be_undone = [&](const pool::Instalment& paid) {
    return !paid.undone_ms && paid.step.position >= line.first_reversed;
  };
  for (const pool::Loan& loan : *loans) {
    const bool may_open = std::ranges::any_of(loan.instalments, may_be_undone) ||
                          loan.last_filed >= pool::Place{*line.first_reversed};
    if (may_open && !is_being_cancelled(loan.id)) return loan.id;
  }
  return std::nullopt;
}

bool ComingLoans::is_being_accepted(notes::MemberId borrower, const pool::Place& payment) {
  return line_of(borrower).payments.contains(payment);
}

// Every request that names a loan asks this, so it does not read all the open ones.
bool ComingLoans::is_being_cancelled(const pool::Place& loan) const {
  const wallet::RecordView record =
      wallet_.find_unsealed(to_wallet(pool::Operation::cancel), to_string(loan));
  return cancelled_.contains(loan) || (record && is_ahead_of_new_ones(*record));
}

bool ComingLoans::has_one_out_on(notes::MemberId borrower, pool::Date day) {
  const Line& line = line_of(borrower);
  return line.first_reversed || (line.first_value_date && *line.first_value_date <= day);
}

Result<std::optional<pool::Date>> ComingLoans::seek_booked_by(const pool::LoanBook& book,
                                                              notes::MemberId borrower,
                                                              pool::Date day) {
  std::optional<pool::Date>& first = booked_[borrower].first_value_date;
  bool& are_all_read = booked_[borrower].are_all_read;
  const auto is_found = [&] { return first && *first <= day; };
  const auto read = [&](auto&& turns) -> Result<> {
    for (const pool::LoanTurn& turn : turns) {
      if (is_found()) break;
      const auto loan = book.find({true, borrower}, turn.id());
      PLEDGER_TRY(loan);
      if (*loan) keep_least(first, (*loan)->value_date);
    }
    return {};
  };
  if (are_all_read) return first;
  for (const auto& line : book.open().of_lines(true, borrower))
    PLEDGER_TRY(read(std::views::keys(line.second)));
  if (!is_found())
    PLEDGER_TRY(book.owing_only_charges(pool::keys_of(true, borrower), SIZE_MAX).and_then(read));
  are_all_read = !is_found();
  return first;
}

}  // namespace pledger::service
