#include "sheets/damage.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/languages.h"
#include "sheets/text.h"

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

// Whether the word may be part of a number, a sum of money, a date or a time, in any language.
bool may_be_in_a_value(const std::string& word) {
  static const RE2 kMarks(
      "e|t|[ap]m?|年|月|日|時|时|分|秒|년|월|일|mrz|sept|"
      "usd|eur|chf|s?fr|kr|r|rm|rp|rs|s|ft|kč|zł|lei|tl|лв|руб|грн|hk|nt");
  return RE2::FullMatch(word, kMarks) || is_a_month_anywhere(word);
}

bool may_be_changed(std::string_view text) {
  // A longer whole number is shown, and so saved, with an exponent.
  static const RE2 kShortNumber(R"([1-9]\d{0,10})");
  // These letters are part of a value only after a digit, as in 1E5 and 5P.
  static const RE2 kPrefixed(R"([aept]\PL.*)");
  static const RE2 kDigit(R"(\p{Nd})");
  static const RE2 kTruth(
      "true|false|wahr|falsch|vrai|faux|verdadero|verdadeiro|falso|vero|waar|onwaar|prawda|fałsz|"
      "истина|ложь|sant|sann|sand|falskt?|usann|tosi|epätosi|pravda|nepravda|igaz|hamis");
  // Folded, since spreadsheets in East Asian locales also run a full-width "＝".
  const std::string folded = fold(text);
  if (folded.find_first_of("=+-@#") == 0 || RE2::FullMatch(folded, kTruth)) return true;
  if (!RE2::PartialMatch(folded, kDigit) || RE2::FullMatch(text, kShortNumber)) return false;
  if (RE2::FullMatch(folded, kPrefixed)) return false;
  return std::ranges::all_of(words_in(folded), may_be_in_a_value);
}

}  // namespace

std::string as_text_cell(std::string_view text) {
  return (may_be_changed(text) ? "'" : "") + std::string(text);
}

std::optional<std::string_view> damage_to(std::string_view reference) {
  static const RE2 kRounded(R"(\s*\d(?:[.,]\d+)?[Ee]\+\d+\s*)");
  static const RE2 kDate(fmt::format(
      R"(\s*(?:(?:\d\d?[-./ ]+{0}\.?(?:[-./ ]+\d\d(?:\d\d)?)?|{0}\.?[-./ ]+\d\d|)"
      R"((?:\d{{4}}年)?\d\d?月\d\d?日|\d{{4}}年\d\d?月|\d\d?월 ?\d\d?일|)"
      R"(\d\d?[-./]\d\d?[-./](?:19|20)\d\d|(?:19|20)\d\d[-/][01]?\d[-/][0-3]?\d|{1})(?: {2})?|)"
      R"(\d\d?:\d\d:00(?: [AP]M)?)\s*)",
      kMonths, kWithShortYear, R"(\d\d?:\d\d(?::\d\d)?(?: [AP]M)?)"));
  static const RE2 kError(R"(\s*(?:#+|Err:5\d\d|#N/?[AV]|#[\p{Lu}/0]+[!?])\s*)");
  if (RE2::FullMatch(reference, kRounded)) {
    return "was rounded by the spreadsheet: format the column as text and enter it again";
  }
  if (RE2::FullMatch(reference, kDate)) {
    return "was made a date by the spreadsheet: format the column as text and enter it again";
  }
  if (RE2::FullMatch(reference, kError)) return "is a spreadsheet's error value";
  return std::nullopt;
}

}  // namespace pledger::sheets
