#include "sheets/lines.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "sheets/contradictions.h"
#include "sheets/misfits.h"
#include "sheets/old_pairs.h"
#include "sheets/qualifiers.h"
#include "sheets/splits.h"
#include "sheets/strays.h"
#include "sheets/text.h"
#include "sheets/units.h"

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
constexpr std::string_view kSplit =
    "the amount seems to be split at a comma: put all of it in one pair of quotes, or if the next "
    "cell is no part of it, give it two decimals";
constexpr std::string_view kHidden = "the row is hidden: show it, or delete it";
constexpr std::string_view kHeadsCancelled =
    "says that the rows under it do not stand: delete them, or clear that cell if they do";
constexpr std::string_view kTwoAmounts =
    "it has both a draw and a repayment: give each a row of its own";

constexpr std::string_view kIsAbove =
    "it looks like a request, but stands above the headings: move it under them";
constexpr std::string_view kIsAside =
    "it looks like a request, but its values are not in their columns: give each a cell of its own";
constexpr std::string_view kOtherHeadings =
    "it looks like other headings, so the rows under it may have other columns: give each list a "
    "file of its own, or delete this row if the columns are the same";
constexpr std::string_view kIsBalance =
    "says that the row is a balance, not a request: delete the row, or reword that cell if it is "
    "one";

// Far more than any reference, operation, amount or name. A workbook may repeat one long text in
// every row, so a longer cell is never copied or folded.
constexpr size_t kMaxReadCellBytes = 256;

std::string_view trimmed(std::string_view cell) {
  const size_t first = std::min(cell.find_first_not_of(' '), cell.size());
  return cell.substr(first, cell.find_last_not_of(' ') + 1 - first);
}

