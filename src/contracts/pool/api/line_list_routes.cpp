// A party's lines, as lender and as borrower, now or at a past time.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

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
      {"credit", [](const CreditLine& line) { return line.credit.value.cents; }},
      {"stopped", [](const CreditLine& line) { return int64_t{line.is_stopped}; }}};
  if (const auto found = kMeasures.find(name); found != kMeasures.end()) return found->second;
  return fail("bad_request",
              "it is limit, exposure, awaiting, cut, written_off, reversing, credit or stopped");
}

Result<LineMeasure> order_named(const std::string& name) {
  if (name == "name") return [](const CreditLine&) { return int64_t{0}; };
  return measure_named(name);
}

// A line's place in a list can change, so every page has the order that the first one had.
struct LineCursor {
  ledger::Position ordered_at = 0;  // The lines stood so just before it.
  size_t offset = 0;
};

Result<LineCursor> parse_line_cursor(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('.', 1));
  LineCursor cursor;
  if (absl::SimpleAtoi(parts.first, &cursor.ordered_at) &&
      absl::SimpleAtoi(parts.second, &cursor.offset) && cursor.offset <= notes::kMaxMembers) {
    return cursor;
  }
  return fail("bad_request", "it is the last page's `next_after`");
}

std::string in_any_case(const std::string& text) {
  if (std::ranges::all_of(text, absl::ascii_isgraph)) return absl::AsciiStrToUpper(text);
  return notes::normalise_ref(text).value_or(text);
}

// All but the first two choose among the lines that the party lends.
struct LineQuery {
  ReportEnd end;
  bool is_csv = false;
  std::string search;
  LineMeasure only = nullptr;
  LineMeasure order = nullptr;
  std::optional<size_t> limit;
  size_t offset = 0;
  std::optional<ledger::Position> ordered_at;

  bool passes(const CreditLine& line) const { return only == nullptr || only(line) > 0; }
};

struct ListedLine {
  pool::LineId id;
  pool::Account account;
  CreditLine line;
};
using ListedLines = std::vector<ListedLine>;

Result<LineQuery> read_line_query(Input in) {
  LineQuery query{.end = read_report_end(in),
                  .search = in_any_case(std::string(
                      absl::StripAsciiWhitespace(in.optional_text("search").value_or("")))),
                  .limit = in.number("limit", 0, notes::kMaxMembers),
                  .offset = in.number("offset", 0, notes::kMaxMembers).value_or(0)};
  if (in.has("only")) query.only = in.parsed("only", measure_named);
  if (in.has("order")) query.order = in.parsed("order", order_named);
  if (in.has("after")) {
    const LineCursor after = in.parsed("after", parse_line_cursor);
    query.ordered_at = after.ordered_at;
    query.offset += after.offset;
  }
  PLEDGER_TRY(wants_csv(in).map([&](bool is_csv) { query.is_csv = is_csv; }));
  return in.check().map([&] { return query; });
}

// The lent lines that the query chooses, in its order.
std::vector<pool::LineId> choose(const ListedLines& lines, const LineQuery& query,
                                 const BookMoment& moment) {
  std::vector<std::tuple<int64_t, std::string_view, pool::LineId>> chosen;
  for (const ListedLine& one : lines) {
    if (!one.account.is_lent || !query.passes(one.line)) continue;
    const std::string& name = moment.name_of(one.account.other);
    if (!query.search.empty() && in_any_case(name).find(query.search) == std::string::npos)
      continue;
    chosen.emplace_back(query.order != nullptr ? -query.order(one.line) : 0, name, one.id);
  }
  if (query.limit || query.order != nullptr) std::ranges::sort(chosen);
  const auto ids = chosen | std::views::elements<2>;
  return {ids.begin(), ids.end()};
}

