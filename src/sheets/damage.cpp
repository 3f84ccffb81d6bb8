#include "sheets/damage.h"

#include <fmt/format.h>
#include <re2/re2.h>

namespace pledger::sheets {
namespace {

// Never in capitals: spreadsheets do not write them so, and "MAR-27" may well be a reference.
constexpr std::string_view kMonths =
    "(?:[Jj]an|[Ff]eb|[Mm]ar|[Aa]pr|[Mm]ay|[Jj]un|[Jj]ul|[Aa]ug|[Ss]ept?|[Oo]ct|[Nn]ov|[Dd]ec|"
    "Mrz|Mär|[Mm]ai|[Oo]kt|[Dd]ez|janv|févr|mars|avr|juin|juil|août|déc|ene|abr|ago|dic|gen|mag|"
    "giu|lug|set|ott|mrt|mei|fev|out|maj|янв|фев|мар|апр|ма[йя]|июн|июл|авг|сен|окт|ноя|дек)";
// Only what can be a day and a month, as spreadsheets write them: 1.2.10 may number a clause.
constexpr std::string_view kWithShortYear =
    R"((?:0?[1-9]|1[0-2])/(?:0?[1-9]|[12]\d|3[01])/\d\d|)"
    R"((?:0[1-9]|[12]\d|3[01])(?:/(?:0[1-9]|1[0-2])/|\.(?:0[1-9]|1[0-2])\.|-(?:0[1-9]|1[0-2])-)\d\d)";

bool matches(std::string_view text, const RE2& pattern) {
  return RE2::FullMatch({text.data(), text.size()}, pattern);
}

}  // namespace

std::optional<std::string_view> damage_to(std::string_view reference) {
  static const RE2 kRounded(R"(\s*\d(?:[.,]\d+)?[Ee]\+\d+\s*)");
  static const RE2 kDate(fmt::format(
      R"(\s*(?:(?:\d\d?[-./ ]+{0}\.?(?:[-./ ]+\d\d(?:\d\d)?)?|{0}\.?[-./ ]+\d\d|)"
      R"((?:\d{{4}}年)?\d\d?月\d\d?日|\d{{4}}年\d\d?月|\d\d?월 ?\d\d?일|)"
      R"(\d\d?[-./]\d\d?[-./](?:19|20)\d\d|(?:19|20)\d\d[-/][01]?\d[-/][0-3]?\d|{1})(?: {2})?|)"
      R"(\d\d?:\d\d:00(?: [AP]M)?)\s*)",
      kMonths, kWithShortYear, R"(\d\d?:\d\d(?::\d\d)?(?: [AP]M)?)"));
  static const RE2 kError(R"(\s*(?:#+|#N/?[AV]|#[\p{Lu}/0]+[!?])\s*)");
  if (matches(reference, kRounded)) {
    return "was rounded by the spreadsheet: format the column as text and enter it again";
  }
  if (matches(reference, kDate)) {
    return "was made a date by the spreadsheet: format the column as text and enter it again";
  }
  if (matches(reference, kError)) return "is a spreadsheet's error value";
  return std::nullopt;
}

}  // namespace pledger::sheets
