#pragma once

#include <map>
#include <set>

#include "validator/batches/batch_check.h"
#include "validator/timing.h"

namespace pledger::validator {

// Gathers the signatures for this validator's batches. It and its co-signers verify each record
// as it comes. A co-signer that declines is replaced, and one that is late is joined by another.
class Signing {
 public:
  // The first attestation is this validator's own.
  using Done = Callback<SignedBody>;

  Signing(Context& context, ProofChecks& checks, KnownLeader leader)
      : context_(context), checks_(checks), leader_(std::move(leader)) {}

  // Adds to the open batch, or opens one.
  void add(Records records);
  // Ends that batch with these records, and keeps asking until it has its signatures.
  void sign(Records last, Done done);
  void receive(ValidatorId from, CheckReply reply);
  void receive(ValidatorId from, const CheckDeclined& declined);

 private:
  struct Round {
    Round(ProofChecks& checks, uint64_t salt) : check(checks, salt) {}

    BatchCheck check;
    std::set<ValidatorId> awaited;
    std::set<ValidatorId> declined;
    // The rest are set once the batch is closed.
    Done done;
    Bytes bytes;
    BatchHash hash;
    Instant closed_at;
    std::optional<Instant> checked_at;  // By this validator.
    std::vector<Attestation> attestations;
    std::vector<PairTags> tags;

    uint64_t salt() const { return check.batch().salt; }
  };

  Round& open_round();
  void send_part(const Round& round, const Records& records, bool is_last) const;
  void checked_here(Round& round, Places bad);
  void hedge_after(Duration delay, uint64_t salt);
  void ask(Round& round, size_t count);
  uint32_t patience_us(const Round& round) const;
  size_t cosigners_missing(const Round& round) const;
  bool could_sign(const Round& round, ValidatorId peer) const;
  void finish_if_signed(Round& round);

  Context& context_;
  ProofChecks& checks_;
  KnownLeader leader_;
  TypicalTime typical_lateness_;      // Of a co-signer's check, after this validator's own.
  std::map<uint64_t, Round> rounds_;  // By salt.
  Round* open_ = nullptr;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
