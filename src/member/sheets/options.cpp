#include "sheets/options.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

namespace pledger::sheets {

bool ReadOptions::says_is_different(uint32_t row) const {
  return std::ranges::any_of(
      different_rows, [&](const auto& range) { return range.first <= row && row <= range.second; });
}

std::optional<RowRanges> parse_rows(std::string_view text) {
  static const RE2 kRange(R"( *(\d+) *- *(\d+) *)");
  static const RE2 kOne(R"( *((\d+)) *)");
  RowRanges ranges;
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ',', absl::SkipEmpty());
  for (const std::string& part : parts) {
    auto& [first, last] = ranges.emplace_back();
    const bool is_read =
        RE2::FullMatch(part, kRange, &first, &last) || RE2::FullMatch(part, kOne, &first, &last);
    if (!is_read || first > last) return std::nullopt;
  }
  return ranges;
}

std::string list_rows(std::span<const uint32_t> ascending) {
  std::string text;
  for (size_t first = 0, last = 0; first < ascending.size(); first = ++last) {
    while (last + 1 < ascending.size() && ascending[last + 1] == ascending[last] + 1) ++last;
    text += fmt::format("{}{}", text.empty() ? "" : ",", ascending[first]);
    if (last > first) text += fmt::format("-{}", ascending[last]);
  }
  return text;
}

std::optional<std::map<size_t, std::string>> parse_answers(std::string_view text) {
  static const RE2 kAnswer(R"( *(\d+) *= *([-a-z]+) *)");
  std::map<size_t, std::string> answers;
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ',', absl::SkipEmpty());
  for (const std::string& part : parts) {
    size_t number = 0;
    std::string answer;
    if (!RE2::FullMatch(part, kAnswer, &number, &answer) ||
        !answers.try_emplace(number, answer).second) {
      return std::nullopt;
    }
  }
  return answers;
}

}  // namespace pledger::sheets
