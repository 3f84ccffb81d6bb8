#pragma once

#include <optional>

#include "validator/recent_least.h"

namespace pledger::validator {

// How many transactions an origin may have under way while its links are the scarcest thing.
//
// There is no limit until pings meet queues and its records are late, both at once. Either alone
// may be one far peer's trouble, a slow disk or an election. From then on each record that meets a
// long queue shrinks the window and each that does not widens it, so the links stay in use and
// their queues short. The limit ends once no record has been late in that way for a while.
//
// Lost packets give both signs too, and no window cures those. So it shrinks further only for a
// queue that is certain, and otherwise grows until it is hardly used.
class LinkWindow {
 public:
  struct Load {
    Duration link_queue{};  // See Distances::queue.
    bool is_queue_certain = false;
    size_t under_way = 0;
  };

  explicit LinkWindow(size_t origins);

  void tick(Instant now, Instant oldest_taken_at, const Load& load);
  void on_judged(Instant now, Instant taken_at, size_t cost, const Load& load);

  std::optional<size_t> limit() const;

 private:
  Duration target() const;

  const double least_window_;
  RecentLeast least_{std::chrono::seconds(30)};  // From taking a record to its receipt.
  std::optional<double> window_;
  Instant queues_count_until_;
  Instant limited_until_;
};

}  // namespace pledger::validator
