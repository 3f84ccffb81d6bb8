#include "notes/amount.h"

#include <fmt/format.h>

#include <algorithm>

namespace pledger::notes {
namespace {

bool is_digits(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char c) { return c >= '0' && c <= '9'; });
}

}  // namespace

Result<Amount> parse_amount(std::string_view text) {
  const size_t point = text.find('.');
  const std::string_view whole = text.substr(0, point);
  const std::string_view decimals = point == text.npos ? "00" : text.substr(point + 1);
  if (!is_digits(whole) || !is_digits(decimals) || decimals.size() > 2) {
    return fail("bad_amount",
                "write an amount as digits with at most two decimals, such as 1250.50");
  }
  Amount amount;
  for (const char digit : fmt::format("{}{:0<2}", whole, decimals)) {
    if (amount.cents > kMaxAmount.cents / 10) {
      return fail("bad_amount", "an amount can be at most " + to_string(kMaxAmount));
    }
    amount.cents = amount.cents * 10 + (digit - '0');
  }
  return amount;
}

std::string to_string(Amount amount) {
  return fmt::format("{}{}.{:02}", amount.cents < 0 ? "-" : "", std::abs(amount.cents / 100),
                     std::abs(amount.cents % 100));
}

}  // namespace pledger::notes
