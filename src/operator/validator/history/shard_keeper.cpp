#include "validator/history/shard_keeper.h"

#include <spdlog/spdlog.h>

#include "store/coded/catalogue.h"
#include "store/memory_file_system.h"
#include "validator/commit/holders.h"
#include "validator/history/content_server.h"
#include "validator/timing.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxSuspects = 16;  // The scrub finds any others.
constexpr Duration kPause = 500ms;
constexpr Duration kAskGap = 200ms;
constexpr Duration kComplaintGap = 10s;
// A segment that is gone is still tried now and then, in case a disk with its shard turns up.
constexpr Duration kGoneRetryGap = 30s;
// A step that seems longer has mostly waited for the thread's other work.
constexpr Duration kLongestStep = 25ms;

std::shared_ptr<const store::Archive> held_in_memory(ledger::SealNumber first,
                                                     std::vector<ledger::SealFiles> seals) {
  struct Held {
    store::MemoryFileSystem no_disk;
    std::unique_ptr<store::Archive> seals = store::Archive::open(no_disk).value();
  };
  const auto held = std::make_shared<Held>();
  PLEDGER_CHECK(held->seals->restart_after(first - 1));
  for (ledger::SealFiles& files : seals)
    PLEDGER_CHECK(held->seals->hold(std::make_shared<const ledger::SealFiles>(std::move(files))));
  return {held, held->seals.get()};
}

}  // namespace

ShardKeeper::ShardKeeper(Context& context, std::shared_ptr<store::StoredLedger> stored,
                         const ledger::CodedHistory& recorded, ShardFetch& fetch, Events events)
    : context_(context),
      stored_(std::move(stored)),
      recorded_(recorded),
      fetch_(fetch),
      events_(std::move(events)),
      own_{context.self(), &context.disk},
      alarm_(context.threads.loop, [this] { work(); }) {}

bool ShardKeeper::holds_all() const {
  return inventory_.lost() == 0 && !has_given_up_more_ &&
         stored_->archive().first() <= inventory_.checked().through + 1;
}

bool ShardKeeper::has_work() const {
  return working_ || must_check() || has_gone_changed_ || coding_ || inventory_.oldest_codable() ||
         inventory_.lost() > 0 || droppable_through() > dropped_through_;
}

void ShardKeeper::set_plan(std::optional<store::SegmentPlan> plan) {
  if (plan == plan_) return;
  plan_ = std::move(plan);
  coded_plan_.reset();
  work();
}

void ShardKeeper::receive(SegmentCopies copies) {
  if (!walk_ || !walk_->needs_copy ||
      !std::ranges::count(copies.segments, walk_->expected, store::hash_of)) {
    return;
  }
  copies_ = std::move(copies.segments);
  resume_at_ = {};
  work();
}

void ShardKeeper::receive(ValidatorId from, ShardsLacking report) {
  if (!census_.receive(from, std::move(report))) return;
  inventory_.retry_newest_gone();
  retry_gone_at_ = {};
}

void ShardKeeper::suspect_shard(store::SegmentIndex index,
                                const std::optional<store::Stripes>& stripes) {
  if (index >= inventory_.checked().segments || inventory_.is_missing(index)) return;
  if (!stripes) return note_lost(index);
  if (suspects_.size() < kMaxSuspects) suspects_.emplace(index, *stripes);
}

void ShardKeeper::suspect_description(store::SegmentIndex index) {
  if (index < inventory_.checked().segments) recheck_ = std::min(index, recheck_.value_or(index));
}

void ShardKeeper::tick() {
  const bool is_held_back =
      unwanted_through() > dropped_through_ && !events_.may_drop_whole_seals();
  census_.tick(content_from(stored_->archive()), is_held_back);
  content_.tick();
  work();
}

