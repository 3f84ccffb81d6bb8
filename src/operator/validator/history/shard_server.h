#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Told of a shard's stripes that could not be read from this disk.
using ReportShard = std::function<void(store::SegmentIndex, const store::Stripes&)>;

// Gives peers blocks of this validator's shards, and descriptions of segments. Both are named by
// their hashes, so it needs no ledger, and serves even while the validator recovers.
class ShardServer {
 public:
  ShardServer(Context& context, ReportShard on_unreadable)
      : context_(context), on_unreadable_(std::move(on_unreadable)) {}

  void serve(ValidatorId from, const BlocksWanted& wanted);
  void serve(ValidatorId from, const SegmentsWanted& wanted);
  // For this validator's own use.
  void read(const BlocksWanted& wanted, Callback<BlocksCopy> done);

 private:
  bool is_busy(ValidatorId from) const;

  Context& context_;
  ReportShard on_unreadable_;
  size_t reading_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
