// The rows under a table's headings, before their cells are given a meaning.
#pragma once

#include "sheets/layout.h"

namespace pledger::sheets {

struct Line {
  uint32_t number = 0;
  std::string reference;
  std::string operation;
  std::string amount;
  std::string counterparty;
  bool amount_is_number = false;  // As opposed to text, whose number format must be worked out.
  bool has_label_of_total = false;
  bool is_marked_as_entered = false;
  std::string flaw;                 // Why these cells may not be the request that they seem to be.
  bool flaw_spoils_others = false;  // As a title that puts every amount in thousands does.
};

// Skips empty rows and repeated headings, and stops after one more than `max_rows`. A title,
// heading or footnote that puts the amounts in another unit becomes a line with that flaw.
// `separator` is 0 for a workbook.
Result<std::vector<Line>> read_lines(const Records& records, const Layout& layout,
                                     const ReadOptions& options, char separator, size_t max_rows);

}  // namespace pledger::sheets
