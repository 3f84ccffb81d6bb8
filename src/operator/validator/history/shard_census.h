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

  // The other voters that have just said that they hold their shards of all of these.
  size_t count_holders(const SegmentRun& segments) const;
  // A peer that has the seals of such a segment whole. Those that fail least come first.
  std::optional<ValidatorId> giver_of(const store::SegmentPlan& plan) const;
  void note_giver(ValidatorId giver, bool has_given);

  // Says whether that peer had been silent.
  bool receive(ValidatorId from, ShardsLacking report);
  void tick(ledger::SealNumber own_content_from, bool asks);

 private:
  struct Heard {
    ShardsLacking report;
    Instant at;
  };

  bool is_before_recovery(const store::SegmentPlan& plan) const;
  size_t failures_of(ValidatorId giver) const;
  const ShardsLacking* current_report(ValidatorId id) const;

  Context& context_;
  const Inventory& inventory_;
  std::map<ValidatorId, Heard> heard_;
  std::map<ValidatorId, size_t> failures_;  // In a row.
  std::optional<Instant> lacking_since_;
  Instant report_at_;
};

}  // namespace pledger::validator
