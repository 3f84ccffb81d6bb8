#include "sheets/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/currencies.h"
#include "sheets/periods.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

// All patterns are for folded text. These are what people write, and ICU's data does not have.
constexpr std::string_view kShortNames =
    "(?:euros?|yen|yuan|rmb|cnh|renminbi|(?:pounds? )?sterling|rupees?|francs?|pesos?|руб|рублях)";
constexpr std::string_view kSigns =
    R"((?:[^\P{Sc}$]|\b(?:a|au|c|ca|can|cdn|ec|hk|mx|mex|nt|nz|r|s|sg)\$|\$ ?(?:ca|cdn|au|nz|hk)\b|\$[ac]\b|\b(?:canadian|cdn|australian) funds|円|元|원))";
constexpr std::string_view kPlainCodes = "(?:eur|gbp|jpy|cny|chf|inr)";
constexpr std::string_view kCurrencyLabel =
    "(?:currency|ccy|währung|devise|monnaie|moneda|moeda|divisa|valuta|waluta|валюта|通貨|币种|"
    "幣別|货币|통화)(?: code)?";
constexpr std::string_view kMultiples =
    R"((?:hundreds|thousands?|millions?|billions?|lakhs?|crores?|cents|0{3}s?|1[,.]?000s?|tsd|tausend|mio|)"
    R"(millionen|mrd|milliers|miles|millones|migliaia|milioni|milhares|duizenden|mln|mn|bn|)"
    R"([kmt](?:usd|eur)|usd ?(?:k|mm?)))";
constexpr std::string_view kMultipleSigns =
    R"((?:\$ ?(?:k|mm?)\b|\b[km] ?\$|[千万萬億亿]|(?:천|백만)원|тыс|млн))";
constexpr std::string_view kMoneyWords =
    "(?:amount|draw|repay|account|facilit|loan|ledger|statement|report|figure|value|invoice|"
    "payment|limit|denominated|export|list)";
constexpr std::string_view kOpensAnAside =
    R"((?:unless|except|only|at|as|for|per|from|by|on|with)\b)";

constexpr std::string_view kInOtherCurrency = "in another currency than dollars";
constexpr std::string_view kInMultiples = "in thousands, millions or another multiple";

std::string as_name(const std::string& folded) { return absl::StrJoin(words_in(folded), " "); }

// Where a word stands in a title or a heading.
struct Setting {
  bool is_led = false;       // After a word such as "in", in brackets, or alone.
  bool ends_phrase = false;  // No other word follows it.
  bool has_number = false;   // It goes with a number of its own, or is part of a rate.
};

Setting setting_of(const std::string& text, size_t start, size_t end, bool is_of_rates) {
  constexpr size_t kReach = 32;
  static const RE2 kLead(
      R"((?:\b(?:in|en|em|currency|ccy|units?|amounts?|figures|values)\b ?:?|(?:^| )в|[単单]位:?) *$)");
  static const RE2 kBracket(R"(\( *$)");
  static const RE2 kNumberBefore(R"(\d *$)");
  // A year, or the day in "in CAD 1 March", is no sum of money.
  static const RE2 kNumberAfter(R"(^ *(?:\d{1,3}|\d{5,})(?:$|[^\d/.-]|\.\d+(?:$|[^\d.])))");
  static const RE2 kEnd(R"(^ *(?:$|[^\pL\d ]|(?:unless|only|and|except|for|as|at)\b))");
  const std::string before = text.substr(start - std::min(start, kReach), std::min(start, kReach));
  const std::string after = text.substr(end, kReach);
  const bool follows_lead = RE2::PartialMatch(before, kLead);
  const bool is_alone = start <= 1 && end + 1 >= text.size();
  const bool is_in_rate = before.ends_with('/') || after.starts_with('/') ||
                          (is_of_rates && RE2::PartialMatch(before, kNumberBefore));
  return {follows_lead || is_alone || RE2::PartialMatch(before, kBracket),
          RE2::PartialMatch(after, kEnd),
          !follows_lead && (is_in_rate || RE2::PartialMatch(after, kNumberAfter))};
}

