// Opening and making a validator's disk. All of it blocks.
#pragma once

#include "store/certificate_store.h"
#include "store/spent_audit.h"
#include "validator/commit/logged_bodies.h"
#include "validator/commit/own_chain.h"
#include "validator/history/history_messages.h"
#include "validator/setup.h"

namespace pledger::validator {

// The disk is of an earlier epoch. Nothing but its operator changes that.
inline constexpr const char* kNeedsRecoveryAct = "needs_recovery_act";

struct Storage {
  std::shared_ptr<store::StoredLedger> ledger;
  std::shared_ptr<store::OrderLog> log;
  LogContents log_contents;
  std::vector<SignedClock> clocks;
  std::shared_ptr<store::CertificateStore> certificates;
  OwnChain own_chain;
  // Of seals past the ledger's head, which a damaged one has kept it from reaching.
  std::map<ledger::SealNumber, ledger::SealHash> later_hashes;
  ledger::SharedSet validators;     // As of that head.
  ledger::SharedSet epoch;          // A set of the epoch that the log is of.
  std::optional<size_t> survivors;  // See survivors_for.
  OnlyWhole only_whole;             // As the installed act found.
  store::SpentAudit spent_audit;
  std::optional<BadProofFound> bad_proof;
  std::optional<ledger::Rivals> rivals;  // On which the validator has halted.

  std::shared_ptr<store::Archive> archive() const { return ledger->shared_archive(); }
};

// The first disk of a new ledger's validator: the only kind that is fresh and not blank.
Result<> init_storage(store::FileSystem& disk, const ledger::Genesis& genesis,
                      const proof::Verifier& verifier);

// An empty disk becomes a blank one that holds the genesis. `known` is the newest set of
// validators.
Result<Storage> open_storage(store::FileSystem& disk, const Setup& setup,
                             const ledger::SharedSet& known, const proof::Verifier& verifier);

// The disk has lost something, so the log must be closed and judged as at a start.
inline constexpr const char* kLogMustClose = "log_must_close";
// All but the log, which is still open, and its epoch.
Result<Storage> reopen_ledger(store::FileSystem& disk, const Setup& setup,
                              const proof::Verifier& verifier);

}  // namespace pledger::validator
