// Telling a row whose cells have moved by one, where their count does not show it.
#pragma once

#include <array>
#include <map>

#include "sheets/layout.h"

namespace pledger::sheets {

// An unquoted separator moves the later cells to the right, and a missing cell moves them to the
// left. A row is a misfit if undoing such a move gives it another amount, and makes its words,
// numbers and dates agree better with the other rows and the headings.
class MisfitFinder {
 public:
  explicit MisfitFinder(const Layout& layout);

  void look_at(const Record& record);
  std::vector<size_t> misfit_rows() const;

 private:
  enum Kind : uint8_t { kBlank, kText, kNumber, kDate, kKinds };
  using Shape = std::vector<Kind>;  // A row's cells.
  struct Column {
    Kind headed_as = kBlank;  // Blank if its heading says nothing.
    bool is_headed_as_filled = false;
    std::array<size_t, kKinds> rows{};
  };

  static Kind kind_of(std::string_view cell);
  bool is_misfit(const Shape& shape, size_t rows) const;

  const Layout& layout_;
  size_t first_amount_;
  std::vector<Column> columns_;  // None if the amounts are too far to the right.
  std::map<Shape, std::vector<size_t>> rows_of_;
  std::vector<size_t> loose_rows_;
  bool has_short_row_ = false;
  bool has_empty_last_cell_ = false;
};

}  // namespace pledger::sheets
