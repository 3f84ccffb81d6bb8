#include "sheets/guard.h"

#include <re2/re2.h>

#include <algorithm>

#include "sheets/languages.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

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

}  // namespace pledger::sheets
