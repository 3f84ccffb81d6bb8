// A sheet's rows, with its merges, hidden columns and conditional formatting applied to them.
#pragma once

#include "sheets/record.h"
#include "sheets/xlsx/cell.h"

namespace pledger::sheets::xlsx {

// Any number of cells may name one long string, or lie under one merge or rule. So the text of a
// workbook's cells, with a few bytes for each step of such work, has a limit of its own.
inline constexpr size_t kMaxCellBytes = 256 << 20;

Records records_of(std::shared_ptr<Book> book, std::string part);

}  // namespace pledger::sheets::xlsx
