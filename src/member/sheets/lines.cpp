#include "sheets/lines.h"

#include <absl/hash/hash.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <bit>

#include "sheets/moved_cells.h"
#include "sheets/notes.h"
#include "sheets/strays.h"
#include "sheets/text.h"
#include "sheets/values.h"

namespace pledger::sheets {
namespace {

constexpr std::string_view kMisquoted =
    "a quotation mark is out of place or never closed: put the cell in quotes, and double those "
    "inside it";
constexpr std::string_view kTooWide =
    "there are more cells than headings: put a cell that holds the separator in quotes";
constexpr std::string_view kMisfit =
    "its cells do not seem to be under their headings: give it one cell for each heading, and put "
    "a cell that holds the separator in quotes, or if they are in place, delete the unused columns "
    "before the amount";
constexpr std::string_view kHidden = "the row is hidden: show it, or delete it";
constexpr std::string_view kIsAbove =
    "it looks like a request, but stands above the headings: move it under them";
constexpr std::string_view kIsAside =
    "it looks like a request, but its values are not in their columns: give each a cell of its own";
constexpr std::string_view kOtherHeadings =
    "it looks like other headings, so the rows under it may have other columns: give each list a "
    "file of its own, or delete this row if the columns are the same";

std::string_view trimmed(std::string_view cell) {
  const size_t first = std::min(cell.find_first_not_of(' '), cell.size());
  return cell.substr(first, cell.find_last_not_of(' ') + 1 - first);
}

// As under the headings of a report that was made for a printer.
bool is_a_rule(const Record& record) {
  return std::ranges::all_of(
             record.cells,
             [](const std::string& cell) { return cell.find_first_not_of("-=_ ") == cell.npos; }) &&
         record.looks.empty() && !record.misquoted;
}

class LineReader {
 public:
  LineReader(const Grid& grid, Rules& rules, Doubts& doubts, Traits& traits, Units& units,
             DetailColumns& details)
      : layout_(grid.layout),
        separator_(grid.separator),
        rules_(rules),
        traits_(traits),
        details_(details),
        words_(*layout_.form, layout_.mapping),
        notes_(layout_, doubts, units, rules.own_name()),
        values_(layout_, doubts, traits, units),
        strays_(layout_),
        shifts_(layout_, separator_),
        misfits_(layout_) {
    std::ranges::transform(layout_.headings, std::back_inserter(folded_headings_), fold);
    for (const auto& [column, operation] : layout_.amounts) {
      // An amount that spills into the other column of amounts gives its row two of them.
      if (separator_ != ',' || layout_.holds_amounts(column + 1)) continue;
      splits_.emplace_back(layout_, column);
    }
    notes_.look_at_sheet(grid.name);
    details_.look_for_dates({.cells = {grid.name}});
  }

  void read(const Record& record) {
    if (is_a_rule(record)) return;
    details_.look_for_dates(record);
    if (record.row < layout_.heading_row) return read_note(record);
    if (record.row == layout_.heading_row) return read_headings(record);
    if (const std::string reason = rules_.reason_to_skip(record); !reason.empty()) {
      return found_.skipped[reason].push_back(record.row);
    }
    if (has_long_cell(record) || repeats_headings(record)) return;
    if (continues_row_above(record)) return read_note(record);
    Line line = line_of(record);
    // A misquoted cell may have swallowed other rows.
    line.flaw_spoils_others = line.flaw == kMisquoted;
    if (!line.flaw_spoils_others && !is_a_number(line.amount) &&
        words_.find(record.cell(layout_.operation)) == nullptr) {
      if (!continues_headings(record) && looks_like_headings(record, layout_)) {
        line.flaw = kOtherHeadings;
        line.flaw_spoils_others = true;
      } else if (line.flaw.empty() && is_a_note(record, line)) {
        if (!refuse_if_more_details(record)) read_note(record);
        return;
      } else if (needs_amounts() && figures_in(line.reference).empty()) {
        refuse_if_a_label(record, line);
      }
    }
    if (!layout_.stated_operation.empty()) line.operation = layout_.stated_operation;
    if (std::string flaw = flaw_in_look(record); !flaw.empty()) line.flaw = std::move(flaw);
    notes_.look_at_line(record, line);
    if (line.flaw.empty()) rules_.look_at(layout_, record, line);
    if (line.flaw.empty()) read_other_cells(record, line);
    for (SplitFinder& splits : splits_) splits.look_at(record);
    if (separator_ != 0) shifts_.look_at(record, line);
    if (separator_ != 0 && has_digit(line.amount)) misfits_.look_at(record);
    last_request_ = found_.lines.size();
    found_.lines.push_back(std::move(line));
  }

