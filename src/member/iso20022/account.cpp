#include "iso20022/account.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <re2/re2.h>

#include <algorithm>
#include <optional>

#include "notes/utf8.h"

namespace pledger::iso20022 {
namespace {

// ISO 13616.
bool is_iban(const std::string& iban) {
  static const RE2 kForm("[A-Z]{2}[0-9]{2}[A-Z0-9]{11,30}");
  if (!RE2::FullMatch(iban, kForm)) return false;
  int rest = 0;
  for (const char c : iban.substr(4) + iban.substr(0, 4))
    rest = (absl::ascii_isdigit(c) ? rest * 10 + (c - '0') : rest * 100 + (c - 'A' + 10)) % 97;
  return rest == 1;
}

bool is_routing_number(const std::string& digits) {
  constexpr std::array kWeights{3, 7, 1};
  if (digits.size() != 9 || !std::ranges::all_of(digits, absl::ascii_isdigit)) return false;
  int sum = 0;
  for (size_t at = 0; at < digits.size(); ++at) sum += kWeights.at(at % 3) * (digits[at] - '0');
  return sum % 10 == 0;
}

// It has only characters that XML allows, and none that could hide or reorder others.
bool is_printable(const std::string& text, size_t most_characters) {
  static const RE2 kVisible(R"([\pL\pM\pN\pP\pS\p{Zs}]*)");
  const auto begins_character = [](char c) { return (c & 0xc0) != 0x80; };
  return notes::is_utf8(text) && RE2::FullMatch(text, kVisible) &&
         std::cmp_less_equal(std::ranges::count_if(text, begins_character), most_characters);
}

std::optional<std::string_view> fault_of(const Account& account) {
  static const RE2 kBic("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?");
  static const RE2 kNumber("[A-Z0-9./-]{1,34}");
  static const RE2 kCountry("[A-Z]{2}");
  if (account.holder.empty() || !is_printable(account.holder, 140))
    return "an account's `holder` is a name of 1 to 140 printable characters";
  if (account.iban.empty() == account.number.empty())
    return "an account has either an `iban` or a `number`";
  if (!account.iban.empty() && !is_iban(account.iban))
    return "that is no IBAN, or its check digits are wrong: compare it with your source";
  if (!account.number.empty() && !RE2::FullMatch(account.number, kNumber))
    return "an account's `number` has at most 34 letters, digits and . / -";
  if (account.iban.empty() && account.bic.empty() && account.routing.empty())
    return "an account with a `number` needs its bank's `bic` or `routing`";
  if (!account.bic.empty() && !RE2::FullMatch(account.bic, kBic))
    return "a `bic` has 8 or 11 letters and digits, such as DEUTDEFF";
  if (!account.routing.empty() && !is_routing_number(account.routing))
    return "`routing` is an ABA routing number of 9 digits, and this one fails its check digit";
  if (account.town.empty() != account.country.empty())
    return "give both `town` and `country`, or neither";
  if (!is_printable(account.town, 35)) return "a `town` has at most 35 printable characters";
  if (!account.country.empty() && !RE2::FullMatch(account.country, kCountry))
    return "a `country` has two letters, such as DE";
  return std::nullopt;
}

}  // namespace

std::string plain_id(std::string_view text) {
  return absl::AsciiStrToUpper(absl::StrReplaceAll(std::string(text), {{" ", ""}, {"\u00A0", ""}}));
}

Result<Account> check_account(Account typed) {
  for (std::string* id : {&typed.iban, &typed.number, &typed.bic, &typed.routing, &typed.country})
    *id = plain_id(*id);
  for (std::string* name : {&typed.holder, &typed.town}) absl::RemoveExtraAsciiWhitespace(name);
  if (const auto fault = fault_of(typed)) return fail("bad_request", std::string(*fault));
  return typed;
}

// Only an IBAN is unique among banks. The last three characters of a BIC name a branch.
bool is_account(const Account& account, std::string_view id, std::string_view bic,
                std::string_view routing) {
  if (account.id() != plain_id(id)) return false;
  if (!account.iban.empty() || (bic.empty() && routing.empty())) return true;
  const bool have_bics = !account.bic.empty() && !bic.empty();
  const bool have_numbers = !account.routing.empty() && !routing.empty();
  if (have_bics && account.bic.substr(0, 8) != plain_id(bic).substr(0, 8)) return false;
  if (have_numbers && routing != account.routing && routing != "USABA" + account.routing)
    return false;
  return have_bics || have_numbers;
}

}  // namespace pledger::iso20022
