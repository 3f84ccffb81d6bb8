#include "sheets/xlsx/worksheet.h"

#include <fmt/format.h>

#include <map>

#include "sheets/text.h"
#include "sheets/xlsx/formula.h"
#include "sheets/xlsx/survey.h"

namespace pledger::sheets::xlsx {
namespace {

constexpr size_t kLongestShortText = 64;
constexpr size_t kBytesPerStep = 4;
constexpr size_t kBytesPerRuleTried = 32;

// Spreadsheets drop, move or overwrite such a cell, each in its own way.
tl::unexpected<Error> out_of_place(std::string_view what) {
  return fail("unreadable_workbook",
              fmt::format("{} is stored out of its place: save the workbook again in a "
                          "spreadsheet, or as CSV UTF-8",
                          what));
}

class SheetReader {
 public:
  SheetReader(Book& book, const Survey& survey, const TakeRecord& take)
      : book_(book), survey_(survey), take_(take), merges_(survey.merges), rules_(survey.rules) {}

  // The survey has already noted any other element among the rows.
  Then on_start(const Element& element) {
    if (!outcome_) return Then::pass_over;
    if (stored_) return stored_->on_start(element);
    if (element.name == "c" && element.parent == "row") {
      outcome_ = start_cell(element);
    } else if (element.name == "row" && element.parent == "sheetData") {
      outcome_ = start_row(element);
    } else if (!element.parent.empty() && element.name != "sheetData") {
      return Then::pass_over;
    }
    return Then::enter;
  }

  bool on_end(std::string_view name, const std::string& text) {
    if (!outcome_) return false;
    if (stored_ && name == "c") {
      finish_cell();
    } else if (stored_) {
      stored_->on_end(name, text);
    } else if (name == "row") {
      finish_row();
      return outcome_ && take_(record_);
    }
    return outcome_.has_value();
  }

  const Result<>& outcome() const { return outcome_; }

 private:
  bool spend(size_t bytes) {
    book_.cell_bytes += bytes;
    if (book_.cell_bytes > kMaxCellBytes) outcome_ = too_large();
    return outcome_.has_value();
  }

  Result<> start_row(const Element& element) {
    is_numbered_ = !element["r"].empty();
    const size_t row = is_numbered_ ? index_in(element["r"]).value_or(0) : record_.row + 1;
    if (row <= record_.row || row > kLastRow) return out_of_place(fmt::format("row {}", row));
    const auto height = element.number("ht");
    const bool is_flat = height ? *height < kLeastSeenHeight : survey_.rows_have_no_height;
    record_ = {.row = row, .is_hidden = element.is_set("hidden") || is_flat};
    row_style_ = element.is_set("customFormat") ? index_in(element["s"]) : std::nullopt;
    cells_.clear();
    next_column_ = 0;
    row_bytes_ = 0;
    return {};
  }

  // A cell with no address follows the one before, and a row with no number takes its cells'.
  Result<> start_cell(const Element& element) {
    const auto address =
        element["r"].empty() ? Address{next_column_, record_.row} : parse_address(element["r"]);
    if (!address || address->column >= kMaxColumns) {
      return out_of_place(fmt::format("a cell of row {}", record_.row));
    }
    if (!std::exchange(is_numbered_, true)) record_.row = std::max(record_.row, address->row);
    if (address->row != record_.row || address->column < next_column_) {
      return out_of_place("the cell " + name_of_cell(address->column, address->row));
    }
    next_column_ = address->column + 1;
    stored_.emplace(element, address->column, book_,
                    row_style_.value_or(survey_.column(address->column).style));
    return {};
  }

  void finish_cell() {
    Cell cell = std::move(*stored_).finish();
    stored_.reset();
    row_bytes_ += cell.shown.text.size() + cell.formula_to_run.value_or("").size();
    if (row_bytes_ > kMaxRowBytes) outcome_ = too_large();
    // Cells are compared in their folded form, which may be many times as long.
    const std::string& text = cell.shown.text;
    const size_t folded = text.size() > kLongestShortText ? fold(text).size() : 0;
    if (spend(std::max(text.size(), folded))) cells_.push_back(std::move(cell));
  }

