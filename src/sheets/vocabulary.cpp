#include "sheets/vocabulary.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <re2/re2.h>
#include <unicode/dtfmtsym.h>
#include <unicode/ucurr.h>

#include <algorithm>
#include <span>

#include "base/check.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

using WordSet = absl::flat_hash_set<std::string>;

const std::string kFirms = "ltd|limited|inc|llc|plc|corp|gmbh|pty|pte";
// Beside one of these, a word with a capital is a name.
const std::string kSubjects =
    kFirms + "|(?:report|export|statement|schedule|drawdown|request)s?|list|source|company|by";

bool matches(const std::string& text, const RE2& pattern) { return RE2::FullMatch(text, pattern); }

void add_words(WordSet& set, const icu::UnicodeString& name) {
  std::string utf8;
  for (const std::string& word : words_in(fold(name.toUTF8String(utf8)))) set.insert(word);
}

const WordSet& months_and_days() {
  static const WordSet kWords = [] {
    using Symbols = icu::DateFormatSymbols;
    WordSet words;
    for (const char* language : {"en", "de", "fr", "es", "pt", "it", "nl", "pl", "tr", "ru"}) {
      UErrorCode status = U_ZERO_ERROR;
      const Symbols symbols(icu::Locale(language), "gregorian", status);
      PLEDGER_CHECK(U_SUCCESS(status));
      int32_t count = 0;
      const auto add = [&](const icu::UnicodeString* names) {
        for (const icu::UnicodeString& name : std::span(names, count)) add_words(words, name);
      };
      for (const auto context : {Symbols::FORMAT, Symbols::STANDALONE}) {
        add(symbols.getMonths(count, context, Symbols::WIDE));
        add(symbols.getMonths(count, context, Symbols::ABBREVIATED));
        add(symbols.getWeekdays(count, context, Symbols::WIDE));
      }
    }
    return words;
  }();
  return kWords;
}

struct Currencies {
  WordSet codes;  // In capitals, and without the US dollar's.
  WordSet words;  // Of their English names.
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
      add_words(all.words, {name, size});
    }
    PLEDGER_CHECK(U_SUCCESS(status));
    all.codes.erase("USD");
    return all;
  }();
  return kAll;
}

bool is_plain(const std::string& word) {
  static const RE2 kPlain(
      kSubjects +
      "|(?:draw|repayment|payment|grant|limit|invoice|bill|receivable|transaction|item|row|detail|"
      "amount|value|total|balance|dollar|note|account|customer|sale)s?|repay|facilit(?:y|ies)|"
      "credit|trade|financ(?:e|ing)|ledger|register|summary|sheet|page|data|file|sep|new|open|due|"
      "net|gross|outstanding|remaining|pending|printed|prepared|exported|generated|created|checked|"
      "currency|usd|us|all|the|and|are|as|at|for|from|in|of|on|to|date|days|period|daily|"
      "(?:week|month|quarter|year)(?:ly)?|end|q|fy|st|nd|rd|th|am|pm|gmt|utc|"
      "mon|tue|wed|thu|fri|sat|sun|年|月|日");
  return matches(word, kPlain) || months_and_days().contains(word);
}

const std::string kDate =
    R"((?:\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.](?:\d\d?|\pL{3})[-/.](?:20)?\d\d))";

std::string without_dates(std::string_view text) {
  static const RE2 kTime(R"(\b)" + kDate +
                         R"((?:t[\d:.]+z?|\b)|\b\d\d?:\d\d(?::\d\d)?|\b20\d\d\b)");
  std::string folded = fold(text);
  RE2::GlobalReplace(&folded, kTime, ";");
  return folded;
}

std::vector<std::string> all_of(const RE2& pattern, const std::string& text) {
  std::vector<std::string> found;
  re2::StringPiece rest = text;
  for (std::string one; RE2::FindAndConsume(&rest, pattern, &one);) found.push_back(one);
  return found;
}

}  // namespace

std::vector<std::string> unknown_words_in(std::string_view text) {
  static const RE2 kHump(R"((\p{Ll}{2})(\p{Lu}))");
  static const RE2 kToken(R"(([\pL\pM]+|\d+(?:[,.'’ ]000\b)*(?:\.0{4,})?|[^\P{Sc}$]|[%‰^]))");
  static const RE2 kPowerOfTen(R"(10{2,}|0{3,}|(?:10*|000)(?:\D000)+)");
  std::string spaced(text);
  RE2::GlobalReplace(&spaced, kHump, R"(\1 \2)");
  std::vector<std::string> words = all_of(kToken, without_dates(spaced));
  std::erase_if(words, [](const std::string& word) {
    return has_digit(word) ? !matches(word, kPowerOfTen) : is_plain(word);
  });
  if (text.ends_with("ALL")) words.emplace_back("all");  // The code of the lek.
  return words;
}

std::vector<std::string> unknown_words_in_title(std::string_view title) {
  static const RE2 kSubject(R"(\b(?:)" + kSubjects + R"()\b)");
  static const RE2 kName(R"((?:^|[^\pL(])\p{Lu}[\pL\pM]{2,})");
  std::vector<std::string> words = unknown_words_in(title);
  const std::string folded = fold(title);
  if (!RE2::PartialMatch(folded, kSubject) || may_give_a_unit(title) || may_unmake_a_row(folded)) {
    return words;
  }
  std::string rest(title);
  RE2::GlobalReplace(&rest, kName, " ");
  return unknown_words_in(rest);
}

std::vector<std::string> figures_in(std::string_view text) {
  static const RE2 kFigure(R"((\d+(?:[,.']\d+)*))");
  return all_of(kFigure, without_dates(text));
}

