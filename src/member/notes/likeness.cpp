#include "notes/likeness.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>
#include <re2/re2.h>
#include <unicode/normalizer2.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "notes/ref.h"

namespace pledger::notes {
namespace {

bool is_ascii(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isascii); }

std::string only(std::string text, bool (*is_kept)(unsigned char)) {
  std::erase_if(text, std::not_fn(is_kept));
  return text;
}

std::string letters_and_numbers(std::string_view text) {
  std::string kept;
  bool is_in_number = false;
  for (size_t at = 0; at < text.size(); ++at) {
    const char next = text[at];
    const bool has_more_digits = at + 1 < text.size() && absl::ascii_isdigit(text[at + 1]);
    if (!absl::ascii_isdigit(next)) {
      is_in_number = false;
      if (absl::ascii_isalpha(next)) kept += absl::ascii_tolower(next);
    } else if (is_in_number || next != '0' || !has_more_digits) {
      if (!is_in_number && !kept.empty() && absl::ascii_isdigit(kept.back())) kept += '.';
      is_in_number = true;
      kept += next;
    }
  }
  return kept;
}

std::string without_accents(const std::string& ref) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* splitter = icu::Normalizer2::getNFDInstance(status);
  PLEDGER_CHECK(U_SUCCESS(status));
  std::string split;
  splitter->normalize(icu::UnicodeString::fromUTF8(ref), status).toUTF8String(split);
  return only(std::move(split), absl::ascii_isascii);
}

std::vector<std::string> runs_of_digits_in(std::string_view ref) {
  std::vector<std::string> runs;
  for (size_t at = 0; at < ref.size(); ++at) {
    if (!absl::ascii_isdigit(ref[at])) continue;
    if (at == 0 || !absl::ascii_isdigit(ref[at - 1])) runs.emplace_back();
    runs.back() += ref[at];
  }
  return runs;
}

// Excel cuts a long number off, and LibreOffice rounds it.
void add_cut_numbers(const std::string& digits, std::vector<std::string>& remains) {
  if (digits.size() <= kDigitsThatSpreadsheetsKeep) return;
  const std::string zeros(digits.size() - kDigitsThatSpreadsheetsKeep, '0');
  const uint64_t kept = std::stoull(digits.substr(0, kDigitsThatSpreadsheetsKeep));
  const uint64_t rounded = kept + (digits[kDigitsThatSpreadsheetsKeep] >= '5' ? 1 : 0);
  for (const uint64_t each : {kept, rounded}) remains.push_back(std::to_string(each) + zeros);
}

// A cell's format may have added the text around a number, or a prefix.
void add_parts(const std::string& ref, const std::vector<std::string>& runs,
               std::vector<std::string>& remains) {
  constexpr size_t kLeastDigitsAmongSeveral = 3;
  static const RE2 kInstalment(R"([1-9]\d*[-./ ]?[A-Z\d]{1,2})");  // 4417-2 follows 4417.
  static const RE2 kFromFirstDigit(R"(\D+(\d.*\D.*))");
  static const RE2 kAfterFirstWord(R"(\pL+[^\pL\d]+(\pL.*\d{3}.*))");
  const bool has_prefix = !absl::ascii_isdigit(ref[0]);
  if (has_prefix || !RE2::FullMatch(ref, kInstalment)) {
    for (const std::string& run : runs) {
      if (run.size() >= kLeastDigitsAmongSeveral || (runs.size() == 1 && has_prefix))
        remains.push_back(letters_and_numbers(run));
    }
  }
  for (const RE2* prefixed : {&kFromFirstDigit, &kAfterFirstWord}) {
    // To ask for a match alone is much quicker, and most references have none.
    if (std::string rest;
        has_prefix && RE2::FullMatch(ref, *prefixed) && RE2::FullMatch(ref, *prefixed, &rest)) {
      remains.push_back(outline_of(rest));
    }
  }
}

