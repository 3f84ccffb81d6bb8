#include "store/coded/stripe_hashes.h"

#include <fmt/format.h>

#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kStripeHashesVersion = 1;
// The bytes that one step takes from all shards together, unless one chunk is larger.
constexpr size_t kBytesInCheckStep = 1 << 20;

struct SavedStripeHashes {
  ledger::SegmentHash segment;
  StripeHashes hashes;
};

tl::unexpected<Error> wrong_blocks(const SegmentPlan& plan) {
  return fail("wrong_shard", fmt::format("a holder gave wrong blocks of segment {}", plan.index));
}

Bytes decode_stripes(const SegmentPlan& plan, std::span<const Chunk> chunks) {
  const uint64_t first = chunks.front().stripes.first;
  const uint64_t count = chunks.back().stripes.first + chunks.back().stripes.count - first;
  return decode_extent(plan, chunks, {first * plan.stripe_bytes(), count * plan.stripe_bytes()});
}

}  // namespace

void append_stripe_hashes(StripeHashes& hashes, const SegmentPlan& plan, ByteView content) {
  for (; !content.empty(); content = content.subspan(plan.stripe_bytes())) {
    hashes.push_back(crypto::hash<StripeHashes::value_type>("pledger.stripe",
                                                            content.first(plan.stripe_bytes())));
  }
}

Result<> save_stripe_hashes(FileSystem& disk, const Segment& segment, const StripeHashes& hashes) {
  return save_checked(disk, numbered_name(kStripesPrefix, segment.plan.index), kStripeHashesVersion,
                      SavedStripeHashes{hash_of(segment), hashes});
}

Result<StripeHashes> load_stripe_hashes(FileSystem& disk, const Segment& segment) {
  const std::string name = numbered_name(kStripesPrefix, segment.plan.index);
  auto saved = load_checked<SavedStripeHashes>(disk, name, kStripeHashesVersion);
  PLEDGER_TRY(saved);
  if (saved->segment != hash_of(segment) || saved->hashes.size() != segment.stripes())
    return damaged(name);
  return std::move(saved->hashes);
}

Result<Bytes> decode_checked(const SegmentPlan& plan, const StripeHashes& hashes,
                             std::span<const Chunk> chunks, const Extent& extent) {
  const Bytes content = decode_stripes(plan, chunks);
  StripeHashes found;
  append_stripe_hashes(found, plan, content);
  if (!std::ranges::equal(found,
                          std::span(hashes).subspan(chunks.front().stripes.first, found.size())))
    return wrong_blocks(plan);
  return slice_of(content, extent.offset % plan.stripe_bytes(), extent.size);
}

Stripes SegmentCheck::wanted() const {
  const size_t chunks =
      std::max<size_t>(1, kBytesInCheckStep / (kStripesInChunk * segment_.plan.stripe_bytes()));
  return {hashes_.size(),
          std::min<uint64_t>(chunks * kStripesInChunk, segment_.stripes() - hashes_.size())};
}

Result<bool> SegmentCheck::step(std::span<const Chunk> chunks) {
  const SegmentPlan& plan = segment_.plan;
  const Bytes content = decode_stripes(plan, chunks);
  append_stripe_hashes(hashes_, plan, content);
  for (size_t block = 0; block < content.size() / plan.block_bytes; ++block)
    hashers_[block % plan.needed].add(
        ByteView(content).subspan(block * plan.block_bytes, plan.block_bytes));
  if (hashes_.size() < segment_.stripes()) return false;
  for (size_t number = 0; number < hashers_.size(); ++number) {
    if (hashers_[number].finish() != segment_.shards[number]) return wrong_blocks(plan);
  }
  return true;
}

}  // namespace pledger::store
