// Listing loans, showing one, and whether paybacks repay unasked.
#include "contracts/pool/api/book_reading.h"
#include "contracts/pool/api/loan_list.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/wallet/loans/ageing.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Date;
using pool::Loan;
using pool::LoanBook;
using pool::LoanStatus;

struct LoanQuery {
  Accounts accounts;
  std::optional<LoanStatus> status;  // Overdue loans count as open too.
  std::optional<size_t> age;
  std::optional<Date> due_from;
  std::optional<Date> due_until;
  std::optional<std::string> ref;
  std::optional<Date> on;
  std::optional<uint64_t> until_ms;
  std::optional<size_t> limit;
  std::optional<Loan> after;
  bool is_csv = false;

  bool accepts(LoanStatus its_status, std::optional<Date> due, int days_overdue) const {
    const bool is_open = its_status <= LoanStatus::overdue;
    return (status == LoanStatus::open ? is_open : status.value_or(its_status) == its_status) &&
           (!age || (is_open && age == pool::age_of(days_overdue))) && due >= due_from &&
           (!due_until || (due && due < due_until));
  }
  bool is_page_of_open_loans() const {
    return limit && !ref && status && status <= LoanStatus::overdue;
  }
  // Most loans end up repaid, so a long search among those is quicker without the index.
  std::optional<Bytes> label() const {
    if (ref) return LoanBook::label_of(*ref);
    const bool is_short = status == LoanStatus::repaid && limit && !age && !due_from && !due_until;
    if (is_short || status == LoanStatus::cancelled) return LoanBook::label_of(*status);
    return std::nullopt;
  }
};

Result<Loan> loan_named(const Context& context, std::string_view id) {
  const pool::Engine& engine = engine_of(context);
  const auto book = engine.lending().loans();
  PLEDGER_TRY(book);
  const std::optional<pool::Place> place = pool::parse_place(id);
  const auto payment = place ? engine.book().payments().find(*place) : std::nullopt;
  PLEDGER_TRY(payment);
  const auto loan =
      *payment ? (*book)->find(engine.book().account_of((*payment)->line), *place) : std::nullopt;
  PLEDGER_TRY(loan);
  if (*loan && standing_of(**loan, {})) return **loan;
  return fail("not_found", "no loan has this id");
}

Result<LoanStatus> loan_status_named(const std::string& name) {
  using enum LoanStatus;
  for (const LoanStatus status : {open, overdue, repaid, cancelled}) {
    if (name == to_string(status)) return status;
  }
  return fail("bad_request", "it is open, overdue, repaid or cancelled");
}

Result<size_t> age_named(const std::string& name) {
  const auto* found = std::ranges::find(pool::kAges, name);
  if (found != pool::kAges.end()) return found - pool::kAges.begin();
  return fail("bad_request", "it is current, 1-30, 31-60, 61-90 or over-90");
}

Result<LoanQuery> read_loan_query(const Context& context, Input in) {
  constexpr size_t kMostInAPage = 1'000;
  LoanQuery query{.due_from = pool::date_in(in, "due_from"),
                  .due_until = pool::date_in(in, "due_until"),
                  .on = pool::date_in(in, "on"),
                  .until_ms = in.time_ms("until"),
                  .limit = in.number("limit", 1, kMostInAPage)};
  if (in.has("status")) query.status = in.parsed("status", loan_status_named);
  if (in.has("age")) query.age = in.parsed("age", age_named);
  if (query.age && !query.status) query.status = LoanStatus::open;
  if (in.has("ref")) query.ref = notes::plain_ref(in.parsed("ref", notes::normalise_ref));
  const auto after = in.optional_text("after");
  PLEDGER_TRY(wants_csv(in).map([&](bool is_csv) { query.is_csv = is_csv; }));
  PLEDGER_TRY(read_accounts(context, in).map([&](Accounts read) { query.accounts = read; }));
  if (after)
    PLEDGER_TRY(loan_named(context, *after).map([&](Loan loan) { query.after = std::move(loan); }));
  return query;
}

json with_next(json rest, const LoanQuery& query, std::optional<pool::Place> next_after) {
  if (query.limit) rest["next_after"] = next_after ? json(to_string(*next_after)) : json();
  return rest;
}

