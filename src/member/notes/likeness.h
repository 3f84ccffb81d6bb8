// Whether two references may be one that a clerk or a spreadsheet has written in two ways. Every
// way of entering a request asks this one question.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace pledger::notes {

// Its ASCII letters in lower case, and its numbers without their needless zeros. Runs of digits
// stay apart, so that 1-11 is not 11-1, and a plain decimal is taken by its value.
std::string skeleton_of(std::string_view text);

// What a reference is compared by. Two are alike if they have one outline, or if the outline of one
// is among the remains of the other. So 900 is like INV-900 and SO-900, but those two differ.
struct Forms {
  // Its skeleton, and then its letters outside ASCII.
  std::string outline;
  // The outlines that it would have without its prefix, its punctuation, its accents, all but one
  // of its numbers, or the digits that a spreadsheet cuts from a long number.
  std::vector<std::string> remains;

  bool is_like(const Forms& other) const;
};
// For these two, `ref` is normalised and in its plain form.
std::string outline_of(const std::string& ref);
Forms forms_of(const std::string& ref);

// A code such as a UUID. No spreadsheet takes it for a number, so only its punctuation may change.
// Its outline is "#" and then its letters and digits, and it has no remains.
bool is_a_random_code(std::string_view ref);

inline constexpr size_t kDigitsThatSpreadsheetsKeep = 15;

// For an index in memory: two references are alike if a key that one is `filed` under is among
// those that the other has `sought`. The keys hold only within one process.
struct LikenessKeys {
  std::vector<uint64_t> filed;
  std::vector<uint64_t> sought;
};
LikenessKeys keys_of(const Forms& forms);

}  // namespace pledger::notes
