#include "sheets/vocabulary.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/languages.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

const std::string kLegalForms =
    "ltd|limited|inc|ll[cp]|plc|corp(?:oration)?|co|gmbh|pt[ey]|pvt|ag|kg|sa|srl|[bn]v|a[bs]|oy";
const std::string kMade = "print|prepar|export|generat|creat|check";
// Such as "Textiles del Sur S.A." and "Birch & Co., Ltd".
const std::string kFirm =
    R"([\p{Lu}\d][^\s,:]*(?: (?:\p{Ll}{1,3} |& )?\(?[\p{Lu}\d][^\s,:]*)*,? (?:(?i:)" + kLegalForms +
    R"()\.?|S\.[AL]\.|[BN]\.V\.))";
// Of mail, the web or a telephone.
const std::string kAddress =
    R"((?:[\w.+-]+@[\w-]+\.[\w.-]+|(?:https?://|www\.)[^\s,]+|\+\d[\d ()-]{7,}\d))";

bool is_plain(const std::string& word) {
  static const RE2 kPlain(
      kLegalForms +
      "|(?:report|export|statement|schedule|draw(?:down)?|request|list|(?:re)?payment|grant|limit|"
      "invoice|bill|receivable|transaction|item|row|detail|amount|value|total|balance|dollar|note|"
      "account|customer|sale)s?|(?:" +
      kMade +
      "|financ|end|dat|ag)(?:e|ed|ing)?|source|company|by|repay|facilit(?:y|ies)|credit|trade|"
      "ledger|register|"
      "summary|sheet|page|data|file|sep|new|open|due|net|gross|outstanding|remaining|pending|"
      "currency|usd|us|all|the|and|are|at|for|from|in|of|on|to|days|period|daily|"
      "(?:week|month|quarter|year)(?:ly)?|q|fy|st|nd|rd|th|am|pm|gmt|utc|"
      "mon|tue|wed|thu|fri|sat|sun|年|月|日");
  return RE2::FullMatch(word, kPlain) || is_a_month_or_day(word);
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

// Capitals alone make no name, since "Purchase Orders" has them too.
std::string without_names(std::string_view title) {
  static const RE2 kWholeFirm("(^|[,:] | [-–] )" + kFirm + "($|,| [-–(])");
  static const RE2 kAuthor("(?i:(?:" + kMade + R"()ed by):?,? \pL+(?:\.? \p{Lu}\pL*)?|)" +
                           R"((?:^[\pL-]+[.:]+,? )?)" + kAddress);
  std::string rest(title);
  RE2::GlobalReplace(&rest, kWholeFirm, R"(\1\2)");
  RE2::GlobalReplace(&rest, kAuthor, "");
  return rest;
}

// For one of the unknown words, among which the only numbers are powers of ten.
bool is_a_multiple(const std::string& word) {
  static const RE2 kMultiple(
      R"([\d^].*|.usd|(?:hundred|lakh|lac|crore|cent)s?|scal\pL+|[km]|m[mn]|mio|tsd|.*[千万].*)");
  return RE2::FullMatch(word, kMultiple) || may_be_a_multiple(word);
}

// As "OpenBills" has two words.
std::string with_words_apart(std::string_view text) {
  static const RE2 kHump(R"((\p{Ll}{2})(\p{Lu}))");
  std::string spaced(text);
  RE2::GlobalReplace(&spaced, kHump, R"(\1 \2)");
  return spaced;
}

}  // namespace

std::vector<std::string> unknown_words_in(std::string_view text) {
  static const RE2 kUs(R"(\bU\.S\. |\bUnited States )");
  static const RE2 kToken(R"(([\pL\pM]+|\d+(?:[,.'’ ]000\b)*(?:\.0{4,})?|[^\P{Sc}$]|[%‰^]))");
  static const RE2 kPowerOfTen(R"(10{2,}|0{3,}|(?:10*|000)(?:\D000)+)");
  std::string spaced = with_words_apart(text);
  RE2::GlobalReplace(&spaced, kUs, "US ");
  std::vector<std::string> words = all_of(kToken, without_dates(spaced));
  std::erase_if(words, [](const std::string& word) {
    return has_digit(word) ? !RE2::FullMatch(word, kPowerOfTen) : is_plain(word);
  });
  if (text.ends_with("ALL")) words.emplace_back("all");  // The code of the lek.
  return words;
}

