#include "service/api/forecast.h"

#include <fmt/format.h>

#include "ledger/record_count.h"
#include "wallet/link/slots.h"

namespace pledger::service {
namespace {

constexpr Duration kSpeedIsTakenOver = std::chrono::minutes(1);

// A wallet fetches first, and applies most of it afterwards.
bool is_fetching(const wallet::Progress& progress) { return progress.fetched < progress.confirmed; }

}  // namespace

wallet::Progress counted(wallet::Progress progress, const ledger::ValidatorSet& validators) {
  for (ledger::Position* position : {&progress.reached, &progress.fetched, &progress.confirmed})
    *position = ledger::records_before(*position, validators);
  // It may have read past the last position that it asked a quorum for.
  progress.confirmed = std::max(progress.confirmed, progress.fetched);
  // Bytes are only an estimate of records, so they never say that all is fetched.
  if (is_fetching(progress))
    progress.fetched = std::min(progress.fetched + progress.arriving, progress.confirmed - 1);
  return progress;
}

void Forecast::note(Instant now, const wallet::Progress& progress) {
  std::erase_if(samples_, [&](const Sample& sample) {
    const wallet::Progress& then = sample.progress;
    return now - sample.time > kSpeedIsTakenOver || then.fetched > progress.fetched ||
           then.is_light != progress.is_light || is_fetching(then) != is_fetching(progress);
  });
  samples_.push_back({now, progress});
}

std::optional<Duration> Forecast::time_left() const {
  if (samples_.empty()) return std::nullopt;
  const auto& [began, before] = samples_.front();
  const auto& [now, progress] = samples_.back();
  if (progress.is_light && !is_fetching(progress)) {
    const auto rows = static_cast<int64_t>(progress.waiting_rows);
    const int64_t gained = static_cast<int64_t>(before.waiting_rows) - rows;
    return gained > 0 ? (now - began) * rows / gained : time_to_fetch(rows);
  }
  const Duration for_rows = time_to_fetch(progress.waiting_rows) / wallet::Slots::kHurry;
  const auto done = is_fetching(progress) ? &wallet::Progress::fetched : &wallet::Progress::reached;
  if (progress.*done <= before.*done || progress.*done >= progress.confirmed) return std::nullopt;
  const double share = static_cast<double>(progress.confirmed - progress.*done) /
                       static_cast<double>(progress.*done - before.*done);
  return std::max(for_rows, std::chrono::round<Duration>((now - began) * share));
}

std::string Forecast::describe(const wallet::Progress& progress) const {
  std::string words =
      progress.is_light
          ? fmt::format("{} of {} records searched, and {} found that are still to fetch",
                        progress.fetched, progress.confirmed, progress.waiting_rows)
          : fmt::format("{} of {} records read, and {} fetched", progress.reached,
                        progress.confirmed, progress.fetched);
  if (samples_.empty() || is_fetching(samples_.back().progress) != is_fetching(progress))
    return words;
  if (const auto left = time_left()) words += fmt::format("; about {} left", in_round_words(*left));
  return words;
}

std::string in_round_words(Duration time) {
  using namespace std::chrono;
  if (time >= hours(2)) return fmt::format("{} hours", round<hours>(time).count());
  if (time >= minutes(2)) return fmt::format("{} minutes", round<minutes>(time).count());
  return fmt::format("{} seconds", std::max<int64_t>(ceil<seconds>(time / 5).count(), 1) * 5);
}

Duration time_to_fetch(size_t rows) {
  return static_cast<int64_t>(rows) * (wallet::Slots::kShortestGap + wallet::Slots::kLongestGap) /
         2;
}

}  // namespace pledger::service
