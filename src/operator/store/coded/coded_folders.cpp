#include "store/coded/coded_folders.h"

#include <map>

#include <fmt/format.h>

#include "store/checked_file.h"
#include "store/coded/catalogue.h"
#include "store/coded/shard_file.h"
#include "store/names.h"

namespace pledger::store {

namespace {

constexpr uint8_t kOwnerVersion = 1;

ledger::HolderId owner_of(FileSystem& disk, uint64_t segments) {
  if (const auto noted = load_checked<ledger::HolderId>(disk, kOwnerName, kOwnerVersion))
    return *noted;
  std::map<ledger::HolderId, uint64_t> shards{{0, 0}};
  for (SegmentIndex index = 0; index < segments; ++index) {
    if (const auto label = read_label(disk, index)) ++shards[label->holder];
  }
  return std::ranges::max_element(shards, {}, [](const auto& one) { return one.second; })->first;
}

}  // namespace

Result<> save_owner(FileSystem& disk, ledger::HolderId owner) {
  return save_checked(disk, kOwnerName, kOwnerVersion, owner);
}

uint64_t count_lacking_shards(FileSystem& disk, uint64_t segments) {
  const ledger::HolderId owner = owner_of(disk, segments);
  uint64_t lacking = 0;
  for (SegmentIndex index = 0; index < segments; ++index) {
    const auto segment = load_segment(disk, index);
    lacking += !segment || !is_shard_sound(disk, *segment, owner);
  }
  return lacking;
}

Result<std::vector<ledger::SealFiles>> CodedFolders::read(ledger::SealNumber first, size_t bytes) {
  if (!table_ || first < segment_.plan.first || first > segment_.plan.last) {
    PLEDGER_TRY(open_segment_of(first));
  }
  size_t count = 0;
  for (size_t taken = 0; first + count <= segment_.plan.last && taken <= bytes; ++count) {
    for (const ledger::Part part : ledger::kParts) taken += table_->size_of(first + count, part);
  }
  std::vector<ledger::SealFiles> seals(count);
  for (const ledger::Part part : ledger::kParts) {
    const auto files = read_extent(table_->extent_of(part, first, count));
    PLEDGER_TRY(files);
    PLEDGER_TRY(table_->split(*files, part, first, seals));
  }
  return seals;
}

// One folder may describe a segment that was never agreed, so each is tried in turn.
Result<> CodedFolders::open_segment_of(ledger::SealNumber number) {
  Result<> opened = fail(kNotFound, fmt::format("no segment has seal {}", number));
  for (FileSystem* disk : disks_) {
    const auto indexes = list_numbers(*disk, kSegmentPrefix);
    PLEDGER_TRY(indexes);
    auto segment = find_segment(*disk, indexes->empty() ? 0 : indexes->back() + 1, number);
    if (segment) opened = open(std::move(*segment));
    if (opened) break;
  }
  return opened;
}

Result<> CodedFolders::open(Segment segment) {
  table_.reset();
  segment_ = std::move(segment);
  holders_.clear();
  for (FileSystem* disk : disks_) {
    const auto label = read_label(*disk, segment_.plan.index);
    if (!label || *label != label_of(segment_, label->holder)) continue;
    const auto number = segment_.plan.shard_of(label->holder);
    if (number && !std::ranges::count(holders_, *number, &Holder::number)) {
      holders_.push_back({disk, *number, label->holder});
    }
  }
  std::ranges::sort(holders_, {}, &Holder::number);  // The first k shards need no decoding.
  return read_extent(SegmentTable::extent_in(segment_))
      .and_then([&](const Bytes& bytes) { return SegmentTable::read(segment_, bytes); })
      .map([&](SegmentTable table) { table_ = std::move(table); });
}

Result<Bytes> CodedFolders::read_extent(const Extent& extent) const {
  const SegmentPlan& plan = segment_.plan;
  ShardLabel label = label_of(segment_, 0);
  std::vector<Chunk> chunks;
  for (const Stripes& stripes : chunks_of(segment_.stripes_of(extent))) {
    Chunk& chunk = chunks.emplace_back(stripes);
    for (const auto& [disk, number, id] : holders_) {
      if (chunk.numbers.size() == plan.needed) break;
      label.holder = id;
      auto blocks = read_shard(*disk, label, stripes);
      if (!blocks) continue;
      chunk.numbers.push_back(number);
      chunk.blocks.push_back(std::move(*blocks));
    }
    if (chunk.numbers.size() < plan.needed) {
      return fail(kTooFewShards,
                  fmt::format("seals {} to {} are coded, and take the shards of {} validators, but "
                              "these folders have {}",
                              plan.first, plan.last, plan.needed, chunk.numbers.size()));
    }
  }
  return decode_extent(plan, chunks, extent);
}

}  // namespace pledger::store
