// A mock proof is a keyed hash of the statement, given only for a witness that satisfies the
// relation. The key is in this program, so whoever takes it out can forge.
#pragma once

#include "proof/proof.h"

namespace pledger::proof {

using CpuCost = std::chrono::microseconds;
inline constexpr CpuCost kProvingCost = std::chrono::seconds(1);
inline constexpr CpuCost kVerifyingCost = std::chrono::milliseconds(2);

// Each call uses `cost` of its thread's CPU time in all. Only tests and benchmarks lower it.
class MockProver final : public Prover {
 public:
  explicit MockProver(CpuCost cost = kProvingCost) : cost_(cost) {}
  Result<ledger::Proof> prove(const ledger::LedgerId& ledger, const ledger::Statement& statement,
                              const Witness& witness) const override;

 private:
  CpuCost cost_;
};

class MockVerifier final : public Verifier {
 public:
  explicit MockVerifier(CpuCost cost = kVerifyingCost) : cost_(cost) {}
  bool verify(const ledger::LedgerId& ledger,
              const ledger::Transaction& transaction) const override;

 private:
  CpuCost cost_;
};

}  // namespace pledger::proof
