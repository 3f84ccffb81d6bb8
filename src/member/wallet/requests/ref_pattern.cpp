#include "wallet/requests/ref_pattern.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <span>
#include <vector>

#include "notes/likeness.h"
#include "notes/ref.h"

namespace pledger::wallet {
namespace {

using Places = std::vector<size_t>;  // Of the digits of one number.

bool is_digits_place(char each) { return each == kAnyDigit || absl::ascii_isdigit(each); }

// Its numbers, where two runs of digits are one if `joins` says so of the text between them.
std::vector<Places> numbers_of(std::string_view text, bool (*joins)(std::string_view) = nullptr) {
  std::vector<Places> numbers;
  for (size_t at = 0; at < text.size(); ++at) {
    if (!is_digits_place(text[at])) continue;
    const size_t next = numbers.empty() ? 0 : numbers.back().back() + 1;
    if (numbers.empty() ||
        (next < at && (joins == nullptr || !joins(text.substr(next, at - next)))))
      numbers.emplace_back();
    numbers.back().push_back(at);
  }
  return numbers;
}

std::vector<std::string> digits_of(std::string_view form) {
  std::vector<std::string> runs;
  for (const Places& places : numbers_of(form))
    runs.emplace_back(form.substr(places[0], places.size()));
  return runs;
}

// With zeros before the digits, as many as the places need.
bool put(std::string_view digits, std::span<const size_t> places, std::string& shape) {
  if (digits.size() > places.size()) return false;
  const size_t zeros = places.size() - digits.size();
  for (size_t at = 0; at < places.size(); ++at) {
    const char digit = at < zeros ? '0' : digits[at - zeros];
    if (shape[places[at]] != kAnyDigit && shape[places[at]] != digit) return false;
    shape[places[at]] = digit;
  }
  return true;
}

void add_if_it_fits(const std::string& pattern, std::span<const std::string> digits,
                    std::span<const Places> numbers, std::set<std::string>& found) {
  if (digits.size() != numbers.size()) return;
  std::string shape = pattern;
  for (size_t at = 0; at < digits.size(); ++at) {
    if (!put(digits[at], numbers[at], shape)) return;
  }
  if (pattern_of(example_of(shape)) == pattern) found.insert(std::move(shape));
}

// A long number that a spreadsheet has cut off, or rounded up.
void add_longer_numbers(const std::string& pattern, const std::string& digits, const Places& places,
                        std::set<std::string>& found) {
  constexpr size_t kKept = notes::kDigitsThatSpreadsheetsKeep;
  if (digits.size() <= kKept || digits.find_first_not_of('0', kKept) != std::string::npos) return;
  const uint64_t kept = std::stoull(digits.substr(0, kKept));
  const std::string rest(digits.size() - kKept, kAnyDigit);
  for (const uint64_t first : {kept, kept - 1})
    add_if_it_fits(pattern, std::array{std::to_string(first) + rest}, std::array{places}, found);
}

}  // namespace

std::string pattern_of(std::string_view ref) {
  std::string pattern(ref);
  if (notes::is_a_random_code(ref)) {
    std::ranges::replace_if(pattern, absl::ascii_isalnum, kAnyDigit);
    return pattern;
  }
  for (auto at = pattern.begin(); at != pattern.end();) {
    at = std::find_if(at, pattern.end(), absl::ascii_isdigit);
    const auto end = std::find_if_not(at, pattern.end(), absl::ascii_isdigit);
    const std::string_view run(at, end);
    const bool is_a_year = run.size() == 4 && run >= "2020" && run < "2050";
    while (end - at > 1 && *at == '0') ++at;
    if (!is_a_year) std::fill(at, end, kAnyDigit);
    at = end;
  }
  return pattern;
}

std::string example_of(std::string pattern) {
  std::ranges::replace(pattern, kAnyDigit, '1');
  return pattern;
}

void add_with_outline(const std::string& pattern, std::string_view form,
                      std::set<std::string>& found) {
  const std::vector<Places> numbers = numbers_of(pattern);
  std::vector<std::string> digits = digits_of(form);
  add_if_it_fits(pattern, digits, numbers, found);
  // A decimal has its needless zeros at its end.
  if (numbers.size() != 2 || digits.empty() || std::ranges::any_of(form, absl::ascii_isalpha))
    return;
  digits.resize(std::max<size_t>(2, digits.size()));
  digits[1].resize(std::max(digits[1].size(), numbers[1].size()), '0');
  add_if_it_fits(pattern, digits, numbers, found);
}

void add_with_remains(const std::string& pattern, std::string_view form,
                      std::set<std::string>& found) {
  add_with_outline(pattern, form, found);
  const std::vector<Places> numbers = numbers_of(pattern);
  const std::vector<std::string> digits = digits_of(form);
  const bool is_a_number = digits.size() == 1 && digits[0].size() == form.size();
  if (is_a_number && numbers.size() == 1) add_longer_numbers(pattern, digits[0], numbers[0], found);
  if (digits.size() >= numbers.size()) return;
  // It may have lost what parted its digits.
  using Joins = bool (*)(std::string_view);
  const Joins is_punctuation = [](std::string_view between) {
    return notes::letters_and_digits("0" + std::string(between)) == "0";
  };
  const Joins has_no_ascii_letter = [](std::string_view between) {
    return std::ranges::none_of(between, absl::ascii_isalpha);
  };
  const Joins is_anything = [](std::string_view) { return true; };
  for (const Joins joins : {is_punctuation, has_no_ascii_letter, is_anything})
    add_if_it_fits(pattern, digits, numbers_of(pattern, joins), found);
  if (!is_a_number) return;
  // Or it may be one of the numbers, or one that was shown as 4,420.00.
  for (const Places& one : numbers) {
    if (one.size() >= 3) add_if_it_fits(pattern, digits, std::array{one}, found);
  }
  add_if_it_fits(pattern, std::array{digits[0] + std::string(numbers.back().size(), '0')},
                 numbers_of(pattern, is_anything), found);
}

std::optional<std::string> first_match(const std::string& shape, std::string_view from) {
  const auto least = [&](size_t at) -> uint8_t { return shape[at] == kAnyDigit ? '0' : shape[at]; };
  const auto most = [&](size_t at) -> uint8_t { return shape[at] == kAnyDigit ? '9' : shape[at]; };
  const auto completed = [&](std::string start) {
    while (start.size() < shape.size()) start += char(least(start.size()));
    return start;
  };
  size_t same = 0;
  while (same < std::min(shape.size(), from.size()) && least(same) <= uint8_t(from[same]) &&
         uint8_t(from[same]) <= most(same)) {
    ++same;
  }
  if (same == from.size() || (same < shape.size() && uint8_t(from[same]) < least(same)))
    return completed(std::string(from.substr(0, same)));
  while (same-- > 0) {
    if (uint8_t(from[same]) < most(same))
      return completed(std::string(from.substr(0, same)) + char(from[same] + 1));
  }
  return std::nullopt;
}

}  // namespace pledger::wallet
