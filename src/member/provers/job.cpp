#include "provers/job.h"

namespace pledger::provers {

Result<ledger::Proof> prove_job(const proof::Prover& prover, WitnessReader read_witness,
                                ByteView job) {
  const Result<Job> decoded = decode_versioned<Job>(kJobVersion, job);
  PLEDGER_TRY(decoded);
  const auto witness = read_witness(decoded->ledger, decoded->witness);
  PLEDGER_TRY(witness);
  return prover.prove(decoded->ledger, decoded->statement, **witness);
}

}  // namespace pledger::provers
