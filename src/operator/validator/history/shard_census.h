#pragma once

#include "validator/context.h"
#include "validator/history/inventory.h"

namespace pledger::validator {

// Finds out which segments a recovery has left with too few shards to rebuild. Validators that lack
// shards tell one another which, and one that says nothing is taken to hold all of its own.
//
// The act cannot say this: its drafter does not see the shards, and later machines never get it.
class ShardCensus {
 public:
  ShardCensus(Context& context, const Inventory& inventory)
      : context_(context), inventory_(inventory) {}

  // For a segment whose shard this validator lacks, and has just failed to rebuild.
  bool is_gone(const store::SegmentPlan& plan) const;

  void receive(ValidatorId from, ShardsLacking report);
  void tick();

 private:
  struct Heard {
    ShardsLacking report;
    Instant at;
  };

  const ShardsLacking* current_report(ValidatorId id) const;

  Context& context_;
  const Inventory& inventory_;
  std::map<ValidatorId, Heard> heard_;
  Instant report_at_;
};

}  // namespace pledger::validator
