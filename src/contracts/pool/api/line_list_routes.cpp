// A party's lines, as lender and as borrower, now or at a past time.
#include <absl/strings/ascii.h>

#include "contracts/pool/api/book_reading.h"
#include "contracts/pool/api/csv_reply.h"
#include "contracts/pool/api/line_views.h"
#include "contracts/pool/api/plugin.h"

namespace pledger::service {
namespace {

using nlohmann::json;
using pool::CreditLine;

// What `only` keeps if it is above zero, and `order` puts first where it is largest.
using LineMeasure = int64_t (*)(const CreditLine&);

Result<LineMeasure> measure_named(const std::string& name) {
  static const std::map<std::string, LineMeasure> kMeasures{
      {"limit", [](const CreditLine& line) { return line.limit.cents; }},
      {"exposure", [](const CreditLine& line) { return line.exposure().cents; }},
      {"awaiting", [](const CreditLine& line) { return line.awaiting.cents; }},
      {"cut", [](const CreditLine& line) { return line.cut.cents; }},
      {"written_off", [](const CreditLine& line) { return line.written_off.cents; }},
      {"reversing", [](const CreditLine& line) { return line.reversing.cents; }},
      {"stopped", [](const CreditLine& line) { return int64_t{line.is_stopped}; }}};
  if (const auto found = kMeasures.find(name); found != kMeasures.end()) return found->second;
  return fail("bad_request",
              "it is limit, exposure, awaiting, cut, written_off, reversing or stopped");
}

std::string in_any_case(const std::string& text) {
  if (std::ranges::all_of(text, absl::ascii_isgraph)) return absl::AsciiStrToUpper(text);
  return notes::normalise_ref(text).value_or(text);
}

// All but the first two choose among the lines that the party lends.
struct LineQuery {
  std::optional<uint64_t> until_ms;
  bool is_csv = false;
  std::string search;
  LineMeasure only = nullptr;
  LineMeasure order = nullptr;
  std::optional<size_t> limit;
  size_t offset = 0;
};

struct ListedLine {
  pool::LineId id;
  pool::Account account;
  CreditLine line;
};
using ListedLines = std::vector<ListedLine>;

Result<LineQuery> read_line_query(Input in) {
  LineQuery query{.until_ms = in.time_ms("until"),
                  .search = in_any_case(std::string(
                      absl::StripAsciiWhitespace(in.optional_text("search").value_or("")))),
                  .limit = in.number("limit", 0, notes::kMaxMembers),
                  .offset = in.number("offset", 0, notes::kMaxMembers).value_or(0)};
  if (in.has("only")) query.only = in.parsed("only", measure_named);
  if (in.has("order")) query.order = in.parsed("order", measure_named);
  PLEDGER_TRY(wants_csv(in).map([&](bool is_csv) { query.is_csv = is_csv; }));
  return in.check().map([&] { return query; });
}

json lines_json(const ListedLines& lines, const LineQuery& query, const BookMoment& moment) {
  const auto view_of = [&](const ListedLine& one) {
    json view = line_json(one.line, one.account.is_lent, moment.viewpoint().last_ms());
    view["member"] = moment.name_of(one.account.other);
    return view;
  };
  json view = moment.heading;
  view.update({{"lines", json::array()}, {"borrowed", json::array()}});
  LineAmounts totals;
  std::vector<std::tuple<int64_t, std::string_view, const ListedLine*>> chosen;
  for (const ListedLine& one : lines) {
    if (!one.account.is_lent) {
      view["borrowed"].push_back(view_of(one));
      continue;
    }
    totals += LineAmounts(one.line, moment.viewpoint().last_ms());
    const std::string& name = moment.name_of(one.account.other);
    if (query.only != nullptr && query.only(one.line) <= 0) continue;
    if (!query.search.empty() && in_any_case(name).find(query.search) == std::string::npos)
      continue;
    chosen.emplace_back(query.order != nullptr ? -query.order(one.line) : 0, name, &one);
  }
  if (query.limit || query.order != nullptr) std::ranges::sort(chosen);
  const size_t end = std::min(chosen.size(), query.offset + query.limit.value_or(chosen.size()));
  for (size_t index = query.offset; index < end; ++index) {
    view["lines"].push_back(view_of(*std::get<const ListedLine*>(chosen[index])));
  }
  view["totals"] = totals.view(/*is_lent=*/true);
  if (query.limit) view["count"] = chosen.size();
  return view;
}

void send_lines(const Call::Ptr& call, const LineQuery& query, json view) {
  if (!query.is_csv) return call->reply(view);
  CsvReply csv(call, "lines.csv",
               {{"side", "/side"},
                {"member", "/member", true},
                {"limit", "/limit"},
                {"paid out", "/paid_out"},
                {"awaiting", "/awaiting"},
                {"cut", "/cut"},
                {"available", "/available"},
                {"written off", "/written_off"},
                {"exposure", "/exposure"},
                {"stopped", "/stopped"},
                {"opening limit", "/opening_limit"},
                {"set off", "/set_off"}});
  const auto add = [&](const char* side, json& row) {
    row["side"] = side;
    csv.add(row);
  };
  for (json& line : view["lines"]) add("lent", line);
  if (!view["lines"].empty()) add("total lent", view["totals"]);
  for (json& line : view["borrowed"]) add("borrowed", line);
  csv.finish();
}

// A line stood as its last posting left it.
Result<> add_line_at(const BookMoment& moment, wallet::Storage& storage, const ListedLine& now,
                     ListedLines& then) {
  using pool::Postings;
  const wallet::KeyRange earlier{prefix_of(now.account), Postings::key(now.account, {moment.end}),
                                 true};
  const auto last =
      storage.range(Postings::kTable, earlier, 1).and_then(wallet::values_in<pool::Posting>);
  PLEDGER_TRY(last);
  if (!last->empty()) {
    then.push_back({now.id, now.account, last->front().after});
  } else if (moment.end > 0 && now.line.opening > notes::Amount{}) {
    then.push_back({now.id, now.account, as_opened(now.line)});
  }
  return {};
}

ReadingStep list_lines_at(const Call::Ptr& call, const LineQuery& query, const BookMoment& moment,
                          ListedLines lines) {
  return
      [=, lines = std::move(lines), log = pool::LineLog::Reader(moment.end), then = ListedLines(),
       next = size_t{0}](wallet::Storage& storage) mutable -> Result<bool> {
        if (next == 0) {
          if (auto goes_on = log.read_some(storage); !goes_on || *goes_on) return goes_on;
        }
        for (size_t looks = 0; next < lines.size() && looks < Slicer::kRows; ++next) {
          if (const CreditLine* logged = log.find(lines[next].id)) {
            then.push_back({lines[next].id, lines[next].account, *logged});
          } else if (!log.has_every_line()) {
            ++looks;
            PLEDGER_TRY(add_line_at(moment, storage, lines[next], then));
          }
        }
        if (next == lines.size()) send_lines(call, query, lines_json(then, query, moment));
        return next < lines.size();
      };
}

ListedLines lines_in(const pool::LineBook& book) {
  ListedLines lines;
  lines.reserve(book.lines().size());
  for (const auto& [id, line] : book.lines()) lines.push_back({id, book.account_of(id), line});
  return lines;
}

Result<> show_lines(Context& context, const Call::Ptr& call) {
  const Result<LineQuery> query = read_line_query(query_of(*call));
  PLEDGER_TRY(query);
  return with_book(context, call, [=, &context](const pool::LineBook& book) -> Result<> {
    const pool::Lending& lending = engine_of(context).lending();
    if (query->until_ms) {
      PLEDGER_TRY(lending.loans());
      return at_moment(context, call, query->until_ms, [=, &context, &book](const auto& moment) {
        return keep_reading(context, call, list_lines_at(call, *query, moment, lines_in(book)));
      });
    }
    const BookMoment now{.head = context.wallet.follower().head(),
                         .unix_time_ms = lending.now_ms()};
    context.setup.workers.run(
        [=, lines = lines_in(book)] { send_lines(call, *query, lines_json(lines, *query, now)); });
    return {};
  });
}

}  // namespace

Routes line_list_routes() { return {with_query({"GET", "/v1/lines", Role::view, show_lines})}; }

}  // namespace pledger::service
