// What a wallet and its workers say to each other.
#pragma once

#include "proof/proof.h"

namespace pledger::provers {

inline constexpr uint8_t kJobVersion = 1;
inline constexpr const char* kCoresPath = "/v1/cores";  // Answers with an encoded uint16_t.
inline constexpr const char* kProofsPath =
    "/v1/proofs";  // Takes a Job, and answers with its proof.

struct Job {
  ledger::LedgerId ledger;
  ledger::Statement statement;
  Bytes witness;  // From Witness::encoded. It holds the spending key.
};

using WitnessReader = Result<std::shared_ptr<const proof::Witness>> (*)(const ledger::LedgerId&,
                                                                        ByteView);

// Blocks for as long as the prover takes.
Result<ledger::Proof> prove_job(const proof::Prover& prover, WitnessReader read_witness,
                                ByteView job);

}  // namespace pledger::provers
