#include "validator/history/shard_jobs.h"

#include <fmt/format.h>

#include "store/coded/catalogue.h"

namespace pledger::validator {
namespace {

// The bytes that one step of a rebuild fetches from all shards together, unless one chunk is
// larger.
constexpr size_t kBytesInStep = 1 << 20;

}  // namespace

CodingJob::CodingJob(std::shared_ptr<const store::Archive> archive, store::HolderDisk own,
                     store::SegmentIndex index, std::optional<store::SegmentPlan> plan)
    : archive_(std::move(archive)), own_(own), index_(index), plan_(std::move(plan)) {}

Result<> CodingJob::start() {
  PLEDGER_TRY(store::ShardWriter::remove_drafts(*own_.disk));
  const auto plan =
      plan_ ? *plan_ : store::load_segment(*own_.disk, index_).map(&store::Segment::plan);
  PLEDGER_TRY(plan);
  auto coder = store::SegmentCoder::start(*archive_, *plan, std::array{own_});
  PLEDGER_TRY(coder);
  coder_ = std::move(*coder);
  return {};
}

Result<std::optional<ledger::SegmentHash>> CodingJob::step(bool is_recorded) {
  if (!coder_) PLEDGER_TRY(start());
  const Result<bool> is_done = coder_->step();
  if (!is_done && is_done.error().code == store::kDamaged) damaged_seal_ = coder_->next_seal();
  PLEDGER_TRY(is_done);
  if (!*is_done) return std::nullopt;
  if (is_recorded) {
    const Result<store::Segment> agreed = store::load_segment(*own_.disk, index_);
    PLEDGER_TRY(agreed);
    PLEDGER_TRY(coder_->conform_to(*agreed));
  }
  PLEDGER_TRY(coder_->commit());
  return hash_of(coder_->segment());
}

Result<std::shared_ptr<RebuildJob>> RebuildJob::start(store::HolderDisk own,
                                                      store::SegmentIndex index) {
  PLEDGER_TRY(store::ShardWriter::remove_drafts(*own.disk));
  auto segment = store::load_segment(*own.disk, index);
  PLEDGER_TRY(segment);
  auto writer = store::ShardWriter::create(*own.disk, segment->plan);
  PLEDGER_TRY(writer);
  return std::make_shared<RebuildJob>(own, std::move(*segment), std::move(*writer));
}

RebuildJob::RebuildJob(store::HolderDisk own, store::Segment segment, store::ShardWriter writer)
    : own_(own),
      segment_(std::move(segment)),
      writer_(std::move(writer)),
      numbers_{segment_.plan.shard_of(own.holder).value()} {
  if (numbers_.front() >= segment_.shards.size()) {
    for (store::ShardNumber data = 0; data < segment_.plan.needed; ++data) numbers_.push_back(data);
  }
  hashers_.resize(numbers_.size());
}

store::Stripes RebuildJob::wanted() const {
  const size_t chunks =
      std::max<size_t>(1, kBytesInStep / (store::kStripesInChunk * segment_.plan.stripe_bytes()));
  return {stripes_done_,
          std::min<uint64_t>(chunks * store::kStripesInChunk, segment_.stripes() - stripes_done_)};
}

Result<bool> RebuildJob::step(std::span<const store::Chunk> chunks) {
  for (const store::Chunk& chunk : chunks) {
    const std::vector<Bytes> shards = recode(segment_.plan, chunk, numbers_);
    PLEDGER_TRY(writer_.append(shards.front()));
    for (size_t at = 0; at < shards.size(); ++at) hashers_[at].add(shards[at]);
    stripes_done_ += chunk.stripes.count;
  }
  if (stripes_done_ < segment_.stripes()) return false;
  for (size_t at = 0; at < numbers_.size(); ++at) {
    const store::ShardNumber number = numbers_[at];
    if (number >= segment_.shards.size() || hashers_[at].finish() == segment_.shards[number])
      continue;
    return fail("wrong_shard",
                fmt::format("a peer gave wrong blocks of segment {}", segment_.plan.index));
  }
  PLEDGER_TRY(writer_.commit(label_of(segment_, own_.holder)));
  return true;
}

}  // namespace pledger::validator
