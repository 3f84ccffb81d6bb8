// Some exports give each line of an invoice a row, with the whole invoice's amount.
#pragma once

#include "sheets/doubts.h"

namespace pledger::sheets {

// An answer holds only for rows that differ in the columns in which the confirmed ones did. A row
// with another due date may be an equal instalment.
void doubt_repeats(std::vector<Line>& lines, const Layout& layout, Doubts& doubts);

}  // namespace pledger::sheets
