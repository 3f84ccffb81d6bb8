#pragma once

#include "validator/repair/catch_up.h"

namespace pledger::validator {

// Fetches the whole seals that go with a snapshot, from any peers, into the archive. Before
// anything on the disk changes, two certified seals must prove the snapshot: the one that recorded
// its hash, and the one after this disk's newest.
class SnapshotSeals {
 public:
  // `on_progress` runs after each step, or its failure.
  SnapshotSeals(Context& context, const ledger::Snapshot& snapshot, const StoredChain& stored,
                Callback<const Result<>&> on_progress);

  CatchUp& catch_up() { return catch_up_.value(); }
  bool is_proven() const { return step_ == Step::store; }
  // They are then durable.
  bool has_all() const { return is_proven() && head_.seal.number == last_; }

 private:
  class Writer;
  enum class Step : uint8_t { check_record, check_own, store };

  void begin(Step step, ledger::SealNumber first, ledger::SealNumber last);
  void take(FetchedSeal fetched);
  void taken(size_t bytes, const Result<>& result);

  Context& context_;
  const StoredChain stored_;
  const ledger::SealNumber first_;
  const ledger::SealNumber last_;
  Callback<const Result<>&> on_progress_;
  std::shared_ptr<Writer> writer_;
  Step step_{};
  Head head_;
  ledger::SealNumber passed_on_ = 0;  // To the writer.
  size_t waiting_bytes_ = 0;
  std::optional<CatchUp> catch_up_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
