// For tests: a contract with no rules, and transactions of the right shape with no proof.
#pragma once

#include "base/codec.h"
#include "crypto/hash.h"
#include "ledger/ledger.h"

namespace pledger::ledger::sample {

inline const ContractId kContract = crypto::hash<ContractId>("sample.contract");
inline const ContractId kOtherContract = crypto::hash<ContractId>("sample.other-contract");

inline crypto::Signer governor(uint32_t index) {
  return crypto::Signer(crypto::Key(crypto::hash<crypto::KeyBytes>("sample.governor", index)));
}

// Deploys both contracts, under governors 0 to 2.
inline Motion founding() {
  Script script{kSystem,
                {Insert{kContractsField, encode(kContract)},
                 Insert{kContractsField, encode(kOtherContract)}}};
  for (uint32_t index = 0; index < 3; ++index) {
    script.transcript.emplace_back(Insert{kGovernorsField, encode(governor(index).key())});
  }
  return {0, "sample", {script}};
}

// Different serial numbers give different nullifiers and notes.
inline Transaction transaction(uint64_t serial, const Anchor& anchor, Transcript transcript = {}) {
  Statement statement{.contract = kContract, .anchor = anchor, .transcript = std::move(transcript)};
  for (size_t slot = 0; slot < kNullifiersPerTx; ++slot) {
    statement.nullifiers[slot] = crypto::hash<Nullifier>("sample.nullifier", serial, slot);
  }
  for (size_t slot = 0; slot < kNotesPerTx; ++slot) {
    statement.notes[slot] = crypto::hash<Commitment>("sample.note", serial, slot);
  }
  return {statement, {}};
}

// A founded ledger in memory.
struct Chain {
  LedgerId id = crypto::hash<LedgerId>("sample.ledger");
  MemorySpentSet spent;
  Ledger ledger{id, spent};
  std::vector<Sealed> seals{ledger.found(founding()).value()};

  Anchor anchor() const { return {ledger.head().number, ledger.head().root}; }
  Receipt submit(Record record) {
    const Prepared prepared = prepare(id, std::move(record)).value();
    return ledger.apply({&prepared, 1}).front();
  }
  void seal() { seals.push_back(ledger.seal({seals.size(), 1}, seals.size()).value()); }
};

}  // namespace pledger::ledger::sample
