#include "store/coded/segment_coder.h"

#include <fmt/format.h>

#include <numeric>

#include "base/check.h"
#include "store/coded/catalogue.h"

namespace pledger::store {
namespace {

// Each step costs a write and some waking of threads, so narrow stripes go more at a time. Only
// tests have smaller blocks, and they want many steps.
size_t stripes_in_step(const SegmentPlan& plan) {
  constexpr size_t kLeastBytesInStep = 1 << 20;
  if (plan.block_bytes < kBlockBytes) return kStripesInChunk;
  return std::max<size_t>(kStripesInChunk, kLeastBytesInStep / plan.stripe_bytes());
}

// Makes shard `to` from the content's shards, of which `first` stands in for shard 0.
Recoder recoder_of(const SegmentPlan& plan, ShardNumber first, ShardNumber to) {
  std::vector<ShardNumber> from(plan.needed);
  std::iota(from.begin(), from.end(), 0);
  if (first >= plan.needed) from.front() = first;
  return {ledger::kMostHolders, from, std::array{to}};
}

}  // namespace

Result<std::unique_ptr<SegmentCoder>> SegmentCoder::start(const Archive& archive, SegmentPlan plan,
                                                          std::span<const HolderDisk> disks) {
  PLEDGER_CHECK(plan.is_valid());
  std::unique_ptr<SegmentCoder> coder(new SegmentCoder(archive, std::move(plan)));
  for (const HolderDisk& target : disks) {
    auto writer = ShardWriter::create(*target.disk, coder->segment_.plan);
    PLEDGER_TRY(writer);
    const ShardNumber number = coder->segment_.plan.shard_of(target.holder).value();
    coder->outputs_.push_back({target, number, std::move(*writer),
                               recoder_of(coder->segment_.plan, 0, number),
                               recoder_of(coder->segment_.plan, number, 0)});
  }
  return coder;
}

SegmentCoder::SegmentCoder(const Archive& archive, SegmentPlan plan)
    : archive_(archive),
      segment_{std::move(plan)},
      table_(segment_.plan.seals()),
      hashers_(segment_.plan.needed) {}

ledger::SealNumber SegmentCoder::next_seal() const {
  return segment_.plan.first + files_read_ % table_.size();
}

Result<bool> SegmentCoder::step() {
  const size_t stripe_bytes = segment_.plan.stripe_bytes();
  const size_t chunk_bytes = stripes_in_step(segment_.plan) * stripe_bytes;
  if (pending_.size() - coded_ < chunk_bytes) {
    pending_.erase(pending_.begin(), pending_.begin() + std::exchange(coded_, 0));
    while (pending_.size() < chunk_bytes && !has_read_all()) PLEDGER_TRY(read_next_file());
  }
  if (has_read_all()) {
    pending_.resize((pending_.size() + stripe_bytes - 1) / stripe_bytes * stripe_bytes);
  }
  const size_t size = std::min(chunk_bytes, pending_.size() - coded_);
  PLEDGER_TRY(code(ByteView(pending_).subspan(coded_, size)));
  coded_ += size;
  if (!has_read_all() || coded_ < pending_.size()) return false;
  for (ShardHasher& hasher : hashers_) segment_.shards.push_back(hasher.finish());
  return true;
}

Result<> SegmentCoder::read_next_file() {
  const size_t part = files_read_ / table_.size();
  const bool is_table = part == ledger::kParts.size();
  const auto file = is_table ? encode(table_) : archive_.read(next_seal(), ledger::kParts[part]);
  PLEDGER_TRY(file);
  const FileEntry entry{static_cast<uint32_t>(file->size()), checksum_of(*file)};
  if (is_table) {
    segment_.table_checksum = entry.checksum;
  } else {
    table_[files_read_ % table_.size()][part] = entry;
  }
  pending_.insert(pending_.end(), file->begin(), file->end());
  segment_.content_bytes += file->size();
  ++files_read_;
  return {};
}

Result<> SegmentCoder::code(ByteView stripes) {
  const SegmentPlan& plan = segment_.plan;
  append_stripe_hashes(stripe_hashes_, plan, stripes);
  std::vector<Bytes> shards(outputs_.size());
  std::vector<ByteView> stripe(plan.needed);
  while (!stripes.empty()) {
    for (size_t number = 0; number < stripe.size(); ++number) {
      stripe[number] = stripes.first(plan.block_bytes);
      hashers_[number].add(stripe[number]);
      stripes = stripes.subspan(plan.block_bytes);
    }
    for (size_t at = 0; at < outputs_.size(); ++at) {
      const Result<Bytes> block = block_of(outputs_[at], stripe);
      PLEDGER_TRY(block);
      shards[at].insert(shards[at].end(), block->begin(), block->end());
    }
  }
  for (size_t at = 0; at < outputs_.size(); ++at)
    PLEDGER_TRY(outputs_[at].writer.append(shards[at]));
  return {};
}

// No other validator computes this block, so it is decoded again, as a check on this machine.
Result<Bytes> SegmentCoder::block_of(const Output& output, std::vector<ByteView> stripe) {
  if (output.number < stripe.size()) return to_bytes(stripe[output.number]);
  Bytes block = std::move(output.from_content.run(stripe).front());
  const ByteView first = std::exchange(stripe.front(), block);
  if (as_text(output.to_content.run(stripe).front()) == as_text(first)) return block;
  return fail(kIoError, "a block of its shard came out wrong, so its memory may be faulty");
}

Result<> SegmentCoder::conform_to(const Segment& agreed) {
  Segment of_content = agreed;
  of_content.shards.resize(segment_.shards.size());
  if (of_content != segment_) {
    return fail(kDamaged, fmt::format("the seals here do not give segment {} as it was agreed",
                                      agreed.plan.index));
  }
  segment_ = agreed;
  return {};
}

Result<> SegmentCoder::commit() {
  PLEDGER_CHECK(!segment_.shards.empty());
  for (Output& output : outputs_) {
    PLEDGER_TRY(output.writer.commit(label_of(segment_, output.target.holder)));
    PLEDGER_TRY(save_stripe_hashes(*output.target.disk, segment_, stripe_hashes_));
    PLEDGER_TRY(save_segment(*output.target.disk, segment_));
  }
  return {};
}

}  // namespace pledger::store