// Whether the text says that its amounts are in a currency that it gives by code or by name.
bool names_currency(std::string_view whole, bool is_heading) {
  constexpr size_t kLongestTitleBytes = 4'096;
  static const RE2 kOfRates(R"(\b(?:rate|fx|taux|equivalent)|kurs|=)");
  static const RE2 kWord(R"(([\pL\pM]+))");
  static const RE2 kShortName(std::string{kShortNames});
  static const RE2 kPlainCode(std::string{kPlainCodes});
  static const RE2 kAlsoWords("bam|bob|cop|cup|gel|mad|mop|pen|ron|sos|try");
  static const RE2 kOfCompanies("amd|bhd|sar");
  static const RE2 kOfMoney(std::string{kMoneyWords});
  const Currencies& all = currencies();
  const std::string original(whole.substr(0, kLongestTitleBytes));
  const std::string text = absl::StrReplaceAll(fold(original), {{"$", " dollars "}});
  const bool is_of_rates = RE2::PartialMatch(text, kOfRates);
  const bool is_of_money = is_heading || RE2::PartialMatch(text, kOfMoney);
  const std::vector<std::string> spellings = words_in(original);
  const absl::flat_hash_set<std::string> as_written(spellings.begin(), spellings.end());
  std::vector<std::pair<size_t, std::string>> words;
  re2::StringPiece rest = text;
  for (re2::StringPiece word; RE2::FindAndConsume(&rest, kWord, &word);) {
    words.emplace_back(word.data() - text.data(), word);
  }
  const auto counts = [&](const std::string& name, size_t start, size_t end) {
    const bool is_code = all.codes.contains(name) && name != "all" && name != "top";
    const bool is_short = RE2::FullMatch(name, kShortName);
    if (!is_code && !is_short && !all.names.contains(name) && !all.nouns.contains(name)) {
      return false;
    }
    const Setting setting = setting_of(text, start, end, is_of_rates);
    if (setting.has_number && !is_heading) return false;
    if (is_short) return is_heading || setting.is_led;
    if (all.names.contains(name)) return true;
    if (!is_code) return setting.ends_phrase && (is_heading || setting.is_led) && start > 1;
    const bool is_in_capitals = as_written.contains(absl::AsciiStrToUpper(name));
    if (RE2::FullMatch(name, kAlsoWords) && !is_in_capitals) return false;
    if (is_heading || setting.is_led) return true;
    return is_in_capitals && !RE2::FullMatch(name, kOfCompanies) &&
           (is_of_money || RE2::FullMatch(name, kPlainCode));
  };
  for (size_t first = 0; first < words.size(); ++first) {
    std::string name;
    for (size_t last = first; last < std::min(first + all.most_words, words.size()); ++last) {
      const auto& [start, word] = words[last];
      name += (name.empty() ? "" : " ") + word;
      if (counts(name, words[first].first, start + word.size())) return true;
    }
  }
  return false;
}

// A short name or a sign that stands with a word for money, as in "Euro account" and "Drawdowns
// March €". In "Euro Mills Ltd" and "Fee of €25" it does not.
bool has_currency_beside_money(const std::string& text) {
  static const RE2 kBeside(fmt::format(
      R"((?:^|[^\pL\d/ ] *|\pL +|\b20\d\d +)(?:\b{0}|{1}) {2}|)"
      R"({2}\pL*(?: (?:are|is|all))*((?: \S+){{0,3}}?)[-–:, ]+(?:{0}|{1}) *(?:$|[^\pL\d/ ]))",
      kShortNames, kSigns, kMoneyWords));
  std::string between;
  return RE2::PartialMatch(text, kBeside, &between) &&
         std::ranges::all_of(terms_in(between), [](const std::string& term) {
           return term == "-" || is_month(term) || is_year(term) || is_date(term) ||
                  (is_of_time(term) && !absl::ascii_isdigit(term[0]));
         });
}

