#include "sheets/encodings.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>
#include <unicode/ucnv.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/check.h"

namespace pledger::sheets {
namespace {

// What spreadsheets save in. Those most alike come first, so that the reference shown to the clerk
// is one that tells them apart. The Arabic page is left out: it has ü but not Ü, so it would put
// every German file in doubt, and Arabic letters read differently in the others anyway.
constexpr std::array kCodePages = {
    "windows-1252", "windows-1250", "windows-1254", "windows-1257", "windows-1258", "ISO-8859-2",
    "ISO-8859-15",  "windows-1251", "windows-1253", "windows-1255", "windows-874",  "IBM850",
    "macintosh",    "Shift_JIS",    "GB18030",      "Big5",         "EUC-KR"};

icu::LocalUConverterPointer converter_for(const char* encoding) {
  UErrorCode status = U_ZERO_ERROR;
  icu::LocalUConverterPointer converter(ucnv_open(encoding, &status));
  PLEDGER_CHECK(U_SUCCESS(status));
  return converter;
}

bool reads_alike(std::string_view cell, UConverter* guess, UConverter* rival) {
  if (std::ranges::all_of(cell, absl::ascii_isascii)) return true;
  UErrorCode status = U_ZERO_ERROR;
  const auto text = icu::UnicodeString::fromUTF8(cell);
  std::string bytes(UCNV_GET_MAX_BYTES_FOR_STRING(cell.size(), ucnv_getMaxCharSize(guess)), '\0');
  const int32_t size =
      text.extract(bytes.data(), static_cast<int32_t>(bytes.size()), guess, status);
  return U_SUCCESS(status) && icu::UnicodeString(bytes.data(), size, rival, status) == text;
}

// Some Chinese characters in GBK are also valid UTF-8, of two bytes each. They then give signs,
// rare letters or a mix of alphabets, which no reference has.
bool is_garbled(const std::string& ref) {
  static const RE2 kLong(R"([^\x00-\x{7FF}])");
  static const RE2 kRare(
      R"([^\x00-\x7F\x{A0}§«°·ºª»À-žƠơƯưȘ-țƏə\x{300}-\x{323}Ά-ώЀ-џҐ-ғҚқҢңҮ-ұҺһӘәӨөԱ-ֆא-ת،-۹]|^\pM)");
  static const std::array<RE2, 6> kAlphabets = {R"([À-ž])",        R"(\p{Greek})",
                                                R"(\p{Cyrillic})", R"(\p{Armenian})",
                                                R"(\p{Hebrew})",   R"(\p{Arabic})"};
  if (std::ranges::all_of(ref, absl::ascii_isascii) || RE2::PartialMatch(ref, kLong)) return false;
  const auto has_it = [&](const RE2& alphabet) { return RE2::PartialMatch(ref, alphabet); };
  return RE2::PartialMatch(ref, kRare) || std::ranges::count_if(kAlphabets, has_it) > 1;
}

}  // namespace

std::optional<std::string> ref_in_doubt(const std::vector<Line>& lines, const std::string& guess) {
  if (guess == "UTF-8") {
    const auto line = std::ranges::find_if(lines, is_garbled, &Line::reference);
    if (line != lines.end()) return line->reference;
  }
  if (guess.starts_with("UTF")) return std::nullopt;
  std::set<std::string_view> operations;
  for (const Line& line : lines) operations.insert(line.operation);
  const auto guessed = converter_for(guess.c_str());
  for (const char* code_page : kCodePages) {
    const auto rival = converter_for(code_page);
    const auto alike = [&](std::string_view cell) {
      return reads_alike(cell, guessed.getAlias(), rival.getAlias());
    };
    if (!std::ranges::all_of(operations, alike)) continue;
    const auto line = std::ranges::find_if_not(lines, alike, &Line::reference);
    if (line != lines.end()) return line->reference;
  }
  return std::nullopt;
}

}  // namespace pledger::sheets
