// Amounts as spreadsheets write them.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "notes/amount.h"

namespace pledger::sheets {

enum class NumberFormat { decimal_point, decimal_comma };

// "point" or "comma".
std::string_view name_of(NumberFormat format);
std::optional<NumberFormat> number_format_named(std::string_view name);

// What a file's amounts count.
enum class Unit : uint8_t { dollars, thousands, millions, cents };
inline constexpr std::array kUnitNames = {"dollars", "thousands", "millions", "cents"};
inline std::string_view name_of(Unit unit) { return kUnitNames.at(size_t(unit)); }
std::optional<Unit> unit_named(std::string_view name);

// Whether it is a number, with any sign or currency's symbol.
bool is_a_number(std::string_view cell);

// Reports fill the column that a row does not use with a zero or a dash.
bool is_nil(std::string_view amount);

// An amount's digits and separators, without its currency. Fails if it is no positive dollar amount
// in any format.
Result<std::string> bare_number(std::string_view cell);

// Whether the separators of a bare number are where `format` puts them.
bool fits(std::string_view number, NumberFormat format);

// A bare number, exactly. The error's message goes on from "the amount …".
Result<notes::Amount> read_amount(std::string_view number, NumberFormat format,
                                  Unit unit = Unit::dollars);

}  // namespace pledger::sheets
