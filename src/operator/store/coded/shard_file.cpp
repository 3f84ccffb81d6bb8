#include "store/coded/shard_file.h"

#include "base/check.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kShardVersion = 1;

Bytes head_of(const ShardLabel& label) {
  return with_checksum(encode_versioned(kShardVersion, label));
}

uint64_t offset_of(uint64_t block, uint32_t block_bytes) {
  return encoded_size(kShardVersion, ShardLabel{}, Checksum{}) +
         block * (block_bytes + sizeof(Checksum));
}

// Goes into each block's checksum, so that a sound block in the wrong place fails it.
uint64_t place_of(SegmentIndex index, uint64_t block) { return index << 32 | block; }

std::string draft_name(SegmentIndex index) { return numbered_name(kShardDraftPrefix, index); }

Result<std::unique_ptr<File>> open_shard(FileSystem& disk, const ShardLabel& label) {
  const std::string name = numbered_name(kShardPrefix, label.index);
  auto file = disk.open(name, Open::read);
  PLEDGER_TRY(file);
  const Bytes expected = head_of(label);
  const auto head = (*file)->read(0, expected.size());
  PLEDGER_TRY(head);
  if (*head != expected) return fail(kNotFound, name + " is not the shard that was agreed");
  return file;
}

}  // namespace

ShardLabel label_of(const Segment& segment, ledger::HolderId holder) {
  return {segment.plan.index, hash_of(segment), holder, segment.plan.block_bytes};
}

Result<ShardWriter> ShardWriter::create(FileSystem& disk, const SegmentPlan& plan) {
  auto file = disk.open(draft_name(plan.index), Open::create);
  PLEDGER_TRY(file);
  return ShardWriter(disk, std::move(*file), plan);
}

Result<> ShardWriter::remove_drafts(FileSystem& disk) {
  const auto drafts = list_numbers(disk, kShardDraftPrefix);
  PLEDGER_TRY(drafts);
  for (const SegmentIndex index : *drafts) PLEDGER_TRY(disk.remove(draft_name(index)));
  return {};
}

Result<> ShardWriter::append(ByteView blocks) {
  PLEDGER_CHECK(blocks.size() % block_bytes_ == 0);
  const uint64_t count = blocks.size() / block_bytes_;
  Bytes checked;
  checked.reserve(blocks.size() + count * sizeof(Checksum));
  for (uint64_t at = 0; at < count; ++at) {
    const ByteView block = blocks.subspan(at * block_bytes_, block_bytes_);
    checked.insert(checked.end(), block.begin(), block.end());
    append_encoded(checked, checksum_of(block, place_of(index_, blocks_ + at)));
  }
  PLEDGER_TRY(file_->write_bulk(offset_of(blocks_, block_bytes_), std::array{ByteView(checked)}));
  blocks_ += count;
  return {};
}

Result<> ShardWriter::commit(const ShardLabel& label) {
  PLEDGER_CHECK(label.index == index_ && label.block_bytes == block_bytes_);
  PLEDGER_TRY(file_->write(0, head_of(label)));
  PLEDGER_TRY(file_->sync());
  PLEDGER_TRY(disk_->rename(draft_name(index_), numbered_name(kShardPrefix, index_)));
  return disk_->sync_names();
}

Result<Bytes> read_shard(FileSystem& disk, const ShardLabel& label, const Stripes& stripes) {
  const auto file = open_shard(disk, label);
  PLEDGER_TRY(file);
  const size_t stride = label.block_bytes + sizeof(Checksum);
  const auto checked =
      (*file)->read(offset_of(stripes.first, label.block_bytes), stripes.count * stride);
  PLEDGER_TRY(checked);
  Bytes blocks;
  blocks.reserve(checked->size());
  for (uint64_t at = 0; at < stripes.count; ++at) {
    const auto block = without_checksum(ByteView(*checked).subspan(at * stride, stride),
                                        place_of(label.index, stripes.first + at));
    if (!block) return damaged(numbered_name(kShardPrefix, label.index));
    blocks.insert(blocks.end(), block->begin(), block->end());
  }
  return blocks;
}

Result<ShardLabel> read_label(FileSystem& disk, SegmentIndex index) {
  const std::string name = numbered_name(kShardPrefix, index);
  const auto head = read_range(disk, name, 0, offset_of(0, 0));
  PLEDGER_TRY(head);
  const auto label = without_checksum(*head);
  if (!label) return damaged(name);
  return decode_versioned<ShardLabel>(kShardVersion, *label);
}

bool is_shard_sound(FileSystem& disk, const Segment& segment, ledger::HolderId holder) {
  const ShardLabel label = label_of(segment, holder);
  return std::ranges::all_of(chunks_of({0, segment.stripes()}), [&](const Stripes& stripes) {
    return read_shard(disk, label, stripes).has_value();
  });
}

Result<bool> has_shard(FileSystem& disk, const Segment& segment, ledger::HolderId holder) {
  const auto size = open_shard(disk, label_of(segment, holder)).and_then([](const auto& file) {
    return file->size();
  });
  if (!size && !is_lost(size.error())) return fail(size.error());
  return size == offset_of(segment.stripes(), segment.plan.block_bytes);
}

}  // namespace pledger::store
