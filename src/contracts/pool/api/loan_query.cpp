#include "contracts/pool/api/loan_query.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/wallet/loans/ageing.h"

namespace pledger::service {
namespace {

Result<LoanQuery::Choice> loan_status_named(const std::string& name) {
  constexpr std::array kNames{"open", "overdue", "repaid", "cancelled", "owing", "written_off"};
  const auto* found = std::ranges::find(kNames, name);
  if (found != kNames.end()) return LoanQuery::Choice(found - kNames.begin());
  return fail("bad_request", "it is open, overdue, owing, written_off, repaid or cancelled");
}

Result<size_t> age_named(const std::string& name) {
  const auto* found = std::ranges::find(pool::kAges, name);
  if (found != pool::kAges.end()) return found - pool::kAges.begin();
  return fail("bad_request", "it is current, 1-30, 31-60, 61-90 or over-90");
}

Result<pool::Place> loan_id_in(const std::string& text) {
  if (const auto id = pool::parse_place(pool::respell_id(text))) return *id;
  return fail("bad_request", "write an id such as P1042-0");
}

Result<LoanCursor> parse_loan_cursor(const Context& context, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '.');
  const std::optional<pool::Place> id = pool::parse_place(parts[0]);
  const Result<pool::Account> account = account_of_loan(context, id);
  PLEDGER_TRY(account);
  LoanCursor cursor{*account, pool::LoanTurn::of({}, *id)};
  uint32_t due = 0;
  if (parts.size() == 3 && absl::SimpleAtoi(parts[1], &due) &&
      absl::SimpleAtoi(parts[2], &cursor.ordered_at_ms.emplace())) {
    cursor.turn.sorted_by = {uint16_t(due)};
  }
  if (to_string(cursor) == text) return cursor;
  return fail("bad_request", "`after` is the last page's `next_after`");
}

}  // namespace

std::string to_string(const LoanCursor& cursor) {
  std::string id = to_string(cursor.turn.id());
  if (!cursor.ordered_at_ms) return id;
  return fmt::format("{}.{}.{}", id, cursor.turn.sorted_by.days, *cursor.ordered_at_ms);
}

bool LoanQuery::accepts_due(std::optional<pool::Date> due, int days_overdue) const {
  return (status != Choice::overdue || days_overdue > 0) &&
         (!age || age == pool::age_of(days_overdue)) && due >= due_from &&
         (!due_until || (due && due < due_until));
}

bool LoanQuery::accepts(const ShownLoan& shown) const {
  const pool::LoanStanding& now = shown.standing;
  const bool is_open = now.status <= pool::LoanStatus::overdue;
  if ((age && !is_open) || !accepts_due(now.due, now.days_overdue)) return false;
  if (id.value_or(shown.loan.id) != shown.loan.id) return false;
  if (!status) return true;
  switch (*status) {
    case Choice::repaid:
      return now.status == pool::LoanStatus::repaid;
    case Choice::cancelled:
      return now.status == pool::LoanStatus::cancelled;
    case Choice::owing:
      return now.unpaid() != pool::Charge{};
    case Choice::written_off:
      return shown.written_off > notes::Amount{};
    default:
      return is_open;
  }
}

// Most loans end up repaid, so a long search among those is quicker without the index.
std::optional<Bytes> LoanQuery::label() const {
  if (ref) return pool::LoanBook::label_of(*ref);
  if (status == Choice::cancelled) return pool::LoanBook::label_of(pool::LoanStatus::cancelled);
  if (status == Choice::repaid && limit && !age && !due_from && !due_until)
    return pool::LoanBook::label_of(pool::LoanStatus::repaid);
  return std::nullopt;
}

Result<LoanQuery> read_loan_query(const Context& context, Input in) {
  constexpr size_t kMostInAPage = 1'000;
  LoanQuery query{.due_from = pool::date_in(in, "due_from"),
                  .due_until = pool::date_in(in, "due_until"),
                  .on = pool::date_in(in, "on"),
                  .end = read_report_end(in),
                  .limit = in.number("limit", 1, kMostInAPage)};
  if (in.has("status")) query.status = in.parsed("status", loan_status_named);
  if (in.has("age")) query.age = in.parsed("age", age_named);
  if (query.age && !query.status) query.status = LoanQuery::Choice::open;
  if (in.has("ref")) query.ref = notes::plain_ref(in.parsed("ref", notes::normalise_ref));
  if (in.has("id")) query.id = in.parsed("id", loan_id_in);
  const auto after = in.optional_text("after");
  PLEDGER_TRY(wants_csv(in).map([&](bool is_csv) { query.is_csv = is_csv; }));
  PLEDGER_TRY(read_accounts(context, in).map([&](Accounts read) { query.accounts = read; }));
  if (after)
    PLEDGER_TRY(parse_loan_cursor(context, *after).map([&](auto read) { query.after = read; }));
  return query;
}

Result<pool::Account> account_of_loan(const Context& context, std::optional<pool::Place> id) {
  const pool::LineBook& book = engine_of(context).book();
  const auto payment = id ? book.payments().find(*id) : std::nullopt;
  PLEDGER_TRY(payment);
  if (*payment) return book.account_of((*payment)->line);
  return fail("not_found", "no loan has this id");
}

}  // namespace pledger::service
