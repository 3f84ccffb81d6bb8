#pragma once

#include <set>

#include "validator/repair/catch_up.h"

namespace pledger::validator {

// Fetches the whole seals that go with a snapshot, from any peers, into the archive. The last is
// the seal that recorded the snapshot's hash, so together they vouch for it.
class SnapshotSeals {
 public:
  // `on_progress` runs after each seal has been stored, or has failed. A peer whose seal differs
  // from this disk's joins `differing`, and the error is kDiverged only once those are a majority.
  SnapshotSeals(Context& context, const ledger::Snapshot& snapshot,
                std::set<ValidatorId>& differing, Callback<const Result<>&> on_progress);

  CatchUp& catch_up() { return catch_up_; }
  // They are then durable, and the snapshot's checkpoint is the one that the ledger recorded.
  bool has_all() const { return head_.seal.number == last_; }

 private:
  class Writer;

  void store(FetchedSeal fetched);
  Error judge_difference(ValidatorId peer, const Error& difference);

  Context& context_;
  std::set<ValidatorId>& differing_;
  bool has_failed_ = false;
  const ledger::SealNumber last_;
  Callback<const Result<>&> on_progress_;
  std::shared_ptr<Writer> writer_;
  Head head_;
  ledger::SealNumber passed_on_;  // To the writer.
  size_t waiting_bytes_ = 0;
  CatchUp catch_up_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
