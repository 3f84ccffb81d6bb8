// What the certificates in validators' folders prove: how far the ledger is final, or that it
// forked.
#pragma once

#include "audit/sources.h"
#include "ledger/validator_set.h"
#include "store/certificate_store.h"

namespace pledger::audit {

class Finality {
 public:
  // Open it before the seals, so that no running validator's certificate is beyond them.
  static Result<Finality> open(std::span<const Copy> copies);

  // Takes each seal that has been judged, in order, with the validators as of it.
  Result<> check(const ledger::SealHeader& header, const ledger::ValidatorSet& validators);
  const ledger::SealVote& newest() const { return newest_; }  // Number zero for none.

  // Fails with `forked`, and names who signed both sides, if two certificates contradict each
  // other. It looks at what halted validators have kept, and at the copies' seals of `differing`.
  Result<> check_no_fork(Sources& sources, const ledger::ValidatorSet& validators,
                         std::optional<ledger::SealNumber> differing) const;

 private:
  struct Folder {
    std::string name;
    std::unique_ptr<store::CertificateStore> certificates;
    std::optional<ledger::Certificate> newest;
    std::optional<ledger::Rivals> rivals;
    bool is_due = false;  // The newest has met its seal, and its signatures are unchecked.
  };

  std::optional<ledger::CertifiedChain> chain_of(Sources& sources, size_t copy,
                                                 ledger::SealNumber from) const;

  std::vector<Folder> folders_;
  ledger::Electorate electorate_;  // As of the seal before.
  ledger::SealVote newest_;
};

}  // namespace pledger::audit
