#pragma once

#include "validator/batches/body_exchange.h"
#include "validator/repair/fragments.h"
#include "validator/repair/snapshot_seals.h"
#include "validator/repair/spent_check.h"
#include "validator/repair/spent_fetch.h"

namespace pledger::validator {

// Puts a peer's snapshot on this disk, in place of a ledger that is blank or far behind. No replica
// runs meanwhile, and the log and the shards are left alone. The checkpoint is written last, so
// after a crash the disk has a whole ledger or none.
class SnapshotFetch {
 public:
  // `head` is how far this disk's ledger reaches. `done` runs once, and must not destroy this
  // within the call.
  SnapshotFetch(Context& context, ValidatorId peer, StoredChain stored, ledger::SealNumber head,
                Callback<Result<>> done);

  void receive(ValidatorId from, Message message);

 private:
  void start(const ledger::Snapshot& snapshot);
  void progressed(const Result<>& step);
  void check(const Result<SpentSum>& own);
  void end(Result<> result);
  void tick();

  Context& context_;
  const ValidatorId peer_;
  const StoredChain stored_;
  const ledger::SealNumber head_;
  Callback<Result<>> done_;
  const Instant started_at_;
  Instant progressed_at_;
  Instant checked_at_;  // When it last got something that it could check.
  Instant ask_at_;
  Duration ask_gap_;
  FragmentJoiner joiner_;
  BodyRefusal body_refusal_;
  ledger::Checkpoint checkpoint_;
  bool awaits_disk_ = false;
  std::optional<SnapshotSeals> seals_;
  std::optional<SpentFetch> spent_;
  std::optional<SpentCheck> check_;
  Alarm ticker_;
};

}  // namespace pledger::validator
