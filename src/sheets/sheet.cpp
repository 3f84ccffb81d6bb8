#include "sheets/sheet.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <nlohmann/json.hpp>

#include "sheets/csv.h"
#include "sheets/doubt.h"
#include "sheets/rows.h"
#include "sheets/strays.h"
#include "sheets/text.h"
#include "sheets/xlsx/workbook.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMaxListedHeadings = 100;
constexpr size_t kMaxListedHeadingBytes = 200;

// The part of a file that holds its requests.
struct Table {
  Records records;
  Layout layout;
  char separator = 0;
  std::string encoding;
  std::string name;
};

Result<Table> find_in_text(ByteView file, const ReadOptions& options) {
  auto decoded = decode_text(file, options.encoding);
  PLEDGER_TRY(decoded);
  const auto text = std::make_shared<const Text>(std::move(*decoded));
  Table best;
  for (const char separator : kSeparators) {
    const Records records = [text, separator](const TakeRecord& take) {
      read_records(text->utf8, separator, take);
      return Result<>();
    };
    Layout layout = find_layout(records, options).value();
    if (layout.is_likelier_than(best.layout)) {
      best = {records, std::move(layout), separator, text->encoding};
    }
    if (best.layout.is_complete()) break;
  }
  return best;
}

// A sheet whose headings are missing or not known must not lose to another in silence.
Result<> check_no_other_has_requests(const std::vector<Table>& tables, const Table& read) {
  if (tables.size() == 1) return {};
  const auto others = OtherSheets::beside(read.records, read.layout);
  PLEDGER_TRY(others);
  const Table* with_requests = nullptr;
  for (const Table& table : tables) {
    const Result<bool> has_requests = others->may_hold_requests(table.records, table.layout);
    PLEDGER_TRY(has_requests);
    if (*has_requests && with_requests != nullptr) {
      return fail(
          "sheet_unclear",
          fmt::format("both the sheets {} and {} have requests: state which to read",
                      sheets::in_quotes(with_requests->name), sheets::in_quotes(table.name)));
    }
    if (*has_requests) with_requests = &table;
  }
  return {};
}

Result<Table> find_in_workbook(ByteView file, const ReadOptions& options) {
  const auto tabs = xlsx::open_workbook(file);
  PLEDGER_TRY(tabs);
  std::vector<Table> tables;
  size_t best = 0;
  for (const auto& [name, records] : *tabs) {
    if (!options.sheet.empty() && fold(name) != fold(options.sheet)) continue;
    auto layout = find_layout(records, options);
    PLEDGER_TRY(layout);
    tables.push_back({.records = records, .layout = std::move(*layout), .name = name});
    if (tables.back().layout.is_likelier_than(tables[best].layout)) best = tables.size() - 1;
  }
  if (tables.empty()) {
    return fail("sheet_unclear",
                "the workbook has no visible sheet named " + sheets::in_quotes(options.sheet));
  }
  PLEDGER_TRY(check_no_other_has_requests(tables, tables[best]));
  return tables[best];
}

// A spreadsheet that saves it again may change its quotes and separators.
bool starts_as_a_result(ByteView file) {
  static const RE2 kHeadings(
      R"(^\x{FEFF}?"?row\W+operation\W+reference\W+counterparty\W+amount\W+status\W)");
  constexpr size_t kLookedAtBytes = 100;
  return RE2::PartialMatch(as_text(file).substr(0, kLookedAtBytes), kHeadings);
}

Result<Table> find_table(ByteView file, const ReadOptions& options) {
  PLEDGER_TRY(check_size(file.size(), starts_as_a_result(file)));
  if (file.empty()) return fail("no_rows", "the file is empty");
  if (as_text(file).starts_with("\xD0\xCF\x11\xE0")) {
    return fail("unreadable_workbook",
                "this workbook is in the old .xls format or has a password: save it as a plain "
                ".xlsx, or as CSV UTF-8");
  }
  return as_text(file).starts_with("PK\x03\x04") ? find_in_workbook(file, options)
                                                 : find_in_text(file, options);
}

