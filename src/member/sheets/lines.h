// The rows under a table's headings, and the meaning of their cells.
#pragma once

#include "base/bytes.h"
#include "sheets/traits.h"

namespace pledger::sheets {

inline constexpr size_t kMaxRows = 200'000;
// Far more than any reference, operation, amount or name. A workbook may repeat one long text in
// every row, so a longer cell is never copied or folded.
inline constexpr size_t kMaxReadCellBytes = 256;

// What a contract adds to the reading of one file.
class Rules {
 public:
  virtual ~Rules() = default;

  // Whether the contract wrote the file, which may then be longer.
  virtual bool is_a_result(ByteView /*file*/) const { return false; }
  // That of the party whose file it is, which a title may give.
  virtual std::string own_name() const { return ""; }
  // What to tell a clerk whose file lacks a column.
  virtual std::string advice_on(const Layout& /*layout*/) const { return "State its columns"; }
  // Sees the layout first, and may refuse it.
  virtual Result<> begin(const Layout& /*layout*/) { return {}; }
  virtual std::string reason_to_skip(const Record& /*record*/) const { return ""; }
  // Sees each line that has no flaw so far, and may give it one, or traces.
  virtual void look_at(const Layout& /*layout*/, const Record& /*record*/, Line& /*line*/) {}
  // Whether it accounts for a cell of that line that is in none of the form's columns.
  virtual bool knows(const Record& /*record*/, size_t /*column*/, const Line& /*line*/) const {
    return false;
  }
  // May make one line of several.
  virtual void join(std::vector<Line>& /*lines*/) const {}
  // May raise doubts of its own about the file, and gets them back once they are settled.
  virtual void doubt(const Layout& /*layout*/, const std::vector<Line>& /*lines*/,
                     Doubts& /*doubts*/) {}
  virtual void take_answers(const Doubts& /*doubts*/) {}
};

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
                         Traits& traits);

// Gives each line's cells their meaning, under one number format, or the line a flaw. Returns that
// format, with `number_format_unclear` if the file does not settle it.
std::pair<NumberFormat, std::optional<Error>> read_rows(std::vector<Line>& lines,
                                                        const Layout& layout, Unit unit,
                                                        const ReadOptions& options);

}  // namespace pledger::sheets
