// The rows under a table's headings, before their cells are given a meaning.
#pragma once

#include "sheets/layout.h"
#include "sheets/lookalikes.h"
#include "sheets/totals.h"

namespace pledger::sheets {

struct Line {
  uint32_t number = 0;
  std::string reference;
  std::string operation;
  std::string amount;
  std::string counterparty;
  bool amount_is_number = false;  // As opposed to text, whose number format must be worked out.
  Hint hint_of_total{};
  std::vector<Likeness> other_cells;  // Any of them may have been the reference in another file.
  bool is_marked_as_entered = false;
  std::string flaw;                 // Why these cells may not be the request that they seem to be.
  bool flaw_spoils_others = false;  // As a title that puts every amount in thousands does.
  bool flaw_is_in_words = false;    // Such as "cancelled", which a wrong encoding would hide.
};

struct Lines {
  std::vector<Line> lines;
  size_t notes = 0;               // Rows such as titles, which have text and cannot be requests.
  std::optional<Error> question;  // Two columns could be read, and they differ.
};

// Skips empty rows and repeated headings, and stops after one more than `max_rows`. A title,
// heading or footnote becomes a line with a flaw if it could be a request, or puts the amounts in
// another unit.
// `separator` is 0 for a workbook.
Result<Lines> read_lines(const Records& records, const Layout& layout, const ReadOptions& options,
                         char separator, size_t max_rows);

// Why a title, a footnote or a sheet's name puts the rows in doubt, or nothing.
std::string objection_to_note(std::string_view note);

}  // namespace pledger::sheets
