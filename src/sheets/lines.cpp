#include "sheets/lines.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "sheets/contradictions.h"
#include "sheets/damage.h"
#include "sheets/qualifiers.h"
#include "sheets/text.h"
#include "sheets/totals.h"
#include "sheets/units.h"

namespace pledger::sheets {
namespace {

constexpr std::string_view kMisquoted =
    "a quotation mark is out of place or never closed: put the cell in quotes, and double those "
    "inside it";
constexpr std::string_view kTooWide =
    "there are more cells than headings: put a cell that holds the separator in quotes";
constexpr std::string_view kSplit =
    "the amount seems to be split at a comma: put it in quotes, or give it two decimals";
constexpr std::string_view kHidden = "the row is hidden: show it, or delete it";
constexpr std::string_view kHeadsCancelled =
    "says that the rows under it do not stand: delete them, or clear that cell if they do";
constexpr std::string_view kTwoAmounts =
    "it has both a draw and a repayment: give each a row of its own";

// Tells an amount that an unquoted comma cut in two from one that has a number beside it.
class SplitFinder {
 public:
  SplitFinder(const Layout& layout, size_t amount) : layout_(layout), amount_(amount) {}

  void look_at(const Record& record, size_t line_index) {
    const size_t column = amount_ + 1;
    const std::string_view next = record.cell(column);
    if (!looks_split(record.cell(amount_), next)) {
      next_holds_numbers_ |= std::ranges::any_of(next, absl::ascii_isdigit);
    } else if (record.cells.size() > layout_.headings.size() || layout_.headings[column].empty()) {
      certain_.push_back(line_index);
    } else if (next.size() >= 3) {
      possible_.push_back(line_index);
    }
  }

  void mark(std::vector<Line>& lines) const {
    for (const size_t index : certain_) lines[index].flaw = kSplit;
    if (next_holds_numbers_) return;
    for (const size_t index : possible_) lines[index].flaw = kSplit;
  }

 private:
  const Layout& layout_;
  size_t amount_;
  bool next_holds_numbers_ = false;
  std::vector<size_t> certain_;
  std::vector<size_t> possible_;
};

// Reports fill the column that a row does not use with a zero or a dash.
bool is_nil(std::string_view amount) {
  const std::string text = absl::StrReplaceAll(fold(amount), {{"usd", ""}, {"us$", ""}});
  return text.find_first_not_of("0.,-$ ") == text.npos || text == "–" || text == "—";
}

class LineReader {
 public:
  LineReader(const Layout& layout, const ReadOptions& options, char separator)
      : layout_(layout),
        separator_(separator),
        qualifiers_(layout),
        contradictions_(layout, options) {
    std::ranges::transform(layout.headings, std::back_inserter(folded_headings_), fold);
    for (const std::optional<size_t> column : {layout.amount, layout.draws, layout.repayments}) {
      // An amount that spills into the other column of amounts gives its row two of them.
      if (column && separator == ',' && !layout.holds_amounts(*column + 1))
        splits_.emplace_back(layout, *column);
    }
  }

  void read(const Record& record) {
    if (record.row < layout_.heading_row) return read_note(record);
    if (record.row == layout_.heading_row) return read_headings(record);
    if (repeats_headings(record)) return;
    if (continues_row_above(record)) return read_note(record);
    Line line = line_of(record);
    if (line.flaw.empty() && is_blank(line.reference) && is_blank(line.operation) &&
        is_blank(line.amount)) {
      return read_note(record);  // A remark in another column does not make a row a request.
    }
    if (!layout_.stated_operation.empty()) line.operation = layout_.stated_operation;
    // A misquoted cell may have swallowed other rows.
    line.flaw_spoils_others = line.flaw == kMisquoted || is_label_for_others(record, line);
    if (std::string flaw = flaw_in_look(record); !flaw.empty()) line.flaw = std::move(flaw);
    if (line.flaw.empty()) line.flaw = qualifiers_.objection_to(record, line.operation);
    if (line.flaw.empty()) line.flaw = contradictions_.objection_to(record, line);
    line.is_marked_as_entered = qualifiers_.marks_as_entered(record);
    for (SplitFinder& splits : splits_) splits.look_at(record, lines_.size());
    lines_.push_back(std::move(line));
  }

  size_t count() const { return lines_.size(); }

  std::vector<Line> finish() && {
    for (const SplitFinder& splits : splits_) splits.mark(lines_);
    return std::move(lines_);
  }

 private:
  void object_to(const Record& record, std::string_view cell, std::string_view why) {
    lines_.push_back({.number = static_cast<uint32_t>(record.row),
                      .flaw = fmt::format("{} {}", in_quotes(cell), why),
                      .flaw_spoils_others = true});
  }

  void object_to_unit(const Record& record, std::string_view cell, std::string_view unit) {
    object_to(record, cell,
              fmt::format("says that the amounts are {}: the pool takes only plain dollars", unit));
  }