// A job that has begun is finished first, so that a stream of plans cannot starve a rebuild.
void ShardKeeper::work() {
  if (working_) return;
  if (context_.now() < resume_at_) return alarm_.ring_by(resume_at_);
  if (must_check()) return check_chain();
  if (has_gone_changed_ && inventory_.lost() == 0) return save_gone_segments();
  if (!suspects_.empty()) return check_suspect();
  if (coding_) return code();
  if (rebuilding_) return fetch_for_rebuild();
  if (droppable_through() > dropped_through_) return drop_whole_seals();
  if (const auto codable = inventory_.oldest_codable()) return start_coding(codable->index, {});
  if (can_code_plan()) return start_coding(plan_->index, plan_);
  const bool retries_gone = inventory_.gone() > 0 && context_.now() >= retry_gone_at_;
  if (inventory_.lost() > 0 || retries_gone) start_rebuilding();
}

template <class Job, class Done>
void ShardKeeper::run(Job job, Done done) {
  working_ = true;
  offload(context_.threads.archive, context_.threads.loop, std::move(job),
          lifetime_.guard([this, started = context_.now(), done = std::move(done)](auto result) {
            working_ = false;
            resume_at_ = context_.now() + rest_after(context_.now() - started);
            if (!result) pause_after(result.error());
            done(std::move(result));
            work();
          }));
}

Duration ShardKeeper::rest_after(Duration step) const {
  const double share = context_.setup.policy.history.share_of_core;
  return std::chrono::duration_cast<Duration>(std::min(step, kLongestStep) * (1 / share - 1));
}

void ShardKeeper::pause_after(const Error& error) {
  resume_at_ = context_.now() + kPause;
  if (context_.now() < complain_at_) return;
  complain_at_ = context_.now() + kComplaintGap;
  spdlog::warn("cannot keep coded history for now: {}", error.message);
}

bool ShardKeeper::must_check() const {
  return walk_ || recheck_ || inventory_.checked().segments < recorded_.segments;
}

void ShardKeeper::check_chain() {
  if (!walk_) {
    const uint64_t floor = std::exchange(recheck_, {}).value_or(inventory_.checked().segments);
    walk_ = {recorded_, recorded_.segments, floor, recorded_.last};
  }
  run(
      [walk = *walk_, own = own_, copies = std::exchange(copies_, {})]() mutable {
        return walk.step(*own.disk, own.holder, copies).map([&] { return std::move(walk); });
      },
      [this](Result<ChainWalk> walk) {
        if (walk) walked(std::move(*walk));
      });
}

void ShardKeeper::walked(ChainWalk walk) {
  for (const ChainWalk::Absent& absent : walk.absent) {
    if (absent.first >= stored_->archive().first()) {
      inventory_.note_codable(absent);
    } else {
      absent.was_gone ? inventory_.note_gone(absent.index) : inventory_.note_lost(absent.index);
    }
  }
  if (walk.is_done()) {
    inventory_.note_checked(std::move(walk.from));
    walk_.reset();
    return events_.changed();
  }
  walk_ = std::move(walk);
  if (!walk_->needs_copy) return;
  resume_at_ = context_.now() + kAskGap;
  const std::vector<ValidatorId> peers = context_.reachable_peers();
  if (!peers.empty()) context_.send(any_of(peers), SegmentsWanted{walk_->unchecked - 1});
}

// A peer's request may have been wrong, or have come just before the shard was made.
void ShardKeeper::check_suspect() {
  const auto suspect = suspects_.extract(suspects_.begin());
  run(
      [own = own_, index = suspect.key(), stripes = suspect.mapped()]() -> Result<bool> {
        const auto segment = store::load_segment(*own.disk, index);
        PLEDGER_TRY(segment);
        if (!segment->plan.shard_of(own.holder)) return true;
        if (stripes.first + stripes.count > segment->stripes()) return true;
        const auto blocks = read_shard(*own.disk, label_of(*segment, own.holder), stripes);
        return blocks || !store::is_lost(blocks.error());
      },
      [this, index = suspect.key()](const Result<bool>& is_sound) {
        if (!is_sound) return suspect_description(index);
        if (!*is_sound) suspect_shard(index, std::nullopt);
      });
}

