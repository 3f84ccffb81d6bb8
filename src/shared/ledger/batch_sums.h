// Decoding a transaction's curve points costs more than all the rest of replaying it. So those who
// verify a batch's proofs also add up its points, and everyone else decodes only the result.
#pragma once

#include <map>

#include "ledger/fields.h"
#include "ledger/record.h"

namespace pledger::ledger {

// What all the transactions of a batch together add to one field.
struct BatchSum {
  ContractId contract;
  AddToSum query;
  bool operator==(const BatchSum&) const = default;
};
using BatchSums = std::vector<BatchSum>;
using DecodedSums = std::map<FieldKey, crypto::Ciphertext>;

// None unless adding at the end of the batch is the same as adding in each record's turn. So there
// must be no act, no record of invalid shape, and no other query on a field that is added to.
BatchSums sums_of(const LedgerId& ledger, std::span<const Record> records);

struct PreparedBatch {
  std::vector<Prepared> records;
  DecodedSums sums;  // If there are any, the transactions' own addends are zero.
};

// `sums` is empty, or is trusted to be sums_of(records), as the proofs are trusted to hold. Whether
// a record cannot be prepared is the same everywhere, so it is just left out.
PreparedBatch prepare_batch(const LedgerId& ledger, std::vector<Record> records,
                            const BatchSums& sums = {});

// Takes a record that did not commit back out of the sums.
void subtract(const Record& record, DecodedSums& sums);

}  // namespace pledger::ledger
