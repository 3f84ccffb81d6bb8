#include "sheets/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <re2/re2.h>
#include <unicode/normalizer2.h>
#include <unicode/ucnv.h>
#include <unicode/utf8.h>

#include <algorithm>

#include "base/check.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMaxQuotedBytes = 72;

// ICU sorts a run of combining marks in quadratic time. No language has runs of more than 30
// (Unicode Standard Annex 15, section 13), so a longer one is folded in pieces.
int32_t size_to_fold_at_once(std::string_view utf8, const icu::Normalizer2& folder) {
  constexpr int kLongestRun = 30;
  const auto size = static_cast<int32_t>(utf8.size());
  int32_t at = 0;
  for (int run = 0; at < size && run <= kLongestRun;) {
    UChar32 character = 0;
    // NOLINTNEXTLINE(bugprone-inc-dec-in-conditions): that is inside ICU's macro.
    U8_NEXT_OR_FFFD(utf8, at, size, character);
    run = character < 0x80 || folder.hasBoundaryBefore(character) ? 0 : run + 1;
  }
  return at;
}

}  // namespace

Result<Text> decode_text(ByteView bytes, const std::string& encoding) {
  const icu::StringPiece raw(as_text(bytes));
  Text text{.encoding = encoding.empty() ? "UTF-8" : encoding};
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUConverterPointer converter(ucnv_open(text.encoding.c_str(), &status));
  if (U_FAILURE(status)) {
    return fail("unreadable_text", fmt::format("{} is not a known encoding: state one such as "
                                               "UTF-8, UTF-16 or windows-1252",
                                               in_quotes(text.encoding)));
  }
  // A replaced byte would make two different references one.
  ucnv_setToUCallBack(converter.getAlias(), UCNV_TO_U_CALLBACK_STOP, nullptr, nullptr, nullptr,
                      &status);
  const icu::UnicodeString wide(raw.data(), raw.size(), converter.getAlias(), status);
  // English in UTF-16 is valid UTF-8, with a zero beside each letter.
  if (U_FAILURE(status) || (encoding.empty() && wide.indexOf(u'\0', 0, 2) >= 0)) {
    return fail(
        "unreadable_text",
        fmt::format("the file is not {} text: save the sheet as .xlsx or CSV UTF-8, or state "
                    "its encoding. Excel's plain CSV is in windows-1252 in western "
                    "countries, and its Unicode Text in UTF-16",
                    text.encoding));
  }
  wide.tempSubString(wide.startsWith(u'\uFEFF') ? 1 : 0).toUTF8String(text.utf8);
  return text;
}

bool may_not_be_utf8(std::string_view utf8) {
  if (std::ranges::all_of(utf8, absl::ascii_isascii)) return false;
  // Some Chinese characters in GBK are also valid UTF-8, of two bytes each. They then give signs,
  // rare letters or a mix of alphabets, which no reference has.
  static const RE2 kLong(R"([^\x00-\x{7FF}])");
  static const RE2 kOneAlphabet(
      fmt::format("[{0}À-ž]*|[{0}Ά-ώ]*|[{0}Ѐ-џҐ-ғҚқҢңҮ-ұҺһӘәӨө]*|[{0}Ա-ֆ]*|[{0}א-ת]*|[{0}،-۹]*",
                  R"(\x00-\x7F\x{A0}§«°·ºª»ƠơƯưȘ-țƏə\x{300}-\x{323})"));
  static const RE2 kLedByAMark(R"(^\pM)");
  return !RE2::PartialMatch(utf8, kLong) &&
         (!RE2::FullMatch(utf8, kOneAlphabet) || RE2::PartialMatch(utf8, kLedByAMark));
}

std::string fold(std::string_view utf8) {
  UErrorCode status = U_ZERO_ERROR;
  std::string folded;
  icu::StringByteSink sink(&folded);
  const icu::Normalizer2* folder = icu::Normalizer2::getNFKCCasefoldInstance(status);
  PLEDGER_CHECK(U_SUCCESS(status));
  while (!utf8.empty()) {
    const int32_t size = size_to_fold_at_once(utf8, *folder);
    folder->normalizeUTF8(0, utf8.substr(0, size), sink, nullptr, status);
    utf8.remove_prefix(size);
  }
  absl::StripAsciiWhitespace(&folded);
  return folded;
}

bool is_blank(std::string_view utf8) { return utf8.empty() || fold(utf8).empty(); }

bool has_digit(std::string_view utf8) { return std::ranges::any_of(utf8, absl::ascii_isdigit); }

std::vector<std::string> words_in(const std::string& utf8) {
  static const RE2 kWord(R"(([\pL\pM]+))");
  std::vector<std::string> words;
  re2::StringPiece rest = utf8;
  for (std::string word; RE2::FindAndConsume(&rest, kWord, &word);) words.push_back(word);
  return words;
}

std::string heading_key(std::string_view utf8) {
  std::string key = fold(utf8);
  std::erase_if(key, [](char c) { return absl::ascii_isspace(c) || absl::ascii_ispunct(c); });
  return key;
}

std::string in_quotes(std::string_view utf8) {
  if (utf8.size() <= kMaxQuotedBytes) return fmt::format("{:?}", utf8);
  size_t end = kMaxQuotedBytes;
  while (end > 0 && U8_IS_TRAIL(utf8[end])) --end;
  return fmt::format("{:?}…", utf8.substr(0, end));
}

}  // namespace pledger::sheets
