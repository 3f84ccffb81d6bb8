// A credit is what a loan has been paid in interest or fees beyond its terms. Once that covers all
// that the loan still owes, the bank's wallet settles the loan by a payback that nobody wired. Such
// a payback is known by its reference, so to the ledger and to release 0.5 it is an ordinary one.
#pragma once

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

enum class CreditKind : uint8_t { interest, fee };
constexpr CreditKind last_value(CreditKind) { return CreditKind::fee; }

// Such as "INTEREST CREDIT P1042-0 #1".
std::string ref_of_credit(CreditKind kind, const Place& loan, unsigned attempt);
// For a payback with this reference and these details, which name that loan and nothing else.
std::optional<CreditKind> credit_spent_by(std::string_view ref, ByteView details);

inline bool spends_a_credit(const LedgerRequest& request) {
  return request.operation == Operation::pay && credit_spent_by(request.ref, request.details);
}
// The reversal of such a payback has its reference too.
bool is_ref_of_credit(std::string_view ref);

}  // namespace pledger::pool
