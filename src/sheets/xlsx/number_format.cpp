#include "sheets/xlsx/number_format.h"

#include <absl/time/civil_time.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <utility>

namespace pledger::sheets::xlsx {
namespace {

// The ids are those of ECMA-376 part 1, section 18.8.30.
bool is_built_in_date(size_t id) {
  return (id >= 14 && id <= 22) || (id >= 27 && id <= 36) || (id >= 45 && id <= 47) ||
         (id >= 50 && id <= 58);
}
bool is_built_in_percentage(size_t id) { return id == 9 || id == 10; }

constexpr size_t kMaxCodeBytes = 1'024;
constexpr double kLastDay = 73'000;          // In 2099. Later dates are not told from references.
constexpr const char* kUnshowable = "####";  // As a spreadsheet writes it.

}  // namespace

ShownAs::ShownAs(size_t id, std::string_view code) {
  // Text in quotes, a currency, or an escaped letter; digits; a part of a date; any other letter.
  // What is not captured is a colour, a condition or padding.
  static const RE2 kToken(R"re((?i)"([^"]*)"|\[\$([^\]-]*)[^\]]*\]|\\(.)|\[[^\]]*\]|[_*].|)re"
                          R"re((general|[#0?@][#0?,.]*(?:e[-+]0+)?)|([ymdhs])|([^;]))re");
  if (code.empty()) {
    is_date_ = is_built_in_date(id);
    if (is_built_in_percentage(id)) suffix_ = "%";
    return;
  }
  re2::StringPiece rest(code.substr(0, kMaxCodeBytes));
  std::string text, currency, escaped, digits, date, other;  // NOLINT(*-isolate-declaration)
  // It stops at a semicolon, after which come the formats of negative numbers and of zero.
  while (RE2::Consume(&rest, kToken, &text, &currency, &escaped, &digits, &date, &other)) {
    add_text(fmt::format("{}{}{}{}", text, currency, escaped, other));
    is_date_ |= !date.empty();
    if (digits.empty()) continue;
    has_text_among_digits_ |= std::exchange(has_digits_, true);
    if (digits.find_first_not_of('0') == std::string::npos) least_digits_ = digits.size();
  }
}

std::string ShownAs::text_of(double value) const {
  if (is_date_) {
    if (!(value >= 2 && value <= kLastDay)) return kUnshowable;
    return absl::FormatCivilTime(absl::CivilDay(1899, 12, 30) + static_cast<int>(value));
  }
  if (has_text_among_digits_) return kUnshowable;
  // A spreadsheet keeps 15 digits. Any more are the noise of binary fractions.
  return fmt::format("{}{:0{}.15g}{}", prefix_, value, std::max<size_t>(least_digits_, 1), suffix_);
}

}  // namespace pledger::sheets::xlsx
