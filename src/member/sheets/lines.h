// The rows under a table's headings, and the meaning of their cells.
#pragma once

#include "sheets/details.h"
#include "sheets/traits.h"
#include "sheets/units.h"

namespace pledger::sheets {

inline constexpr size_t kMaxRows = 200'000;
// Far more than any reference, operation, amount or name. A workbook may repeat one long text in
// every row, so a longer cell is never copied or folded.
inline constexpr size_t kMaxReadCellBytes = 256;

// The part of a file that holds its requests.
struct Grid {
  Records records;
  Layout layout;
  char separator = 0;    // 0 for a workbook.
  std::string encoding;  // Empty for a workbook.
  std::string name;      // Of a workbook's sheet.
};

struct Lines {
  std::vector<Line> lines;
  size_t notes = 0;  // Rows such as titles, which have text and cannot be requests.
  Skipped skipped;
};

// Skips empty rows and repeated headings, and stops after one more than kMaxRows. A title or a
// footnote becomes a line with a flaw if it is plainly a request.
Result<Lines> read_lines(const Grid& grid, const ReadOptions& options, Rules& rules, Doubts& doubts,
                         Traits& traits, Units& units, DetailColumns& details);

// Gives each line's cells their meaning, under one number format, or the line a flaw. Returns that
// format, with `number_format_unclear` if the file does not settle it.
std::pair<NumberFormat, std::optional<Error>> read_rows(std::vector<Line>& lines,
                                                        const Layout& layout, Unit unit,
                                                        const ReadOptions& options);

}  // namespace pledger::sheets
