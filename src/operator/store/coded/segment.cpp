#include "store/coded/segment.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "crypto/hash.h"

namespace pledger::store {
namespace {

// Appends those bytes of the chunk's stripes that lie in the extent.
void append_content(const SegmentPlan& plan, const Chunk& chunk, const Extent& extent, Bytes& out) {
  std::vector<ByteView> data(plan.needed);
  for (size_t at = 0; at < chunk.numbers.size(); ++at) {
    if (chunk.numbers[at] < plan.needed) data[chunk.numbers[at]] = chunk.blocks[at];
  }
  std::vector<ShardNumber> absent;
  for (ShardNumber number = 0; number < plan.needed; ++number) {
    if (data[number].empty()) absent.push_back(number);
  }
  const std::vector<Bytes> rebuilt = recode(plan, chunk, absent);
  for (size_t at = 0; at < absent.size(); ++at) data[absent[at]] = rebuilt[at];

  uint64_t offset = chunk.stripes.first * plan.stripe_bytes();
  for (size_t stripe = 0; stripe < chunk.stripes.count; ++stripe) {
    for (const ByteView shard : data) {
      const ByteView block = shard.subspan(stripe * plan.block_bytes, plan.block_bytes);
      const uint64_t from = std::max(offset, extent.offset);
      const uint64_t to = std::min(offset + block.size(), extent.offset + extent.size);
      if (from < to) {
        out.insert(out.end(), block.begin() + (from - offset), block.begin() + (to - offset));
      }
      offset += block.size();
    }
  }
}

}  // namespace

bool SegmentPlan::is_valid() const {
  return first > 0 && last >= first && seals() <= kMaxSegmentSeals && block_bytes > 0 &&
         block_bytes <= kBlockBytes && needed > 0 && needed <= holders.size() &&
         holders.size() <= ledger::kMostHolders &&
         std::ranges::adjacent_find(holders, std::greater_equal{}) == holders.end();
}

std::optional<ShardNumber> SegmentPlan::shard_of(ledger::HolderId holder) const {
  const size_t place = std::ranges::lower_bound(holders, holder) - holders.begin();
  if (place < holders.size() && holders[place] == holder) return place;
  const size_t number = holders.size() + (holder - place);
  return number < ledger::kMostHolders ? std::optional<ShardNumber>(number) : std::nullopt;
}

SegmentPlan plan_after(const ledger::CodedHistory& coded, ledger::SealNumber last,
                       size_t validators, uint32_t block_bytes) {
  std::vector<ledger::HolderId> holders(validators);
  std::iota(holders.begin(), holders.end(), 0);
  return plan_after(coded, last, std::move(holders), block_bytes);
}

SegmentPlan plan_after(const ledger::CodedHistory& coded, ledger::SealNumber last,
                       std::vector<ledger::HolderId> holders, uint32_t block_bytes) {
  SegmentPlan plan{.index = coded.segments,
                   .previous = coded.last,
                   .first = coded.through + 1,
                   .last = last,
                   .block_bytes = block_bytes,
                   .needed = static_cast<uint16_t>(ledger::shards_needed(holders.size())),
                   .holders = std::move(holders)};
  PLEDGER_CHECK(plan.is_valid());
  return plan;
}

Stripes Segment::stripes_of(const Extent& extent) const {
  const uint64_t width = plan.stripe_bytes();
  const uint64_t first = extent.offset / width;
  return {first, (extent.offset + extent.size + width - 1) / width - first};
}

ledger::SegmentHash hash_of(const Segment& segment) {
  return crypto::hash<ledger::SegmentHash>("pledger.segment", segment);
}

std::vector<Stripes> chunks_of(const Stripes& stripes) {
  std::vector<Stripes> chunks;
  for (uint64_t done = 0; done < stripes.count; done += kStripesInChunk) {
    chunks.push_back(
        {stripes.first + done, std::min<uint64_t>(kStripesInChunk, stripes.count - done)});
  }
  return chunks;
}

std::vector<Bytes> recode(const SegmentPlan& plan, const Chunk& chunk,
                          std::span<const ShardNumber> wanted) {
  size_t shards = std::max<size_t>(plan.holders.size(), std::ranges::max(chunk.numbers) + 1);
  for (const ShardNumber number : wanted) shards = std::max<size_t>(shards, number + 1);
  const std::vector<ByteView> given(chunk.blocks.begin(), chunk.blocks.end());
  return Recoder(shards, chunk.numbers, wanted).run(given);
}

Bytes decode_extent(const SegmentPlan& plan, std::span<const Chunk> chunks, const Extent& extent) {
  Bytes content;
  content.reserve(extent.size);
  for (const Chunk& chunk : chunks) append_content(plan, chunk, extent, content);
  PLEDGER_CHECK(content.size() == extent.size);
  return content;
}

}  // namespace pledger::store