void ShardKeeper::note_lost(store::SegmentIndex index) {
  spdlog::error("the shard of segment {} is damaged or missing; rebuilding it from peers", index);
  inventory_.note_lost(index);
  events_.changed();
}

void ShardKeeper::note_held(store::SegmentIndex index) {
  has_gone_changed_ |= inventory_.is_gone(index);
  inventory_.note_held(index);
}

// It does not try again after a failure, since on a full disk that would keep it from making room.
void ShardKeeper::save_gone_segments() {
  has_gone_changed_ = false;
  run([own = own_, gone = inventory_.report().gone] { return save_gone(*own.disk, gone); },
      [this](const Result<>&) {
        if (std::exchange(has_given_up_more_, false)) events_.changed();
      });
}

bool ShardKeeper::can_code_plan() const {
  const store::Archive& archive = stored_->archive();
  return plan_ && !coded_plan_ && plan_->shard_of(own_.holder) &&
         plan_->index == recorded_.segments && plan_->previous == recorded_.last &&
         plan_->first == recorded_.through + 1 && plan_->last <= archive.last();
}

void ShardKeeper::start_coding(store::SegmentIndex index, std::optional<store::SegmentPlan> plan) {
  coding_ = std::make_shared<CodingJob>(
      std::shared_ptr<const store::Archive>(stored_, &stored_->archive()), own_, index,
      std::move(plan));
  code();
}

// The ledger may record a plan while this validator is still at it. The work then goes on.
void ShardKeeper::code() {
  const bool is_recorded = coding_->index() < inventory_.checked().segments;
  if (!is_recorded && coding_->plan() != plan_) {
    coding_.reset();
    return work();
  }
  run([job = coding_, is_recorded] { return job->step(is_recorded); },
      [this](const Result<std::optional<ledger::SegmentHash>>& hash) {
        if (!hash || *hash) coded(*std::exchange(coding_, nullptr), hash);
      });
}

void ShardKeeper::coded(const CodingJob& job,
                        const Result<std::optional<ledger::SegmentHash>>& hash) {
  if (!hash) {
    if (const auto seal = job.damaged_seal()) events_.seal_damaged(*seal);
    if (!job.plan() && store::is_lost(hash.error())) note_lost(job.index());
    return;
  }
  context_.metrics.segments_coded.Increment();
  note_held(job.index());
  if (plan_ && job.plan() == plan_) {
    const ledger::CodedHistory coded{job.index() + 1, plan_->last, hash->value()};
    coded_plan_ = {job.index(), coded.last,
                   context_.signer.sign(hash_of_holding(context_.rules.ledger(), coded))};
  }
  events_.changed();
}

void ShardKeeper::start_rebuilding() {
  const store::SegmentIndex index = inventory_.next_to_rebuild();
  giver_.reset();
  run([own = own_, index] { return RebuildJob::start(own, index); },
      [this, index](Result<std::shared_ptr<RebuildJob>> job) {
        if (job) rebuilding_ = std::move(*job);
        if (!job && store::is_lost(job.error())) suspect_description(index);
      });
}

void ShardKeeper::fetch_for_rebuild() {
  working_ = true;
  auto done = lifetime_.guard([this](Result<std::vector<store::Chunk>> chunks) {
    chunks ? rebuild(std::move(*chunks)) : fetch_failed(chunks.error());
  });
  const store::Segment& segment = rebuilding_->segment();
  if (!giver_) return fetch_.fetch(segment, rebuilding_->wanted(), std::move(done));
  content_.fetch(*giver_, segment.plan, rebuilding_->wanted(), std::move(done));
}

