#include "sheets/periods.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

constexpr std::string_view kMonthWords =
    "(?:jan(?:uary?)?|feb(?:ruary?)?|mar(?:ch)?|märz|apr(?:il)?|ma[iy]|jun[ei]?|jul[iy]?|"
    "aug(?:ust)?|sep(?:t|tember)?|o[ck]t(?:ober)?|nov(?:ember)?|de[cz](?:ember)?)";
constexpr std::string_view kYearDigits = R"((?:20\d\d))";

}  // namespace

std::vector<std::string> terms_in(std::string_view text) {
  static const RE2 kTerm(R"(([^\s;|()*"]*[^\s;|()*".,:]))");
  const std::string folded = fold(text);
  std::vector<std::string> terms;
  re2::StringPiece rest = folded;
  for (std::string term; RE2::FindAndConsume(&rest, kTerm, &term);) terms.push_back(term);
  return terms;
}

bool is_month(const std::string& word) {
  static const RE2 kMonth(std::string{kMonthWords});
  return RE2::FullMatch(word, kMonth);
}

bool is_year(const std::string& word) {
  static const RE2 kYear(std::string{kYearDigits});
  return RE2::FullMatch(word, kYear);
}

bool is_date(const std::string& word) {
  static const RE2 kDate(fmt::format(
      R"({1}[-/.]\d\d?[-/.]\d\d?(?:t[\d:]+z?)?|\d\d?[-/.](?:\d\d?|{0})[-/.](?:20)?\d\d|\d\d?-{0}|)"
      R"((?:{1}年)?\d\d?月(?:\d\d?日)?)",
      kMonthWords, kYearDigits));
  return RE2::FullMatch(word, kDate);
}

bool is_of_time(const std::string& word) {
  static const RE2 kPeriod(fmt::format(
      R"(\d\d?(?:st|nd|rd|th|:\d\d(?::\d\d)?(?:[ap]m)?|[-/–]\d\d?)?|)"
      R"((?:{1}[-/]?)?(?:[qh][1-4]|(?:w|wk|kw|cw)\d\d?)(?:[-/](?:20)?\d\d)?|fy(?:20)?\d\d|)"
      R"({1}(?:[-/.](?:20)?\d\d?|(?:0[1-9]|1[0-2])(?:[0-3]\d)?)|\d\d?[-/.]{1}|{0}[-/']?(?:20)?\d\d)",
      kMonthWords, kYearDigits));
  return is_month(word) || is_year(word) || is_date(word) || RE2::FullMatch(word, kPeriod);
}

bool has_document_number(std::string_view text) {
  return std::ranges::any_of(
      terms_in(text), [](const std::string& term) { return has_digit(term) && !is_of_time(term); });
}

}  // namespace pledger::sheets
