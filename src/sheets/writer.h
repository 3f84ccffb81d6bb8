// Writing a workbook, with libxlsxwriter.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger::sheets {

struct Cell {
  enum class Type : uint8_t { text, integer, amount };

  std::string text;  // A number has a decimal point and no grouping.
  Type type{};
};

// An .xlsx file with one sheet. Errors are `storage`.
class WorkbookWriter {
 public:
  struct Heading {
    std::string text;
    double width_in_characters = 12;  // A width of 0 would hide the column.
  };

  explicit WorkbookWriter(std::vector<Heading> headings) : headings_(std::move(headings)) {}

  // Takes a cell for each heading.
  void add(std::vector<Cell> row) { rows_.push_back(std::move(row)); }
  // It may take seconds, so keep it off the loop.
  Result<Bytes> finish() const;

 private:
  std::vector<Heading> headings_;
  std::vector<std::vector<Cell>> rows_;
};

}  // namespace pledger::sheets
