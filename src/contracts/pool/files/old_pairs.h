// A result that release 0.3 or an earlier one wrote has a draw-and-pay as two lines, which name the
// same row of the upload.
#pragma once

#include "sheets/line.h"

namespace pledger::sheets {

// Makes one line of each pair, in the place of its draw. A flaw in either half is the whole's.
void join_old_pairs(std::vector<Line>& lines);

}  // namespace pledger::sheets
