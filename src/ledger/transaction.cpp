#include "ledger/transaction.h"

#include "crypto/hash.h"

namespace pledger::ledger {

RecordId id_of(const Statement& statement) {
  return crypto::hash<RecordId>("pledger.transaction", statement);
}

Nullifier scoped(const ContractId& contract, const Nullifier& nullifier) {
  return crypto::hash<Nullifier>("pledger.scoped", contract, nullifier);
}

}  // namespace pledger::ledger