  size_t count() const { return found_.lines.size(); }

  Lines finish() && {
    std::vector<Line>& lines = found_.lines;
    // No answer may skip a row by a cell that belongs in another column.
    const auto has_moved = [&](size_t row, std::string_view flaw, bool is_surest) {
      Line& line = *std::ranges::lower_bound(lines, row, {}, &Line::number);
      if (line.flaw.empty() || (is_surest && !line.flaw_spoils_others)) line.flaw = flaw;
      line.doubts.clear();
      line.details.clear();
    };
    for (const size_t row : shifts_.shifted_rows()) has_moved(row, kTooWide, false);
    for (const size_t row : misfits_.misfit_rows()) has_moved(row, kMisfit, false);
    for (const SplitFinder& splits : splits_) {
      for (const size_t row : splits.split_rows()) has_moved(row, flaw_of_split("amount"), true);
    }
    notes_.finish();
    values_.finish(lines);
    // A file that was cut short must stay too long.
    if (lines.size() <= kMaxRows) rules_.join(lines);
    for (Line& line : lines) line.is_half_read |= !line.flaw.empty();  // No answer will reach it.
    return std::move(found_);
  }

 private:
  Line& refuse(const Record& record, std::string flaw) {
    return found_.lines.emplace_back(
        Line{.number = static_cast<uint32_t>(record.row), .flaw = std::move(flaw)});
  }

  bool has_long_cell(const Record& record) {
    for (size_t column = 0; column < record.cells.size(); ++column) {
      const std::string_view cell = trimmed(record.cells[column]);
      if (layout_.ignores(column) || cell.size() <= kMaxReadCellBytes) continue;
      refuse(record, fmt::format("{} in column {} is too long", in_quotes(cell),
                                 layout_.name_of(column)))
          .flaw_spoils_others = cell.find('\n') != cell.npos;  // It may have swallowed rows.
      return true;
    }
    return false;
  }

  // For a line with no amount and no known operation. A remark in another column does not make a
  // row a request, and the name of a group may stand where the references do.
  bool is_a_note(const Record& record, const Line& line) const {
    if (has_digit(line.amount) || !flaw_in_look(record).empty()) {
      return is_blank(line.reference) && is_blank(line.operation) && is_blank(line.amount);
    }
    if (is_blank(line.reference)) return is_blank(line.operation) || continues_headings(record);
    // As in "3 rows" and "Page 1 of 2".
    static const RE2 kCount(R"(\d+ \pL\p{Ll}{2,}|\pL{3,}(?::| \d\d? \p{Ll}+) \d+)");
    const size_t words = std::ranges::count_if(
        words_in(line.reference), [](const std::string& word) { return word.size() > 2; });
    return std::has_single_bit(line.filled) && is_blank(line.amount) &&
           (words > (has_digit(line.reference) ? 1 : 0) ||
            RE2::FullMatch(line.reference, kCount)) &&
           needs_amounts();
  }

  // A grouped report may give a wire's further invoices rows of their own. Leaving those out would
  // enter the wire for other loans.
  bool refuse_if_more_details(const Record& record) {
    if (!last_request_ || !is_blank(record.cell(layout_.reference))) return false;
    const Line& above = found_.lines[*last_request_];
    const std::optional<size_t> column = details_.adds_to(above, record);
    if (!column) return false;
    refuse(record,
           fmt::format("it has {} under {}, but is no request: move that into the cell of "
                       "row {}, with semicolons between loans, or delete it",
                       in_quotes(record.cell(column)), layout_.name_of(*column), above.number))
        .flaw_spoils_others = true;
    return true;
  }

