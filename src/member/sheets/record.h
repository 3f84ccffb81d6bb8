// A row of cells, from a CSV file or from a workbook.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "sheets/look.h"

namespace pledger::sheets {

// A record keeps no more cells than the widest spreadsheet has, plus one to show the excess.
inline constexpr size_t kMaxColumns = 16'384;

struct Record {
  size_t row = 0;  // As a spreadsheet numbers it: from 1, empty rows included.
  std::vector<std::string> cells;
  std::vector<Look> looks;  // Empty for CSV.
  // By column, the values of a workbook's cells whose formats show them otherwise.
  std::map<size_t, std::string> stored;
  bool is_hidden = false;        // By a filter, or by hand.
  bool has_stray_quote = false;  // It was read as text, which is right if no cell is missing.
  bool misquoted = false;        // A quote is never closed, so the cells are unreliable.
  // The first cell that follows an unquoted comma and a space, if other commas have no space.
  std::optional<size_t> loose_cell;

  // These two treat a column that is absent like an empty cell.
  std::string_view cell(std::optional<size_t> column) const {
    return column && *column < cells.size() ? cells[*column] : std::string_view();
  }
  Look look(std::optional<size_t> column) const {
    return column && *column < looks.size() ? looks[*column] : Look{};
  }
};

// Gets each record in turn, until it returns false.
using TakeRecord = std::function<bool(const Record&)>;
// Reads a table from its start, as often as it is called.
using Records = std::function<Result<>(const TakeRecord&)>;

}  // namespace pledger::sheets
