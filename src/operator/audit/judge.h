// Judges seals one after another, as one who takes no validator's word.
#pragma once

#include "audit/proof_checks.h"
#include "ledger/act_check.h"
#include "ledger/seal_replay.h"

namespace pledger::audit {

struct Counts {
  uint64_t transactions = 0;    // Each with its proof verified; those inside acts included.
  uint64_t acts = 0;            // The genesis included.
  uint64_t filler_rows = 0;     // Of an aged test ledger. They have no proofs.
  uint64_t carried_aborts = 0;  // An aborted transaction is not stored, so it is not judged again.
};

class Judge {
 public:
  // It goes on from the ledger's head. Whatever is passed by reference must outlive it, and nothing
  // else may change the ledger meanwhile.
  Judge(const ledger::Genesis& genesis, ledger::Ledger& ledger, const proof::Verifier& verifier,
        const ledger::ActCheck& check_acts, ProofChecks::NameAttesters name_attesters);

  // Judges the next seal's records again, checks its acts, and requires that this gives the very
  // seal. Its proofs are verified on other threads, so an error may be of an earlier seal. After an
  // error the ledger is of no more use.
  Result<> check(const ledger::SealFiles& files);
  // Waits for the proofs of all the seals so far.
  Result<> await_proofs() { return proofs_.finish(); }

  const ledger::ValidatorSet& validators() const { return replay_.validators(); }
  const Counts& counts() const { return counts_; }

 private:
  Result<> count_and_verify(const ledger::SealHeader& seal,
                            std::span<const ledger::Record> records);
  Result<> found(const ledger::Seal& seal);
  Result<> absorb_filler(const ledger::Seal& seal);
  Result<> replay(const ledger::Seal& seal, std::vector<ledger::Record> records);

  const ledger::Genesis& genesis_;
  const ledger::LedgerId id_;
  const ledger::ActCheck& check_acts_;
  ledger::Ledger& ledger_;
  ProofChecks proofs_;
  ledger::SealReplay replay_{genesis_.charter, ledger_};
  bool has_replayed_ = ledger_.head().closed_at.index > 0;
  Counts counts_;
};

}  // namespace pledger::audit
