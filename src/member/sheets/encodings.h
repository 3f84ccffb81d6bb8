// Whether a guess at a file's encoding decides what is entered. A short file has too little text
// for its code page to be told for sure, and a misread reference is another reference.
#pragma once

#include <optional>

#include "sheets/line.h"

namespace pledger::sheets {

// A reference that another code page would read differently, unless that code page would misread
// the operations too. For `lines` whose operations were all understood.
std::optional<std::string> ref_in_doubt(const std::vector<Line>& lines, const std::string& guess);

}  // namespace pledger::sheets
