#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pledger::notes {

// Money in whole cents. It is signed so that changes are amounts too; notes hold none below zero.
struct Amount {
  int64_t cents = 0;

  auto operator<=>(const Amount&) const = default;
  Amount operator+(Amount other) const { return {cents + other.cents}; }
  Amount operator-(Amount other) const { return {cents - other.cents}; }
  Amount operator-() const { return {-cents}; }
  Amount& operator+=(Amount other) { return *this = *this + other; }
  Amount& operator-=(Amount other) { return *this = *this - other; }
};

// Nine of these still fit in 63 bits, so no sum within one transaction overflows.
inline constexpr Amount kMaxAmount{999'999'999'999'999'999};

constexpr bool in_range(Amount amount) { return amount.cents >= 0 && amount <= kMaxAmount; }

// Reads "1250", "1250.5" or "1250.50", from zero to kMaxAmount. No sign, spaces or grouping.
// Fails with `bad_amount`, and the message does not repeat the text.
Result<Amount> parse_amount(std::string_view text);

// Always with two decimals: "1250.50", "-0.05".
std::string to_string(Amount amount);

}  // namespace pledger::notes
