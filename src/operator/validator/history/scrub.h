// Slow, endless reading of what nobody may ask for in years. Each scrub starts at a new place,
// so that a validator that restarts often still comes to everything.
#pragma once

#include "validator/history/shard_keeper.h"

namespace pledger::validator {

// Reads each segment's description and shard in turn, and checks the shard against its hash.
class ShardScrub {
 public:
  ShardScrub(Context& context, ShardKeeper& keeper);

 private:
  enum class Finding : uint8_t { unfinished, sound, bad_description, bad_shard };
  class Reading;

  void step();
  void found(Finding finding);

  Context& context_;
  ShardKeeper& keeper_;
  std::optional<store::SegmentIndex> next_;
  std::shared_ptr<Reading> reading_;
  Alarm alarm_;
  Lifetime lifetime_;
};

// Reads the whole seals in turn, up to `head`.
class SealScrub {
 public:
  SealScrub(Context& context, std::shared_ptr<const store::Archive> archive,
            const ledger::SealHeader& head, Callback<ledger::SealNumber> on_damage);

 private:
  void step();

  Context& context_;
  std::shared_ptr<const store::Archive> archive_;
  const ledger::SealHeader& head_;
  Callback<ledger::SealNumber> on_damage_;
  ledger::SealNumber next_;
  Alarm alarm_;
  Lifetime lifetime_;
};

// Reads the runs of nullifiers in turn.
class RunScrub {
 public:
  RunScrub(Context& context, std::shared_ptr<store::StoredLedger> stored);

 private:
  void step();

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  uint64_t turn_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
