// The boundary at which a real proof system would replace the mock.
#pragma once

#include <chrono>

#include "base/result.h"
#include "ledger/record.h"

namespace pledger::proof {

// A contract's relation together with the witness for one statement.
class Witness {
 public:
  virtual ~Witness() = default;
  // The contract whose relation this is; it comes from contract_id().
  virtual ledger::ContractId contract() const = 0;
  // Fails, naming the rule but no private value, unless the whole relation holds.
  virtual Result<> satisfies(const ledger::LedgerId& ledger,
                             const ledger::Statement& statement) const = 0;
  // For a prover on another machine. A witness with no encoding is proved where it was made.
  virtual std::optional<Bytes> encoded() const { return std::nullopt; }
};

// Stands for the hash of the verifying key of the relation with this name, such as "pool/1".
ledger::ContractId contract_id(std::string_view relation);

// Thread-safe and blocking.
class Prover {
 public:
  virtual ~Prover() = default;
  virtual Result<ledger::Proof> prove(const ledger::LedgerId& ledger,
                                      const ledger::Statement& statement,
                                      const Witness& witness) const = 0;
};

// Thread-safe and blocking.
class Verifier {
 public:
  virtual ~Verifier() = default;
  virtual bool verify(const ledger::LedgerId& ledger,
                      const ledger::Transaction& transaction) const = 0;
  // Whether every proof in the record holds.
  bool verify_all(const ledger::LedgerId& ledger, const ledger::Record& record) const;
};

}  // namespace pledger::proof
