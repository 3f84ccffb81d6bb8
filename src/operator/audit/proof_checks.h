#pragma once

#include <deque>
#include <future>

#include "ledger/seal.h"
#include "proof/proof.h"

namespace pledger::audit {

// Verifies proofs on every core while the caller goes on.
class ProofChecks {
 public:
  // Says who attested that row of that seal, or gives nothing.
  using NameAttesters = std::function<std::string(const ledger::SealHeader&, size_t)>;

  ProofChecks(const ledger::LedgerId& ledger, const proof::Verifier& verifier, NameAttesters name)
      : ledger_(ledger), verifier_(verifier), name_attesters_(std::move(name)) {}

  // Waits if every core is busy. An error may be of any earlier transaction.
  Result<> add(const ledger::SealHeader& seal, size_t row, const ledger::Transaction& transaction);
  Result<> finish();

 private:
  struct Item {
    ledger::SealHeader seal;
    size_t row = 0;
    ledger::Transaction transaction;
  };
  using Lot = std::vector<Item>;

  void start_lot();
  std::optional<Item> first_bad(const Lot& lot) const;
  Result<> wait_until_at_most(size_t running);

  const ledger::LedgerId ledger_;
  const proof::Verifier& verifier_;
  NameAttesters name_attesters_;
  Lot lot_;
  std::deque<std::future<std::optional<Item>>> running_;
};

}  // namespace pledger::audit
