#include "validator/recovery/history_count.h"

#include <spdlog/spdlog.h>

#include <set>

#include "store/coded/catalogue.h"
#include "validator/history/content_server.h"

namespace pledger::validator {
namespace {

enum class ShardState : uint8_t { absent, claimed, sound, unverifiable };

struct CountedSegment {
  store::SegmentPlan plan;
  std::optional<ledger::SegmentHash> hash;  // Unless the drafter lacks the description.
  std::vector<ShardState> shards;           // By the holders' places.
};

class HistoryCounter {
 public:
  explicit HistoryCounter(const HistoryAtHand& history) : history_(history) { list_segments(); }

  HistoryCount count() {
    HistoryCount count;
    read_enough_shards();
    for (const CountedSegment& segment : segments_) {
      if (shards_of(segment, ShardState::sound) < segment.plan.needed)
        count.out_of_reach = std::max(count.out_of_reach, newest_lacking(segment.plan));
    }
    // A holder that needs one of those seals will set its own aside, and so no longer counts.
    out_of_reach_ = count.out_of_reach;
    read_enough_shards();
    for (const CountedSegment& segment : segments_) note_if_short(segment, count);

    const ledger::SealNumber damaged =
        newest_damaged(history_.coded.through + 1, history_.only_here_through);
    count.out_of_reach = std::max(count.out_of_reach, damaged);
    if (history_.returning == 0) count.undecodable = std::max(count.undecodable, damaged);
    return count;
  }

 private:
  void list_segments() {
    const ledger::CodedHistory& coded = history_.coded;
    // For a description that this disk lacks.
    store::SegmentPlan at_worst{
        .first = 1,
        .last = coded.through,
        .needed = static_cast<uint16_t>(ledger::shards_needed(history_.most_voters))};
    for (store::SegmentIndex index = 0; index < coded.segments; ++index) {
      const auto described = store::load_segment(history_.disk, index);
      at_worst.index = index;
      CountedSegment& segment = segments_.emplace_back(described ? described->plan : at_worst);
      if (described) segment.hash = hash_of(*described);
      if (segment.plan.last < coded.through) at_worst.first = segment.plan.last + 1;
      for (const ShardHolder& holder : history_.holders) {
        const bool claims = covers(holder.shards, index) && holder.reached >= segment.plan.last;
        segment.shards.push_back(claims ? ShardState::claimed : ShardState::absent);
      }
    }
  }

  bool is_in_state(const CountedSegment& segment, size_t holder, ShardState state) const {
    return segment.shards[holder] == state && history_.holders[holder].reached >= out_of_reach_;
  }

  size_t shards_of(const CountedSegment& segment, ShardState state) const {
    size_t count = 0;
    for (size_t holder = 0; holder < segment.shards.size(); ++holder)
      count += is_in_state(segment, holder, state);
    return count;
  }

  void read_enough_shards() {
    for (ShardsToRead wanted = next_round(); !wanted.empty(); wanted = next_round()) {
      const ShardsRead found = history_.read_shards(wanted);
      for (size_t holder = 0; holder < history_.holders.size(); ++holder) {
        const ValidatorId id = history_.holders[holder].id;
        if (!wanted.contains(id)) continue;
        if (!found.contains(id)) {
          give_up_asking(holder);
          continue;
        }
        for (const store::SegmentIndex index : wanted.at(id)) {
          CountedSegment& segment = segments_[index];
          const bool is_sound = std::ranges::any_of(found.at(id), [&](const SoundShard& shard) {
            return shard.index == index && segment.hash.value_or(shard.segment) == shard.segment;
          });
          segment.shards[holder] = is_sound ? ShardState::sound : ShardState::absent;
        }
      }
    }
  }

  // Each segment begins with another holder, so that all have about as much to read.
  ShardsToRead next_round() const {
    ShardsToRead wanted;
    const size_t holders = history_.holders.size();
    size_t holders_at_limit = 0;
    for (const CountedSegment& segment : segments_) {
      size_t shards = shards_of(segment, ShardState::sound);
      for (size_t turn = 0; turn < holders && shards < segment.plan.needed; ++turn) {
        const size_t holder = (segment.plan.index * segment.plan.needed + turn) % holders;
        if (!is_in_state(segment, holder, ShardState::claimed)) continue;
        ++shards;
        std::vector<store::SegmentIndex>& indexes = wanted[history_.holders[holder].id];
        if (indexes.size() == kMostShardsToRead) continue;
        indexes.push_back(segment.plan.index);
        holders_at_limit += indexes.size() == kMostShardsToRead;
      }
      if (holders_at_limit == holders) break;
    }
    return wanted;
  }

  void give_up_asking(size_t holder) {
    for (CountedSegment& segment : segments_) {
      if (segment.shards[holder] == ShardState::claimed)
        segment.shards[holder] = ShardState::unverifiable;
    }
  }

  void note_if_short(const CountedSegment& segment, HistoryCount& count) {
    const store::SegmentPlan& plan = segment.plan;
    const size_t sound = shards_of(segment, ShardState::sound);
    if (sound >= plan.needed) return;
    const ledger::SealNumber lacking = newest_lacking(plan);
    if (lacking == 0 && archived_.contains(plan.index)) return;
    if (lacking == 0) {
      OnlyWhole& whole = count.only_whole;
      if (whole.first == 0) whole = {.first = plan.first, .segments = {plan.index}};
      whole.last = plan.last;
      whole.segments.last = plan.index;
      return;
    }
    count.out_of_reach = std::max(count.out_of_reach, lacking);
    if (sound + shards_of(segment, ShardState::unverifiable) + history_.returning < plan.needed)
      count.undecodable = std::max(count.undecodable, plan.last);
  }

  // The newest seal of the segment that neither the drafter nor an archive can give, or 0.
  ledger::SealNumber newest_lacking(const store::SegmentPlan& plan) {
    const auto [known, is_new] = newest_lacking_.try_emplace(plan.index);
    if (!is_new) return known->second;
    const ledger::SealNumber whole_from = content_from(history_.seals);
    const ledger::SealNumber dropped =
        plan.first < whole_from ? std::min(plan.last, whole_from - 1) : 0;
    known->second = std::max(dropped, newest_damaged(std::max(plan.first, whole_from), plan.last));
    // Validators read from an archive only what they have a description of.
    if (known->second != 0 && segments_[plan.index].hash &&
        history_.is_archived(plan.first, plan.last)) {
      archived_.insert(plan.index);
      known->second = 0;
    }
    return known->second;
  }

  // The genesis makes the first seal again, so that one is never lost.
  ledger::SealNumber newest_damaged(ledger::SealNumber first, ledger::SealNumber last) const {
    for (auto number = last; number >= std::max<ledger::SealNumber>(first, 2); --number) {
      if (history_.seals.read(number) || history_.is_archived(number, number)) continue;
      spdlog::warn("seal {} is damaged on this disk", number);
      return number;
    }
    return 0;
  }

  const HistoryAtHand& history_;
  std::vector<CountedSegment> segments_;
  std::map<store::SegmentIndex, ledger::SealNumber> newest_lacking_;
  std::set<store::SegmentIndex> archived_;
  ledger::SealNumber out_of_reach_ = 0;
};

}  // namespace

HistoryCount count_history(const HistoryAtHand& history) { return HistoryCounter(history).count(); }

}  // namespace pledger::validator
