#include "store/coded/segment_coder.h"

#include <numeric>

#include "base/check.h"
#include "store/coded/catalogue.h"

namespace pledger::store {
namespace {

Recoder parity_of(const SegmentPlan& plan) {
  std::vector<ShardNumber> all(plan.holders.size());
  std::iota(all.begin(), all.end(), 0);
  return {all.size(), std::span(all).first(plan.needed), std::span(all).subspan(plan.needed)};
}

Bytes joiners_blocks(const SegmentPlan& plan, const std::vector<Bytes>& shards,
                     ShardNumber number) {
  Chunk data{.numbers = std::vector<ShardNumber>(plan.needed),
             .blocks = {shards.begin(), shards.begin() + plan.needed}};
  std::iota(data.numbers.begin(), data.numbers.end(), 0);
  return rebuild_blocks(plan, data, number);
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
    coder->outputs_.push_back({target, number, std::move(*writer)});
  }
  return coder;
}

SegmentCoder::SegmentCoder(const Archive& archive, SegmentPlan plan)
    : archive_(archive),
      segment_{std::move(plan)},
      parity_(parity_of(segment_.plan)),
      table_(segment_.plan.seals()),
      hashers_(segment_.plan.holders.size()) {}

ledger::SealNumber SegmentCoder::next_seal() const {
  return segment_.plan.first + files_read_ % table_.size();
}

Result<bool> SegmentCoder::step() {
  const size_t stripe_bytes = segment_.plan.stripe_bytes();
  const size_t chunk_bytes = kStripesInChunk * stripe_bytes;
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
  std::vector<Bytes> shards(plan.needed);
  for (Bytes& shard : shards) shard.reserve(stripes.size() / plan.needed);
  for (size_t at = 0; at < stripes.size() / plan.block_bytes; ++at) {
    const ByteView block = stripes.subspan(at * plan.block_bytes, plan.block_bytes);
    Bytes& shard = shards[at % plan.needed];
    shard.insert(shard.end(), block.begin(), block.end());
  }
  std::ranges::move(parity_.run(std::vector<ByteView>(shards.begin(), shards.end())),
                    std::back_inserter(shards));
  for (size_t number = 0; number < shards.size(); ++number) hashers_[number].add(shards[number]);
  for (Output& output : outputs_) {
    const ShardNumber number = output.number;
    PLEDGER_TRY(number < shards.size()
                    ? output.writer.append(shards[number])
                    : output.writer.append(joiners_blocks(plan, shards, number)));
  }
  return {};
}

Result<> SegmentCoder::commit() {
  PLEDGER_CHECK(!segment_.shards.empty());
  for (Output& output : outputs_) {
    PLEDGER_TRY(output.writer.commit(label_of(segment_, output.target.holder)));
    PLEDGER_TRY(save_segment(*output.target.disk, segment_));
  }
  return {};
}

}  // namespace pledger::store
