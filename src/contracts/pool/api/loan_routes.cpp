// Listing loans, showing one, and whether paybacks repay unasked.
#include "contracts/pool/api/loan_query.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/details_json.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Loan;
using pool::LoanBook;

json with_next(json rest, const LoanQuery& query, const std::optional<LoanCursor>& next_after) {
  if (query.limit) rest["next_after"] = next_after ? json(to_string(*next_after)) : json();
  return rest;
}

// The moment whose open loans a page chooses from, and in whose order it has them.
BookMoment first_pages_moment(const LoanQuery& query, BookMoment moment) {
  if (query.after && query.after->ordered_at_ms < moment.until_ms) {
    moment.kind = BookMoment::past;
    moment.until_ms = *query.after->ordered_at_ms;
  }
  return moment;
}

// It looks for one more than a page, to know if there is a next one. A loan that no longer passes
// the query is left out, so a page may be short.
Result<> list_open_loans(Context& context, const Call::Ptr& call, const LoanQuery& query,
                         const BookMoment& moment, const pool::OpenLoans& open) {
  const BookMoment ordered = first_pages_moment(query, moment);
  const auto ended = ordered.ended_spells(open);
  PLEDGER_TRY(ended);
  const pool::Viewpoint viewpoint = moment.viewpoint(query.on);
  const auto is_wanted = [=](const pool::LoanTurn& turn, pool::UtcOffset offset) {
    if (query.after && !(query.after->turn < turn)) return false;
    return query.accepts_due(turn.due(), pool::days_overdue(turn.due(), viewpoint.day_at(offset)));
  };
  pool::FirstInTurn first =
      open.first(query.accounts.is_lent, query.accounts.other, *query.limit + 1,
                 [&](const pool::LoanTurn& turn, const auto& brief) {
                   return ordered.includes(brief) && is_wanted(turn, brief.offset);
                 });
  auto step = [=, rest = *ended](wallet::Storage& storage) mutable -> Result<bool> {
    Result<bool> goes_on = rest.read_some(storage, [&](const pool::Spell& spell) {
      if (query.accounts.has(spell.account) && is_wanted(spell.turn, spell.offset))
        first.add(spell.turn, spell.account);
    });
    if (!goes_on || *goes_on) return goes_on;
    auto& found = first.found;
    std::optional<LoanCursor> next_after;
    if (found.size() > query.limit) {
      found.erase(std::prev(found.end()));
      next_after = {found.rbegin()->second, found.rbegin()->first, ordered.until_ms};
    }
    LoanList list(call, query.is_csv);
    for (const auto& [turn, account] : found) {
      const auto row = storage.get(LoanBook::kTable, LoanBook::key(account, turn.id()));
      PLEDGER_TRY(row);
      if (!*row) continue;  // It is from after the moment.
      const Result<Loan> loan = decode_row<Loan>(storage, **row);
      PLEDGER_TRY(loan);
      const auto shown = ShownLoan::of(*loan, viewpoint);
      if (shown && query.accepts(*shown)) list.add(*shown, moment.name_of(account.other));
    }
    list.finish(with_next(moment.heading, query, next_after));
    return false;
  };
  return keep_reading(context, call, std::move(step));
}

wallet::KeyRange keys_to_read(const Context& context, const LoanQuery& query) {
  wallet::KeyRange keys = query.accounts.keys();
  if (query.id) {
    const Result<pool::Account> account = account_of_loan(context, query.id);
    if (!account || !query.accounts.has(*account)) return {keys.first, keys.first};
    keys.first = keys.end = LoanBook::key(*account, *query.id);
    keys.end.push_back(0);
  }
  if (query.after) {
    const Bytes last = LoanBook::key(query.after->account, query.after->turn.id());
    if (last >= keys.first) keys.pass(last);
  }
  return keys;
}

ReadingStep list_any_loans(const Call::Ptr& call, const LoanQuery& query, const BookMoment& moment,
                           wallet::KeyRange rest) {
  const std::optional<Bytes> label = query.label();
  if (label) rest = LoanBook::labelled(*label, rest);
  return [=, list = LoanList(call, query.is_csv),
          last = LoanCursor()](wallet::Storage& storage) mutable {
    std::optional<LoanCursor> next_after;
    const auto visit = [&](const Loan& loan) {
      const auto shown = ShownLoan::of(loan, moment.viewpoint(query.on));
      if (!shown || !query.accepts(*shown)) return true;
      if (list.size() == query.limit) {
        next_after = last;
        return false;
      }
      list.add(*shown, moment.name_of(loan.account.other));
      last = {loan.account, pool::LoanTurn::of({}, loan.id)};
      return true;
    };
    const Result<bool> goes_on =
        read_page<Loan>(storage, LoanBook::kTable, rest, visit, label ? LoanBook::kIndexTable : "");
    if (goes_on && !*goes_on) list.finish(with_next(moment.heading, query, next_after));
    return goes_on;
  };
}