std::vector<std::string> list_headings(const Layout& layout, bool only_ignored) {
  std::vector<std::string> listed;
  for (size_t column = 0; column < layout.keys.size(); ++column) {
    const std::string& heading = layout.headings[column];
    if (listed.size() == kMaxListedHeadings) break;
    if (is_blank(heading) || (only_ignored && !layout.ignores(column))) continue;
    listed.push_back(heading.size() <= kMaxListedHeadingBytes ? heading
                                                              : sheets::in_quotes(heading));
  }
  return listed;
}

tl::expected<Sheet, ReadError> read_table(ByteView file, const Table& table,
                                          const ReadOptions& options) {
  const auto failed = [](Error error) { return tl::unexpected(ReadError{std::move(error)}); };
  const Layout& layout = table.layout;
  if (const Result<> found = check(layout); !found) return failed(found.error());
  auto found = read_lines(table.records, layout, options, table.separator, kMaxRows);
  if (!found) return failed(found.error());
  std::vector<Line>& lines = found->lines;
  if (lines.empty()) return failed({"no_rows", "there are no rows under the headings"});
  const Error too_long{"too_large", fmt::format("the file has over {} rows: split it", kMaxRows)};
  if (lines.size() > kMaxRows) return failed(too_long);
  if (const std::string objection = objection_to_note(table.name); !objection.empty()) {
    lines.insert(
        lines.begin(),
        {.number = 1, .flaw = "the sheet's name " + objection, .flaw_spoils_others = true});
  }
  auto sheet = read_rows(lines, layout.mapping, options);
  if (sheet && sheet->rows.size() > kMaxRows) {
    return failed({too_long.code, too_long.message + ". A draw-and-pay counts as two"});
  }
  if (const Result<> alone =
          found->question ? fail(*found->question) : check_amount_has_no_rival(layout);
      !alone) {
    // What is wrong with the likelier column's rows helps the clerk to choose.
    if (sheet) return failed(alone.error());
    sheet.error().error = alone.error();
    sheet.error().may_leave_out = false;
  }
  if (!sheet) return sheet;
  const bool is_guessed =
      options.encoding.empty() && !table.encoding.empty() && !as_text(file).starts_with("\uFEFF");
  if (is_guessed) sheet->ref_to_check = ref_in_doubt(lines, table.encoding);
  // The clerk will state the encoding for such a reference, and then nothing is a guess.
  if (is_guessed && !table.encoding.starts_with("UTF") && !sheet->ref_to_check) {
    const Result<> plain =
        check_no_words_are_hidden(file, table.separator, layout.heading_row, lines, options);
    if (!plain) return failed(plain.error());
  }
  sheet->encoding = table.encoding;
  sheet->name = table.name;
  sheet->layout = {layout.keys, layout.mapping};
  sheet->remembered = layout.remembered;
  sheet->notes = found->notes;
  sheet->ignored_columns = list_headings(layout, true);
  return sheet;
}

std::string plural_of(pool::Operation operation) {
  constexpr std::array<const char*, size_t(last_value(pool::Operation{})) + 1> kPlurals{
      "draws",   "repayments",        "grants", "releases",    "payments", "acceptances",
      "returns", "returned_releases", "stops",  "resumptions", "cuts",     "write_offs"};
  return kPlurals.at(size_t(operation));
}

}  // namespace

void add_to(std::vector<Sum>& sums, const pool::LedgerRequest& request) {
  const auto found = std::ranges::find(sums, request.operation, &Sum::operation);
  Sum& sum = found != sums.end() ? *found : sums.emplace_back(Sum{request.operation});
  ++sum.count;
  sum.total += request.amount;
}

Result<> check_size(size_t file_bytes, bool may_be_result) {
  if (file_bytes <= (may_be_result ? kMaxResultBytes : kMaxFileBytes)) return {};
  return fail("too_large", fmt::format("the file is over {} MiB: split it", kMaxFileBytes >> 20));
}

