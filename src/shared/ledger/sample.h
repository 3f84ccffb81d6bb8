// For tests: a contract with no rules, and transactions of the right shape with no proof.
#pragma once

#include "base/codec.h"
#include "crypto/hash.h"
#include "ledger/hint.h"
#include "ledger/leaf.h"
#include "ledger/ledger.h"

namespace pledger::ledger::sample {

inline const ContractId kContract = crypto::hash<ContractId>("sample.contract");
inline const ContractId kOtherContract = crypto::hash<ContractId>("sample.other-contract");

inline crypto::Signer governor(uint32_t index) {
  return crypto::Signer(crypto::Key(crypto::hash<crypto::KeyBytes>("sample.governor", index)));
}

// Deploys both contracts, under governors 0 to 2.
inline Motion founding(Format format = kCurrentFormat) {
  Script script{kSystem,
                {Insert{kContractsField, encode(kContract)},
                 Insert{kContractsField, encode(kOtherContract)}}};
  for (uint32_t index = 0; index < 3; ++index) {
    script.transcript.emplace_back(Insert{kGovernorsField, encode(governor(index).key())});
  }
  return {.title = "sample", .steps = {script}, .format = format};
}

// Different serial numbers give different nullifiers, notes and request keys.
inline Transaction transaction(uint64_t serial, const Anchor& anchor, Transcript transcript = {},
                               Format format = kCurrentFormat) {
  Statement statement{.contract = kContract,
                      .anchor = anchor,
                      .transcript = std::move(transcript),
                      .format = format};
  const Shape shape = shape_of(format);
  statement.own_box.resize(shape.own_box_bytes);
  statement.keys.resize(shape.request_keys);
  for (size_t slot = 0; slot < shape.request_keys; ++slot) {
    const auto hash = crypto::hash<Nullifier>("sample.key", serial, slot);
    std::copy_n(hash.bytes.begin(), RequestKey::kSize, statement.keys[slot].bytes.begin());
  }
  std::ranges::sort(statement.keys);
  for (size_t slot = 0; slot < kNullifiersPerTx; ++slot) {
    statement.nullifiers[slot] = crypto::hash<Nullifier>("sample.nullifier", serial, slot);
  }
  for (size_t slot = 0; slot < kNotesPerTx; ++slot) {
    statement.notes[slot] = crypto::hash<Commitment>("sample.note", serial, slot);
  }
  // Serial numbers that lie close together, or that differ only in their high bits, share no part.
  const auto part = static_cast<Hint::Part>(serial + (serial >> Hint::kPartBits) * 0x9E3779B1);
  if (format >= Format::v3) statement.delivery.peer_tag = Hint(anchor.seal, part, part).tag();
  return {statement, {}};
}

// Puts one of `first`'s request keys, chosen by `which`, in place of one of `second`'s.
inline Transaction sharing_a_key(Transaction second, const Transaction& first, size_t which = 0) {
  RequestKeys& keys = second.statement.keys;
  keys.front() = first.statement.keys[which % keys.size()];
  std::ranges::sort(keys);
  return second;
}

// A founded ledger in memory.
struct Chain {
  Format founded_in = kCurrentFormat;
  LedgerId id = crypto::hash<LedgerId>("sample.ledger");
  MemorySpentSet spent;
  Ledger ledger{id, spent};
  std::vector<Sealed> seals{ledger.found(founding(founded_in)).value()};

  Anchor anchor() const { return {ledger.head().number, ledger.head().root}; }
  Receipt submit(Record record) {
    const Prepared prepared = prepare(id, std::move(record)).value();
    return ledger.apply({&prepared, 1}).front();
  }
  void seal() { seals.push_back(ledger.seal({seals.size(), 1}, seals.size()).value()); }
};

}  // namespace pledger::ledger::sample
