#include "sheets/dates.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <chrono>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

std::string written(std::chrono::year_month_day day) {
  if (!day.ok()) return "";
  return fmt::format("{:04}-{:02}-{:02}", int(day.year()), unsigned(day.month()),
                     unsigned(day.day()));
}

std::string written(int year, int month, int day) {
  return written(std::chrono::year(year < 100 ? 2000 + year : year) / month / day);
}

// From 1, or 0 if the word does not begin the English name of one.
int month_named(const std::string& word) {
  constexpr std::array<std::string_view, 12> kNames{
      "january", "february", "march",     "april",   "may",      "june",
      "july",    "august",   "september", "october", "november", "december"};
  const auto* found =
      std::ranges::find_if(kNames, [&](auto name) { return name.starts_with(word); });
  return found != kNames.end() ? int(found - kNames.begin()) + 1 : 0;
}

}  // namespace

DateReadings readings_of_date(std::string_view cell, bool is_serial) {
  static const RE2 kTimeOfDay(R"([ t]\d\d?:\d\d[\d:.]*(?: ?[ap]m)?$)");
  static const RE2 kSerial(R"((\d{5})(?:\.\d+)?)");
  static const RE2 kYearFirst(R"((\d{4})[-/.](\d\d?)[-/.](\d\d?))");
  static const RE2 kCompact(R"((20\d\d)(\d\d)(\d\d))");
  static const RE2 kYearLast(R"((\d\d?)[-/.] ?(\d\d?)[-/.] ?(\d\d|\d{4}))");
  static const RE2 kDayAndName(R"((\d\d?)[-/. ]*([a-z]{3,})[-/., ]*(\d\d|\d{4}))");
  static const RE2 kNameAndDay(R"(([a-z]{3,})[. ]+(\d\d?)[, ]+(\d{4}))");
  std::string text = fold(cell);
  RE2::Replace(&text, kTimeOfDay, "");
  int year = 0;
  int month = 0;
  int day = 0;
  const auto year_first = [&] {
    const auto [other_year, other_day] = std::pair(day, year);
    return other_year >= kLeastShortYear && other_day < 100 ? written(other_year, month, other_day)
                                                            : "";
  };
  if (is_serial && RE2::FullMatch(text, kSerial, &day)) {
    constexpr std::chrono::sys_days kDayZero = std::chrono::year(1899) / 12 / 30;
    const std::string date = written(kDayZero + std::chrono::days(day));
    return {date, date, date};
  }
  if (RE2::FullMatch(text, kYearLast, &day, &month, &year)) {
    const auto [other_month, other_day] = std::pair(day, month);
    return {written(year, month, day), written(year, other_month, other_day), year_first()};
  }
  if (std::string name; RE2::FullMatch(text, kDayAndName, &day, &name, &year) ||
                        RE2::FullMatch(text, kNameAndDay, &name, &day, &year)) {
    month = month_named(name);
  } else if (!RE2::FullMatch(text, kYearFirst, &year, &month, &day) &&
             !RE2::FullMatch(text, kCompact, &year, &month, &day)) {
    return {};
  }
  const std::string date = written(year, month, day);
  // Spreadsheets write 28-Apr-27 everywhere, so only 28-Apr-08 may have its year first.
  const bool may_have_year_first = year < kLeastShortYear && !year_first().empty();
  return {date, date, may_have_year_first ? year_first() : date};
}

}  // namespace pledger::sheets