tl::expected<Sheet, ReadError> read_sheet(ByteView file, const ReadOptions& options) {
  const Result<Table> table = find_table(file, options);
  if (!table) return tl::unexpected(ReadError{table.error()});
  auto sheet = read_table(file, *table, options);
  if (!sheet) sheet.error().headings = list_headings(table->layout, false);
  return sheet;
}

tl::expected<Sheet, ReadError> settle(Sheet sheet, std::vector<BadRow> bad_rows,
                                      const ReadOptions& options) {
  if (bad_rows.empty()) return sheet;
  std::vector<BadRow> all;
  std::ranges::merge(sheet.left_out, bad_rows, std::back_inserter(all), {}, &BadRow::number,
                     &BadRow::number);
  std::erase_if(sheet.rows, [&](const Row& row) {
    return std::ranges::binary_search(all, row.number, {}, &BadRow::number);
  });
  const bool may_leave_out = !sheet.rows.empty() && all.size() <= kMaxListedBadRows &&
                             std::ranges::none_of(all, &BadRow::spoils_others);
  if (!may_leave_out || !options.leaves_out_bad_rows) {
    Error error{"bad_rows", fmt::format("{} {} be read, so nothing is entered", all.size(),
                                        all.size() == 1 ? "row cannot" : "rows cannot")};
    return tl::unexpected(ReadError{std::move(error), std::move(all), {}, may_leave_out});
  }
  sheet.left_out = std::move(all);
  sheet.sums.clear();
  for (const Row& row : sheet.rows) add_to(sheet.sums, row.request);
  return sheet;
}

Result<> check_encoding_is_sure(const Sheet& sheet) {
  if (!sheet.ref_to_check) return {};
  return fail("encoding_unclear",
              fmt::format("the encoding {0} is only a guess, and the reference {1} depends on it: "
                          "state {0} if that reference is right, or else the file's true encoding",
                          sheet.encoding, sheets::in_quotes(*sheet.ref_to_check)));
}

nlohmann::json totals_json(const std::vector<Sum>& sums) {
  nlohmann::json totals;
  const auto add = [&](const Sum& sum) {
    totals[plural_of(sum.operation)] = {{"count", sum.count}, {"total", to_string(sum.total)}};
  };
  add({pool::Operation::draw});
  add({pool::Operation::repay});
  std::ranges::for_each(sums, add);
  return totals;
}

nlohmann::json bad_rows_json(std::span<const BadRow> rows) {
  nlohmann::json listed = nlohmann::json::array();
  for (const BadRow& row : rows) listed.push_back({{"row", row.number}, {"problem", row.problem}});
  return listed;
}

nlohmann::json preview_json(const Sheet& sheet) {
  const auto or_null = [](const std::string& text) {
    return text.empty() ? nlohmann::json() : nlohmann::json(text);
  };
  nlohmann::json view = totals_json(sheet.sums);
  view.update({{"rows", sheet.rows.size()},
               {"encoding", sheet.encoding.empty() ? "xlsx" : sheet.encoding},
               {"sheet", or_null(sheet.name)},
               {"ref_to_check", or_null(sheet.ref_to_check.value_or(""))},
               {"decimal", name_of(sheet.number_format)},
               {"ignored_columns", sheet.ignored_columns},
               {"skipped_rows", sheet.notes},
               {"left_out", bad_rows_json(sheet.left_out)},
               {"remembered", nullptr}});
  for (const MappingOption& option : kMappingOptions) {
    const std::string& value = sheet.remembered.*option.value;
    if (!value.empty()) view["remembered"][option.name] = value;
  }
  return view;
}

nlohmann::json read_error_json(const ReadError& error, size_t most_rows) {
  const std::span<const BadRow> rows = error.bad_rows;
  return {{"rows", bad_rows_json(rows.first(std::min(rows.size(), most_rows)))},
          {"bad_rows", rows.size()},
          {"may_leave_out", error.may_leave_out},
          {"lookalikes", list_rows(error.lookalikes)},
          {"headings", error.headings}};
}

}  // namespace pledger::sheets
