// CSV records, read and written by libcsv.
#pragma once

#include <array>
#include <span>
#include <string_view>

#include "sheets/record.h"

namespace pledger::sheets {

inline constexpr std::array kSeparators = {',', ';', '\t', '|'};

void read_records(std::string_view text, char separator, const TakeRecord& take);

void append_record(std::string& out, std::span<const std::string> cells);

}  // namespace pledger::sheets
