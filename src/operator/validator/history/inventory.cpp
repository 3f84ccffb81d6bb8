#include "validator/history/inventory.h"

#include "base/check.h"
#include "store/coded/catalogue.h"
#include "store/coded/shard_file.h"
#include "store/names.h"

namespace pledger::validator {
namespace {

constexpr size_t kSegmentsInStep = 256;
constexpr uint8_t kGoneVersion = 1;

}  // namespace

Result<> save_gone(store::FileSystem& disk, const std::vector<SegmentRun>& gone) {
  return store::save_checked(disk, store::kGoneName, kGoneVersion, gone);
}

Result<> ChainWalk::step(store::FileSystem& disk, ledger::HolderId self,
                         std::span<const store::Segment> copies) {
  absent.clear();
  needs_copy = false;
  const auto gone =
      store::load_checked<std::vector<SegmentRun>>(disk, store::kGoneName, kGoneVersion)
          .value_or(std::vector<SegmentRun>{});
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
    if (!*is_held) absent.push_back({plan.index, plan.first, covers(gone, plan.index)});
    expected = plan.previous;
  }
  return {};
}

void SegmentSet::insert(store::SegmentIndex index) {
  if (contains(index)) return;
  if (index >= bits_.size()) bits_.resize(index + 1);
  bits_[index] = true;
  ++size_;
}

void SegmentSet::erase(store::SegmentIndex index) {
  if (!contains(index)) return;
  bits_[index] = false;
  --size_;
}

store::SegmentIndex SegmentSet::next() {
  PLEDGER_CHECK(size_ > 0);
  while (!contains(turn_ %= bits_.size())) ++turn_;
  return turn_++;
}

store::SegmentIndex SegmentSet::previous() {
  PLEDGER_CHECK(size_ > 0);
  do {
    turn_ = (turn_ == 0 ? bits_.size() : turn_) - 1;
  } while (!contains(turn_));
  return turn_;
}

void Inventory::note_codable(const ChainWalk::Absent& absent) {
  if (!needs_peers(absent.index)) codable_.emplace(absent.index, absent.first);
}

void Inventory::note_lost(store::SegmentIndex index) {
  codable_.erase(index);
  if (!is_gone(index)) lost_.insert(index);
}

void Inventory::note_gone(store::SegmentIndex index) {
  lost_.erase(index);
  gone_.insert(index);
}

void Inventory::note_held(store::SegmentIndex index) {
  codable_.erase(index);
  lost_.erase(index);
  gone_.erase(index);
}

bool Inventory::is_missing(store::SegmentIndex index) const {
  return needs_peers(index) || codable_.contains(index);
}

std::optional<ChainWalk::Absent> Inventory::oldest_codable() const {
  if (codable_.empty()) return std::nullopt;
  return ChainWalk::Absent{codable_.begin()->first, codable_.begin()->second};
}

ShardsLacking Inventory::report() const {
  ShardsLacking report{.known = checked_.segments};
  for (store::SegmentIndex index = 0; index < std::max(lost_.limit(), gone_.limit()); ++index) {
    if (needs_peers(index)) add_to(report.lacking, index);
    if (is_gone(index)) add_to(report.gone, index);
    if (needs_peers(index) && report.lacking.back().last != index)  // The list is full.
      report.known = std::min(report.known, index);
  }
  return report;
}

}  // namespace pledger::validator
