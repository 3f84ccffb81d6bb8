// All that a sheet says outside its cells. Merges and rules are stored after the cells that they
// change, so a sheet is surveyed to its end before any cell is read.
#pragma once

#include "sheets/xlsx/rules.h"

namespace pledger::sheets::xlsx {

struct Column {
  bool is_hidden = false;
  size_t style = 0;
};

struct Merge {
  Range range;
};

struct Survey {
  std::vector<Column> columns;  // As far as the last that the sheet describes.
  Column other_columns;
  bool rows_have_no_height = false;  // Unless a row states its own.
  // These two are sorted by their first rows.
  std::vector<Merge> merges;
  std::vector<RuledRange> rules;
  bool has_unknown_markup = false;  // Which might change any of its cells.

  const Column& column(size_t index) const {
    return index < columns.size() ? columns[index] : other_columns;
  }
};

// Narrower columns, in characters, and lower rows, in points, show nothing of their cells.
inline constexpr double kLeastSeenWidth = 1;
inline constexpr double kLeastSeenHeight = 2;

Result<Survey> survey_sheet(Book& book, const std::string& part);

}  // namespace pledger::sheets::xlsx