std::string pattern_of(std::string_view text) {
  const std::string folded = fold(text);
  const auto is_letter = [](char c) { return absl::ascii_isalpha(c) || !absl::ascii_isascii(c); };
  std::string pattern;
  for (auto at = folded.begin(); at != folded.end();) {
    if (is_letter(*at)) {
      const std::string word(at, std::find_if_not(at, folded.end(), is_letter));
      pattern += months_and_days().contains(word) ? "M" : word;
      at += std::ssize(word);
    } else if (const char next = *at++; !absl::ascii_isdigit(next)) {
      pattern += next;
    } else if (!pattern.ends_with('9')) {
      pattern += '9';
    }
  }
  return pattern;
}

bool is_dollars(const std::string& cell) {
  static const RE2 kDollars(
      R"(usd(?: ?\(?\$\)?)?|(?:(?:u\.?s\.?|united states|american)[ -]?)?(?:\$|dollars?)|\$ ?usd?)");
  return matches(cell, kDollars);
}

bool is_a_date(const std::string& cell) {
  static const RE2 kWhole(kDate + R"((?:[ t]\d\d?:.*)?)");
  return matches(cell, kWhole);
}

bool is_a_firm(const std::string& cell) {
  static const RE2 kFirm(".+ (?:" + kFirms + R"()\.?)");
  return matches(cell, kFirm);
}

bool is_a_filler(const std::string& cell) {
  static const RE2 kFiller("[-–—]*|#?n/a|#.*[!?]");
  return matches(cell, kFiller);
}

bool is_other_currency(std::string_view cell) {
  static const RE2 kSign(R"([^\P{Sc}$]|[A-TV-Z][A-Z]?\$)");
  constexpr size_t kLongestBytes = 3;
  return cell.size() <= kLongestBytes &&
         (currencies().codes.contains(std::string(cell)) || matches(std::string(cell), kSign));
}

Headed what_heading_says(const std::string& key) {
  static const RE2 kFigures("(?:pre|un)paid|amount|value|rate|balance|total");
  static const RE2 kSettled("paid|clear(?:ed|ing)|settled");
  static const RE2 kKinds("type|status|currency|ccy|^sign$");
  static const RE2 kUnits("units?|scale|multiplier|factor");
  static const RE2 kRemarks(
      ".*(?:remark|note|comment|memo|narrative|description|detail|text|goods|address)e?s?|"
      "bemerkung|kommentar|備考|备注|비고");
  static const RE2 kNames(
      ".*(?:name|buyer|customer|client|debtor|company|party|member|borrower|exporter|beneficiary|"
      "payee|supplier|vendor|consignee|contact|person|clerk|owner|bank|branch|country|city|region|"
      "port|destination|vessel|product|email|terms)|(?:enter|creat|prepar|check|approv)edby|by|"
      "kunde|käufer|cliente");
  const bool has_figures = RE2::PartialMatch(key, kFigures);
  if ((may_unmake_a_row(key) && !may_be_a_total(key)) ||
      (RE2::PartialMatch(key, kSettled) && !has_figures && !RE2::PartialMatch(key, kKinds))) {
    return Headed::marks;
  }
  if (RE2::PartialMatch(key, kKinds)) {
    return has_figures || key.ends_with("date") ? Headed::unknown : Headed::kinds;
  }
  if (matches(key, kUnits)) return Headed::units;
  if (matches(key, kRemarks)) return Headed::remarks;
  return matches(key, kNames) ? Headed::names : Headed::unknown;
}

bool may_name_a_unit(std::string_view text) {
  static const RE2 kOfUnits(
      R"(\PL.*|.?eur(?:os?)?|.usd|sterling|(?:hundred|thousand|[mb]illion|lakh|crore|cent|unit)s?|)"
      R"(scal\pL+|round\pL+|[km]|m[mn]|mio|tsd|.*[千万円元].*)");
  const std::vector<std::string> words = unknown_words_in(text);
  const auto is_of_units = [&](const std::string& word) {
    const std::string code = absl::AsciiStrToUpper(word);
    return matches(word, kOfUnits) || currencies().words.contains(word) ||
           (currencies().codes.contains(code) && text.find(code) != text.npos);
  };
  return std::ranges::any_of(words, is_of_units);
}

bool may_give_a_unit(std::string_view text) {
  static const RE2 kOfAmounts(R"(\b(?:amount|figure|value|currenc|dollar|in\b)|usd|\$)");
  return may_name_a_unit(text) ||
         (RE2::PartialMatch(fold(text), kOfAmounts) && !unknown_words_in(text).empty());
}

bool may_unmake_a_row(const std::string& folded) {
  static const RE2 kCancelled(
      R"((?:^|\PL|^is)(?:rever[st]|cancel|void|rejected|refused|declined|deleted|withdrawn|)"
      R"(superseded|duplicate|credit ?(?:note|memo)|do not |e?storn|ann?ul[aelé]|отмен)|取消|作废|취소)");
  return RE2::PartialMatch(folded, kCancelled) || may_be_a_total(folded);
}

bool may_be_a_total(const std::string& folded) {
  static const RE2 kOfSums(R"(total|bal|sum|saldo|solde|forward|outstanding|[bc]/[fd]|繰越)");
  static const RE2 kOnlyOfSums(
      R"((?:(?:sub|grand|opening|closing|old|previous|brought|carr\pL+|forward|per|[bcdf]|bal|)"
      R"(\pL*(?:total|summe|saldo\pL*|繰越)|sum|solde)(?: |$))*)");
  static const RE2 kOfAPrice("payment|due|invoice");
  return RE2::PartialMatch(folded, kOfSums) && !RE2::PartialMatch(folded, kOfAPrice) &&
         matches(absl::StrJoin(unknown_words_in(folded), " "), kOnlyOfSums);
}

}  // namespace pledger::sheets
