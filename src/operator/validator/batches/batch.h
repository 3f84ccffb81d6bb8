// A batch is what one validator took in. With the signatures of those who checked its proofs it
// becomes a body, which travels to everyone while the log orders only its id.
#pragma once

#include "ledger/batch_sums.h"
#include "ledger/genesis.h"
#include "validator/batches/pair_keys.h"

namespace pledger::validator {

using BatchHash = Digest<struct BatchHashTag>;
using BodyId = Digest<struct BodyIdTag>;
using Records = std::vector<ledger::Record>;
using Places = std::vector<uint32_t>;  // Of records in a batch, rising.

inline constexpr size_t kMaxBatchRecords = 64;
inline constexpr size_t kMaxBatchBytes = ledger::kMaxActBytes + (256 << 10);

// A body's only flaw is its origin's signature, for which a receiver's own checks can stand in.
inline constexpr const char* kLacksOriginsWord = "lacks_origins_word";

struct Batch {
  uint64_t salt = 0;  // Records that are sent again make a new body, and so get new receipts.
  Records records;
};

// Says that every proof in a batch holds, except in the `bad` records.
struct Attestation {
  ValidatorId signer = 0;
  Places bad;
  crypto::Signature signature;
};

struct Body {
  Bytes batch;  // An encoded Batch, and after it any ledger::BatchSums.
  std::vector<Attestation> attestations;

  // Of a body that has been checked.
  ValidatorId origin() const { return attestations.front().signer; }
};
using SharedBody = std::shared_ptr<const Body>;

// From a body's origin to everyone, or in reply to BodiesWanted. A leader orders what it gets.
struct BodyCopy {
  BodyId id;
  SharedBody body;
  // Each co-signer's tag for this receiver, which spares it checking that signature. Only the
  // origin or its courier sends them, and they may be wrong.
  std::vector<PairTag> tags;
};

// Who sent a copy.
struct Bringer {
  ValidatorId id = 0;
  bool leads = false;
};

// A body as its origin first has it, and as it hands it to a courier.
struct SignedBody {
  BodyId id;
  SharedBody body;
  std::vector<PairTags> tags;  // Of each co-signer, in the order of their attestations.

  BodyCopy copy_for(ValidatorId receiver) const;
};

// The records of a body that no signer named as bad, and their sums if that is all of them.
struct Admitted {
  Records records;
  ledger::BatchSums sums;
};

// The rules for bodies that all validators of one ledger share. Thread-safe.
class BodyRules {
 public:
  explicit BodyRules(const ledger::Charter& charter);

  // Of joiners. From one thread only. Those who were removed stay known, since the log may still
  // name their bodies. It is replay that passes over a body whose signer has gone.
  void learn(const ledger::ValidatorSet& validators);

  const ledger::LedgerId& ledger() const { return ledger_; }
  const std::string& name_of(ValidatorId signer) const { return validators_[signer].name; }
  bool everyone_verifies() const;
  size_t signers_needed() const;
  bool same_operator(ValidatorId first, ValidatorId second) const;

  // The origin and each co-signer do this for themselves, so the sums are as sure as the proofs.
  Bytes encode_batch(const Batch& batch) const;
  // A batch of format 3's transactions is hashed by their ids and proofs. `prepared` may have those
  // of its records that were prepared from these very bytes, which spares making their ids again.
  BatchHash hash_of(ByteView batch, std::span<const ledger::Prepared> prepared = {}) const;
  Attestation attest(const BatchHash& batch, Places bad, ValidatorId self,
                     const crypto::Signer& signer) const;
  bool holds(const BatchHash& batch, const Attestation& attestation) const;
  // Fails unless the body has its id, and enough different operators vouch for it. The peer that
  // sent it may be one, since a validator sends only bodies that it has checked.
  Result<> check(const BodyCopy& copy, Bringer sender, const PairKeys& receiver,
                 std::span<const ledger::Prepared> prepared = {}) const;

  Result<Admitted> admitted_of(const Body& body) const;
  bool has_true_sums(const Admitted& admitted) const;
  ledger::PreparedBatch prepare(Admitted admitted) const;

 private:
  // One signer's word is not taken for a sum.
  bool uses_sums() const { return signers_needed() > 1; }
  bool fits(const Attestation& attestation) const;
  Result<> check_signers(const std::vector<Attestation>& all) const;

  const ledger::Charter& charter_;
  ledger::LedgerId ledger_;
  ByValidator<ledger::ValidatorInfo> validators_;
};

// A co-signer's tags cover its signature too, so the origin cannot spoil that for others.
PairTags tags_of(const BatchHash& batch, const Attestation& attestation, const PairKeys& signer);

BodyId id_of(const BatchHash& batch, const std::vector<Attestation>& attestations);

bool is_named(const Places& places, size_t place);
Records without(Records records, const Places& places);

}  // namespace pledger::validator
