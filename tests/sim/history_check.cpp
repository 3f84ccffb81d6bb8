#include "sim/history_check.h"

#include <numeric>

#include "store/coded/catalogue.h"
#include "validator/messages.h"

namespace pledger::sim {

void HistoryCheck::look() {
  ledger::SealNumber dropped_through = 0;
  for (const ValidatorId id : validators_.all()) {
    if (!validators_.is_up(id)) continue;
    const validator::HistoryStatus history = validators_.status(id).history;
    if (history.coded_through > recorded_through_) {
      recorded_through_ = history.coded_through;
      spoilings_before_[recorded_through_] = last_spoilings_;
    }
    // Only then has it compared its descriptions with the ledger.
    if (history.holds_all_shards && !history.coding) note_segments(id, history.coded_through);
    if (!validators_[id].has_damaged_seals) {
      dropped_through = std::max(dropped_through, history.whole_from - 1);
    }
  }
  for (const ValidatorId id : validators_.all()) last_spoilings_[id] = validators_[id].spoilings;
  world_.report.require(dropped_through <= recorded_through_, Promise::history_survives,
                        "a validator dropped a whole seal that no seal records as coded");
  uint64_t& dropped = world_.report[Count::dropped_seals];
  dropped = std::max(dropped, dropped_through);
}

// A segment is planned once the one before is recorded. A disk that was spoiled after that may have
// truly reported its shard, and is then one of the minority that may be lost.
void HistoryCheck::note_segments(ValidatorId id, ledger::SealNumber through) {
  if (through <= coded_through() || validators_[id].has_damaged_seals) return;
  while (coded_through() < through) {
    const store::Segment segment =
        store::load_segment(validators_.disk(id), segments_.size()).value();
    const auto& spoilings = spoilings_before_.lower_bound(coded_through())->second;
    const ValidatorIds& holders = segment.plan.holders;
    // If the voters have changed since the plan, its holders may not be those who were counted.
    const bool is_same_set = std::ranges::all_of(validators_.all(), [&](ValidatorId one) {
      return !validators_.is_up(one) || validators_.status(one).validators->voters() == holders;
    });
    const size_t lacking = std::ranges::count_if(holders, [&](ValidatorId holder) {
      return validators_[holder].spoilings == spoilings[holder] &&
             !has_sound_shard(holder, segment);
    });
    world_.report.require(!is_same_set || lacking + segment.plan.needed <= holders.size() / 2 + 1,
                          Promise::history_survives,
                          "a seal records a segment that some majority could not rebuild");
    segments_.push_back(segment);
    ++world_.report[Count::segments];
  }
}

// From the first shards that can be read, if the content that they give has the agreed hashes.
std::optional<Bytes> HistoryCheck::true_shard(const store::Segment& segment,
                                              store::ShardNumber number) const {
  const store::SegmentPlan& plan = segment.plan;
  store::Chunk given{{0, segment.stripes()}};
  for (const ValidatorId id : validators_.all()) {
    if (given.blocks.size() == plan.needed) break;
    auto blocks = read_shard(validators_.disk(id), label_of(segment, id), given.stripes);
    if (!blocks) continue;
    given.numbers.push_back(plan.shard_of(id).value());
    given.blocks.push_back(std::move(*blocks));
  }
  if (given.blocks.size() < plan.needed) return std::nullopt;
  std::vector<store::ShardNumber> wanted(plan.needed);
  std::iota(wanted.begin(), wanted.end(), 0);
  wanted.push_back(number);
  const std::vector<Bytes> shards = recode(plan, given, wanted);
  for (size_t at = 0; at < plan.needed; ++at) {
    store::ShardHasher hasher;
    hasher.add(shards[at]);
    if (hasher.finish() != segment.shards[at]) return std::nullopt;
  }
  return shards.back();
}

bool HistoryCheck::has_sound_shard(ValidatorId id, const store::Segment& segment) const {
  const auto blocks =
      read_shard(validators_.disk(id), label_of(segment, id), {0, segment.stripes()});
  return blocks && *blocks == true_shard(segment, segment.plan.shard_of(id).value());
}

bool HistoryCheck::are_shards_sound() const {
  return std::ranges::all_of(validators_.present(), [&](ValidatorId id) {
    return std::ranges::all_of(segments_, [&](const store::Segment& segment) {
      return has_sound_shard(id, segment) &&
             store::load_segment(validators_.disk(id), segment.plan.index) == segment;
    });
  });
}

void keep_sealing(World& world, Validators& validators, Duration span) {
  for (Duration at{}; at < span; at += 100ms) {
    world.scheduler.after(at, [&validators] {
      const std::optional<ValidatorId> leader = validators.newest_leader();
      if (!leader) return;
      validators[*leader].process->post([&validators, id = *leader] {
        const validator::EmptySealWanted wanted{validators.status(id).seal + 1};
        const ValidatorIds members = validators.status(id).validators->members();
        validators.node(id).receive(members.front() == id ? members.back() : members.front(),
                                    *validator::encode_message(wanted));
      });
    });
  }
}

}  // namespace pledger::sim
