// Conditional formatting. Most of it only colours cells. A rule that would strike a cell out, hide
// it or change its format gives it a flaw, unless the rule surely does not apply. That is worked
// out only for a rule that compares one cell of the same row with a constant.
#pragma once

#include <span>

#include "sheets/xlsx/address.h"
#include "sheets/xlsx/cell.h"

namespace pledger::sheets::xlsx {

struct Rule {
  // As the file has it.
  std::string type;
  std::string sign;  // Such as "lessThan".
  std::string text;
  std::vector<std::string> formulas;
  Overlay overlay;
};

// A comparison of a cell with a constant.
struct Test {
  std::ptrdiff_t column = 0;
  bool is_relative = true;  // The column counts from that of the cell being formatted.
  std::string sign;         // =, <>, <, <=, >, >= or "contains".
  std::variant<std::string, double> constant;
};

// Nothing if the rule is not understood. Its formulas are written for the cell at `anchor`.
std::optional<Test> test_of(const Rule& rule, std::optional<Address> anchor);

struct RuledRange {
  Range range;
  std::shared_ptr<const Overlay> overlay;
  std::shared_ptr<const std::optional<Test>> test;

  // `row` has the cells of the same row, in order.
  bool may_change(const Cell& cell, std::span<const Cell> row) const;
};

}  // namespace pledger::sheets::xlsx
