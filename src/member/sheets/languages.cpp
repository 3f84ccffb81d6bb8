#include "sheets/languages.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/strip.h>
#include <re2/re2.h>
#include <unicode/dtfmtsym.h>
#include <unicode/numberformatter.h>
#include <unicode/ucurr.h>

#include <span>

#include "base/check.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

using WordSet = absl::flat_hash_set<std::string>;

void add_words(WordSet& set, const icu::UnicodeString& name) {
  std::string utf8;
  for (const std::string& word : words_in(fold(name.toUTF8String(utf8)))) set.insert(word);
}

std::vector<icu::Locale> all_locales(bool of_countries) {
  int32_t count = 0;
  const icu::Locale* first = icu::Locale::getAvailableLocales(count);
  std::vector<icu::Locale> all;
  for (const icu::Locale& locale : std::span(first, count)) {
    if ((*locale.getCountry() != '\0') == of_countries) all.push_back(locale);
  }
  return all;
}

WordSet calendar_words(const std::vector<icu::Locale>& languages, bool with_days) {
  using Symbols = icu::DateFormatSymbols;
  WordSet words;
  for (const icu::Locale& language : languages) {
    UErrorCode status = U_ZERO_ERROR;
    const Symbols symbols(language, "gregorian", status);
    PLEDGER_CHECK(U_SUCCESS(status));
    int32_t count = 0;
    const auto add = [&](const icu::UnicodeString* names) {
      for (const icu::UnicodeString& name : std::span(names, count)) add_words(words, name);
    };
    for (const auto width : {Symbols::ABBREVIATED, Symbols::WIDE}) {
      add(symbols.getMonths(count, Symbols::FORMAT, width));
      add(symbols.getMonths(count, Symbols::STANDALONE, width));
    }
    if (with_days) add(symbols.getWeekdays(count));
  }
  return words;
}

struct Currencies {
  WordSet codes;
  WordSet words;
  WordSet nouns;
};

const Currencies& currencies() {
  static const Currencies kAll = [] {
    Currencies all;
    UErrorCode status = U_ZERO_ERROR;
    const icu::LocalUEnumerationPointer codes(
        ucurr_openISOCurrencies(UCURR_COMMON | UCURR_NON_DEPRECATED, &status));
    while (const char* code = uenum_next(codes.getAlias(), nullptr, &status)) {
      all.codes.insert(code);
      int32_t size = 0;
      const char16_t* name =
          ucurr_getName(icu::UnicodeString(code, -1, US_INV).getTerminatedBuffer(), "en",
                        UCURR_LONG_NAME, nullptr, &size, &status);
      const icu::UnicodeString whole(name, size);
      add_words(all.words, whole);
      add_words(all.nouns, whole.tempSubString(whole.lastIndexOf(u' ') + 1));
    }
    PLEDGER_CHECK(U_SUCCESS(status));
    return all;
  }();
  return kAll;
}

// Languages change the ends of words.
std::string stem_of(const std::string& word) {
  static const RE2 kStem("^(.{4})");
  std::string stem;
  return RE2::PartialMatch(word, kStem, &stem) ? stem : word;
}

}  // namespace

bool is_a_month_or_day(const std::string& word) {
  static const WordSet kWords =
      calendar_words({"en", "de", "fr", "es", "pt", "it", "nl", "pl", "tr", "ru"}, true);
  return kWords.contains(word);
}

bool is_a_month_anywhere(const std::string& word) {
  static const WordSet kWords = calendar_words(all_locales(false), false);
  return kWords.contains(word);
}

bool may_be_a_multiple(const std::string& word) {
  static const WordSet kStems = [] {
    using icu::number::Notation;
    WordSet words;
    UErrorCode status = U_ZERO_ERROR;
    for (const icu::Locale& language : all_locales(false)) {
      const auto in_words =
          icu::number::NumberFormatter::withLocale(language).notation(Notation::compactLong());
      for (const double number : {1e3, 5e3, 5e5, 1e6, 5e6, 5e7, 5e9}) {
        add_words(words, in_words.formatDouble(number, status).toString(status));
      }
    }
    PLEDGER_CHECK(U_SUCCESS(status));
    WordSet stems;
    for (const std::string& word : words) stems.insert(stem_of(word));
    absl::erase_if(stems, [](const std::string& stem) { return stem.size() < 3; });
    return stems;
  }();
  return kStems.contains(stem_of(word));
}

bool is_in_a_currencys_name(const std::string& word) {
  static const WordSet kAtHome = [] {
    WordSet words;
    for (const icu::Locale& locale : all_locales(true)) {
      UErrorCode status = U_ZERO_ERROR;  // It fails for a region with no currency, such as Europe.
      std::array<char16_t, 64> text{};
      ucurr_forLocale(locale.getName(), text.data(), text.size(), &status);
      for (const char* count : {"one", "other"}) {
        int32_t size = 0;
        const char16_t* name =
            ucurr_getPluralName(text.data(), locale.getName(), nullptr, count, &size, &status);
        if (U_SUCCESS(status)) add_words(words, {name, size});
      }
      const int32_t size =
          uloc_getDisplayKeyword("currency", locale.getName(), text.data(), text.size(), &status);
      if (U_SUCCESS(status)) add_words(words, {text.data(), size});
    }
    absl::erase_if(words, [](const std::string& each) { return each.size() < 4; });  // As "de".
    return words;
  }();
  return currencies().words.contains(word) || kAtHome.contains(word);
}

bool is_a_foreign_currency(const std::string& word) {
  const WordSet& nouns = currencies().nouns;
  return !word.starts_with("dollar") &&
         (nouns.contains(word) || nouns.contains(absl::StripSuffix(word, "s")));
}

bool is_a_foreign_code(const std::string& word) {
  return word != "USD" && currencies().codes.contains(word);
}

}  // namespace pledger::sheets
