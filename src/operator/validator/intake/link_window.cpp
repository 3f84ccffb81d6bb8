#include "validator/intake/link_window.h"

#include "validator/distances.h"

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;

// Far less than the wait for a leader's heartbeat, which shares those queues.
constexpr Duration kQueueToKeep = 70ms;
// A link that drops packets early shows its queue to only some of the pings.
constexpr Duration kQueueCountsFor = 3s;
constexpr Duration kLimitLasts = 20s;
// Of the window, in the time that a record takes.
constexpr double kMostShrinking = 0.25;
constexpr double kMostGrowth = 0.125;
// In transactions. Origins that share a link thus come to about equal windows.
constexpr double kEvenGrowth = 0.4;
// A window that is hardly used shows nothing of what the links would carry.
constexpr double kUseForGrowth = 0.33;
constexpr size_t kFewOrigins = 10;

}  // namespace

// With one at a time, every lost packet would leave the links idle. But among many origins the
// others fill them meanwhile, and two for each may be too many.
LinkWindow::LinkWindow(size_t origins) : least_window_(origins <= kFewOrigins ? 2 : 1) {}

Duration LinkWindow::target() const { return least_.get() + least_.get() / 4 + kQueueToKeep; }

void LinkWindow::tick(Instant now, Instant oldest_taken_at, const Load& load) {
  if (now >= limited_until_) window_.reset();
  if (load.link_queue < Distances::kQueueOfFullLink) return;
  if (load.is_queue_certain) queues_count_until_ = now + kQueueCountsFor;
  const Duration age = now - oldest_taken_at;
  if (least_.get() == Duration::max() || age <= target()) return;
  limited_until_ = now + kLimitLasts;
  if (window_) return;
  window_ = std::max(static_cast<double>(load.under_way) * (1.0 * target() / age), least_window_);
}

void LinkWindow::on_judged(Instant now, Instant taken_at, size_t cost, const Load& load) {
  least_.add(now - taken_at, now);
  if (!window_) return;
  // A commit needs only a majority, so a region outside that could fall behind unnoticed.
  const Duration latency =
      std::max({now - taken_at, least_.get() + load.link_queue / 2, Duration(1)});
  const double fitting = now >= queues_count_until_ ? kMostGrowth
                                                    : std::clamp(1.0 * target() / latency - 1,
                                                                 -kMostShrinking, kMostGrowth);
  const double change = fitting + kEvenGrowth / *window_;
  if (change > 0 && static_cast<double>(load.under_way) < kUseForGrowth * *window_) return;
  window_ = std::max(*window_ + change * static_cast<double>(cost), least_window_);
}

std::optional<size_t> LinkWindow::limit() const {
  if (!window_) return std::nullopt;
  return static_cast<size_t>(*window_);
}

}  // namespace pledger::validator