// The first page decides the order of all the others.
Result<> list_loans_at(Context& context, const Call::Ptr& call, const LoanQuery& query,
                       const LoanBook& book, const BookMoment& moment) {
  const bool may_go_by_due_dates = query.is_page_of_open_loans();
  const bool would = may_go_by_due_dates && moment.has_spells_for(query.on);
  const bool does = query.after ? query.after->ordered_at_ms.has_value() : would;
  if (does ? !may_go_by_due_dates : would)
    return fail("bad_request", "`after` is the `next_after` of the same query's last page");
  if (does) return list_open_loans(context, call, query, moment, book.open());
  return keep_reading(context, call,
                      list_any_loans(call, query, moment, keys_to_read(context, query)));
}

Result<> list_loans(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) -> Result<> {
    const auto query = read_loan_query(context, query_of(*call));
    const auto book = engine_of(context).lending().loans();
    PLEDGER_TRY(query);
    PLEDGER_TRY(book);
    return at_moment(context, call, query->end, [=, &context](const BookMoment& moment) {
      return list_loans_at(context, call, *query, **book, moment);
    });
  });
}

json instalment_json(const Loan& loan, const pool::Instalment& one,
                     const pool::Viewpoint& viewpoint) {
  json view{
      {"ref", one.ref.empty() ? json() : json(one.ref)},
      {"value_date", to_string(one.value_date)},
      {"principal", to_string(one.paid.principal)},
      {"interest", to_string(one.paid.interest)},
      {"fees", to_string(one.paid.fees)},
      {"time", time_text(one.booked_ms)},
      {"undone_at", viewpoint.knows(one.undone_ms) ? json(time_text(*one.undone_ms)) : json()}};
  if (loan.is_waived(one)) view["waived"] = true;
  if (loan.is_moved(one)) view["moved"] = true;
  return view;
}

Result<json> whole_loan_json(const Context& context, std::optional<pool::Place> id,
                             const BookMoment& moment) {
  const auto book = engine_of(context).lending().loans();
  const Result<pool::Account> account = account_of_loan(context, id);
  PLEDGER_TRY(book);
  PLEDGER_TRY(account);
  auto loan = (*book)->find(*account, *id);
  if (loan && *loan) loan = with_all_instalments(std::move(**loan), context.wallet.store());
  PLEDGER_TRY(loan);
  const pool::Viewpoint viewpoint = moment.viewpoint();
  const auto shown = *loan ? ShownLoan::of(**loan, viewpoint) : std::nullopt;
  if (!shown) return fail("not_found", "no loan has this id");
  json view = loan_json(*shown, moment.name_of(account->other));
  view.update({{"instalments", json::array()}, {"extensions", json::array()}});
  for (const pool::Instalment& one : (*loan)->instalments) {
    if (viewpoint.knows(one.booked_ms))
      view["instalments"].push_back(instalment_json(**loan, one, viewpoint));
  }
  for (const auto& [step, due, booked_ms] : (*loan)->extensions) {
    if (viewpoint.knows(booked_ms))
      view["extensions"].push_back({{"due", to_string(due)}, {"time", time_text(booked_ms)}});
  }
  for (const auto& [step, change, booked_ms] : (*loan)->repricings) {
    if (!viewpoint.knows(booked_ms)) continue;
    view["repricings"].push_back({{"rate", to_string(change.rate)},
                                  {"value_date", to_string(change.from)},
                                  {"time", time_text(booked_ms)}});
  }
  if (view.contains("repricings")) view["first_rate"] = to_string((*loan)->terms->rate);
  if ((*loan)->is_opened) view["opened"] = true;
  return view;
}

Result<> show_loan(Context& context, const Call::Ptr& call) {
  Input in = query_of(*call);
  const ReportEnd end = read_report_end(in);
  PLEDGER_TRY(in.check());
  return with_book(context, call, [&context, call, end](const pool::LineBook&) {
    return at_moment(context, call, end, [&context, call](const BookMoment& moment) {
      return whole_loan_json(context, pool::parse_place(call->parameter), moment)
          .map([&](json view) {
            view.update(moment.heading);
            call->reply(view);
          });
    });
  });
}

Result<> list_unpaid_charges(Context& context, const Call::Ptr& call) {
  static constexpr size_t kMostListed = 20;
  return with_book(context, call, [&context, call](const pool::LineBook&) {
    return at_moment(context, call, {}, [&context, call](const BookMoment& now) -> Result<> {
      Input in = query_of(*call);
      const Result<Accounts> accounts = read_accounts(context, in);
      const auto book = engine_of(context).lending().loans();
      PLEDGER_TRY(accounts);
      PLEDGER_TRY(book);
      const auto turns = (*book)->owing_only_charges(accounts->keys(), kMostListed + 1);
      PLEDGER_TRY(turns);
      json loans = json::array();
      for (const pool::LoanTurn& turn : *turns | std::views::take(kMostListed)) {
        const Result<json> loan = whole_loan_json(context, turn.id(), now);
        PLEDGER_TRY(loan);
        loans.push_back(*loan);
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
          with_query({"GET", "/v1/loans/{id}", Role::view, show_loan}),
          with_query({"GET", "/v1/unpaid-charges", Role::view, list_unpaid_charges}),
          {"GET", "/v1/loan-policy", AnyClerk{}, show_loan_policy},
          {"PUT", "/v1/loan-policy", Role::administer, set_loan_policy}};
}

}  // namespace pledger::service
