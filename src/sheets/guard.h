#pragma once

#include <string>
#include <string_view>

namespace pledger::sheets {

// For CSV, which has no types: puts an apostrophe before a user's text if a spreadsheet might run
// it as a formula, or take it for a number, a date or a truth value. The apostrophe is kept however
// often the file is saved, whereas ="007" is lost at the first saving.
std::string as_text_cell(std::string_view text);

}  // namespace pledger::sheets
