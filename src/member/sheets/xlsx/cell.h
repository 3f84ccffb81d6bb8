// One cell: what the file stores for it, and what a spreadsheet shows for that.
#pragma once

#include <variant>

#include "sheets/xlsx/strings.h"
#include "sheets/xlsx/styles.h"

namespace pledger::sheets::xlsx {

// What all the sheets of a workbook share.
struct Book {
  // A sheet is read once for its survey and again for its cells, and each has its own limit.
  Package for_surveys;
  Package for_cells;
  Palette palette;
  Styles styles;
  std::vector<RichText> strings;
  bool counts_days_from_1904 = false;
  bool awaits_calculation = false;  // Its writer left the formulas for a spreadsheet to work out.
  // What all its sheets have taken so far.
  size_t survey_bytes = 0;
  size_t cell_bytes = 0;
};

struct Cell {
  size_t column = 0;
  const Style* style = nullptr;
  std::variant<std::string, double> value;  // Before the format is applied.
  Shown shown;
  std::optional<std::string> formula_to_run;  // If the workbook awaits calculation.

  Shown shown_by(const ShownAs& format) const {
    return std::visit([&](const auto& held) { return format.show(held); }, value);
  }
};

// A `c` element.
class StoredCell {
 public:
  // `inherited` is the style of its row or column, for a cell that names none. LibreOffice applies
  // it, and Excel does not.
  StoredCell(const Element& element, size_t column, const Book& book, size_t inherited);

  // These two take what is inside it.
  Then on_start(const Element& element);
  void on_end(std::string_view name, const std::string& text);

  // A cell with nothing in it has no text, and any other has some, even if it cannot be known.
  Cell finish() &&;

 private:
  bool lacks_result() const;
  std::variant<std::string, double> take_value();
  std::string unknown();

  const Book& book_;
  size_t column_;
  const Style* style_;
  bool is_style_inherited_;
  std::string type_;
  std::optional<std::string> formula_;
  bool has_inline_text_ = false;
  std::optional<std::string> value_;
  RichText text_;
};

}  // namespace pledger::sheets::xlsx
