// What validators order, and the checks and hashing of it that need no state.
#pragma once

#include "base/result.h"
#include "ledger/act.h"

namespace pledger::ledger {

// What a client submits and validators order.
using Record = std::variant<Transaction, Act>;

Format format_of(const Record& record);

// The transactions whose proofs must verify before the record is ordered.
std::vector<const Transaction*> transactions_of(const Record& record);
std::vector<const Transaction*> transactions_of(const Motion& motion);

// A record of valid shape, with the hashing and curve decoding done that needs no state, so that
// workers do it and the ordered path does not. Its proofs are not checked here.
struct Prepared {
  struct Effects {
    RecordId id;
    TreeHash leaf;
    Nullifiers spends;  // Scoped to the contract, and distinct.
    std::optional<RowHash> detail;
  };

  Record record;
  RecordId id;
  std::vector<Effects> transactions;        // In the order of transactions_of.
  std::vector<crypto::Ciphertext> addends;  // Of each AddToSum, in order.
  std::vector<crypto::SignerKey> signers;   // Of an act: distinct, with valid signatures.
};

Prepared::Effects effects_of(const Statement& statement);

// Fails on an oversized transcript or act, a repeated nullifier, request keys that are out of
// order, a transaction in an act of another format, or an invalid point.
Result<Prepared> prepare(const LedgerId& ledger, Record record,
                         size_t max_act_bytes = kMaxActBytes);
// Decodes no point, and so accepts an invalid one: see batch_sums.h.
Result<Prepared> prepare_with_zero_addends(Transaction transaction);

}  // namespace pledger::ledger
