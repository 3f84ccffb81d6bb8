#include "validator/feed/cache_keeper.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr size_t kMostUnnoted = 8;
constexpr int kStepsInCacheJob = 16;
constexpr Duration kPauseAfterCacheFailure = 1s;
// Long enough for the archive to drop what the cache has let go.
constexpr Duration kGapBetweenShrinkings = 10s;
// The cache gives way well before the ledger would have to refuse transactions.
constexpr uint64_t kReservesLeftFree = 8;

}  // namespace

struct CacheKeeper::Outcome {
  std::shared_ptr<store::RowCache> cache;
  Result<> worked;
};

CacheKeeper::CacheKeeper(Context& context, Task on_new_view)
    : context_(context),
      on_new_view_(std::move(on_new_view)),
      view_(std::make_shared<store::CacheView>(store::CacheView{context.disk})),
      alarm_(context.threads.feed_loop, [this] { work(); }) {}

void CacheKeeper::reset(std::shared_ptr<const store::Archive> archive,
                        const store::SealedTree& head) {
  const HistoryPolicy& policy = context_.setup.policy.history;
  cache_ = std::make_shared<store::RowCache>(
      context_.disk, std::move(archive), head,
      store::RowCache::Limits{.kept_rows = policy.cached_rows,
                              .chapter_rows = policy.chapter_rows});
  view_ = std::make_shared<store::CacheView>(cache_->view());
  unnoted_.clear();
  work();
}

void CacheKeeper::add(std::vector<SharedSealed> seals, ledger::SealNumber coded_through) {
  coded_through_ = coded_through;
  std::ranges::move(seals, std::back_inserter(unnoted_));
  unnoted_.erase(unnoted_.begin(), unnoted_.end() - std::min(unnoted_.size(), kMostUnnoted));
  work();
}

void CacheKeeper::work() {
  if (!cache_ || std::exchange(is_working_, true)) return;
  const Instant now = context_.threads.feed_loop.now();
  // Dropping a chapter frees little unless its seals are coded.
  const bool may_shrink = now >= disk_due_at_ && coded_through_ > context_.uncached_through;
  if (now >= disk_due_at_) disk_due_at_ = now + kGapBetweenShrinkings;
  auto job = [&context = context_, cache = cache_, seals = std::exchange(unnoted_, {}),
              may_shrink] {
    for (const SharedSealed& sealed : seals) cache->note(sealed);
    const uint64_t wanted_free = kReservesLeftFree * context.setup.policy.disk_reserve_bytes;
    Result<> worked;
    if (may_shrink && context.disk.free_bytes().value_or(wanted_free) < wanted_free)
      worked = cache->shrink();
    for (int step = 0; step < kStepsInCacheJob && worked && cache->is_behind(); ++step)
      worked = cache->step();
    return Outcome{cache, worked};
  };
  offload(context_.threads.rows, context_.threads.feed_loop, std::move(job),
          std::bind_front(&CacheKeeper::on_worked, this));
}

void CacheKeeper::on_worked(Outcome outcome) {
  is_working_ = false;
  if (outcome.cache != cache_) return work();
  view_ = std::make_shared<store::CacheView>(cache_->view());
  context_.uncached_through = cache_->unneeded_through();
  context_.metrics.cache_first_position.Set(static_cast<double>(view_->first));
  context_.metrics.cache_end_position.Set(static_cast<double>(view_->end));
  on_new_view_();
  if (!std::exchange(has_failed_, !outcome.worked) && has_failed_)
    spdlog::warn("the cache of rows is falling behind: {}", outcome.worked.error().message);
  if (has_failed_)
    return alarm_.ring_by(context_.threads.feed_loop.now() + kPauseAfterCacheFailure);
  cache_->is_behind() || !unnoted_.empty() ? work() : alarm_.ring_by(disk_due_at_);
}

}  // namespace pledger::validator