std::vector<std::string> remains_of(const std::string& ref, const std::string& outline) {
  static const RE2 kGrouped(R"(\d+(?:[,. ']\d{3})+(?:[.,]00?)?)");
  std::vector<std::string> remains;
  if (is_a_random_code(ref)) return remains;
  std::vector<std::string> runs = runs_of_digits_in(ref);
  if (runs.size() == 1 && runs[0].size() == ref.size()) {
    add_cut_numbers(outline, remains);
    return remains;
  }
  const bool is_foreign = !is_ascii(ref);
  if (runs.size() > 1) {
    if (outline.find('.') == std::string::npos && !is_foreign)
      remains.push_back(letters_and_numbers(ref));  // It was taken for a decimal.
    remains.push_back(
        outline_of(is_foreign ? letters_and_digits(ref) : only(ref, absl::ascii_isalnum)));
  }
  if (runs.size() > 1 && RE2::FullMatch(ref, kGrouped)) {
    if (runs.back().size() < 3) runs.pop_back();
    std::string digits;
    for (const std::string& run : runs) digits += run;
    remains.push_back(letters_and_numbers(digits));
    return remains;
  }
  if (!runs.empty()) add_parts(ref, runs, remains);
  if (runs.size() > 1) remains.push_back(letters_and_numbers(only(ref, absl::ascii_isdigit)));
  if (!is_foreign) return remains;
  // An encoding may have lost the letters outside ASCII, and a keyboard may lack their accents.
  for (const std::string& ascii : {ref, without_accents(ref)}) {
    if (std::ranges::none_of(ascii, absl::ascii_isalnum)) continue;
    remains.push_back(skeleton_of(ascii));
    if (runs.size() > 1) remains.push_back(skeleton_of(only(ascii, absl::ascii_isalnum)));
  }
  return remains;
}

}  // namespace

std::string skeleton_of(std::string_view text) {
  static const RE2 kDecimal(R"([^\pL\d]*0*(\d+)[.,](\d*?)0*[^\pL\d]*)");
  std::string kept;
  if (std::string decimals; text.find_first_of(".,") != text.npos &&
                            std::ranges::none_of(text, absl::ascii_isalpha) &&
                            RE2::FullMatch(text, kDecimal, &kept, &decimals)) {
    return decimals.empty() ? kept : kept + "," + decimals;
  }
  kept = letters_and_numbers(text);
  return kept.empty() ? std::string(text) : kept;
}

std::string outline_of(const std::string& ref) {
  if (is_a_random_code(ref)) return "#" + only(ref, absl::ascii_isalnum);
  if (is_ascii(ref)) return skeleton_of(ref);
  std::string others = letters_and_digits(ref);
  std::erase_if(others, absl::ascii_isascii);
  const bool is_only_others = !others.empty() && std::ranges::none_of(ref, absl::ascii_isalnum);
  return (is_only_others ? "" : skeleton_of(ref)) + others;
}

bool is_a_random_code(std::string_view ref) {
  constexpr size_t kLeastCharacters = 16;
  constexpr size_t kLeastChanges = 4;
  size_t characters = 0;
  size_t changes = 0;  // From a digit to a letter.
  char last = 0;
  for (const char next : ref) {
    if (!absl::ascii_isalnum(next)) continue;
    ++characters;
    changes += absl::ascii_isdigit(last) && absl::ascii_isalpha(next) ? 1 : 0;
    last = next;
  }
  return characters >= kLeastCharacters && changes >= kLeastChanges;
}

Forms forms_of(const std::string& ref) {
  Forms forms{outline_of(ref)};
  forms.remains = remains_of(ref, forms.outline);
  std::ranges::sort(forms.remains);
  forms.remains.erase(std::ranges::unique(forms.remains).begin(), forms.remains.end());
  std::erase(forms.remains, forms.outline);
  return forms;
}

bool Forms::is_like(const Forms& other) const {
  return outline == other.outline || std::ranges::count(remains, other.outline) > 0 ||
         std::ranges::count(other.remains, outline) > 0;
}

LikenessKeys keys_of(const Forms& forms) {
  const auto as_outline = [](const std::string& form) { return absl::HashOf(true, form); };
  const auto as_remains = [](const std::string& form) { return absl::HashOf(false, form); };
  LikenessKeys keys{{as_outline(forms.outline)},
                    {as_outline(forms.outline), as_remains(forms.outline)}};
  for (const std::string& form : forms.remains) {
    keys.filed.push_back(as_remains(form));
    keys.sought.push_back(as_outline(form));
  }
  return keys;
}

}  // namespace pledger::notes
