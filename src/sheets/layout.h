// Finding the table in a file: its separator, its row of headings and its three columns.
#pragma once

#include <vector>

#include "sheets/options.h"

namespace pledger::sheets {

struct Layout {
  char separator = ',';
  size_t heading_row = 0;
  std::vector<std::string> headings;
  std::optional<size_t> reference;
  std::optional<size_t> operation;
  std::optional<size_t> amount;
};

// The first row that names all three columns, or else the one most like a row of headings.
Layout find_layout(std::string_view text, const ReadOptions& options);

// Names the columns that are missing or doubled, and lists the headings found.
Result<> check(const Layout& layout, const ReadOptions& options);

}  // namespace pledger::sheets
