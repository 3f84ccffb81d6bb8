// Writing a workbook, with libxlsxwriter.
#pragma once

#include <functional>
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
constexpr Cell::Type last_value(Cell::Type) { return Cell::Type::amount; }

// An .xlsx file with one sheet. Errors are `storage`.
class WorkbookWriter {
 public:
  struct Heading {
    std::string text;
    double width_in_characters = 12;  // A width of 0 would hide the column.
  };

  explicit WorkbookWriter(std::vector<Heading> headings) : headings_(std::move(headings)) {}

  // Takes a cell for each heading.
  void add(const std::vector<Cell>& row);
  // It may take seconds, so keep it off the loop. It gives up once `is_abandoned` says so.
  // It fails unless the folder `scratch` is in memory and takes files.
  Result<Bytes> finish(const std::function<bool()>& is_abandoned = {},
                       std::string scratch = "/dev/shm") const;

 private:
  std::vector<Heading> headings_;
  std::vector<Bytes> rows_;  // Encoded, which takes a fifth of the room.
};

}  // namespace pledger::sheets