  bool needs_amounts() const {
    const Verb* stated = words_.find(layout_.stated_operation);
    return stated == nullptr || stated->has_amount;
  }

  // With no amount it is a bad row in any case, but one that speaks of the others cannot just go.
  static void refuse_if_a_label(const Record& record, Line& line) {
    const std::string text = text_of(record);
    if (line.reference.size() < 3 || (!may_name_a_unit(text) && !may_unmake_a_row(fold(text)))) {
      return;
    }
    // A total of other columns, such as rates, is bad by itself.
    if (may_be_a_total(fold(line.reference)) && !figures_in(text).empty() &&
        !may_name_a_unit(line.reference)) {
      line.flaw = in_quotes(text) + " seems to be a total: delete the row";
      return;
    }
    line.flaw = in_quotes(text) + " has no amount, and may say something of the other rows: " +
                "delete the row if it does not";
    line.flaw_spoils_others = true;
  }

  // As a row of units does, or the second half of headings that take two rows.
  bool continues_headings(const Record& record) const {
    return record.row == layout_.heading_row + 1 && is_blank(record.cell(layout_.reference));
  }

  void read_note(const Record& record) {
    if (std::ranges::all_of(record.cells, is_blank)) return;
    if (strays_.is_a_request(record)) {
      refuse(record, std::string(record.row < layout_.heading_row ? kIsAbove : kIsAside));
      return;
    }
    notes_.look_at_note(record);
    ++found_.notes;
  }

  void read_headings(const Record& record) {
    details_.look_at_headings(record);
    for (size_t column = 0; column < record.cells.size(); ++column) {
      notes_.look_at_heading(column);
      std::string flaw = flaw_of_cell(column, record.row, record.look(column), Use::heading);
      if (flaw.empty() || layout_.ignores(column)) continue;
      refuse(record, std::move(flaw)).flaw_spoils_others = true;
      return;
    }
  }

  void read_other_cells(const Record& record, Line& line) {
    constexpr size_t kMostGaps = 64;
    details_.look_at(record, line);
    const size_t width = std::max(record.cells.size(), std::min(layout_.keys.size(), kMostGaps));
    for (size_t column = 0; column < width; ++column) {
      if (separator_ == 0 && layout_.holds_amounts(column) && !is_nil(record.cell(column))) {
        traits_.note_colours(column, record.look(column), line);
      }
      if (!layout_.ignores(column) || rules_.knows(record, column, line)) continue;
      values_.look_at(record, column, !details_.knows(line, column), line);
      if (record.cell(column).empty()) continue;
      line.hashes_of_rest.resize(std::min(column + 1, kMostCellsHashed));
      uint32_t& hash = line.hashes_of_rest.back();
      hash = uint32_t(absl::HashOf(hash, record.cell(column).substr(0, kMaxReadCellBytes)));
    }
  }

  // A report prints them again on each page.
  bool repeats_headings(const Record& record) const {
    if (record.cells.size() < layout_.keys.size()) return false;
    for (size_t column = 0; column < layout_.keys.size(); ++column) {
      if (fold(record.cell(column)) != folded_headings_[column]) return false;
    }
    return true;
  }

  Line line_of(const Record& record) const {
    Line line{.number = static_cast<uint32_t>(record.row),
              .reference = std::string(trimmed(record.cell(layout_.reference))),
              .operation = std::string(trimmed(record.cell(layout_.operation))),
              .flaw = std::string(flaw_in_cells(record))};
    for (const std::optional<size_t> column : layout_.texts) {
      line.texts.emplace_back(trimmed(record.cell(column)));
    }
    for (size_t column = 0; column < std::min<size_t>(record.cells.size(), 64); ++column) {
      const bool counts = !trimmed(record.cells[column]).empty() && !layout_.holds_amounts(column);
      line.filled |= uint64_t{counts} << column;
    }
    if (const std::optional<size_t> amount = column_of_amount(record, line)) {
      if (layout_.is_split()) line.operation = layout_.amounts.at(*amount);
      line.amount = trimmed(record.cell(amount));
      line.amount_is_number = record.look(amount).is_number;
    }
    return line;
  }

