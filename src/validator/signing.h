#pragma once

#include <map>

#include "validator/proof_checks.h"
#include "validator/signer_choice.h"
#include "validator/timing.h"

namespace pledger::validator {

// Gathers the signatures for this validator's batches. It and its co-signers verify at the same
// time, and a co-signer that is late is joined by another.
class Signing {
 public:
  // The first attestation is this validator's own.
  using Done = Callback<BodyCopy>;

  Signing(Context& context, ProofChecks& checks, KnownLeader leader)
      : context_(context), checks_(checks), leader_(std::move(leader)), choice_(context.size()) {}

  // Keeps asking until the batch has its signatures.
  void sign(Batch batch, Done done);
  void receive(ValidatorId from, CheckReply reply);

 private:
  struct Round {
    Bytes batch;
    Done done;
    Instant started;
    std::optional<Instant> checked;  // By this validator.
    std::vector<Attestation> attestations;
    std::map<ValidatorId, Instant> awaited;  // When each was first asked.
  };

  void checked_here(const BatchHash& hash, Places bad);
  void hedge_after(Duration delay, const BatchHash& hash);
  void ask_more(Round& round);
  size_t cosigners_missing(const Round& round) const;
  bool could_sign(const Round& round, ValidatorId peer) const;
  Duration lateness(const Round& round, Instant asked_at) const;
  void finish_if_signed(const BatchHash& hash);

  Context& context_;
  ProofChecks& checks_;
  KnownLeader leader_;
  SignerChoice choice_;
  TypicalTime typical_lateness_;
  std::map<BatchHash, Round> rounds_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
