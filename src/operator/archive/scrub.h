// Reads a running archive's objects back at a slow pace, and mends what is lost.
#pragma once

#include <set>

#include "archive/check.h"
#include "archive/shared.h"

namespace pledger::archive {

class Scrub {
 public:
  explicit Scrub(Shared& shared) : shared_(shared) {}

  // A reader found no sound object with this seal. From any thread.
  void suspect(ledger::SealNumber seal);
  // Until it is asked to stop.
  void run(const std::stop_token& stop);

 private:
  Result<> check_suspect();
  Result<> go_on_with_pass(const std::stop_token& stop);
  Result<> check_group_from(ledger::SealNumber first, const OnObject& on_object);
  Result<> mend_next();
  void count_lost();
  chain::Sources next_sources();

  Shared& shared_;
  std::mutex mutex_;
  std::set<ledger::SealNumber> suspects_;
  std::deque<SealRange> lost_;  // Each is tried in turn, until it is mended.
  std::chrono::steady_clock::time_point pass_due_at_;
  size_t turn_ = 0;
  Complaints complaints_;
};

}  // namespace pledger::archive
