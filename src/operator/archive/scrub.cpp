#include "archive/scrub.h"

#include <spdlog/spdlog.h>

#include "archive/mending.h"
#include "chain/feed.h"

namespace pledger::archive {
namespace {

constexpr size_t kMostSuspects = 64;  // The pass finds any others.
constexpr Duration kScrubGap = std::chrono::seconds(1);
constexpr Duration kPassGap = std::chrono::hours(24);

}  // namespace

void Scrub::suspect(ledger::SealNumber seal) {
  const std::lock_guard lock(mutex_);
  if (suspects_.size() < kMostSuspects) suspects_.insert(seal);
}

void Scrub::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    for (const Result<>& done : {check_suspect(), mend_next(), go_on_with_pass(stop)}) {
      if (!done && !stop.stop_requested()) complaints_.note("check or mend objects", done.error());
    }
    count_lost();
    rest(stop, kScrubGap);
  }
}

Result<> Scrub::check_suspect() {
  std::unique_lock lock(mutex_);
  if (suspects_.empty()) return {};
  const ledger::SealNumber seal = *suspects_.begin();
  suspects_.erase(suspects_.begin(), suspects_.upper_bound(last_of_group(group_of(seal))));
  lock.unlock();
  const auto is_known = [&](SealRange lost) { return lost.first <= seal && seal <= lost.last; };
  return std::ranges::any_of(lost_, is_known) ? Result<>{} : check_group_from(seal, {});
}

Result<> Scrub::go_on_with_pass(const std::stop_token& stop) {
  const uint64_t bytes_per_s = uint64_t{shared_.config.check_mib_per_second} << 20;
  if (bytes_per_s == 0 || std::chrono::steady_clock::now() < pass_due_at_) return {};
  const ledger::SealNumber first = shared_.notes().checked + 1;
  const ledger::SealNumber end = shared_.contents->end().number();
  if (end == 0) return {};
  PLEDGER_TRY(check_group_from(first, [&](ledger::SealNumber, size_t bytes) -> Result<> {
    rest(stop, std::chrono::microseconds(bytes * 1'000'000 / bytes_per_s));
    if (stop.stop_requested()) return fail("stopped", "the archive is stopping");
    return {};
  }));
  const ledger::SealNumber checked = std::min(end, last_of_group(group_of(first)));
  shared_.metrics.checked_seal.Set(static_cast<double>(checked));
  if (checked == end) {
    const Result<> mended =
        mend_other_objects(shared_.contents, shared_.genesis, shared_.coded(), next_sources());
    if (!mended && mended.error().code != chain::kNotOffered) return mended;
    pass_due_at_ = std::chrono::steady_clock::now() + kPassGap;
  }
  shared_.change_notes([&](Notes& notes) { notes.checked = checked == end ? 0 : checked; });
  return {};
}

Result<> Scrub::check_group_from(ledger::SealNumber first, const OnObject& on_object) {
  PLEDGER_TRY(check_is_mounted(*shared_.contents, shared_.genesis));
  const SealRange range{first,
                        std::min(last_of_group(group_of(first)), shared_.contents->end().number())};
  const auto found = check_seals(*shared_.contents, range, on_object);
  PLEDGER_TRY(found);
  shared_.metrics.damaged_objects.Increment(static_cast<double>(found->damaged.size()));
  std::erase_if(lost_,
                [&](SealRange one) { return range.first <= one.first && one.last <= range.last; });
  for (const SealRange& lost : found->lost) {
    spdlog::error("the storage has lost the seals from {} to {}; fetching them again", lost.first,
                  lost.last);
    lost_.push_back(lost);
  }
  count_lost();
  return {};
}

Result<> Scrub::mend_next() {
  for (size_t left = lost_.size(); left > 0; --left) {
    PLEDGER_TRY(check_is_mounted(*shared_.contents, shared_.genesis));
    SealRange lost = lost_.front();
    lost_.pop_front();
    lost.last = std::min(lost.last, shared_.contents->end().number());  // After a recovery.
    const ledger::SealNumber first = lost.first;
    const Result<> mended = mend_seals(*shared_.contents, lost, next_sources());
    shared_.metrics.mended_seals.Increment(static_cast<double>(lost.first - first));
    if (!mended) lost_.push_back(lost);
    count_lost();
    PLEDGER_TRY(mended);
    spdlog::info("the seals from {} to {} are mended", first, lost.last);
  }
  return {};
}

void Scrub::count_lost() {
  const Contents::End end = shared_.contents->end();
  uint64_t seals = end.written - end.number();  // The follower fetches those.
  for (const SealRange& lost : lost_) seals += lost.last + 1 - lost.first;
  shared_.metrics.seals_lost.Set(static_cast<double>(seals));
}

chain::Sources Scrub::next_sources() {
  const std::vector<Survey::Claim> claims = shared_.survey.claims();
  const ledger::ValidatorId validator = claims.empty() ? 0 : claims[turn_++ % claims.size()].id;
  return shared_.sources_with(validator, chain::kUsualSilence);
}

}  // namespace pledger::archive
