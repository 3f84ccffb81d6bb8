// Words and signs that say in what unit a file's amounts are. The pool takes only plain dollars.
#pragma once

#include <optional>
#include <string_view>

namespace pledger::sheets {

// Whether the whole cell names the US dollar, as "USD" and "$" do.
bool is_dollars(std::string_view cell);
// Whether the whole cell is another currency's name or sign, or a code that has no other meaning.
bool is_other_currency(std::string_view cell);
// Whether it is any other currency's code. Most are also words, initials or terms of trade.
bool is_currency_code(std::string_view cell);
// Whether the whole cell is a multiple, as "thousands" and "$m" are.
bool is_multiple(std::string_view cell);

// These return what the text says of the amounts, such as "in another currency", if it means that
// they are not plain dollars. A title or footnote may mention money for other reasons, so it counts
// only with a phrase such as "in thousands".
std::optional<std::string_view> unit_in_heading(std::string_view heading);
std::optional<std::string_view> unit_in_note(std::string_view whole);
// For the cell after one such as "Currency:".
std::optional<std::string_view> unit_after_label(std::string_view label, std::string_view cell);

}  // namespace pledger::sheets