  void finish_row() {
    const auto& rules = rules_.at(record_.row);
    const auto& merges = merges_.at(record_.row);
    spend(kBytesPerStep * merges.size());
    if (!spend(kBytesPerRuleTried * rules.size() * (cells_.size() + 1))) return;
    for (const Cell& cell : cells_) {
      if (cell.shown.text.empty()) continue;
      const auto changes = [&](const RuledRange* rule) { return rule->may_change(cell, cells_); };
      Look look{std::holds_alternative<double>(cell.value), cell.shown.flaws,
                rgb_of(cell.style->font.colour), rgb_of(cell.style->fill)};
      look.flaws.add(Flaw::changed_by_rule, std::ranges::any_of(rules, changes));
      look.flaws.add(Flaw::stale_result,
                     cell.formula_to_run && !has_current_result(cell, record_.row, cells_));
      look.flaws.add(Flaw::hidden_column, survey_.column(cell.column).is_hidden);
      look.flaws.add(Flaw::unknown_markup, survey_.has_unknown_markup);
      put(cell.column, cell.shown.text, look);
      std::string stored = look.is_number ? fmt::format("{:.15g}", std::get<double>(cell.value))
                                          : std::get<std::string>(cell.value);
      if (stored != cell.shown.text) record_.stored[cell.column] = std::move(stored);
    }
    for (const Merge* merge : merges) {
      if (outcome_) apply(*merge);
    }
  }

  void put(size_t column, std::string text, Look look) {
    if (column >= record_.cells.size()) {
      spend(kBytesPerStep * (column + 1 - record_.cells.size()));
      record_.cells.resize(column + 1);
      record_.looks.resize(column + 1);
    }
    record_.cells[column] = std::move(text);
    record_.looks[column] = look;
  }

  // Only the top left cell is shown. The file may keep older contents in the others.
  void apply(const Merge& merge) {
    const auto& [first, last] = merge.range;
    Corner& corner = corners_[first.column];
    if (first.row == record_.row) {
      corner = {&merge, std::string(record_.cell(first.column)), record_.look(first.column)};
      corner.look.flaws.add(Flaw::merged_down);
    }
    const bool has_text = corner.merge == &merge && !corner.text.empty();
    const size_t end = has_text ? last.column + 1 : std::min(last.column + 1, record_.cells.size());
    for (size_t column = first.column; column < end && spend(kBytesPerStep); ++column) {
      if (column > first.column || !has_text) {
        put(column, "", {.flaws = has_text ? Flaws{Flaw::merged_across} : Flaws{}});
      } else if (first.row != record_.row && spend(corner.text.size())) {
        put(column, corner.text, corner.look);
      }
    }
  }

  // The top left cell of a merge, as the rows under it get it.
  struct Corner {
    const Merge* merge = nullptr;
    std::string text;
    Look look;
  };

  Book& book_;
  const Survey& survey_;
  const TakeRecord& take_;
  Sweep<Merge> merges_;
  Sweep<RuledRange> rules_;
  std::map<size_t, Corner> corners_;  // By column.
  Result<> outcome_;

  // Of the row being read.
  Record record_;
  bool is_numbered_ = false;
  std::optional<size_t> row_style_;
  std::vector<Cell> cells_;
  size_t next_column_ = 0;
  size_t row_bytes_ = 0;
  std::optional<StoredCell> stored_;
};

}  // namespace

Records records_of(std::shared_ptr<Book> book, std::string part) {
  const auto survey = std::make_shared<std::optional<Result<Survey>>>();
  return
      [book = std::move(book), part = std::move(part), survey](const TakeRecord& take) -> Result<> {
        if (!*survey) *survey = survey_sheet(*book, part);
        PLEDGER_TRY(**survey);
        SheetReader reader(*book, ***survey, take);
        PLEDGER_TRY(book->for_cells.read(part, {std::bind_front(&SheetReader::on_start, &reader),
                                                std::bind_front(&SheetReader::on_end, &reader)}));
        return reader.outcome();
      };
}

}  // namespace pledger::sheets::xlsx
