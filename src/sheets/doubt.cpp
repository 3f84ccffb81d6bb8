#include "sheets/doubt.h"

#include <absl/strings/ascii.h>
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

}  // namespace

std::optional<std::string> ref_in_doubt(const std::vector<Line>& lines, const std::string& guess) {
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