// It looks for one more than a page, to know if there is a next one.
Result<> list_open_loans(Context& context, const Call::Ptr& call, const LoanQuery& query,
                         const BookMoment& moment, const pool::OpenLoans& open) {
  const auto ended = moment.ended_spells(open);
  PLEDGER_TRY(ended);
  std::optional<pool::LoanTurn> after;
  if (query.after) {
    const auto then = standing_of(*query.after, {moment.until_ms});
    after = pool::LoanTurn::of(then ? then->due : query.after->first_due, query.after->id);
  }
  const auto is_wanted = [=](const pool::LoanTurn& turn, pool::UtcOffset offset) {
    if (after && !(*after < turn)) return false;
    const int days = pool::days_overdue(turn.due(), moment.viewpoint(query.on).day_at(offset));
    return query.accepts(days > 0 ? LoanStatus::overdue : LoanStatus::open, turn.due(), days);
  };
  pool::FirstInTurn first =
      open.first(query.accounts.is_lent, query.accounts.other, *query.limit + 1,
                 [&](const pool::LoanTurn& turn, const auto& brief) {
                   return moment.includes(brief) && is_wanted(turn, brief.offset);
                 });
  auto step = [=, rest = *ended](wallet::Storage& storage) mutable -> Result<bool> {
    Result<bool> goes_on = rest.read_some(storage, [&](const pool::Spell& spell) {
      if (query.accounts.has(spell.account) && is_wanted(spell.turn, spell.offset))
        first.add(spell.turn, spell.account);
    });
    if (!goes_on || *goes_on) return goes_on;
    auto& found = first.found;
    std::optional<pool::Place> next_after;
    if (found.size() > query.limit) {
      found.erase(std::prev(found.end()));
      next_after = found.rbegin()->first.id();
    }
    LoanList list(call, query.is_csv);
    for (const auto& [turn, account] : found) {
      const auto row = storage.get(LoanBook::kTable, LoanBook::key(account, turn.id()));
      PLEDGER_TRY(row);
      if (!*row) continue;  // It is from after the moment.
      const Result<Loan> loan = decode<Loan>(**row);
      PLEDGER_TRY(loan);
      const auto standing = standing_of(*loan, moment.viewpoint(query.on));
      if (standing) list.add(*loan, *standing, moment.name_of(account.other));
    }
    list.finish(with_next(moment.heading, query, next_after));
    return false;
  };
  return keep_reading(context, call, std::move(step));
}

ReadingStep list_any_loans(const Call::Ptr& call, const LoanQuery& query,
                           const BookMoment& moment) {
  wallet::KeyRange rest = query.accounts.keys();
  if (query.after) {
    rest.pass(std::max(rest.first, LoanBook::key(query.after->account, query.after->id)));
  }
  const std::optional<Bytes> label = query.label();
  if (label) rest = LoanBook::labelled(*label, rest);
  return [=, list = LoanList(call, query.is_csv),
          last = pool::Place()](wallet::Storage& storage) mutable {
    std::optional<pool::Place> next_after;
    const auto visit = [&](const Loan& loan) {
      const auto now = standing_of(loan, moment.viewpoint(query.on));
      if (!now || !query.accepts(now->status, now->due, now->days_overdue)) return true;
      if (list.size() == query.limit) {
        next_after = last;
        return false;
      }
      list.add(loan, *now, moment.name_of(loan.account.other));
      last = loan.id;
      return true;
    };
    const Result<bool> goes_on =
        read_page<Loan>(storage, LoanBook::kTable, rest, visit, label ? LoanBook::kIndexTable : "");
    if (goes_on && !*goes_on) list.finish(with_next(moment.heading, query, next_after));
    return goes_on;
  };
}

Result<> list_loans(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) -> Result<> {
    const auto query = read_loan_query(context, query_of(*call));
    const auto book = engine_of(context).lending().loans();
    PLEDGER_TRY(query);
    PLEDGER_TRY(book);
    return at_moment(context, call, query->until_ms, [=, &context](const BookMoment& moment) {
      return query->is_page_of_open_loans() && moment.has_spells_for(query->on)
                 ? list_open_loans(context, call, *query, moment, (*book)->open())
                 : keep_reading(context, call, list_any_loans(call, *query, moment));
    });
  });
}

