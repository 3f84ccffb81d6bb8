#include "validator/commit/upkeep.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr Duration kMeasureGap = 500ms;
constexpr Duration kPause = 1s;
// Merges fall due in waves, and one after another they would take a whole core from the verifiers.
// So each is followed by a pause of this many times its length.
constexpr int kPausePerMerge = 4;

}  // namespace

// The core needs the roll only of a seal that was fetched, and replay reports each of those
// alone.
void Upkeep::progressed(const Progress& progress) {
  for (const SharedSealed& sealed : progress.seals) {
    seals_in_log_.push_back({point_of(sealed->header), progress.head.roll});
  }
  core_awaits_seals_ |= progress.absorbed;
  if (!progress.seals.empty()) work();
}

bool Upkeep::has_disk_space() const {
  return !free_bytes_ || *free_bytes_ >= context_.setup.policy.disk_reserve_bytes;
}

// The log protects the newest seals, so their syncs can wait and be shared.
void Upkeep::work() {
  const Instant now = context_.now();
  if (working_ || now < paused_until_) return;
  const size_t kept = context_.setup.policy.seals_in_log;
  const bool wants_sync = core_awaits_seals_ || seals_in_log_.size() > kept + kept / 2;
  if (now >= measure_at_) {
    measure_disk();
  } else if (wants_sync && !stored_->overloaded()) {
    sync_seals();
  } else if (maintenance_is_due()) {
    maintain();
  } else if (stored_->archive().held_bytes() > 0) {
    write_seals();
  }
}

bool Upkeep::maintenance_is_due() const {
  return stored_->checkpoint_awaits() ||
         (stored_->needs_maintenance() && context_.now() >= merge_at_);
}

template <class Job, class Done>
void Upkeep::run(Job job, Done done) {
  working_ = true;
  offload(context_.threads.archive, context_.threads.loop, std::move(job),
          lifetime_.guard([this, done = std::move(done)](const auto& result) {
            working_ = false;
            result ? done(result) : pause_after(result.error());
            work();
          }));
}

void Upkeep::sync_seals() {
  run([stored = stored_] { return stored->archive().sync(); },
      [this, durable = seals_in_log_.size()](const Result<>&) {
        PLEDGER_CHECK(durable > 0 && durable <= seals_in_log_.size());
        order::Core& core = ordering_.tell();
        const LoggedSeal& newest = seals_in_log_[durable - 1];
        core.restore(newest.point, *newest.roll);
        core_awaits_seals_ &= seals_in_log_.size() > durable;
        const size_t dropped = durable - std::min(durable, context_.setup.policy.seals_in_log);
        if (dropped == 0) return;
        core.compact(seals_in_log_[dropped - 1].point.index);
        seals_in_log_.erase(seals_in_log_.begin(), seals_in_log_.begin() + dropped);
      });
}

void Upkeep::write_seals() {
  run([stored = stored_] { return stored->archive().write_held(); }, [](const Result<>&) {});
}

void Upkeep::maintain() {
  run([stored = stored_] { return stored->maintain(); },
      [this, merging = !stored_->checkpoint_awaits(), began = context_.now()](const Result<>&) {
        const Instant now = context_.now();
        if (merging) merge_at_ = now + kPausePerMerge * (now - began);
      });
}

void Upkeep::measure_disk() {
  measure_at_ = context_.now() + kMeasureGap;
  run([&disk = context_.disk] { return disk.free_bytes(); },
      [this](const Result<uint64_t>& free) {
        const bool had_space = has_disk_space();
        free_bytes_ = *free;
        if (had_space && !has_disk_space()) {
          spdlog::warn("free disk space is below the reserve, so new transactions get `busy`");
        }
      });
}

void Upkeep::pause_after(const Error& error) {
  paused_until_ = context_.now() + kPause;
  if (error.code != store::kDiskFull) return on_fault_(error);
  spdlog::warn("cannot save seals or a checkpoint until there is space: {}", error.message);
}

}  // namespace pledger::validator
