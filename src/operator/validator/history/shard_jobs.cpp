#include "validator/history/shard_jobs.h"

#include "store/coded/catalogue.h"

namespace pledger::validator {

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
    : own_(own), check_(std::move(segment)), writer_(std::move(writer)) {}

Result<bool> RebuildJob::step(std::span<const store::Chunk> chunks) {
  const std::array own_number{segment().plan.shard_of(own_.holder).value()};
  for (const store::Chunk& chunk : chunks)
    PLEDGER_TRY(writer_.append(recode(segment().plan, chunk, own_number).front()));
  if (Result<bool> is_whole = check_.step(chunks); !is_whole.value_or(false)) return is_whole;
  PLEDGER_TRY(save_stripe_hashes(*own_.disk, segment(), check_.hashes()));
  PLEDGER_TRY(writer_.commit(label_of(segment(), own_.holder)));
  return true;
}

}  // namespace pledger::validator
