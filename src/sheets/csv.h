// CSV records, read and written by libcsv.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace pledger::sheets {

struct Record {
  size_t row = 0;  // As a spreadsheet numbers it: from 1, empty rows included.
  std::vector<std::string> cells;
  bool misquoted = false;  // A quote is out of place, so the cells are unreliable.
};

// A record keeps no more cells than the widest spreadsheet has, plus one to show the excess.
inline constexpr size_t kMaxColumns = 16'384;

// Passes each record to `take` until that returns false.
void read_records(std::string_view text, char separator,
                  const std::function<bool(const Record&)>& take);

// Guards a user's text, so that a spreadsheet shows it and never runs it as a formula.
std::string as_text_cell(std::string_view text);

void append_record(std::string& out, std::span<const std::string> cells);

}  // namespace pledger::sheets
