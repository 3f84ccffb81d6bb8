// What a spreadsheet does to text that it takes for a value: telling that, and preventing it.
#pragma once

#include <optional>
#include <string>

namespace pledger::sheets {

// How a spreadsheet spoilt a reference by taking it for a number, a date or a formula, if it did.
// The text goes on from "the reference …".
std::optional<std::string_view> damage_to(std::string_view reference);

// For CSV, which has no types: puts an apostrophe before a user's text if a spreadsheet might run
// it as a formula, or take it for a number, a date or a truth value. The apostrophe is kept however
// often the file is saved, whereas ="007" is lost at the first saving.
std::string as_text_cell(std::string_view text);

}  // namespace pledger::sheets
