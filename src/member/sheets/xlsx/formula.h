// Checking the saved result of a formula in a workbook that asks to be recalculated. A spreadsheet
// would not show such a result, so it counts only if it can be seen to be current.
#pragma once

#include <span>

#include "sheets/xlsx/cell.h"

namespace pledger::sheets::xlsx {

// Only sums, differences, products and quotients of constants and of the row's own numbers can be.
bool has_current_result(const Cell& cell, size_t row, std::span<const Cell> cells_of_row);

}  // namespace pledger::sheets::xlsx
