#include "proof/proof.h"

#include <algorithm>

#include "crypto/hash.h"

namespace pledger::proof {

ledger::ContractId contract_id(std::string_view relation) {
  return crypto::hash<ledger::ContractId>("pledger.contract", as_bytes(relation));
}

bool Verifier::verify_all(const ledger::LedgerId& ledger, const ledger::Record& record) const {
  return std::ranges::all_of(ledger::transactions_of(record),
                             [&](const auto* transaction) { return verify(ledger, *transaction); });
}

}  // namespace pledger::proof
