#include "contracts/pool/api/hub/bank_entries.h"

#include "contracts/pool/api/hub/paybacks.h"
#include "iso20022/credit_transfer.h"

namespace pledger::hub {

Verdict fault_in_amount(const iso20022::Movement& movement) {
  if (movement.money.currency != iso20022::kCurrency)
    return Error{"currency", "It is in " + movement.money.currency + "."};
  if (!movement.instructed_currency.empty())
    return Error{"currency", "It was sent in " + movement.instructed_currency + "."};
  if (amount_of(movement.money).value_or(notes::Amount()) == notes::Amount())
    return Error{"not_bookable", "Its amount is zero, too large, or not in whole cents."};
  return std::nullopt;
}

}  // namespace pledger::hub
