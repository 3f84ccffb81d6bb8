// What is overdue on each line, and what falls due in the coming weeks.
#include <fmt/format.h>

#include "contracts/pool/api/book_reading.h"
#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/plugin.h"
#include "contracts/pool/rules/details_json.h"
#include "contracts/pool/wallet/loans/ageing.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::Ageing;

struct AgeingQuery {
  std::optional<pool::Date> on;
  ReportEnd end;
  size_t most_lines = 0;
  bool is_csv = false;
  Accounts accounts{};
};

json tally_json(const Ageing::Tally& tally) {
  return {{"outstanding", to_string(tally.outstanding)}, {"count", tally.count}};
}

json ages_json(const Ageing::Line& line) {
  json view{{"outstanding", to_string(line.ages[0].outstanding + line.overdue)},
            {"overdue", to_string(line.overdue)}};
  for (size_t age = 0; age < pool::kAges.size(); ++age) {
    view["ages"][pool::kAges.at(age)] = tally_json(line.ages.at(age));
  }
  return view;
}

std::vector<Column> ageing_columns() {
  std::vector<Column> columns{{"member", "/member", true}, {"outstanding", "/outstanding"}};
  for (const std::string_view age : pool::kAges) {
    columns.push_back({fmt::format("{}{}", age, age == pool::kAges[0] ? "" : " days"),
                       fmt::format("/ages/{}/outstanding", age)});
  }
  return columns;
}

void send_ageing(const Call::Ptr& call, const AgeingQuery& query, const BookMoment& moment,
                 Ageing& ageing) {
  const auto worst_first = [](const Ageing::Line& line) {
    return std::tuple(-line.overdue, -line.ages[0].outstanding, line.member);
  };
  const auto shown = std::span(ageing.lines).first(std::min(query.most_lines, ageing.lines.size()));
  std::ranges::partial_sort(ageing.lines, ageing.lines.begin() + std::ssize(shown), {},
                            worst_first);
  const auto send = [&](auto&& list) {
    for (const Ageing::Line& line : shown) {
      json view = ages_json(line);
      view["member"] = moment.name_of(line.member);
      list.add(view);
    }
    list.finish();
  };
  if (query.is_csv) return send(CsvReply(call, "ageing.csv", ageing_columns()));

  json rest = moment.heading;
  rest.update({{"on", to_string(ageing.today)},
               {"totals", ages_json(ageing.total)},
               {"count", ageing.lines.size()}});
  for (int week = 0; week < Ageing::kWeeks; ++week) {
    json& view = rest["maturities"].emplace_back(tally_json(ageing.weeks.at(week)));
    view["due_from"] = to_string(week == 0 ? ageing.first_due : ageing.today + 7 * week);
    view["due_until"] = to_string(ageing.today + 7 * (week + 1));
  }
  send(JsonDownload(call, "lines", rest));
}

Ageing empty_ageing(const AgeingQuery& query, const BookMoment& moment) {
  return {moment.viewpoint(query.on).day_at({})};
}

Result<> age_spells(Context& context, const Call::Ptr& call, const AgeingQuery& query,
                    const BookMoment& moment, const pool::OpenLoans& open) {
  const auto ended = moment.ended_spells(open);
  PLEDGER_TRY(ended);
  const pool::Viewpoint viewpoint = moment.viewpoint(query.on);
  Ageing ageing = empty_ageing(query, moment);
  for (const auto& [account, loans] : open.of_lines(query.accounts.is_lent, query.accounts.other)) {
    for (const auto& [turn, brief] : loans) {
      if (moment.includes(brief))
        ageing.add(account.other, brief.outstanding, turn.due(), viewpoint.day_at(brief.offset));
    }
  }
  auto step = [=, ageing = std::move(ageing), rest = *ended](wallet::Storage& storage) mutable {
    const Result<bool> goes_on = rest.read_some(storage, [&](const pool::Spell& spell) {
      if (!query.accounts.has(spell.account)) return;
      ageing.add(spell.account.other, spell.outstanding, spell.turn.due(),
                 viewpoint.day_at(spell.offset));
    });
    if (goes_on && !*goes_on) send_ageing(call, query, moment, ageing);
    return goes_on;
  };
  return keep_reading(context, call, std::move(step));
}

// A day before the moment goes by value dates, and so takes a read of every loan.
ReadingStep age_loans(const Call::Ptr& call, const AgeingQuery& query, const BookMoment& moment) {
  return [=, ageing = empty_ageing(query, moment),
          rest = query.accounts.keys()](wallet::Storage& storage) mutable {
    const auto visit = [&](const pool::Loan& loan) {
      const auto now = standing_of(loan, moment.viewpoint(query.on));
      if (now && now->outstanding > notes::Amount{}) {
        ageing.add(loan.account.other, now->outstanding, now->due, now->day);
      }
      return true;
    };
    const auto goes_on = read_page<pool::Loan>(storage, pool::LoanBook::kTable, rest, visit);
    if (goes_on && !*goes_on) send_ageing(call, query, moment, ageing);
    return goes_on;
  };
}

Result<> show_ageing(Context& context, const Call::Ptr& call) {
  return with_book(context, call, [&context, call](const pool::LineBook&) -> Result<> {
    Input in = query_of(*call);
    AgeingQuery query{pool::date_in(in, "on"), read_report_end(in),
                      in.number("limit", 0, notes::kMaxMembers).value_or(notes::kMaxMembers)};
    PLEDGER_TRY(wants_csv(in).map([&](bool is_csv) { query.is_csv = is_csv; }));
    PLEDGER_TRY(read_accounts(context, in).map([&](Accounts read) { query.accounts = read; }));
    const auto book = engine_of(context).lending().loans();
    PLEDGER_TRY(book);
    return at_moment(context, call, query.end, [=, &context](const BookMoment& moment) {
      return moment.has_spells_for(query.on)
                 ? age_spells(context, call, query, moment, (*book)->open())
                 : keep_reading(context, call, age_loans(call, query, moment));
    });
  });
}

}  // namespace

Routes ageing_routes() { return {with_query({"GET", "/v1/ageing", Role::view, show_ageing})}; }

}  // namespace pledger::service
