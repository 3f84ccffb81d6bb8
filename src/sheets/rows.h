#pragma once

#include "sheets/lines.h"
#include "sheets/sheet.h"

namespace pledger::sheets {

// Makes requests of lines, under one number format, or says what is wrong with each.
tl::expected<Sheet, ReadError> read_rows(const std::vector<Line>& lines, const Mapping& mapping,
                                         const ReadOptions& options);

}  // namespace pledger::sheets
