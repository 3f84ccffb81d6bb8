// What a wallet sends to a remote prover. A proof that comes out must verify.
#include "base/check.h"
#include "contracts/pool/rules/witness_codec.h"
#include "proof/mock.h"
#include "provers/job.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const ByteView bytes(data, size);
  const auto proof =
      provers::prove_job(proof::MockProver(proof::CpuCost::zero()), pool::decode_witness, bytes);
  if (!proof) return 0;
  const auto job = decode_versioned<provers::Job>(provers::kJobVersion, bytes).value();
  PLEDGER_CHECK(
      proof::MockVerifier(proof::CpuCost::zero()).verify(job.ledger, {job.statement, *proof}));
  return 0;
}
