// The sheets of an .xlsx file, as rows of the text that their cells show.
#pragma once

#include "base/bytes.h"
#include "sheets/record.h"

namespace pledger::sheets::xlsx {

struct Tab {
  std::string name;
  Records records;
};

// The visible sheets, which `file` must outlive. Formulas are not run: a cell has the result that
// was saved with it. Whatever is not understood, or may be shown otherwise, is a flaw in the cell's
// `Look`. Errors are `unreadable_workbook` and `too_large`.
Result<std::vector<Tab>> open_workbook(ByteView file);

}  // namespace pledger::sheets::xlsx
