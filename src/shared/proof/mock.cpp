#include "proof/mock.h"

#include "base/clocks.h"
#include "crypto/hash.h"

namespace pledger::proof {
namespace {

using Block = Digest<struct BlockTag>;

// Works until its scope has used `cost` of this thread's CPU time, whatever else it did.
class Burn {
 public:
  explicit Burn(CpuCost cost) {
    if (cost > CpuCost::zero()) until_ = read_clock(CLOCK_THREAD_CPUTIME_ID) + cost;
  }
  ~Burn() {
    Block block;
    while (until_ && read_clock(CLOCK_THREAD_CPUTIME_ID) < *until_) {
      for (int round = 0; round < 100; ++round) block = crypto::hash<Block>("pledger.burn", block);
    }
  }

 private:
  std::optional<std::chrono::nanoseconds> until_;
};

ledger::Proof proof_of(const ledger::LedgerId& ledger, const ledger::Statement& statement) {
  const auto id = ledger::id_of(statement);
  ledger::Proof proof;
  for (size_t at = 0; at < ledger::Proof::kSize; at += Block::kSize) {
    const auto block = crypto::hash<Block>("pledger.mock-proving-key", ledger, id, uint64_t{at});
    std::ranges::copy(block.bytes, proof.bytes.begin() + at);
  }
  return proof;
}

}  // namespace

Result<ledger::Proof> MockProver::prove(const ledger::LedgerId& ledger,
                                        const ledger::Statement& statement,
                                        const Witness& witness) const {
  const Burn burn(cost_);
  if (witness.contract() != statement.contract) {
    return fail("unprovable", "the witness is for another contract's relation");
  }
  PLEDGER_TRY(witness.satisfies(ledger, statement));
  return proof_of(ledger, statement);
}

bool MockVerifier::verify(const ledger::LedgerId& ledger,
                          const ledger::Transaction& transaction) const {
  const Burn burn(cost_);
  return transaction.proof == proof_of(ledger, transaction.statement);
}

}  // namespace pledger::proof
