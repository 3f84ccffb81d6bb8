// The shape that a series of references shares, such as "INV-2027-0###", and the references of a
// shape that could be like a given one.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace pledger::wallet {

// Stands for a digit. No reference has it.
inline constexpr char kAnyDigit = '\x01';

// Each digit becomes kAnyDigit, but for leading zeros and years, which a series keeps for long. In
// a random code each letter does too, so that all UUIDs have one pattern.
std::string pattern_of(std::string_view ref);
// A reference that has the pattern.
std::string example_of(std::string pattern);

// These two give the pattern the digits of `form`, which is an outline or one of its remains, as in
// notes::Forms. They ignore letters, so the caller compares what it finds.
//
// The references whose outline may be `form`.
void add_with_outline(const std::string& pattern, std::string_view form,
                      std::set<std::string>& found);
// Those that may have `form` among their remains. Any digit that it does not give stays kAnyDigit.
void add_with_remains(const std::string& pattern, std::string_view form,
                      std::set<std::string>& found);

// The first text from `from` on, in byte order, that has a digit for each kAnyDigit of `shape`.
std::optional<std::string> first_match(const std::string& shape, std::string_view from);

}  // namespace pledger::wallet