void ShardKeeper::fetch_failed(const Error& error) {
  const store::SegmentPlan plan = rebuilding_->segment().plan;
  if (giver_) {
    census_.note_giver(*giver_, /*has_given=*/false);
  } else if (giver_ = census_.giver_of(plan); giver_) {
    return fetch_for_rebuild();
  }
  rebuilding_.reset();
  if (archives_.is_worth_asking()) return code_from_archive(plan, error);
  working_ = false;
  give_up_if_gone(plan) ? work() : pause_after(error);
}

void ShardKeeper::code_from_archive(const store::SegmentPlan& plan, const Error& error) {
  archives_.read(
      plan.first, plan.last, SIZE_MAX, [this, plan, error](std::vector<ledger::SealFiles> seals) {
        working_ = false;
        if (seals.size() < plan.seals()) return give_up_if_gone(plan) ? work() : pause_after(error);
        spdlog::info("making the shard of segment {} from an archive", plan.index);
        coding_ = std::make_shared<CodingJob>(held_in_memory(plan.first, std::move(seals)), own_,
                                              plan.index, std::nullopt);
        retry_gone_at_ = {};
        work();
      });
}

bool ShardKeeper::give_up_if_gone(const store::SegmentPlan& plan) {
  retry_gone_at_ = context_.now() + kGoneRetryGap;
  // Those that a peer offers must not wait for a round of all the older ones.
  if (std::exchange(has_giver_failed_, giver_.has_value()) && !giver_)
    inventory_.retry_newest_gone();
  if (inventory_.is_gone(plan.index)) return true;
  if (!census_.is_gone(plan)) return false;
  inventory_.note_gone(plan.index);
  has_gone_changed_ = has_given_up_more_ = true;
  if (inventory_.lost() == 0) {
    spdlog::warn("{} segments of history are lost, since too few validators have shards of them",
                 inventory_.gone());
  }
  return true;
}

// A rebuild reads k times what it writes, so its pace is set by the network as well.
void ShardKeeper::rebuild(std::vector<store::Chunk> chunks) {
  const store::SegmentPlan& plan = rebuilding_->segment().plan;
  const Instant paced_until =
      context_.now() + time_to_move(rebuilding_->wanted().count * plan.stripe_bytes(),
                                    context_.setup.policy.history.rebuild_bytes_per_s);
  run([job = rebuilding_, chunks = std::move(chunks)] { return job->step(chunks); },
      [this, index = plan.index, paced_until](const Result<bool>& is_done) {
        resume_at_ = std::max(resume_at_, paced_until);
        if (!is_done && !giver_) fetch_.blocks_were_wrong();
        if (giver_ && (!is_done || *is_done)) census_.note_giver(*giver_, is_done.has_value());
        if (giver_ && !is_done) give_up_if_gone(rebuilding_->segment().plan);
        if (!is_done || *is_done) rebuilding_.reset();
        if (!is_done.value_or(false)) return;
        context_.metrics.shards_rebuilt.Increment();
        note_held(index);
        if (inventory_.lost() + inventory_.gone() == 0) spdlog::info("every shard is rebuilt");
        events_.changed();
      });
}

// Only what a seal records may go, and not what this validator has yet to code.
ledger::SealNumber ShardKeeper::unwanted_through() const {
  const auto codable = inventory_.oldest_codable();
  return std::min({codable ? codable->first - 1 : inventory_.checked().through,
                   stored_->unneeded_through(), context_.uncached_through.load()});
}

ledger::SealNumber ShardKeeper::droppable_through() const {
  return events_.may_drop_whole_seals() ? unwanted_through() : 0;
}

void ShardKeeper::drop_whole_seals() {
  const ledger::SealNumber through = droppable_through();
  run([stored = stored_, through] { return stored->archive().drop_through(through); },
      [this, through](const Result<>& dropped) {
        if (dropped) dropped_through_ = through;
      });
}

}  // namespace pledger::validator
