#include "sheets/units.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

// All patterns are for folded text. Codes that are also common words, such as ALL, are left out.
constexpr std::string_view kCurrencies =
    "(?:eur|gbp|jpy|cny|cnh|rmb|chf|cad|aud|nzd|hkd|sgd|twd|krw|inr|idr|myr|thb|vnd|php|pkr|bdt|"
    "lkr|aed|sar|qar|kwd|ils|egp|ngn|kes|zar|sek|nok|dkk|pln|czk|huf|rub|uah|kzt|brl|mxn|clp|ars|"
    "euros?|yen|yuan|sterling|rupees?|francs?|pesos?)";
constexpr std::string_view kSigns = R"((?:[^\P{Sc}$]|\b(?:a|au|c|ca|hk|nt|nz|r|s)\$|円|元|원))";
constexpr std::string_view kMultiples =
    R"((?:thousands?|millions?|billions?|lakhs?|crores?|cents|0{3}s?|1[,.]?000s?|tsd|tausend|mio|)"
    R"(millionen|mrd|milliers|miles|millones|migliaia|milioni|milhares|duizenden|mln|mn|bn|)"
    R"([kt](?:usd|eur)|usd[km]))";
constexpr std::string_view kMultipleSigns =
    R"((?:\$ ?(?:k|mm?)\b|\b[km] ?\$|[千万萬億亿]|тыс|млн))";

constexpr std::string_view kInOtherCurrency = "in another currency than dollars";
constexpr std::string_view kInMultiples = "in thousands, millions or another multiple";

}  // namespace

bool is_dollars(std::string_view cell) {
  static const RE2 kDollars(R"(usd|840|(?:u\.?s\.?[ -]?)?(?:\$|dollars?)|米ドル|美元)");
  return RE2::FullMatch(fold(cell), kDollars);
}

bool is_other_currency(std::string_view cell) {
  static const RE2 kCurrency(fmt::format("{}|{}", kCurrencies, kSigns));
  return RE2::FullMatch(fold(cell), kCurrency);
}

bool is_multiple(std::string_view cell) {
  static const RE2 kMultiple(fmt::format(R"((?:in |x ?)?(?:usd ?|\$ ?)?['’]?(?:{}|{})|usd [km])",
                                         kMultiples, kMultipleSigns));
  return RE2::FullMatch(fold(cell), kMultiple);
}

std::optional<std::string_view> unit_in_heading(std::string_view heading) {
  static const RE2 kCurrency(fmt::format(R"((?:^|\PL){}(?:\PL|$)|{})", kCurrencies, kSigns));
  static const RE2 kMultiple(
      fmt::format(R"((?:^|\PL|x|usd)(?:{}|k|mm?)(?:\PL|$)|{})", kMultiples, kMultipleSigns));
  const std::string text = fold(heading);
  if (RE2::PartialMatch(text, kMultiple)) return kInMultiples;
  if (RE2::PartialMatch(text, kCurrency)) return kInOtherCurrency;
  return std::nullopt;
}

std::optional<std::string_view> unit_in_note(std::string_view note) {
  // The unit follows a word such as "in", or is all that the cell says.
  const auto phrase = [](std::string_view unit) {
    return fmt::format(
        R"((?:\(|\b(?:in|en|em|currency|ccy|units?|amounts?|figures)\b:?|währung:?|[単单]位:?) *)"
        R"({0} *(?:$|[^\d ])|^\PL*{0}[^\pL\d]*$)",
        unit);
  };
  static const RE2 kCurrency(phrase(fmt::format(
      R"((?:(?:japanese|chinese|swiss|indian|pounds) )?(?:{}\b|{}))", kCurrencies, kSigns)));
  static const RE2 kMultiple(phrase(fmt::format(R"((?:usd ?|us\$ ?|\$ ?|百)?(?:['’]?{}\b|{}))",
                                                kMultiples, kMultipleSigns)) +
                             R"(|(?:^|\D)['’$]000s?\b|\b(?:thousands|millions) of\b)");
  // These count anywhere, unless they go with a number of their own or are part of a rate.
  static const RE2 kMajorCode(R"(\b(?:EUR|GBP|JPY|CNY|CHF|INR)\b *(?:$|[^\d /]))");
  static const RE2 kBareNumber(R"(-?[\d.,'$ ]*(?:[1-9]|0[.,]0)[\d.,'$ ]*)");
  const std::string text = fold(note);
  if (RE2::FullMatch(text, kBareNumber)) return std::nullopt;
  if (RE2::PartialMatch(text, kMultiple)) return kInMultiples;
  if (RE2::PartialMatch(text, kCurrency) || RE2::PartialMatch(std::string(note), kMajorCode)) {
    return kInOtherCurrency;
  }
  return std::nullopt;
}

}  // namespace pledger::sheets
