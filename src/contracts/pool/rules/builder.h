// Turns a wallet's plan into a statement and the witness that proves it.
#pragma once

#include "contracts/pool/rules/batch.h"
#include "contracts/pool/rules/reader.h"
#include "notes/frame.h"
#include "proof/proof.h"

namespace pledger::pool {

// A note that the sender keeps.
struct Output {
  Balances balances;
  uint16_t pieces = 1;  // See notes::Content::count.
  bool operator==(const Output&) const = default;
};

inline notes::Content content_of(const Output& output) {
  return {output.balances.values(), output.pieces};
}

// The relation holds when:
// - there are at most 6 inputs, and a Batch accepts the decisions and keys. Any may be empty;
// - starting from the sum of the inputs, each committed request is covered in its turn;
// - the outputs add up to what is then left. There are at most 3, or at most 2 if the batch
//   sends a note to its counterparty, which the builder adds.
//
// The ledger catches a request that was decided after the anchor. The caller must know of every one
// that was decided under it.
struct Plan {
  ledger::Footing anchor;
  std::vector<notes::Input> inputs;
  std::vector<Decision> decisions;
  std::vector<Output> outputs;
  notes::EarlierKeys earlier_keys;              // For inputs that were made for one of them.
  std::optional<notes::HintCounters> counters;  // As in notes::Frame.
  // Before format 4, `build` disguises the keys as requests.
  std::vector<NumberedKey> keys{};
  bool listens = false;  // From format 4, it tells a bank that it may send attachments.
};

// A transaction before its proof, and what it will do.
struct Unproved {
  ledger::Statement statement;
  std::shared_ptr<const proof::Witness> witness;
  // What read_own gives once the transaction is in a seal. notes[i] is outputs[i], in slot i.
  Effects effects;
};

// `salt` must be fresh, and is drawn if there is none. It fails on a stranger's key, as
// check_request does, and as notes::assemble does; the prover checks the rest. Thread-safe.
Result<Unproved> build(const State::Ptr& state, const notes::SpendingKey& key, const Plan& plan,
                       std::optional<ledger::Salt> salt = {});

// Blocks for as long as the prover takes.
Result<ledger::Transaction> prove(const proof::Prover& prover, const State& state,
                                  const Unproved& built);

// For a Plan or an Opening.
Result<ledger::Transaction> build_and_prove(const proof::Prover& prover, const State::Ptr& state,
                                            const notes::SpendingKey& key, const auto& intent) {
  return build(state, key, intent).and_then([&](const Unproved& built) {
    return prove(prover, *state, built);
  });
}

}  // namespace pledger::pool
