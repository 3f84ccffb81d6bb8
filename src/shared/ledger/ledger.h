// The ledger: it judges records in the order that consensus gave, and closes seals.
#pragma once

#include <memory>

#include "ledger/batch_sums.h"
#include "ledger/coded_history.h"
#include "ledger/filler_rule.h"
#include "ledger/genesis.h"
#include "ledger/seal.h"
#include "ledger/spent_set.h"
#include "ledger/tree.h"

namespace pledger::ledger {

struct SignedUpdate;

// With the spent set and the request keys of the newest seals, everything that a verdict depends
// on, as of one seal.
struct Checkpoint {
  SealHeader header;
  Frontier frontier;
  SpentHash spent;
  std::vector<Root> window;  // Oldest first.
  Fields fields;
  std::vector<Abort> aborts;
};

CheckpointHash hash_of(const Checkpoint& checkpoint);

// A checkpoint, and what the seal after it recorded, which includes the checkpoint's hash.
struct Snapshot {
  Checkpoint checkpoint;
  CodedHistory coded;
};

// Whether this is the seal that recorded the snapshot.
bool vouches_for(const Seal& seal, const Snapshot& snapshot);

struct Sealed {
  SealHeader header;
  SealFiles files;
  Frontier frontier{};  // After it.
};

// What can be said of an act before its signatures are looked at.
struct Turn {
  std::optional<Verdict> objection;
  std::vector<crypto::SignerKey> governors;
  Position end = 0;
};

// The replicated state machine: deterministic, with no I/O, for one thread at a time.
class Ledger {
 public:
  // Starts before the genesis, or at a checkpoint. `spent` must hold just the nullifiers up to
  // there, and outlive the ledger.
  Ledger(const LedgerId& id, SpentSet& spent, const std::optional<Checkpoint>& checkpoint = {});
  ~Ledger();

  // A checkpoint leaves out the request keys, which are too many to write each time. So a ledger
  // that starts from one must read them from the newest seals before it judges anything. It may
  // absorb seals first, and then needs fewer.
  std::optional<SealNumber> seal_to_recall() const;
  void recall(const SealHeader& header, const Evidence& evidence);

  // Runs act 0 and seals it as seal 1. The caller verifies its proofs.
  Result<Sealed> found(const Motion& founding, uint64_t unix_time_ms = 0);

  // Judges records in order, and commits those that hold. Their proofs must have been verified.
  // A transaction that was judged before gets its first receipt.
  // An act expires by the time of its log entry, or by that of the last seal if it is later.
  std::vector<Receipt> apply(std::span<const Prepared> records, uint64_t unix_time_ms = 0);
  // Those of a PreparedBatch that has been applied, less each record that added no row.
  void add_sums(const DecodedSums& sums);

  // For an audit, which lacks the aborted transactions: puts a seal's aborts in the next seal.
  void carry(std::span<const Abort> aborts);

  // Closes what has committed since the last seal. If no record has, it does nothing unless
  // `even_if_empty`, which lets a log of nothing but aborts be dropped.
  std::optional<Sealed> seal(LogPoint closed_at, uint64_t unix_time_ms, bool even_if_empty = false);

  // The switch: makes the next seal, even an empty one, raise the ledger to `format`. That seal
  // leaves no older root valid. Does nothing if the ledger has reached that format.
  void raise_format(Format format);

  // Makes the next seal record that more history is coded, and the hash of the present checkpoint.
  // Returns false, and does nothing, unless it goes beyond the last record and not beyond the head.
  bool record(CodedHistory coded);
  // Makes the next seal record a field of the validators' own: see validator_set.h.
  void record(const FieldChange& change);
  // Of the newest seal that recorded coded history, made here or absorbed. It is given only once.
  std::optional<Snapshot> take_snapshot();

  // Makes the next of the two seals that begin an epoch: see recovery.h. The head must be the seal
  // that the link keeps or the first of the two, with nothing unsealed.
  Sealed begin_epoch(const SignedUpdate& link);

  // Takes the next seal as another replica made it, in place of any unsealed work, without
  // judging again. Changes nothing if it does not follow the last.
  Result<> absorb(const Seal& seal, FillerRule filler = FillerRule::refused);

  // Fails once a seal has given a system field a value that only a later release can read.
  const Result<>& understood() const;

  // For a validator that decides whether to take a record. Unsealed records count.
  std::optional<Position> position_of(const Prepared::Effects& transaction) const;  // If committed.
  Turn turn_of(const Motion& motion) const;

  Format format() const;           // Of the records that it takes now.
  const SealHeader& head() const;  // Number 0 before the genesis.
  SealHash head_hash() const;
  const Frontier& sealed_frontier() const;
  Position end() const;  // Unsealed records included.
  const Fields& sealed_fields() const;
  Checkpoint checkpoint() const;  // As of head().

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace pledger::ledger
