#include "validator/history/shard_server.h"

#include "store/coded/catalogue.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxReads = 256;
constexpr size_t kMaxQueuedBytes = 4 << 20;
constexpr size_t kSegmentsInReply = 16;

SegmentCopies read_segments(store::FileSystem& disk, store::SegmentIndex newest) {
  SegmentCopies copies;
  for (size_t back = 0; back < kSegmentsInReply && back <= newest; ++back) {
    auto segment = store::load_segment(disk, newest - back);
    if (!segment) break;
    copies.segments.push_back(std::move(*segment));
  }
  return copies;
}

}  // namespace

bool ShardServer::is_busy(ValidatorId from) const {
  return reading_ >= kMaxReads || context_.transport.queued_bytes(from) > kMaxQueuedBytes;
}

void ShardServer::serve(ValidatorId from, const BlocksWanted& wanted) {
  if (wanted.stripes.count > store::kStripesInChunk || wanted.stripes.first > UINT32_MAX ||
      wanted.label.block_bytes > store::kBlockBytes || wanted.label.holder != context_.self()) {
    return context_.refuse(from, {"malformed", "it asks for blocks that no shard here has"});
  }
  if (is_busy(from)) return context_.send(from, BlocksCopy{wanted.request});
  read(wanted, [this, from](BlocksCopy copy) { context_.send(from, std::move(copy)); });
}

void ShardServer::read(const BlocksWanted& wanted, Callback<BlocksCopy> done) {
  ++reading_;
  offload(
      context_.threads.readers, context_.threads.loop,
      [&disk = context_.disk, wanted] { return read_shard(disk, wanted.label, wanted.stripes); },
      lifetime_.guard([this, wanted, done = std::move(done)](Result<Bytes> blocks) mutable {
        --reading_;
        if (!blocks) on_unreadable_(wanted.label.index, wanted.stripes);
        done({wanted.request, std::move(blocks).value_or(Bytes{})});
      }));
}

void ShardServer::serve(ValidatorId from, const SegmentsWanted& wanted) {
  if (is_busy(from)) return;
  ++reading_;
  offload(
      context_.threads.readers, context_.threads.loop,
      [&disk = context_.disk, wanted] { return read_segments(disk, wanted.newest); },
      lifetime_.guard([this, from](SegmentCopies copies) {
        --reading_;
        context_.send(from, std::move(copies));
      }));
}

}  // namespace pledger::validator
