#include "ledger/transaction.h"

#include "crypto/hash.h"
#include "ledger/leaf.h"

namespace pledger::ledger {
namespace {

RecordId id_of_bytes(const Statement& statement) {
  return crypto::hash<RecordId>("pledger.transaction", statement);
}

}  // namespace

StatementHashes hashes_of(const Statement& statement) {
  if (statement.format < Format::v3)
    return {.leaf = leaf_of(statement), .id = id_of_bytes(statement)};
  const RowHash detail = hash_of_detail_row(statement);
  const TreeHash leaf =
      leaf_of(statement.contract, senders_side(statement.notes, detail), statement.notes.back(),
              hash_of(statement.format, statement.delivery));
  return {detail, leaf,
          crypto::hash<RecordId>("pledger.id", statement.format, leaf, statement.anchor,
                                 statement.transcript, statement.keys)};
}

RecordId id_of(const Statement& statement) {
  return statement.format < Format::v3 ? id_of_bytes(statement) : hashes_of(statement).id;
}

Nullifier scoped(const ContractId& contract, const Nullifier& nullifier) {
  return crypto::hash<Nullifier>("pledger.scoped", contract, nullifier);
}

}  // namespace pledger::ledger
