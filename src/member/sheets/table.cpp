#include "sheets/table.h"

#include <fmt/format.h>

#include "sheets/csv.h"
#include "sheets/guess.h"
#include "sheets/repeats.h"
#include "sheets/strays.h"
#include "sheets/text.h"
#include "sheets/totals.h"
#include "sheets/values.h"
#include "sheets/xlsx/workbook.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMaxListedHeadings = 100;
constexpr size_t kMaxListedHeadingBytes = 200;

// The one to read is the first.
using Grids = std::vector<Grid>;

Result<Grids> find_in_text(ByteView file, const Form& form, const ReadOptions& options) {
  auto decoded = decode_text(file, options.encoding);
  PLEDGER_TRY(decoded);
  const auto text = std::make_shared<const Text>(std::move(*decoded));
  Grid best;
  for (const char separator : kSeparators) {
    const Records records = [text, separator](const TakeRecord& take) {
      read_records(text->utf8, separator, take);
      return Result<>();
    };
    Layout layout = find_layout(records, form, options).value();
    if (!best.records || layout.is_likelier_than(best.layout)) {
      best = {records, std::move(layout), separator, text->encoding};
    }
    if (best.layout.is_complete()) break;
  }
  return Grids{best};
}

// A summary has "draw" or "March 2027" where a request has its reference. A number may be anything,
// so it is a reference only where those of the sheet that is read stand.
bool could_be_a_request(const Record& record, const Layout& own, const Layout& read) {
  const auto numbers = std::ranges::count_if(record.cells, is_a_number);
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const std::string_view cell = record.cell(column).substr(0, kMaxReadCellBytes);
    const bool is_number = is_a_number(cell);
    if (numbers <= int{is_number} || is_blank(cell)) continue;
    if (column == own.reference ||
        ((!is_number || column == read.reference) && !figures_in(cell).empty())) {
      return true;
    }
  }
  return Strays(own).is_a_request(record);
}

// A sheet whose headings are missing or not known must not lose to another in silence.
Result<> doubt_other_sheet(const Grid& other, const Grid& read, Doubts& doubts) {
  constexpr size_t kMaxRowsLookedAt = 1'000;
  if (other.layout.is_complete() || other.layout.keys == read.layout.keys) {
    return fail("sheet_unclear",
                fmt::format("both the sheets {} and {} have requests: state which to read",
                            in_quotes(read.name), in_quotes(other.name)));
  }
  return other.records([&, rows = size_t{0}](const Record& record) mutable {
    if (!could_be_a_request(record, other.layout, read.layout)) return ++rows < kMaxRowsLookedAt;
    doubts.raise(topic_of("sheet", other.layout.key_of(0), other.name), [&] {
      return Doubt{.fact = fmt::format("The sheet {} is read, but {} may have requests too",
                                       in_quotes(read.name), in_quotes(other.name)),
                   .question = "Is that one to be skipped? If not, state which sheet to read.",
                   .choices = {kSkip},
                   .is_of_file = true};
    });
    return false;
  });
}

Result<Grids> find_in_workbook(ByteView file, const Form& form, const ReadOptions& options) {
  const auto tabs = xlsx::open_workbook(file);
  PLEDGER_TRY(tabs);
  Grids grids;
  size_t best = 0;
  for (const auto& [name, records] : *tabs) {
    if (!options.sheet.empty() && fold(name) != fold(options.sheet)) continue;
    auto layout = find_layout(records, form, options);
    PLEDGER_TRY(layout);
    grids.push_back({.records = records, .layout = std::move(*layout), .name = name});
    if (grids.back().layout.is_likelier_than(grids[best].layout)) best = grids.size() - 1;
  }
  if (grids.empty()) {
    return fail("sheet_unclear",
                "the workbook has no visible sheet named " + in_quotes(options.sheet));
  }
  std::swap(grids[0], grids[best]);
  return grids;
}

Result<Grids> find_grids(ByteView file, const Form& form, const ReadOptions& options) {
  if (file.empty()) return fail("no_rows", "the file is empty");
  if (as_text(file).starts_with("\xD0\xCF\x11\xE0")) {
    return fail("unreadable_workbook",
                "this workbook is in the old .xls format or has a password: save it as a plain "
                ".xlsx, or as CSV UTF-8");
  }
  return as_text(file).starts_with("PK\x03\x04") ? find_in_workbook(file, form, options)
                                                 : find_in_text(file, form, options);
}

std::set<size_t> columns_read(const Layout& layout, const std::vector<Line>& lines) {
  std::set<size_t> columns;
  for (const std::optional<size_t> place : layout.places) {
    if (place) columns.insert(*place);
  }
  for (const Line& line : lines) {
    for (const DetailCell& cell : line.details) columns.insert(cell.column);
  }
  return columns;
}

std::vector<std::string> list_headings(const Layout& layout, const std::set<size_t>& but = {}) {
  std::vector<std::string> listed;
  for (size_t column = 0; column < layout.keys.size(); ++column) {
    const std::string& heading = layout.headings[column];
    if (listed.size() == kMaxListedHeadings) break;
    if (is_blank(heading) || but.contains(column)) continue;
    listed.push_back(heading.size() <= kMaxListedHeadingBytes ? heading : in_quotes(heading));
  }
  return listed;
}

std::optional<DoubtId> ask_to_keep_operation(const Layout& layout, Doubts& doubts) {
  const Verb* verb = Words(*layout.form, layout.mapping).find(layout.stated_operation);
  if (verb == nullptr || !verb->is_routine) return std::nullopt;
  return doubts.raise(topic_of("lasting", "", verb->name), [&] {
    return Doubt{.fact = "Every request is taken to be a " + verb->name,
                 .question = "Does that hold for later files with these headings too?",
                 .choices = {kYes, "no"},
                 .proposal = kYes,
                 .is_of_file = true,
                 .is_aside = true};
  });
}

