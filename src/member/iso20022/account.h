// A bank account, as a credit transfer names it.
#pragma once

#include <string>

#include "base/result.h"

namespace pledger::iso20022 {

struct Account {
  std::string holder;
  std::string iban;     // It has either this,
  std::string number;   // or this with `bic` or `routing`.
  std::string bic;      // Of the bank that keeps it.
  std::string routing;  // That bank's ABA routing number.
  std::string town;     // The holder's. It has both of these, or neither.
  std::string country;
  bool operator==(const Account&) const = default;

  const std::string& id() const { return iban.empty() ? number : iban; }
};

// An account's id or a BIC in the form in which two are compared: in capitals, with no spaces.
std::string plain_id(std::string_view text);

// Takes an account as a person types it, and tests its check digits. Whatever passes is valid in a
// credit transfer. Fails with `bad_request`.
Result<Account> check_account(Account typed);

// Whether a statement that gives this id, and perhaps its bank's BIC or routing number, means that
// account. If it names the bank, it must do so in a way that the account has too.
bool is_account(const Account& account, std::string_view id, std::string_view bic,
                std::string_view routing = "");

// Of two plain ids, either of which may be missing. An IBAN ends with the account's local number.
inline bool may_be_one_account(std::string_view one, std::string_view other) {
  return one.ends_with(other) || other.ends_with(one);
}

}  // namespace pledger::iso20022
