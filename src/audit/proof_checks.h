#pragma once

#include <deque>
#include <future>

#include "proof/proof.h"

namespace pledger::audit {

// Verifies proofs on every core while the caller goes on.
class ProofChecks {
 public:
  ProofChecks(const ledger::LedgerId& ledger, const proof::Verifier& verifier)
      : ledger_(ledger), verifier_(verifier) {}

  // Waits if every core is busy. An error may be of any earlier transaction.
  Result<> add(ledger::SealNumber seal, const ledger::Transaction& transaction);
  Result<> finish();

 private:
  using Lot = std::vector<std::pair<ledger::SealNumber, ledger::Transaction>>;

  void start_lot();
  Result<> verify(const Lot& lot) const;
  Result<> wait_until_at_most(size_t running);

  const ledger::LedgerId ledger_;
  const proof::Verifier& verifier_;
  Lot lot_;
  std::deque<std::future<Result<>>> running_;
};

}  // namespace pledger::audit
