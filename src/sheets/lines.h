// The rows under a table's headings, before their cells are given a meaning.
#pragma once

#include "sheets/layout.h"

namespace pledger::sheets {

struct Line {
  uint32_t number = 0;
  std::string reference;
  std::string operation;
  std::string amount;
  std::string_view flaw;  // Why the cells may not be the ones that the clerk meant.
};

// Skips empty rows, and stops after one more than `max_rows`.
std::vector<Line> read_lines(std::string_view text, const Layout& layout, size_t max_rows);

}  // namespace pledger::sheets