// Settles every doubt, and leaves only the lines that are meant as requests.
Result<> account_for(const Grid& grid, bool is_guessed, const ReadOptions& options, Doubts& doubts,
                     Traits& traits, Units& units, DetailColumns& details, Table& table) {
  const Layout& layout = grid.layout;
  Reading& reading = table.reading;
  find_totals(table.lines, layout, options, doubts, reading.skipped);
  doubt_operations(table.lines, layout, is_guessed && layout.known.answers.empty(), doubts);
  doubt_repeats(table.lines, layout, doubts);
  traits.doubt_odd_lines(table.lines);
  details.doubt(table.lines);
  units.doubt_signs(table.lines);
  units.doubt_layout(table.lines);
  const std::optional<DoubtId> lasting = ask_to_keep_operation(layout, doubts);
  Profile& profile = reading.profile = layout.known;
  PLEDGER_TRY(doubts.settle(table.lines, options.confirmation, profile, table.questions));
  profile.headings = headings_of_profile(layout.keys);
  profile.mapping = layout.mapping;
  profile.operation = layout.stated_operation;
  if (lasting) profile.keeps_operation = doubts.answer_to(*lasting) == kYes;
  doubts.apply(table.lines, reading.skipped);
  if (table.lines.empty()) return fail("no_rows", "none of the file's rows is a request");
  return units.settle(table.lines, profile).map([&](Unit unit) {
    reading.unit = unit;
    reading.has_words_against_dollars = units.has_words_against_dollars();
    reading.date_orders = details.answered_date_orders();
    details.read(table.lines, unit);
  });
}

Result<> read_into(Table& table, ByteView file, const Form& form, const ReadOptions& options,
                   Rules& rules) {
  PLEDGER_TRY(check_size(file.size(), rules.is_a_result(file)));
  Result<Grids> grids = find_grids(file, form, options);
  PLEDGER_TRY(grids);
  Grid& grid = grids->front();
  Reading& reading = table.reading;
  reading = {.encoding = grid.encoding, .name = grid.name, .headings = list_headings(grid.layout)};
  Doubts doubts(file);
  const Result<bool> is_guessed =
      guess_columns(grid.records, options.heeded_profiles(), grid.layout, doubts);
  PLEDGER_TRY(is_guessed);
  reading.known = grid.layout.known;
  PLEDGER_TRY(check(grid.layout, rules.advice_on(grid.layout)));
  for (const Grid& other : std::span(*grids).subspan(1)) {
    PLEDGER_TRY(doubt_other_sheet(other, grid, doubts));
  }
  rules.begin(grid.layout);
  DetailColumns details(grid.layout, grid.separator, rules, doubts);
  PLEDGER_TRY(details.check());
  Traits traits(grid.layout, doubts);
  Units units(grid.layout, options, doubts);
  Result<Lines> found = read_lines(grid, options, rules, doubts, traits, units, details);
  PLEDGER_TRY(found);
  if (found->lines.empty()) return fail("no_rows", "there are no rows under the headings");
  if (found->lines.size() > kMaxRows) {
    return fail("too_large", fmt::format("the file has over {} rows: split it", kMaxRows));
  }
  table.lines = std::move(found->lines);
  reading.notes = found->notes;
  reading.skipped = std::move(found->skipped);
  // No answer would make such a file sound, so the clerk is spared the questions.
  if (std::ranges::none_of(table.lines, &Line::flaw_spoils_others)) {
    PLEDGER_TRY(account_for(grid, *is_guessed, options, doubts, traits, units, details, table));
  } else {
    // Rows whose meaning depends on an answer, or on their details, are then neither good nor bad.
    doubt_operations(table.lines, grid.layout, false, doubts);
    std::erase_if(table.lines, [](const Line& line) {
      return line.flaw.empty() && (!line.details.empty() || !line.doubts.empty());
    });
    for (Line& line : table.lines) line.details.clear();
  }
  reading.ignored_columns = list_headings(grid.layout, columns_read(grid.layout, table.lines));
  std::tie(reading.number_format, table.error) =
      read_rows(table.lines, grid.layout, reading.unit, options);
  if (options.encoding.empty() && !grid.encoding.empty() && !as_text(file).starts_with("\uFEFF")) {
    const auto line = std::ranges::find_if(table.lines, may_not_be_utf8, &Line::reference);
    if (line != table.lines.end()) reading.ref_to_check = line->reference;
  }
  return {};
}

}  // namespace

Table read_table(ByteView file, const Form& form, const ReadOptions& options, Rules& rules) {
  Table table;
  if (const Result<> read = read_into(table, file, form, options, rules); !read) {
    table.error = read.error();
    table.lines.clear();
  }
  return table;
}

Result<> check_size(size_t file_bytes, bool may_be_result) {
  if (file_bytes <= (may_be_result ? kMaxResultBytes : kMaxFileBytes)) return {};
  return fail("too_large", fmt::format("the file is over {} MiB: split it", kMaxFileBytes >> 20));
}

Result<> check_encoding_is_sure(const Reading& reading) {
  if (!reading.ref_to_check) return {};
  return fail("encoding_unclear",
              fmt::format("the reference {1} looks garbled when it is read as {0}: "
                          "state {0} if that reference is right, or else the file's true encoding",
                          reading.encoding, in_quotes(*reading.ref_to_check)));
}

}  // namespace pledger::sheets
