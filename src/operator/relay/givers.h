#pragma once

#include <deque>
#include <set>

#include "relay/canvass.h"

namespace pledger::relay {

// Which validators gave the last old ranges. A relay cannot check all that it passes on, and a
// wallet that refuses a file only asks for it again. So whoever gave a seal that is wanted again is
// asked last, for every range, until all have had their turn.
class Givers {
 public:
  explicit Givers(const FeedPorts& ports) : ports_(ports) {}

  void on_given(const protocol::FeedRange& range, uint64_t seals, ValidatorId giver);
  // The validators to ask last.
  const std::set<ValidatorId>& on_wanted(const protocol::FeedRange& range);

 private:
  struct Gift {
    protocol::FeedRange range;
    uint64_t seals = 0;
    ValidatorId giver = 0;
    Instant given_at;
  };

  const FeedPorts ports_;
  std::deque<Gift> gifts_;  // Oldest first.
  std::set<ValidatorId> passed_over_;
  Instant passed_over_at_ = Instant::min();
};

}  // namespace pledger::relay