std::vector<std::string> unknown_words_in_title(std::string_view title) {
  if (may_be_a_total(fold(title))) return unknown_words_in(title);
  if (may_unmake_a_row(fold(title))) return words_in(pattern_of(title));
  return unknown_words_in(without_names(title));
}

// Short words come and go with the date, as in "Wed 31st".
std::vector<std::string> telling_words_in(std::string_view title) {
  static const RE2 kTelling(R"((\pL{4,}|\busd\b|\$))");
  std::vector<std::string> words =
      all_of(kTelling, pattern_of(with_words_apart(without_names(title))));
  std::erase_if(words, [](const std::string& word) { return !unknown_words_in(word).empty(); });
  std::ranges::sort(words);
  return words;
}

std::vector<std::string> figures_in(std::string_view text) {
  static const RE2 kFigure(R"((\d+(?:[,.']\d+)*))");
  return all_of(kFigure, without_dates(text));
}

std::string without_addresses(std::string_view text) {
  static const RE2 kAny(kAddress);
  std::string rest(text);
  RE2::GlobalReplace(&rest, kAny, ";");
  return rest;
}

std::string pattern_of(std::string_view text) {
  const std::string folded = fold(text);
  const auto is_letter = [](char c) { return absl::ascii_isalpha(c) || !absl::ascii_isascii(c); };
  std::string pattern;
  for (auto at = folded.begin(); at != folded.end();) {
    if (is_letter(*at)) {
      const std::string word(at, std::find_if_not(at, folded.end(), is_letter));
      pattern += is_a_month_or_day(word) ? "M" : word;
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
  return RE2::FullMatch(cell, kDollars);
}

bool is_a_date(const std::string& cell) {
  static const RE2 kWhole(kDate + R"((?:[ t]\d\d?:.*)?)");
  static const RE2 kInWords(R"(\d\d?\.? ([\pL\pM]+)\.? 20\d\d)");
  std::string month;
  return RE2::FullMatch(cell, kWhole) || (RE2::FullMatch(cell, kInWords, &month) &&
                                          (is_a_month_or_day(month) || is_a_month_anywhere(month)));
}

bool is_an_address(const std::string& cell) {
  static const RE2 kWhole(kAddress);
  return RE2::FullMatch(cell, kWhole);
}

bool is_a_firm(std::string_view cell) {
  static const RE2 kWhole(kFirm);
  static const RE2 kOfASentence(" (?:by|to|for) ");
  return RE2::FullMatch(cell, kWhole) && !RE2::PartialMatch(cell, kOfASentence);
}

bool is_a_filler(const std::string& cell) {
  static const RE2 kFiller("[-–—]*|#?n/a|#.*[!?]");
  return RE2::FullMatch(cell, kFiller);
}

bool is_other_currency(std::string_view cell) {
  static const RE2 kSign(R"([^\P{Sc}$]|[A-TV-Z][A-Z]?\$)");
  constexpr size_t kLongestBytes = 3;
  return cell.size() <= kLongestBytes &&
         (is_a_foreign_code(std::string(cell)) || RE2::FullMatch(cell, kSign));
}

Headed what_heading_says(const std::string& key) {
  static const RE2 kFigures("(?:pre|un)paid|amount|value|rate|balance|total");
  static const RE2 kSettled("paid|clear(?:ed|ing)|settled");
  static const RE2 kKinds("type|status|currency|cr?cy|^curr?$|^sign$");
  static const RE2 kUnits("units?|scale|multiplier|factor");
  static const RE2 kRemarks(
      R"(.*(?:remark|note|comment|memo|narrat|descrip|detail|text|bemerk|observa))"
      R"((?:e?s?|[tc]?i[oó]ne?s?|ive|aires?|ung(?:en)?)\d*|kommentar|備考|备注|비고)");
  static const RE2 kNames(
      "(?:.*(?:name|buyer|customer|cliente?|debi?tor|company|party|member|borrower|porter|"
      "beneficiary|payee|supplier|vendor|consignee|contact|person|clerk|owner|manager|rep|user|"
      "bank|branch|country|city|region|port|destination|vessel|product|goods|address|email|terms|"
      "edby)|by|kunde|"
      R"(käufer|(?:bill|ship|sold)to)(?:\d*|code|id))");
  const bool has_figures = RE2::PartialMatch(key, kFigures);
  if ((may_unmake_a_row(key) && !may_be_a_total(key)) ||
      (RE2::PartialMatch(key, kSettled) && !has_figures && !RE2::PartialMatch(key, kKinds))) {
    return Headed::marks;
  }
  if (RE2::PartialMatch(key, kKinds)) {
    return has_figures || key.ends_with("date") ? Headed::unknown : Headed::kinds;
  }
  if (RE2::FullMatch(key, kUnits)) return Headed::units;
  if (RE2::FullMatch(key, kRemarks)) return Headed::remarks;
  return RE2::FullMatch(key, kNames) ? Headed::names : Headed::unknown;
}

bool may_name_a_multiple(std::string_view text) {
  return std::ranges::any_of(unknown_words_in(text), is_a_multiple);
}

bool says_a_multiple_of_dollars(const std::string& folded) {
  static const RE2 kScaled(
      R"(\b(?:[kmt]|m[mn]|000s?|thousands?|millions?)[ .-]?(?:of )?(?:usd\b|us\$|\$\B|(?:us )?dollars)|)"
      R"((?:usd|\$|dollars?)[ (’',x-]*(?:in )?(?:k|m[mn]?|mio|000s?|thousands?|millions?|cents)\b|)"
      R"(\bin (?:thousands|millions|cents)\b)");
  static const RE2 kASum(R"([1-9][\d,.' ]*[km]? ?(?:usd|us\$|\$|(?:us )?dollars))");
  return RE2::PartialMatch(folded, kScaled) && !RE2::PartialMatch(folded, kASum);
}

bool may_name_a_unit(std::string_view text) {
  static const RE2 kOfCurrencies(R"(\PL.*|.?eur(?:os?)?|sterling|units?|round\pL+|.*[円元].*)");
  const auto is_of_units = [&](const std::string& word) {
    const std::string code = absl::AsciiStrToUpper(word);
    return is_a_multiple(word) || RE2::FullMatch(word, kOfCurrencies) ||
           is_in_a_currencys_name(std::string(absl::StripSuffix(word, "s"))) ||
           is_in_a_currencys_name(word) ||
           (is_a_foreign_code(code) && text.find(code) != text.npos);
  };
  return std::ranges::any_of(unknown_words_in(text), is_of_units);
}

bool may_give_a_unit(std::string_view text) {
  static const RE2 kOfAmounts(
      R"(\b(?:amount|figure|value|currenc|dollar|in\b)|usd|\$|\(\pL\pL?\))");
  return may_name_a_unit(text) ||
         (RE2::PartialMatch(fold(text), kOfAmounts) && !unknown_words_in(text).empty());
}

bool may_unmake_a_row(const std::string& folded) {
  static const RE2 kCancelled(
      R"((?:^|\PL|^is)(?:rever[st](?:ed|al)|cancel(?:l?(?:ed|a[dt])|\b)|void(?:ed|date|on|\b)|)"
      R"(rejected|refused|declined|deleted|withdrawn|superseded|duplicate|credit ?(?:note|memo)|)"
      R"(do not |e?storn(?:o|ier|a[dt])|ann?ull?(?:a[dtc]|[eé]|ier)|отмен)|^paid\b|取消|作废|취소)");
  return RE2::PartialMatch(folded, kCancelled) || may_be_a_total(folded);
}

bool may_be_a_total(const std::string& folded) {
  static const RE2 kOfSums(R"(total|bal|sum|saldo|solde|forward|outstanding|[bc]/[fd]|繰越)");
  static const RE2 kOnlyOfSums(
      R"((?:(?:sub|grand|opening|closing|old|previous|brought|carr\pL+|forward|per|[bcdf]|bal|)"
      R"(\pL*(?:total|summe|saldo\pL*|繰越)|sum|solde)(?: |$))*)");
  static const RE2 kOfAPrice("payment|due|invoice");
  return RE2::PartialMatch(folded, kOfSums) && !RE2::PartialMatch(folded, kOfAPrice) &&
         RE2::FullMatch(absl::StrJoin(unknown_words_in(folded), " "), kOnlyOfSums);
}

}  // namespace pledger::sheets
