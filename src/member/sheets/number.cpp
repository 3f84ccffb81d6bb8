#include "sheets/number.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

// Captures the whole part and the decimals. Digits group in threes, or as in India's 12,34,567.
std::string pattern(std::string_view group, std::string_view decimal) {
  return fmt::format(
      R"((\d*|[1-9]\d{{0,2}}(?:(?:{0}\d{{3}})+|(?: \d{{3}})+|(?:'\d{{3}})+)|[1-9]\d?(?:{0}\d\d)+{0}\d{{3}}))"
      R"((?:{1}(\d+))?)",
      group, decimal);
}

const RE2& shape_of(NumberFormat format) {
  static const RE2 kPoint(pattern(",", R"(\.)"));
  static const RE2 kComma(pattern(R"(\.)", ","));
  return format == NumberFormat::decimal_point ? kPoint : kComma;
}

auto unreadable(std::string why) { return fail("bad_amount", std::move(why)); }

}  // namespace

std::string_view name_of(NumberFormat format) {
  return format == NumberFormat::decimal_point ? "point" : "comma";
}

std::optional<NumberFormat> number_format_named(std::string_view name) {
  for (const NumberFormat format : {NumberFormat::decimal_point, NumberFormat::decimal_comma}) {
    if (name == name_of(format)) return format;
  }
  return std::nullopt;
}

std::optional<Unit> unit_named(std::string_view name) {
  const auto* found = std::ranges::find(kUnitNames, name);
  return found != kUnitNames.end() ? std::optional(Unit(found - kUnitNames.begin())) : std::nullopt;
}

bool is_a_number(std::string_view cell) {
  static const RE2 kNumber(R"([^\pL\d]*\d[\d.,' ]*[^\pL\d]*)");
  return has_digit(cell) && (RE2::FullMatch(cell, kNumber) || bare_number(cell).has_value());
}

bool is_nil(std::string_view amount) {
  const std::string text = absl::StrReplaceAll(fold(amount), {{"usd", ""}, {"us$", ""}});
  return text.find_first_not_of("0.,-$ ") == text.npos || text == "–" || text == "—";
}

Result<std::string> bare_number(std::string_view cell) {
  static const RE2 kDollars(R"((?:usd|us\$|\$)? *([\d.,' ]*\d) *(?:usd|us\$|\$)?)");
  static const RE2 kSigned(R"([^\d]*[-+−–(▲△].*\d.*|.*\d *-)");
  static const RE2 kRounded(R"([\d.,]+e[-+]?\d+)");
  static const RE2 kMarked(R"((?:cr|dr)\b.*\d.*|.*\d *(?:cr|dr|c|d)\.?)");
  static const RE2 kScaled(R"(.*\d *(?:k|m|mm|mn|mio\.?|bn|%))");
  static const RE2 kForeign(R"([^\d#]{1,4}[\d.,' ]*\d|\d[\d.,' ]*[^\d]{1,4})");
  // These letters are far more often typed for 0 and 1 than meant as a currency.
  static const RE2 kMistyped(R"([\d.,' oli]+)");
  // Folding would turn the power or footnote in 10² into a digit.
  static const RE2 kRaised(R"(\p{No})");
  if (RE2::PartialMatch(cell, kRaised)) {
    return unreadable("has a raised digit or a fraction's sign: write it in plain digits");
  }
  const std::string text = absl::StrReplaceAll(fold(cell), {{"’", "'"}});
  if (std::string number; RE2::FullMatch(text, kDollars, &number)) return number;
  if (text.empty()) return unreadable("is empty");
  if (RE2::FullMatch(text, kRounded)) {
    return unreadable("may have been rounded by the spreadsheet: show all its digits");
  }
  if (RE2::FullMatch(text, kSigned)) {
    return unreadable("has a sign: amounts are positive, and the operation gives the direction");
  }
  if (RE2::FullMatch(text, kMarked)) {
    return unreadable("has a debit or credit mark: the operation alone gives the direction");
  }
  if (RE2::FullMatch(text, kScaled)) return unreadable("is abbreviated: write all its digits");
  if (RE2::FullMatch(text, kForeign) && !RE2::FullMatch(text, kMistyped)) {
    return unreadable("is not in dollars, the pool's only currency");
  }
  return unreadable("is not a number");
}

bool fits(std::string_view number, NumberFormat format) {
  return RE2::FullMatch(number, shape_of(format));
}

Result<notes::Amount> read_amount(std::string_view number, NumberFormat format, Unit unit) {
  constexpr std::array<size_t, kUnitNames.size()> kDecimalsToACent = {2, 5, 8, 0};
  const size_t places = kDecimalsToACent.at(size_t(unit));
  std::string digits;
  std::string decimals;
  if (!RE2::FullMatch(number, shape_of(format), &digits, &decimals)) {
    return unreadable(
        fmt::format("is not a number with a decimal {}, as this file's are", name_of(format)));
  }
  if (decimals.find_first_not_of('0', places) != std::string::npos) {
    return unreadable(unit == Unit::dollars ? "has more than two decimals: round it to cents"
                                            : "is not a whole number of cents");
  }
  decimals.resize(places, '0');
  std::erase_if(digits, [](char c) { return !absl::ascii_isdigit(c); });
  digits = "000" + digits + decimals;
  digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 3));
  const auto amount = notes::parse_amount(digits.insert(digits.size() - 2, "."));
  if (!amount) return unreadable("is too large");
  if (amount->cents == 0) return unreadable("is zero");
  return *amount;
}

}  // namespace pledger::sheets
