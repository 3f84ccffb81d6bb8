#include "validator/commit/upkeep.h"

#include "validator/commit/sealing.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr Duration kMeasureGap = 500ms;
constexpr Duration kPause = 1s;
// A certificate that a crash loses can be made again, since the log behind it is kept.
constexpr Duration kSaveGap = 2s;
// Merges fall due in waves, and one after another they would take a whole core from the verifiers.
// So each is followed by a pause of this many times its length.
constexpr int kPausePerMerge = 4;

}  // namespace

Upkeep::Upkeep(Context& context, std::shared_ptr<store::StoredLedger> stored,
               std::shared_ptr<store::CertificateStore> certificates, Ordering& ordering,
               Events events)
    : context_(context),
      stored_(std::move(stored)),
      certificates_(std::move(certificates)),
      ordering_(ordering),
      events_(std::move(events)),
      certified_(certificates_->newest().value_or(ledger::Certificate{}).seal),
      saved_(certified_) {}

// The core needs the roll only of a seal that was fetched, and replay reports each of those
// alone.
void Upkeep::progressed(const Progress& progress) {
  for (const SharedSealed& sealed : progress.seals) {
    seals_in_log_.push_back({sealed->header.number, point_of(sealed->header), progress.head.roll});
  }
  if (progress.absorbed) absorbed_ = progress.head.seal.number;
  if (progress.seals.empty()) return;
  unsynced_since_ = unsynced_since_.value_or(context_.now());
  work();
}

void Upkeep::certified(const ledger::SealVote& seal) {
  certified_ = seal;
  work();
}

bool Upkeep::has_disk_space() const {
  return !free_bytes_ || *free_bytes_ >= context_.setup.policy.disk_reserve_bytes;
}

void Upkeep::work() {
  const Instant now = context_.now();
  if (now < paused_until_) return;
  if (!syncing_ && is_certificate_due()) save_certificates();
  if (!syncing_ && durable_ < seals_in_log_.size()) sync_seals();
  if (!working_ && now >= measure_at_) measure_disk();
  if (!working_ && maintenance_is_due()) maintain();
}

// One that came with a fetched seal is saved before the core gives up its log for that seal.
bool Upkeep::is_certificate_due() const {
  return store::is_newer(certified_, saved_) &&
         (context_.now() >= save_at_ || seals_to_drop() > 0 || certified_.number <= absorbed_ ||
          certified_.electorate != saved_.electorate);
}

// A recovery may go back to the newest certificate, and could not use a later checkpoint.
bool Upkeep::maintenance_is_due() const {
  if (stored_->checkpoint_awaits()) {
    return stored_->checkpoint_seal() <= std::max(certified_.number, absorbed_);
  }
  return stored_->needs_maintenance() && context_.now() >= merge_at_;
}

template <class Job, class Done>
void Upkeep::run(Workers& thread, bool& is_busy, Job job, Done done) {
  is_busy = true;
  offload(thread, context_.threads.loop, std::move(job),
          lifetime_.guard([this, &is_busy, done = std::move(done)](const auto& result) {
            is_busy = false;
            result ? done(result) : pause_after(result.error());
            work();
          }));
}

void Upkeep::sync_seals() {
  run(
      context_.threads.seals, syncing_, [stored = stored_] { return stored->archive().sync(); },
      [this, durable = seals_in_log_.size(), began = context_.now()](const Result<>&) {
        PLEDGER_CHECK(durable > durable_ && durable <= seals_in_log_.size());
        context_.metrics.observe(Stage::seal_sync, context_.now() - began);
        durable_ = durable;
        unsynced_since_ =
            durable < seals_in_log_.size() ? std::optional(context_.now()) : std::nullopt;
        const LoggedSeal& newest = seals_in_log_[durable - 1];
        ordering_.tell().restore(newest.point, *newest.roll);
        events_.synced(newest.number);
        drop_log();
      });
}

void Upkeep::save_certificates() {
  save_at_ = context_.now() + kSaveGap;
  run(
      context_.threads.seals, syncing_,
      [certificates = certificates_] { return certificates->save(); },
      [this](const Result<ledger::SealVote>& saved) {
        saved_ = *saved;
        drop_log();
      });
}

// They go several at a time, since each dropping holds up the log. Validators take turns, so that
// a majority is always free to commit.
size_t Upkeep::seals_to_drop() const {
  // Fetching seals takes several round trips, so at a distance the log is worth keeping for longer.
  const size_t kept = context_.setup.policy.seals_in_log *
                      (Sealing::kSealGap + context_.round_trip()) / Sealing::kSealGap;
  if (durable_ <= kept) return 0;
  const size_t turns = kept / 2 + 1;
  const size_t since_own_turn = (seals_in_log_[durable_ - 1].number + context_.self()) % turns;
  return durable_ - std::min(durable_, kept + since_own_turn);
}

// Whoever signed a seal thus has its certificate, or the entries from which others can make it.
void Upkeep::drop_log() {
  const ledger::SealNumber certified = std::max(saved_.number, absorbed_);
  size_t dropped = seals_to_drop();
  while (dropped > 0 && seals_in_log_[dropped - 1].number > certified) --dropped;
  if (dropped == 0) return;
  ordering_.tell().compact(seals_in_log_[dropped - 1].point.index);
  seals_in_log_.erase(seals_in_log_.begin(), seals_in_log_.begin() + dropped);
  durable_ -= dropped;
}

void Upkeep::maintain() {
  run(
      context_.threads.archive, working_, [stored = stored_] { return stored->maintain(); },
      [this, merging = !stored_->checkpoint_awaits(), began = context_.now()](const Result<>&) {
        const Instant now = context_.now();
        if (merging) merge_at_ = now + kPausePerMerge * (now - began);
      });
}

void Upkeep::measure_disk() {
  measure_at_ = context_.now() + kMeasureGap;
  run(
      context_.threads.archive, working_, [&disk = context_.disk] { return disk.free_bytes(); },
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
  if (error.code != store::kDiskFull) return events_.fault(error);
  spdlog::warn("cannot save seals or a checkpoint until there is space: {}", error.message);
}

}  // namespace pledger::validator
