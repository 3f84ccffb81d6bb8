#pragma once

#include <optional>
#include <string_view>

namespace pledger::sheets {

// How a spreadsheet spoilt a reference by taking it for a number, a date or a formula, if it did.
// The text goes on from "the reference …".
std::optional<std::string_view> damage_to(std::string_view reference);

}  // namespace pledger::sheets