// As in "Drawdowns in zł" and "Drawdowns (RM)". The text is as it is written.
bool has_sign_of_letters(const std::string& text) {
  static const RE2 kLed(fmt::format(R"((?i:{}).*(?:\b[Ii]n |\()(\pL+)\.?(?:\)|$))", kMoneyWords));
  std::string sign;
  return RE2::PartialMatch(text, kLed, &sign) && currencies().signs.contains(sign);
}

// A word that is a unit only beside the dollars, as in "USD mil" and "dollars (Canadian)". Past
// punctuation, one with another sense must stand alone: "USD - Mill Road" is a remark.
bool has_unit_after_dollars(const std::string& text) {
  static const RE2 kAfter(
      R"((?:d[oó]ll?ar\pL*|usd|u\.s\.d\.?|us funds|us currency|\$)([^\pL\d]*)(?:(?:in|en) |x ?)?)"
      R"((units? of|[\pL\d][\pL\d,]*\b)(.*))");
  static const RE2 kUnit(fmt::format(
      "units? of|minor|thous|mill?|cdn|can|canadian|australian|nz|hk|[km]|mm|{}", kMultiples));
  static const RE2 kOtherSense("minor|mill|can|canadian|australian|thousand|miles|[km]");
  static const RE2 kEnds(fmt::format(R"( *(?:\.?$|\.?[^\pL. ]|funds\b|{}).*)", kOpensAnAside));
  re2::StringPiece rest = text;
  std::string between;
  std::string word;
  for (re2::StringPiece later; RE2::PartialMatch(rest, kAfter, &between, &word, &later);
       rest = later) {
    const bool is_close = between.find_first_not_of(' ') == between.npos;
    if (RE2::FullMatch(word, kUnit) &&
        (is_close || !RE2::FullMatch(word, kOtherSense) || RE2::FullMatch(later, kEnds))) {
      return true;
    }
  }
  return false;
}

// Turns "local currency (USD)" into "USD". The dollars must be all that is said of the currency,
// unlike in "local currency (USD rate 1.08)". "Canadian currency ($)" is left as it is too.
std::string with_currency_named(std::string text) {
  static const RE2 kNamed(
      R"(\b(?:your |company's )?(?:(?:company code |\pL+ )?currency(?:[ :([="–-]+|, (?:which is )?))"
      R"((?:usd(?: - us dollars?| ?\(?\$)?|(?:u\.?s\.?|united states) ?(?:dollars?|\$))|)"
      R"((?:reporting|account|accounting|base|functional|home|company|ledger) currency[ :(,–-]+(?:dollars?|\$)))"
      R"(( *(?:$|[)\]*|;"]|only$|\.(?: |$)|(?:for|[-–]) (?:\pL+ )?20\d\d$|(?:unless|as at|as of|(?:ex|in)cl\pL*)\b)))");
  static const RE2 kIsLed(R"(\b(?:in|en) currency\b)");
  RE2::Replace(&text, kIsLed, "in the currency");
  RE2::Replace(&text, kNamed, R"(usd\1)");
  return text;
}

// Whether the words before dollars say more than that, as in "Aus dollars".
bool qualifies_dollars(const std::string& before) {
  static const RE2 kPlain("the|whole|full|actual|exact|net|gross|u|s|us|united|states|american");
  return !std::ranges::all_of(terms_in(before), [](const std::string& term) {
    return RE2::FullMatch(term, kPlain) || is_of_time(term);
  });
}

