#include "sheets/damage.h"

#include <fmt/format.h>
#include <re2/re2.h>

namespace pledger::sheets {
namespace {

// Never in capitals: spreadsheets do not write them so, and "MAR-27" may well be a reference.
constexpr std::string_view kMonths =
    "(?:[Jj]an|[Ff]eb|[Mm]ar|[Aa]pr|[Mm]ay|[Jj]un|[Jj]ul|[Aa]ug|[Ss]ept?|[Oo]ct|[Nn]ov|[Dd]ec|"
    "Mrz|Mär|[Mm]ai|[Oo]kt|[Dd]ez|janv|févr|mars|avr|juin|juil|août|déc|ene|abr|ago|dic|gen|mag|"
    "giu|lug|set|ott|mrt|mei)";

bool matches(std::string_view text, const RE2& pattern) {
  return RE2::FullMatch({text.data(), text.size()}, pattern);
}

}  // namespace

std::optional<std::string_view> damage_to(std::string_view reference) {
  static const RE2 kRounded(R"(\s*\d(?:[.,]\d+)?[Ee]\+\d+\s*)");
  static const RE2 kDate(fmt::format(
      R"(\s*(?:\d\d?[-./ ]+{0}\.?(?:[-./ ]+\d\d(?:\d\d)?)?|{0}[-./ ]+\d\d|\d\d?月\d\d?日|)"
      R"(\d\d?[-./]\d\d?[-./](?:19|20)\d\d|(?:19|20)\d\d[-/][01]?\d[-/][0-3]?\d)\s*)",
      kMonths));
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

bool looks_split(std::string_view amount, std::string_view next) {
  static const RE2 kHead(R"(\D*\d+(?:[. ']\d{3})*)");
  static const RE2 kTail(R"(\d{1,2}|\d{3}(?:\.\d+)?)");
  return matches(next, kTail) && matches(amount, kHead);
}

}  // namespace pledger::sheets