  void read_note(const Record& record) {
    if (qualifiers_.is_left_out_of_result(record)) return;  // Its reason may quote any cell.
    for (const std::string& cell : record.cells) {
      if (cell.empty()) continue;
      if (const auto unit = unit_in_note(cell)) return object_to_unit(record, cell, *unit);
      if (heads_cancelled_rows(cell)) return object_to(record, cell, kHeadsCancelled);
    }
  }

  void read_headings(const Record& record) {
    for (size_t column = 0; column < record.cells.size(); ++column) {
      const std::string& cell = record.cells[column];
      const auto unit = layout_.holds_amounts(column) ? unit_in_heading(cell) : std::nullopt;
      if (unit) return object_to_unit(record, cell, *unit);
      std::string flaw = flaw_of_cell(column, record.row, record.look(column), Use::heading);
      if (flaw.empty() || layout_.ignores(column)) continue;
      lines_.push_back({.number = static_cast<uint32_t>(record.row),
                        .flaw = std::move(flaw),
                        .flaw_spoils_others = true});
      return;
    }
  }

  // A label or a second row of headings that stands in the columns read. It has no amount, so it
  // is a bad row in any case, but it may also change the unit of other rows, or cancel them.
  static bool is_label_for_others(const Record& record, const Line& line) {
    if (std::ranges::any_of(line.amount, [](char c) { return c >= '1' && c <= '9'; })) return false;
    return unit_in_heading(line.amount) ||
           std::ranges::any_of(record.cells, [](const std::string& cell) {
             return unit_in_note(cell) || heads_cancelled_rows(cell);
           });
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
              .reference = std::string(record.cell(layout_.reference)),
              .operation = std::string(record.cell(layout_.operation)),
              .counterparty = std::string(record.cell(layout_.counterparty)),
              .flaw = std::string(flaw_in_cells(record))};
    std::optional<size_t> amount = layout_.amount;
    if (!amount) {
      const bool is_draw = !is_nil(record.cell(layout_.draws));
      const bool is_repayment = !is_nil(record.cell(layout_.repayments));
      if (is_draw && is_repayment && line.flaw.empty()) line.flaw = kTwoAmounts;
      if (!is_draw && !is_repayment && is_blank(line.reference)) return line;
      amount = is_repayment ? layout_.repayments : layout_.draws;
      line.operation = is_repayment ? "repay" : "draw";
    }
    line.amount = record.cell(amount);
    line.amount_is_number = record.look(amount).is_number;
    for (size_t column = 0; column < record.cells.size(); ++column) {
      line.has_label_of_total |=
          layout_.ignores(column) && is_label_of_a_total(record.cell(column));
    }
    return line;
  }

  std::string_view flaw_in_cells(const Record& record) const {
    if (separator_ == 0) return "";  // A workbook's cells cannot run into each other.
    const size_t named = std::min(record.cells.size(), layout_.headings.size());
    if (record.misquoted || (record.has_stray_quote && named < layout_.keys.size()) ||
        std::ranges::any_of(record.cells, std::bind_front(&LineReader::holds_a_row, this))) {
      return kMisquoted;
    }
    return std::all_of(record.cells.begin() + named, record.cells.end(), is_blank) ? "" : kTooWide;
  }

  // Two stray quotes, such as ditto marks, make one valid cell of all the text between them.
  bool holds_a_row(const std::string& cell) const {
    if (cell.find('\n') == cell.npos) return false;
    const size_t separators = std::ranges::count(cell, separator_);
    if (separators + 1 < layout_.keys.size()) return false;
    const std::vector<std::string> pieces =
        absl::StrSplit(cell, absl::ByAnyChar(std::string{separator_, '\n'}));
    return std::ranges::any_of(
        pieces, [](std::string_view piece) { return bare_number(piece).has_value(); });
  }

  std::optional<Use> use_of(size_t column) const {
    if (column == layout_.reference) return Use::reference;
    if (layout_.holds_amounts(column)) return Use::amount;
    if (!layout_.ignores(column)) return Use::word;
    return qualifiers_.is_headed_as_one(column) ? std::optional(Use::qualifier) : std::nullopt;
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
    for (size_t column = 0; column < record.looks.size(); ++column) {
      const bool is_own = !record.looks[column].flaws.has(Flaw::merged_down);
      if (is_own && !layout_.ignores(column) && !is_blank(record.cell(column))) return false;
    }
    return !record.looks.empty();
  }

  const Layout& layout_;
  char separator_;
  Qualifiers qualifiers_;
  Contradictions contradictions_;
  std::vector<std::string> folded_headings_;
  std::vector<SplitFinder> splits_;
  std::vector<Line> lines_;
};

}  // namespace

Result<std::vector<Line>> read_lines(const Records& records, const Layout& layout,
                                     const ReadOptions& options, char separator, size_t max_rows) {
  LineReader reader(layout, options, separator);
  PLEDGER_TRY(records([&](const Record& record) {
    reader.read(record);
    return reader.count() <= max_rows;
  }));
  return std::move(reader).finish();
}

}  // namespace pledger::sheets