// Drops what only says how dollars are written, as "and cents" and "no thousands separator" do.
std::string without_remarks_on_form(std::string text) {
  static const RE2 kRemark(
      R"((?:\b(?:and|with|without|no|incl\pL*\.?|excl\pL*\.?|rounded to(?: whole)?|nearest|few|for|show|hide|\d\d?) |& |/)cents\b|)"
      R"(\bcents (?:are |is |not )*(?:(?:in|ex)cluded|omitted|dropped|ignored|rounded|truncated|suppressed)\b|)"
      R"(\bcents (?:are |not )*shown(?:$|[^\pL ])|\b(?:in )?cents(?: per |/)(?:lb|kg|pound|bushel|unit)\b|)"
      R"(\bthousands? separators?\b|\bnot (?:in )?(?:cents|thousands|millions)\b)");
  RE2::GlobalReplace(&text, kRemark, "");
  return text;
}

// In a note about amounts these words give a multiple wherever they stand. A needless refusal
// costs a clerk one cell, and a multiple that is missed draws the wrong money.
bool has_multiple_of_amounts(const std::string& text) {
  static const RE2 kOfAmounts(
      R"(\b(?:amounts?|figures|values|sums|usd|dollars?|round(?:ed|ing)|scal(?:e|ed|ing)|display units?)\b|\$|^divide|^multiplier)");
  static const RE2 kMultiple(
      R"(\b(?:hundreds|hundredths|thousands|millions|billions|lakhs|crores|cents|pennies|1?,?000s|)"
      R"((?:minor|smallest)(?: currency)? units?|nearest (?:thousand|million)|)"
      R"(implied decimals?|(?:no|without) decimal point|)"
      R"((?:divide|multipl|scale)\pL*(?: all| the)*(?: amounts?| figures| values)? by (?:a |one )?(?:1[,.' ]?0+|hundred|thousand|million))\b|)"
      R"((?:\b(?:nearest|scale|scaling|factor|multiplier):? \$?|(?:usd|\$) ?[/*] ?)1[,.' ]?000\b|)"
      R"(\bin 1(?:[,.' ]?0)+ ?(?:us|dollar|\$))");
  static const RE2 kSumInWords(
      R"(\bin words\b|^say |\b(?:one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|\pL+teen|(?:twen|thir|for|fif|six|seven|eigh|nine)ty) (?:hundred|thousand|lakhs?|million|cents)\b.* only\.?$)");
  return !RE2::PartialMatch(text, kSumInWords) && RE2::PartialMatch(text, kOfAmounts) &&
         RE2::PartialMatch(text, kMultiple);
}

std::string only_words_of(std::string text) {
  static const RE2 kNoWord(R"([^\pL\d$]+)");
  RE2::GlobalReplace(&text, kNoWord, " ");
  absl::StripAsciiWhitespace(&text);
  return text;
}

// What follows "Amounts in" is a unit, whether or not it is known, if it has a unit's noun, or is
// short and does not begin as a remark does. "Amounts in red are overdue" is a remark.
bool states_unknown_unit(const std::string& text) {
  static const RE2 kStated(fmt::format(
      R"(\b(amounts?|figures|values|sums|beträge|montants|importes|importi|bedragen|cifras))"
      R"((?: (?:are|is|shown|stated|given|expressed|reported|displayed|presented|denominated))* (?:in|en) ((.+?))"
      R"((?:$|(?:[,;:|]| [-–] |\. \pL+ \pL+ | {}).*)))",
      kOpensAnAside));
  static const RE2 kDollars(
      R"((.*?)(?:\b(?:d[oó]ll?ar\pL*|usd|u s d|us funds|(?:u ?s|united states) currency)\b|\$).*)");
  static const RE2 kNoun(R"(\b(?:units?|currency|currencies)\b)");
  static const RE2 kVerb(R"(\b(?:are|is|were|have|will|should|must)\b)");
  static const RE2 kRemark(
      R"((?:actuals|full|total|arrears|transit|dispute|words|figures|bold|red|brackets|)"
      R"(parentheses|column|order|this|the)\b.*|\S+ (?:order|column)|\S+ \S+ .*)");
  std::string subject;
  std::string rest;
  std::string phrase;  // The start of the rest.
  if (!RE2::PartialMatch(with_currency_named(text), kStated, &subject, &rest, &phrase))
    return false;
  if (std::ranges::all_of(terms_in(phrase), is_of_time)) return false;
  const std::string ending = only_words_of(phrase);
  if (ending == "units" || RE2::PartialMatch(ending, kVerb)) return false;
  std::string before;
  if (RE2::FullMatch(only_words_of(rest), kDollars, &before) &&
      before.size() <= ending.size() + 1) {
    return qualifies_dollars(before) || has_unit_after_dollars(rest);
  }
  return RE2::PartialMatch(ending, kNoun) ||
         (subject != "amount" && !RE2::FullMatch(ending, kRemark));
}

