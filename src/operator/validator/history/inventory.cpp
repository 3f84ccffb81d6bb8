#include "validator/history/inventory.h"

#include "base/check.h"
#include "store/coded/catalogue.h"
#include "store/coded/shard_file.h"

namespace pledger::validator {
namespace {

constexpr size_t kSegmentsInStep = 256;

}  // namespace

Result<> ChainWalk::step(store::FileSystem& disk, ledger::HolderId self,
                         std::span<const store::Segment> copies) {
  absent.clear();
  needs_copy = false;
  for (size_t count = 0; count < kSegmentsInStep && !is_done(); ++count, --unchecked) {
    auto segment = store::load_segment(disk, unchecked - 1);
    if (!segment && !store::is_lost(segment.error())) return fail(segment.error());
    if (!segment || hash_of(*segment) != expected) {
      const auto copy = std::ranges::find(copies, expected, store::hash_of);
      needs_copy = copy == copies.end();
      if (needs_copy) return {};
      PLEDGER_TRY(save_segment(disk, *copy));
      segment = *copy;
    }
    const store::SegmentPlan& plan = segment->plan;
    const Result<bool> is_held = plan.shard_of(self) ? has_shard(disk, *segment, self) : true;
    PLEDGER_TRY(is_held);
    if (!*is_held) absent.push_back({plan.index, plan.first});
    expected = plan.previous;
  }
  return {};
}

void Inventory::note_codable(const ChainWalk::Absent& absent) {
  if (!is_lost(absent.index)) codable_.emplace(absent.index, absent.first);
}

void Inventory::note_lost(store::SegmentIndex index) {
  note_held(index);
  if (index >= lost_.size()) lost_.resize(index + 1);
  lost_[index] = true;
  ++lost_count_;
}

void Inventory::note_held(store::SegmentIndex index) {
  codable_.erase(index);
  if (!is_lost(index)) return;
  lost_[index] = false;
  --lost_count_;
}

bool Inventory::is_missing(store::SegmentIndex index) const {
  return is_lost(index) || codable_.contains(index);
}

std::optional<ChainWalk::Absent> Inventory::oldest_codable() const {
  if (codable_.empty()) return std::nullopt;
  return ChainWalk::Absent{codable_.begin()->first, codable_.begin()->second};
}

store::SegmentIndex Inventory::next_lost() {
  PLEDGER_CHECK(lost_count_ > 0);
  while (!is_lost(turn_ %= lost_.size())) ++turn_;
  return turn_++;
}

}  // namespace pledger::validator