std::string says_unit(std::string_view cell, std::string_view unit) {
  return fmt::format("{} says that the amounts are {}: the pool takes only plain dollars",
                     in_quotes(cell), unit);
}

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
        contradictions_(layout, options),
        strays_(layout),
        shifts_(layout, separator),
        misfits_(layout),
        keeps_other_cells_(options.members.has_value()) {
    std::ranges::transform(layout.headings, std::back_inserter(folded_headings_), fold);
    for (const std::optional<size_t> column : {layout.amount, layout.draws, layout.repayments}) {
      // An amount that spills into the other column of amounts gives its row two of them.
      if (!column || separator != ',' || layout.holds_amounts(*column + 1)) continue;
      using enum SplitFinder::Next;
      splits_.emplace_back(layout, *column,
                           qualifiers_.holds_remarks(*column + 1) ? text
                           : qualifiers_.holds_terms(*column + 1) ? days
                                                                  : unknown);
    }
  }

  void read(const Record& record) {
    if (record.row < layout_.heading_row) return read_note(record);
    if (record.row == layout_.heading_row) return read_headings(record);
    if (has_long_cell(record) || repeats_headings(record)) return;
    if (continues_row_above(record)) return read_note(record);
    Line line = line_of(record);
    if (line.flaw.empty() && is_blank(line.reference) && is_blank(line.operation) &&
        is_blank(line.amount)) {
      return read_note(record);  // A remark in another column does not make a row a request.
    }
    if (!layout_.stated_operation.empty()) line.operation = layout_.stated_operation;
    // A misquoted cell may have swallowed other rows.
    line.flaw_spoils_others = line.flaw == kMisquoted;
    if (line.amount.find_first_of("123456789") == line.amount.npos) read_label(record, line);
    if (!line.flaw_spoils_others && !bare_number(line.amount) &&
        looks_like_headings(record, layout_)) {
      line.flaw = kOtherHeadings;
      line.flaw_spoils_others = true;
    }
    if (std::string flaw = flaw_in_look(record); !flaw.empty()) line.flaw = std::move(flaw);
    std::string objection = qualifiers_.objection_to(record, line.operation);
    line.is_marked_as_entered = qualifiers_.marks_as_entered(record);
    if (objection.empty() && !line.is_marked_as_entered) objection = balance_in(record);
    line.flaw_is_in_words |= !objection.empty();
    if (line.flaw.empty()) line.flaw = std::move(objection);
    if (line.flaw.empty()) line.flaw = contradictions_.objection_to(record, line);
    for (SplitFinder& splits : splits_) splits.look_at(record);
    if (separator_ != 0 && has_digit(line.amount)) {
      shifts_.look_at(record);
      misfits_.look_at(record);
    }
    if (line.flaw.empty()) read_other_cells(record, line);
    old_pairs_.look_at(line, qualifiers_.row_of_upload(record));
    found_.lines.push_back(std::move(line));
  }

  size_t count() const { return found_.lines.size(); }

  Lines finish(size_t max_rows) && {
    std::vector<Line>& lines = found_.lines;
    const auto at = [&](size_t row) {
      return std::ranges::lower_bound(lines, row, {}, &Line::number);
    };
    for (auto& [row, objection] : qualifiers_.late_objections()) {
      if (at(row)->flaw.empty()) at(row)->flaw = std::move(objection);
    }
    for (const size_t row : shifts_.shifted_rows()) {
      if (at(row)->flaw.empty()) at(row)->flaw = kTooWide;
    }
    for (const size_t row : misfits_.misfit_rows()) {
      if (at(row)->flaw.empty()) at(row)->flaw = kMisfit;
    }
    for (const SplitFinder& splits : splits_) {
      for (const size_t row : splits.split_rows()) {
        if (!at(row)->flaw_spoils_others) at(row)->flaw = kSplit;
      }
    }
    // "Credit limit, 500" is a title, unless the table's own references have no numbers either.
    const auto is_named = [](const Line& line) {
      return line.flaw.empty() && !has_digit(line.reference) && has_digit(line.amount) &&
             !is_label_of_a_total(line.reference);
    };
    if (std::ranges::any_of(lines, is_named)) {
      found_.notes -= named_above_.size();
      for (const uint32_t row : named_above_) {
        lines.insert(at(row), {.number = row, .flaw = std::string(kIsAbove)});
      }
    }
    // A file that was cut short must stay too long.
    if (lines.size() <= max_rows) old_pairs_.join(lines);
    return std::move(found_);
  }

 private:
  Line& refuse(const Record& record, std::string flaw) {
    return found_.lines.emplace_back(
        Line{.number = static_cast<uint32_t>(record.row), .flaw = std::move(flaw)});
  }

  void refuse_all(const Record& record, std::string flaw) {
    Line& line = refuse(record, std::move(flaw));
    line.flaw_spoils_others = line.flaw_is_in_words = true;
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

  static std::string objection_to_notes(const Record& record) {
    std::string_view label;
    for (const std::string& cell : record.cells) {
      if (cell.empty()) continue;
      if (const auto unit = unit_after_label(std::exchange(label, cell), cell)) {
        return says_unit(cell, *unit);
      }
      if (std::string objection = objection_to_note(cell); !objection.empty()) return objection;
    }
    return "";
  }

  void read_note(const Record& record) {
    if (std::ranges::all_of(record.cells, is_blank)) return;
    // Its reason may quote any cell.
    if (!qualifiers_.is_left_out_of_result(record)) {
      if (std::string objection = objection_to_notes(record); !objection.empty()) {
        return refuse_all(record, std::move(objection));
      }
      const bool is_above = record.row < layout_.heading_row;
      const Strays::Verdict verdict = strays_.judge(record);
      if (verdict == Strays::Verdict::request) {
        refuse(record, std::string(is_above ? kIsAbove : kIsAside));
        return;
      }
      if (verdict == Strays::Verdict::named && is_above) named_above_.push_back(record.row);
    }
    ++found_.notes;
  }

  void read_headings(const Record& record) {
    for (size_t column = 0; column < record.cells.size(); ++column) {
      const std::string& cell = record.cells[column];
      const auto unit = layout_.holds_amounts(column) ? unit_in_heading(cell) : std::nullopt;
      if (unit) return refuse_all(record, says_unit(cell, *unit));
      std::string flaw = flaw_of_cell(column, record.row, record.look(column), Use::heading);
      if (!flaw.empty() && !layout_.ignores(column)) return refuse_all(record, std::move(flaw));
    }
  }

  // A label or a second row of headings that stands in the columns read. It has no amount, so it
  // is a bad row in any case, but it may also change the unit of other rows, or cancel them.
  void read_label(const Record& record, Line& line) const {
    line.flaw_is_in_words = !objection_to_notes(record).empty();
    line.flaw_spoils_others |= line.flaw_is_in_words || unit_in_heading(line.amount);
  }

  std::string balance_in(const Record& record) const {
    for (size_t column = 0; column < record.cells.size(); ++column) {
      const std::string& cell = record.cells[column];
      if (!layout_.holds_amounts(column) && is_label_of_a_balance(cell) &&
          !(column == layout_.reference && is_label_of_a_total(cell))) {
        return fmt::format("{} {}", in_quotes(cell), kIsBalance);
      }
    }
    return "";
  }

  void read_other_cells(const Record& record, Line& line) {
    const auto keep = [&](std::string_view cell) {
      if (keeps_other_cells_ && !cell.empty() && cell.size() <= kMaxReadCellBytes) {
        line.other_cells.push_back(likeness_of(cell));
      }
    };
    for (size_t column = 0; column < record.cells.size(); ++column) {
      const std::string_view cell = trimmed(record.cells[column]);
      if (column == layout_.counterparty) keep(cell);
      if (!layout_.ignores(column)) continue;
      line.hint_of_total = std::max(line.hint_of_total, hint_of_a_total(cell));
      keep(cell);
    }
    if (keeps_other_cells_) {
      std::ranges::copy(likenesses_in_other_encodings(line.reference),
                        std::back_inserter(line.other_cells));
    }
    if (const auto stored = record.stored.find(*layout_.reference); stored != record.stored.end()) {
      keep(stored->second);
    }
    for (const auto& [rival, read] : layout_.rivals) {
      if (found_.question || is_blank(record.cell(rival))) continue;
      if (fold(record.cell(rival)) != fold(record.cell(read))) {
        found_.question = which_column(layout_, read, rival);
      }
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
              .counterparty = std::string(trimmed(record.cell(layout_.counterparty))),
              .flaw = std::string(flaw_in_cells(record))};
    std::optional<size_t> amount = layout_.amount;
    if (!amount) {
      const bool is_draw = !is_nil(record.cell(layout_.draws));
      const bool is_repayment = !is_nil(record.cell(layout_.repayments));
      if (is_draw && is_repayment && line.flaw.empty()) line.flaw = kTwoAmounts;
      if (line.flaw.empty() && spills_zeros(record)) line.flaw = kSplit;
      if (!is_draw && !is_repayment && is_blank(line.reference)) return line;
      amount = is_repayment ? layout_.repayments : layout_.draws;
      line.operation = is_repayment ? "repay" : "draw";
    }
    line.amount = trimmed(record.cell(amount));
    line.amount_is_number = record.look(amount).is_number;
    return line;
  }

  // The rest of 12,000.00 would pass for the zero that fills the other column of amounts.
  bool spills_zeros(const Record& record) const {
    if (separator_ != ',' || !layout_.draws || !layout_.repayments) return false;
    const auto [left, right] = std::minmax(*layout_.draws, *layout_.repayments);
    return right == left + 1 && is_nil(record.cell(right)) &&
           is_split_at_thousands(record.cell(left), record.cell(right));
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
  Strays strays_;
  ShiftFinder shifts_;
  MisfitFinder misfits_;
  OldPairs old_pairs_;
  bool keeps_other_cells_;  // Only a wallet has requests to compare them with.
  std::vector<std::string> folded_headings_;
  std::vector<SplitFinder> splits_;
  std::vector<uint32_t> named_above_;
  Lines found_;
};

}  // namespace

std::string objection_to_note(std::string_view note) {
  if (const auto unit = unit_in_note(note)) return says_unit(note, *unit);
  return heads_cancelled_rows(note) ? fmt::format("{} {}", in_quotes(note), kHeadsCancelled) : "";
}

Result<Lines> read_lines(const Records& records, const Layout& layout, const ReadOptions& options,
                         char separator, size_t max_rows) {
  LineReader reader(layout, options, separator);
  bool is_abandoned = false;
  PLEDGER_TRY(records([&](const Record& record) {
    reader.read(record);
    is_abandoned = options.is_abandoned && options.is_abandoned();
    return reader.count() <= max_rows && !is_abandoned;
  }));
  if (is_abandoned) return fail("busy", "the caller left before the file was read");
  return std::move(reader).finish(max_rows);
}

}  // namespace pledger::sheets