// As in "All prices in local currency", unless the dollar is named too.
bool is_in_local_currency(const std::string& text) {
  static const RE2 kLocal(
      R"((?:^in |\b(?:amounts?|prices|figures|values|sums)\b.*(?:\bin |\bto |\())(?:local|foreign) currency\)?\.?$)");
  static const RE2 kDollars(R"(usd|dollar|\$|\bnot?\b)");
  return RE2::PartialMatch(text, kLocal) && !RE2::PartialMatch(text, kDollars);
}

// Drops the phrases that name a unit, and are known to say nothing of the amounts.
std::string without_asides(std::string_view note) {
  static const RE2 kPlace(
      R"(\b((?i:office|warehouse|branch|plant|factory|store|depot|site|based|located)) in \p{Lu}\p{Ll}+ \p{Lu}\p{Ll}+$)");
  static const RE2 kOrigin(
      R"((?i)(\bin (?:usd|us dollars))[ ,(]+(?:converted|translated) from \pL+\)?)");
  static const RE2 kAnyCurrency(R"((?i:currency) ?: *[Aa]ll(?i: currencies)?$)");
  std::string text(note);
  RE2::Replace(&text, kPlace, R"(\1)");
  RE2::Replace(&text, kOrigin, R"(\1)");
  RE2::Replace(&text, kAnyCurrency, "");
  return text;
}

// Whether the text that follows "Currency:" is anything but dollars.
bool is_not_dollars(const std::string& text) {
  static const RE2 kFirst(R"((?:in )?([^-–,;|(:]*).*)");
  std::string first;
  RE2::FullMatch(text, kFirst, &first);
  const std::vector<std::string> words = words_in(first);
  const bool begins_so = !words.empty() && (words[0] == "usd" || words[0] == "us");
  return !first.empty() && !begins_so && !is_dollars(first) && !is_dollars(text);
}

}  // namespace

bool is_dollars(std::string_view cell) {
  static const RE2 kDollars(
      R"(usd(?: ?\(?\$\)?)?|840|(?:(?:u\.?s\.?|united states|american)[ -]?)?(?:\$|dollars?)|\$ ?usd?)");
  const std::string text = fold(cell);
  return RE2::FullMatch(text, kDollars) || currencies().names_of_us_dollar.contains(as_name(text));
}

bool is_other_currency(std::string_view cell) {
  constexpr size_t kLongestNameBytes = 100;
  static const RE2 kCurrency(fmt::format("{}|{}|{}", kPlainCodes, kShortNames, kSigns));
  if (cell.size() > kLongestNameBytes) return false;
  const std::string text = fold(cell);
  return RE2::FullMatch(text, kCurrency) ||
         (!has_digit(text) && currencies().names.contains(as_name(text)));
}

bool is_currency_code(std::string_view cell) {
  const std::string text = fold(cell);
  return text != "all" && text != "top" && currencies().codes.contains(text);
}

bool is_multiple(std::string_view cell) {
  static const RE2 kMultiple(fmt::format(R"((?:in |x ?)?(?:usd ?|\$ ?)?['’]?(?:{}|{})|usd [km])",
                                         kMultiples, kMultipleSigns));
  return RE2::FullMatch(fold(cell), kMultiple);
}

