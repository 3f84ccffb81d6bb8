// Codes a test ledger's filler as it is made, so that an aged ledger never needs the disk that its
// whole history would take.
#pragma once

#include <future>

#include "store/coded/segment_coder.h"
#include "store/coded/segment_cutter.h"
#include "store/stored_ledger.h"

namespace pledger::store {

// Every validator of one ledger must be aged with the same sizes.
struct AgedShards {
  HistorySizes sizes;
  std::vector<HolderDisk> disks;  // The holders whose shards are written, and where.
};

// It takes every validator for a holder, since each of them is aged in the same way.
class AgedCoding {
 public:
  // Goes on after the last segment that the disks have.
  static Result<AgedCoding> resume(StoredLedger& stored, size_t validators, AgedShards shards);

  // Codes what is due of the seals up to `last`, on several threads, and drops whole seals. For the
  // ledger's thread.
  Result<> advance(ledger::SealNumber last);
  // If there are any segments, closes a window of empty seals after the last filler, so that no
  // restart needs that filler whole, and then a seal that records the segments.
  Result<> finish(ledger::SealNumber last);

 private:
  using Coded = Result<std::unique_ptr<SegmentCoder>>;

  AgedCoding(StoredLedger& stored, size_t validators, AgedShards shards,
             ledger::CodedHistory coded);
  void start(ledger::SealNumber last);
  Result<> commit_oldest();
  Result<> close_empty_seal();

  StoredLedger* stored_;
  size_t validators_;
  AgedShards shards_;
  ledger::CodedHistory committed_;
  ledger::CodedHistory started_;  // Its hash is not known yet.
  SegmentCutter cutter_;
  std::deque<std::future<Coded>> coding_;
};

}  // namespace pledger::store
