// Telling a report's totals from its requests, by their sums and by how they are written.
#pragma once

#include "sheets/doubts.h"

namespace pledger::sheets {

// Takes out the lines that add others up and cannot be requests. Raises a doubt for each other line
// that stands out as a total would: by its sum, or by a reference that is written like a label.
void find_totals(std::vector<Line>& lines, const Layout& layout, const ReadOptions& options,
                 Doubts& doubts, Skipped& skipped);

}  // namespace pledger::sheets
