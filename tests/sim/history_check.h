// Watches coded history on the validators' disks, which it reads behind their backs.
#pragma once

#include "sim/validators.h"
#include "store/coded/segment.h"

namespace pledger::sim {

class HistoryCheck {
 public:
  HistoryCheck(World& world, Validators& validators)
      : world_(world),
        validators_(validators),
        last_spoilings_(validators.size()),
        spoilings_before_{{0, last_spoilings_}} {}

  // No whole seal may go before a seal records its segment, and none is recorded before every
  // majority of the disks has enough of its shards.
  void look();
  // Whether every disk has its shard of every recorded segment, without a wrong bit.
  bool are_shards_sound() const;

 private:
  void note_segments(ValidatorId id, ledger::SealNumber through);
  std::optional<Bytes> true_shard(const store::Segment& segment, store::ShardNumber number) const;
  bool has_sound_shard(ValidatorId id, const store::Segment& segment) const;
  ledger::SealNumber coded_through() const {
    return segments_.empty() ? 0 : segments_.back().plan.last;
  }

  World& world_;
  Validators& validators_;
  ledger::SealNumber recorded_through_ = 0;
  std::vector<store::Segment> segments_;
  std::vector<size_t> last_spoilings_;  // Of each disk, at the last look.
  // The same, at the last look before history was recorded as coded through that seal.
  std::map<ledger::SealNumber, std::vector<size_t>> spoilings_before_;
};

// Has the leader close empty seals for `span`, since whole seals go only behind a window of newer.
void keep_sealing(World& world, Validators& validators, Duration span);

}  // namespace pledger::sim
