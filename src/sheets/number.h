// Amounts as spreadsheets write them.
#pragma once

#include <optional>
#include <string_view>

#include "notes/amount.h"

namespace pledger::sheets {

enum class NumberFormat { decimal_point, decimal_comma };

// "point" or "comma".
std::string_view name_of(NumberFormat format);
std::optional<NumberFormat> number_format_named(std::string_view name);

// An amount's digits and separators, without its currency. Fails if it is no positive dollar amount
// in any format.
Result<std::string> bare_number(std::string_view cell);

// Whether the separators of a bare number are where `format` puts them.
bool fits(std::string_view number, NumberFormat format);

// A bare number, exactly. The error's message goes on from "the amount …".
Result<notes::Amount> read_amount(std::string_view number, NumberFormat format);

}  // namespace pledger::sheets
