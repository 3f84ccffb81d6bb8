#pragma once

#include <optional>
#include <string_view>

namespace pledger::sheets {

// How a spreadsheet spoilt a reference by taking it for a number, a date or a formula, if it did.
// The text goes on from "the reference …".
std::optional<std::string_view> damage_to(std::string_view reference);

// Whether two neighbouring cells look like the halves of one unquoted "12,500.00" or "980,5".
bool looks_split(std::string_view amount, std::string_view next);

}  // namespace pledger::sheets
