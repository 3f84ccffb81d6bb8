#pragma once

#include "sheets/layout.h"
#include "sheets/line.h"

namespace pledger::sheets {

// Gives each line's cells their meaning, under one number format, or the line a flaw. Returns that
// format, with `number_format_unclear` if the file does not settle it.
std::pair<NumberFormat, std::optional<Error>> read_rows(std::vector<Line>& lines,
                                                        const Layout& layout, Unit unit,
                                                        const ReadOptions& options);

}  // namespace pledger::sheets