  std::optional<size_t> column_of_amount(const Record& record, Line& line) const {
    std::optional<size_t> used;
    for (const auto& [column, operation] : layout_.amounts) {
      if (!layout_.is_split()) return column;
      const bool is_used = !is_nil(record.cell(column));
      if (used && is_used && line.flaw.empty()) {
        line.flaw = fmt::format("it has an amount under both {} and {}: give each a row of its own",
                                layout_.name_of(*used), layout_.name_of(column));
      }
      // The rest of 12,000.00 would pass for the zero that fills the other column of amounts.
      if (separator_ == ',' && used && *used + 1 == column && line.flaw.empty() &&
          is_split_at_thousands(record.cell(used), record.cell(column))) {
        line.flaw = flaw_of_split("amount");
      }
      if (is_used) used = column;
    }
    if (used || layout_.amounts.empty() || is_blank(line.reference)) return used;
    return layout_.amounts.begin()->first;
  }

  std::string_view flaw_in_cells(const Record& record) const {
    if (separator_ == 0) return "";  // A workbook's cells cannot run into each other.
    const size_t named = std::min(record.cells.size(), layout_.headings.size());
    if (record.misquoted || (record.has_stray_quote && named < layout_.keys.size()) ||
        strays_.swallows_a_row(record, separator_)) {
      return kMisquoted;
    }
    return std::all_of(record.cells.begin() + named, record.cells.end(), is_blank) ? "" : kTooWide;
  }

  std::optional<Use> use_of(size_t column) const {
    if (column == layout_.reference) return Use::reference;
    if (layout_.holds_amounts(column)) return Use::amount;
    if (!layout_.ignores(column)) return Use::word;
    return values_.may_matter(column) ? std::optional(Use::qualifier) : std::nullopt;
  }

  std::string flaw_in_look(const Record& record) const {
    if (record.is_hidden) return std::string(kHidden);
    for (size_t column = 0; column < record.looks.size(); ++column) {
      const std::optional<Use> use = use_of(column);
      if (!use) continue;
      std::string flaw = flaw_of_cell(column, record.row, record.looks[column], *use);
      if (!flaw.empty()) return flaw;
    }
    return "";
  }

  // Merged cells let one request, or the headings, take up several rows.
  bool continues_row_above(const Record& record) const {
    const bool is_merged =
        !found_.lines.empty() && record.look(layout_.reference).flaws.has(Flaw::merged_down);
    for (size_t column = 0; column < record.looks.size(); ++column) {
      const bool is_own = !record.looks[column].flaws.has(Flaw::merged_down);
      const bool is_read =
          !layout_.ignores(column) || (is_merged && details_.takes(found_.lines.back(), column));
      if (is_own && is_read && !is_blank(record.cell(column))) return false;
    }
    return !record.looks.empty();
  }

  const Layout& layout_;
  char separator_;
  Rules& rules_;
  Traits& traits_;
  DetailColumns& details_;
  Words words_;
  Notes notes_;
  Values values_;
  Strays strays_;
  ShiftFinder shifts_;
  MisfitFinder misfits_;
  std::vector<std::string> folded_headings_;
  std::vector<SplitFinder> splits_;
  Lines found_;
  std::optional<size_t> last_request_;  // Among its lines.
};

}  // namespace

Result<Lines> read_lines(const Grid& grid, const ReadOptions& options, Rules& rules, Doubts& doubts,
                         Traits& traits, Units& units, DetailColumns& details) {
  LineReader reader(grid, rules, doubts, traits, units, details);
  bool is_abandoned = false;
  PLEDGER_TRY(grid.records([&](const Record& record) {
    reader.read(record);
    is_abandoned = options.is_abandoned && options.is_abandoned();
    return reader.count() <= kMaxRows && !is_abandoned && doubts.check_room();
  }));
  PLEDGER_TRY(doubts.check_room());
  if (is_abandoned) return fail("busy", "the caller left before the file was read");
  return std::move(reader).finish();
}

}  // namespace pledger::sheets