// `ordering` are the lines as they stood for the first page. Both are sorted by their ids.
json lines_json(const ListedLines& lines, const ListedLines& ordering, const LineQuery& query,
                const BookMoment& moment) {
  const uint64_t time_ms = moment.viewpoint().last_ms();
  const auto view_of = [&](const ListedLine& one) {
    json view = line_json(one.line, one.account.is_lent, time_ms);
    view["member"] = moment.name_of(one.account.other);
    return view;
  };
  json view = moment.heading;
  view.update({{"lines", json::array()}, {"borrowed", json::array()}});
  LineAmounts totals;
  for (const ListedLine& one : lines) {
    if (one.account.is_lent) totals += LineAmounts(one.line, time_ms);
    if (!one.account.is_lent) view["borrowed"].push_back(view_of(one));
  }
  view["totals"] = totals.view(/*is_lent=*/true);
  const std::vector<pool::LineId> chosen = choose(ordering, query, moment);
  const size_t end = std::min(chosen.size(), query.offset + query.limit.value_or(chosen.size()));
  for (size_t index = query.offset; index < end; ++index) {
    const auto one = std::ranges::lower_bound(lines, chosen[index], {}, &ListedLine::id);
    if (one != lines.end() && one->id == chosen[index] && query.passes(one->line))
      view["lines"].push_back(view_of(*one));
  }
  if (!query.limit) return view;
  view["count"] = chosen.size();
  const ledger::Position ordered_at = query.ordered_at.value_or(moment.end);
  view["next_after"] = end < chosen.size() ? json(fmt::format("{}.{}", ordered_at, end)) : json();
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
                {"set off", "/set_off"},
                {"reversing", "/reversing"},
                {"expired", "/expired"},
                {"rate", "/terms/rate"},
                {"basis", "/terms/basis"},
                {"late margin", "/terms/late_margin"},
                {"fee", "/terms/fee"},
                {"tenor", "/terms/tenor"},
                {"expiry", "/terms/expiry"},
                {"credit", "/credit"}});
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
Result<> add_line_at(ledger::Position end, wallet::Storage& storage, const ListedLine& now,
                     ListedLines& then) {
  using pool::Postings;
  const wallet::KeyRange earlier{prefix_of(now.account), Postings::key(now.account, {end}), true};
  const auto last =
      storage.range(Postings::kTable, earlier, 1).and_then(wallet::values_in<pool::Posting>);
  PLEDGER_TRY(last);
  if (!last->empty()) {
    then.push_back({now.id, now.account, last->front().after});
  } else if (end > 0 && now.line.opening > notes::Amount{}) {
    then.push_back({now.id, now.account, as_opened(now.line)});
  }
  return {};
}

// Reads how some lines stood just before a position.
class PastLines {
 public:
  PastLines(ledger::Position end, ListedLines now) : end_(end), now_(std::move(now)), log_(end) {}

  // It says whether there is more to read.
  Result<bool> read_some(wallet::Storage& storage) {
    if (next_ == 0) {
      if (auto goes_on = log_.read_some(storage); !goes_on || *goes_on) return goes_on;
    }
    for (size_t looks = 0; next_ < now_.size() && looks < Slicer::kRows; ++next_) {
      if (const CreditLine* logged = log_.find(now_[next_].id)) {
        then_.push_back({now_[next_].id, now_[next_].account, *logged});
      } else if (!log_.has_every_line()) {
        ++looks;
        PLEDGER_TRY(add_line_at(end_, storage, now_[next_], then_));
      }
    }
    return next_ < now_.size();
  }
  const ListedLines& now() const { return now_; }
  const ListedLines& then() const { return then_; }

 private:
  ledger::Position end_;
  ListedLines now_;
  pool::LineLog::Reader log_;
  ListedLines then_;
  size_t next_ = 0;
};

// The pages of a past moment all have its own order.
Result<> list_lines(Context& context, const Call::Ptr& call, const LineQuery& query,
                    const BookMoment& moment, ListedLines lines) {
  const bool is_past = moment.kind == BookMoment::past;
  if (!is_past && query.ordered_at.value_or(moment.end) >= moment.end) {
    context.setup.workers.run([=, lines = std::move(lines)] {
      send_lines(call, query, lines_json(lines, lines, query, moment));
    });
    return {};
  }
  PastLines past(is_past ? moment.end : *query.ordered_at, std::move(lines));
  return keep_reading(context, call, [=, past = std::move(past)](wallet::Storage& storage) mutable {
    const Result<bool> goes_on = past.read_some(storage);
    const ListedLines& shown = is_past ? past.then() : past.now();
    if (goes_on && !*goes_on)
      send_lines(call, query, lines_json(shown, past.then(), query, moment));
    return goes_on;
  });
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
    const auto list = [=, &context, &book](const BookMoment& moment) {
      return list_lines(context, call, *query, moment, lines_in(book));
    };
    if (query->end.time_ms) PLEDGER_TRY(lending.loans());
    // A page says where in the ledger its order is from, so it waits for the end of a seal.
    if (query->end.time_ms || query->limit) return at_moment(context, call, query->end, list);
    const wallet::SharedSeal& head = context.wallet.follower().head();
    return list({.head = head, .end = head->header.end, .unix_time_ms = lending.now_ms()});
  });
}

}  // namespace

Routes line_list_routes() { return {with_query({"GET", "/v1/lines", Role::view, show_lines})}; }

}  // namespace pledger::service