json instalment_json(const pool::Instalment& one) {
  return {{"ref", one.ref.empty() ? json() : json(one.ref)},
          {"value_date", to_string(one.value_date)},
          {"principal", to_string(one.paid.principal)},
          {"interest", to_string(one.paid.interest)},
          {"fees", to_string(one.paid.fees)},
          {"time", time_text(one.booked_ms)},
          {"undone_at", one.undone_ms ? json(time_text(*one.undone_ms)) : json()}};
}

json whole_loan_json(const pool::Engine& engine, const Loan& loan) {
  json view = loan_json(loan, *standing_of(loan, {.unix_time_ms = engine.lending().now_ms()}),
                        engine.name_of(loan.account.other));
  json& instalments = view["instalments"] = json::array();
  std::ranges::transform(loan.instalments, std::back_inserter(instalments), instalment_json);
  json& extensions = view["extensions"] = json::array();
  for (const pool::Extension& one : loan.extensions) {
    extensions.push_back({{"due", to_string(one.due)}, {"time", time_text(one.booked_ms)}});
  }
  return view;
}

Result<> show_loan(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) {
    return at_moment(context, call, {}, [&context, call](const BookMoment&) {
      return loan_named(context, call->parameter).map([&](const Loan& loan) {
        call->reply(whole_loan_json(engine_of(context), loan));
      });
    });
  });
}

Result<> list_unpaid_charges(Context& context, const Call::Ptr& call) {
  static constexpr size_t kMostListed = 20;
  return with_book(context, call, [&context, call](const pool::LineBook&) {
    return at_moment(context, call, {}, [&context, call](const BookMoment&) -> Result<> {
      Input in = query_of(*call);
      const Result<Accounts> accounts = read_accounts(context, in);
      const auto book = engine_of(context).lending().loans();
      PLEDGER_TRY(accounts);
      PLEDGER_TRY(book);
      const auto turns = (*book)->owing_only_charges(accounts->keys(), kMostListed + 1);
      PLEDGER_TRY(turns);
      json loans = json::array();
      for (const pool::LoanTurn& turn : *turns | std::views::take(kMostListed)) {
        const Result<Loan> loan = loan_named(context, to_string(turn.id()));
        PLEDGER_TRY(loan);
        loans.push_back(whole_loan_json(engine_of(context), *loan));
      }
      call->reply(json{{"loans", loans}, {"more", turns->size() > kMostListed}});
      return {};
    });
  });
}

Result<> show_loan_policy(Context& context, const Call::Ptr& call) {
  context.reply_when_durable(call,
                             {{"repay_unasked", engine_of(context).lending().repays_unasked()}});
  return {};
}

// Such repayments need no approval, so where changes need two administrators, this one does.
Result<> set_loan_policy(Context& context, const Call::Ptr& call) {
  Input body = body_of(*call);
  if (!body.has("repay_unasked")) return fail("bad_request", "`repay_unasked` is needed");
  const bool does = body.flag("repay_unasked");
  PLEDGER_TRY(body.check());
  PLEDGER_TRY(check_caught_up(context));
  pool::Lending& lending = context.wallet.contract<pool::Engine>().lending();
  if (does && !lending.repays_unasked()) {
    PLEDGER_TRY(context.consents.require(call->clerk.name, "have paybacks repay unasked"));
  }
  lending.set_repays_unasked(does);
  context.reply_to_change_of_access(
      call, does ? "had paybacks repay unasked" : "stopped paybacks repaying unasked",
      {{"repay_unasked", does}});
  return {};
}

}  // namespace

Routes loan_routes() {
  return {with_query({"GET", "/v1/loans", Role::view, list_loans}),
          {"GET", "/v1/loans/{id}", Role::view, show_loan},
          with_query({"GET", "/v1/unpaid-charges", Role::view, list_unpaid_charges}),
          {"GET", "/v1/loan-policy", AnyClerk{}, show_loan_policy},
          {"PUT", "/v1/loan-policy", Role::administer, set_loan_policy}};
}

}  // namespace pledger::service
