#include "proof/mock.h"

#include <ctime>

#include "crypto/hash.h"

namespace pledger::proof {
namespace {

using Block = Digest<struct BlockTag>;

std::chrono::nanoseconds thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Works until its scope has used `cost` of this thread's CPU time, whatever else it did.
class Burn {
 public:
  explicit Burn(CpuCost cost) {
    if (cost > CpuCost::zero()) until_ = thread_cpu_time() + cost;
  }
  ~Burn() {
    Block block;
    while (until_ && thread_cpu_time() < *until_) {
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
