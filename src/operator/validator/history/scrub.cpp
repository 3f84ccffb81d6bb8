#include "validator/history/scrub.h"

#include "crypto/random.h"
#include "store/coded/catalogue.h"

namespace pledger::validator {
namespace {

constexpr size_t kScrubbedBytesInStep = 256 << 10;
constexpr size_t kBytesOfOpening = 16 << 10;  // What a small read is taken to cost.
// Between rounds, so that a small ledger is not read without pause.
constexpr Duration kRoundGap = 5s;
constexpr Duration kRunGap = 1s;

Duration time_to_scrub(const Context& context, size_t bytes) {
  return time_to_move(bytes, context.setup.policy.history.scrub_bytes_per_s);
}

struct SealsRead {
  ledger::SealNumber next = 0;
  size_t bytes = 0;
  std::optional<ledger::SealNumber> damaged;
};

SealsRead read_seals(const store::Archive& archive, ledger::SealNumber first,
                     ledger::SealNumber last) {
  SealsRead read{first};
  for (; read.next <= last && read.bytes < kScrubbedBytesInStep && !read.damaged; ++read.next) {
    const auto files = archive.read(read.next);
    read.bytes += kBytesOfOpening + (files ? ledger::size_of(*files) : 0);
    if (!files && files.error().code == store::kDamaged) read.damaged = read.next;
  }
  return read;
}

}  // namespace

// Reads one shard through, in steps that block on the disk.
class ShardScrub::Reading {
 public:
  Reading(store::HolderDisk own, store::SegmentIndex index) : own_(own), index_(index) {}

  // A disk that is only out of reach for now is no finding.
  Finding step() {
    if (!segment_) {
      auto segment = store::load_segment(*own_.disk, index_);
      if (!segment)
        return store::is_lost(segment.error()) ? Finding::bad_description : Finding::sound;
      segment_ = std::move(*segment);
    }
    const auto number = segment_->plan.shard_of(own_.holder);
    if (!number) return Finding::sound;
    const store::Stripes stripes{done_, std::min(kScrubbedBytesInStep / segment_->plan.block_bytes,
                                                 segment_->stripes() - done_)};
    const auto blocks = read_shard(*own_.disk, label_of(*segment_, own_.holder), stripes);
    if (!blocks) return store::is_lost(blocks.error()) ? Finding::bad_shard : Finding::sound;
    hasher_.add(*blocks);
    done_ += stripes.count;
    if (done_ < segment_->stripes()) return Finding::unfinished;
    // A shard with no hash was checked when it was made, and since then has its blocks' checksums.
    if (*number >= segment_->shards.size()) return Finding::sound;
    return hasher_.finish() == segment_->shards[*number] ? Finding::sound : Finding::bad_shard;
  }

 private:
  store::HolderDisk own_;
  store::SegmentIndex index_;
  std::optional<store::Segment> segment_;
  store::ShardHasher hasher_;
  uint64_t done_ = 0;
};

ShardScrub::ShardScrub(Context& context, ShardKeeper& keeper)
    : context_(context), keeper_(keeper), alarm_(context.threads.loop, [this] { step(); }) {
  alarm_.ring_by(context.now() + kRoundGap);
}

void ShardScrub::step() {
  const Inventory& inventory = keeper_.inventory();
  const uint64_t segments = inventory.checked().segments;
  if (segments == 0) return alarm_.ring_by(context_.now() + kRoundGap);
  if (!next_) next_ = crypto::random<uint64_t>() % segments;
  if (inventory.is_missing(*next_)) return found(Finding::sound);
  if (!reading_) {
    reading_ =
        std::make_shared<Reading>(store::HolderDisk{context_.self(), &context_.disk}, *next_);
  }
  offload(
      context_.threads.readers, context_.threads.loop,
      [reading = reading_] { return reading->step(); },
      lifetime_.guard(std::bind_front(&ShardScrub::found, this)));
}

void ShardScrub::found(Finding finding) {
  Duration rest = time_to_scrub(context_, kScrubbedBytesInStep);
  store::SegmentIndex& index = next_.value();
  // A description with a good checksum may still be one that was never agreed.
  if (finding >= Finding::bad_description) keeper_.suspect_description(index);
  if (finding == Finding::bad_shard) keeper_.suspect_shard(index, std::nullopt);
  if (finding != Finding::unfinished) {
    reading_.reset();
    index = (index + 1) % keeper_.inventory().checked().segments;
    if (index == 0) rest = kRoundGap;
  }
  alarm_.ring_by(context_.now() + rest);
}

SealScrub::SealScrub(Context& context, std::shared_ptr<const store::Archive> archive,
                     const ledger::SealHeader& head, Callback<ledger::SealNumber> on_damage)
    : context_(context),
      archive_(std::move(archive)),
      head_(head),
      on_damage_(std::move(on_damage)),
      next_(crypto::random<uint64_t>() % (head.number + 1)),
      alarm_(context.threads.loop, [this] { step(); }) {
  alarm_.ring_by(context.now() + kRoundGap);
}

void SealScrub::step() {
  const ledger::SealNumber last = std::min(head_.number, archive_->durable());
  offload(
      context_.threads.readers, context_.threads.loop,
      [archive = archive_, first = std::max(next_, archive_->first()), last] {
        return read_seals(*archive, first, last);
      },
      lifetime_.guard([this, last](const SealsRead& read) {
        if (read.damaged) on_damage_(*read.damaged);
        next_ = read.next > last ? 0 : read.next;
        alarm_.ring_by(context_.now() +
                       (next_ == 0 ? kRoundGap : time_to_scrub(context_, read.bytes)));
      }));
}

RunScrub::RunScrub(Context& context, std::shared_ptr<store::StoredLedger> stored)
    : context_(context),
      stored_(std::move(stored)),
      turn_(context.threads.loop.unix_time_ms()),
      alarm_(context.threads.loop, [this] { step(); }) {
  alarm_.ring_by(context.now() + kRoundGap);
}

void RunScrub::step() {
  offload(
      context_.threads.readers, context_.threads.loop,
      [stored = stored_, turn = turn_++] {
        stored->retry_snapshot();
        return stored->nullifiers().scrub(turn);
      },
      lifetime_.guard([this](size_t bytes) {
        alarm_.ring_by(context_.now() + std::max(kRunGap, time_to_scrub(context_, bytes)));
      }));
}

}  // namespace pledger::validator