std::optional<std::string_view> unit_in_heading(std::string_view heading) {
  static const RE2 kSign(std::string{kSigns});
  static const RE2 kMultiple(
      fmt::format(R"((?:^|\PL|x|usd)(?:{}|k|mm?)(?:\PL|$)|{})", kMultiples, kMultipleSigns));
  const std::string text = fold(heading);
  if (RE2::PartialMatch(text, kMultiple)) return kInMultiples;
  if (currencies().names_of_us_dollar.contains(as_name(text))) return std::nullopt;
  if (RE2::PartialMatch(text, kSign) || names_currency(heading, true)) return kInOtherCurrency;
  return std::nullopt;
}

std::optional<std::string_view> unit_in_note(std::string_view whole) {
  const std::string note = without_asides(whole);
  // The unit follows a word such as "in", or is all that the cell says.
  const auto phrase = [](std::string_view unit) {
    return fmt::format(
        R"((?:\(|\b(?:in|en|em|currency|ccy|units?|amounts?|figures)\b:?|währung:?|(?:[単单單]位|단위) ?:?) *)"
        R"({0} *(?:$|[^\d ])|^\PL*{0}[^\pL\d]*$)",
        unit);
  };
  static const RE2 kSign(phrase(kSigns));
  static const RE2 kLabelled(fmt::format(R"({} ?[:=] *(\S.*))", kCurrencyLabel));
  static const RE2 kMultiple(
      phrase(fmt::format(R"((?:usd ?|us\$? ?|\$ ?|百)?(?:['’]?{}\b|{}))", kMultiples,
                         kMultipleSigns)) +
      R"(|(?:^|\D)['’$]000s?\b|\b(?:hundreds|thousands|millions) of\b|)"
      R"((?:^|[^\d ]|\b20\d\d) *\b(?:usd ?(?:k|mm?|mn|bn)|[kmt] ?usd)(?:$|[ ),;]+(?:$|\pL))|)"
      R"(\b(?:amounts?|figures|values|usd)[ :(]*[x×] ?1[,.' ]?00|)"
      R"((?:^|[^\d ]) *(?:тыс|млн)(?:\PL|яч))");
  static const RE2 kBareNumber(R"(-?[\d.,'$ ]*(?:[1-9]|0[.,]0)[\d.,'$ ]*)");
  const std::string text = without_remarks_on_form(fold(note));
  if (RE2::FullMatch(text, kBareNumber)) return std::nullopt;
  if (RE2::PartialMatch(text, kMultiple) || has_multiple_of_amounts(text)) return kInMultiples;
  std::string labelled;
  if ((RE2::PartialMatch(text, kLabelled, &labelled) && is_not_dollars(labelled)) ||
      RE2::PartialMatch(text, kSign) || names_currency(note, false) ||
      has_currency_beside_money(text) || has_sign_of_letters(note) || states_unknown_unit(text) ||
      is_in_local_currency(text)) {
    return kInOtherCurrency;
  }
  return std::nullopt;
}

std::optional<std::string_view> unit_after_label(std::string_view label, std::string_view cell) {
  static const RE2 kLabel(fmt::format(R"((?:\pL+ )?{} ?(:?))", kCurrencyLabel));
  static const RE2 kOpensAUnit(
      R"((?:(?:all )?amounts (?:are )?in|(?:scale|scaling|rounding)(?: factor)?) ?:?)");
  if (RE2::FullMatch(fold(label), kOpensAUnit))
    return unit_in_note(fmt::format("{} {}", label, cell));
  std::string colon;
  if (!RE2::FullMatch(fold(label), kLabel, &colon)) return std::nullopt;
  // Without a colon, the two may be headings of a block above the table.
  if (cell == "All") return std::nullopt;  // A report's filter. The lek is ALL.
  const std::string text = fold(cell);
  const bool is_other = colon.empty()
                            ? currencies().codes.contains(text) || currencies().nouns.contains(text)
                            : is_not_dollars(text);
  return is_other ? std::optional(kInOtherCurrency) : std::nullopt;
}

}  // namespace pledger::sheets
