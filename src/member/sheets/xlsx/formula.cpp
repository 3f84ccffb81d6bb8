#include "sheets/xlsx/formula.h"

#include <absl/strings/numbers.h>
#include <re2/re2.h>

#include <cmath>

#include "sheets/xlsx/address.h"

namespace pledger::sheets::xlsx {
namespace {

std::optional<double> value_of(const std::string& operand, size_t row,
                               std::span<const Cell> cells) {
  const auto address = parse_address(operand);
  if (double constant = 0; !address) {
    return absl::SimpleAtod(operand, &constant) ? std::optional(constant) : std::nullopt;
  }
  const auto cell = std::ranges::lower_bound(cells, address->column, {}, &Cell::column);
  if (address->row != row || cell == cells.end() || cell->column != address->column ||
      cell->formula_to_run || !std::holds_alternative<double>(cell->value)) {
    return std::nullopt;
  }
  return std::get<double>(cell->value);
}

}  // namespace

bool has_current_result(const Cell& cell, size_t row, std::span<const Cell> cells_of_row) {
  static const RE2 kStep(R"(([-+*/]) *(\$?[A-Z]+\$?\d+|\d+(?:\.\d+)?) *)");
  const std::string formula = "+" + cell.formula_to_run.value_or("");
  re2::StringPiece rest = formula;
  double sum = 0;
  double term = 0;
  char sign = 0;
  for (std::string operand; RE2::Consume(&rest, kStep, &sign, &operand);) {
    const std::optional<double> value = value_of(operand, row, cells_of_row);
    if (!value || (sign == '/' && *value == 0)) return false;
    if (sign == '*' || sign == '/') {
      term = sign == '*' ? term * *value : term / *value;
    } else {
      sum += std::exchange(term, sign == '+' ? *value : -*value);
    }
  }
  const double* saved = std::get_if<double>(&cell.value);
  return rest.empty() && saved != nullptr && std::abs(sum + term - *saved) <= kNoise;
}

}  // namespace pledger::sheets::xlsx
