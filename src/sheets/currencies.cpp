#include "sheets/currencies.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <unicode/ucurr.h>
#include <unicode/unistr.h>

#include <array>

#include "base/check.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

// The languages whose words for totals and cancelled rows are known too.
constexpr std::array kLanguages = {"en", "de", "fr", "es", "pt", "it",      "nl", "pl",
                                   "tr", "ru", "ja", "ko", "zh", "zh_Hant", "vi", "id"};

// Its name as a title, and for one, a few and many of it.
std::vector<std::string> names_of(const char* code, const char* language) {
  icu::UnicodeString wide_code(code, -1, US_INV);
  std::vector<std::string> names;
  for (const std::string count : {"", "one", "few", "many", "other"}) {
    UErrorCode status = U_ZERO_ERROR;
    int32_t size = 0;
    const char16_t* iso = wide_code.getTerminatedBuffer();
    const char16_t* name =
        count.empty() ? ucurr_getName(iso, language, UCURR_LONG_NAME, nullptr, &size, &status)
                      : ucurr_getPluralName(iso, language, nullptr, count.c_str(), &size, &status);
    // A language that has no name for it gives the code.
    if (U_FAILURE(status) || icu::UnicodeString(name, size) == wide_code) continue;
    icu::UnicodeString(name, size).toUTF8String(names.emplace_back());
  }
  return names;
}

void add_names(Currencies& all, const char* code, const std::string& language) {
  const bool is_dollar = std::string_view(code).starts_with("US");
  for (const std::string& name : names_of(code, language.c_str())) {
    const std::vector<std::string> words = words_in(fold(name));
    if (words.empty()) continue;
    all.most_words = std::max(all.most_words, words.size());
    // A name of one word, such as "kina" or "real", may as well be something else.
    const bool is_noun = words.size() == 1 && absl::ascii_isalpha(name[0]);
    (is_dollar ? all.names_of_us_dollar
     : is_noun ? all.nouns
               : all.names)
        .insert(absl::StrJoin(words, " "));
    if (language != "en" || is_dollar) continue;
    all.nouns.insert(words.back());
    if (words.size() < 2 || !words.back().starts_with("dollar")) continue;
    // People also write "NZ dollars", "Taiwan dollars" and "dollars (Canadian)".
    const std::string& owner = words.at(words.size() - 2);
    all.names.insert({fold(code).substr(0, 2) + " " + words.back(), owner + " " + words.back(),
                      words.back() + " " + owner});
  }
}

void add_sign(Currencies& all, const char* code) {
  UErrorCode status = U_ZERO_ERROR;
  int32_t size = 0;
  const char16_t* name = ucurr_getName(icu::UnicodeString(code, -1, US_INV).getTerminatedBuffer(),
                                       "en", UCURR_NARROW_SYMBOL_NAME, nullptr, &size, &status);
  if (U_FAILURE(status) || size < 2) return;
  std::string sign;
  icu::UnicodeString(name, size).toUTF8String(sign);
  if (sign != code) all.signs.insert(std::move(sign));
}

}  // namespace

const Currencies& currencies() {
  static const Currencies kAll = [] {
    Currencies all;
    UErrorCode status = U_ZERO_ERROR;
    const icu::LocalUEnumerationPointer codes(
        ucurr_openISOCurrencies(UCURR_COMMON | UCURR_NON_DEPRECATED, &status));
    while (const char* code = uenum_next(codes.getAlias(), nullptr, &status)) {
      all.codes.insert(fold(code));
      add_sign(all, code);
      for (const char* language : kLanguages) add_names(all, code, language);
    }
    PLEDGER_CHECK(U_SUCCESS(status));
    all.codes.erase("usd");
    for (const char* ours : {"dollar", "dollars"}) all.nouns.erase(ours);
    return all;
  }();
  return kAll;
}

}  // namespace pledger::sheets
