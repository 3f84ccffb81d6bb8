#pragma once

#include <map>

#include "validator/batches/body_exchange.h"

namespace pledger::validator {

// Decides when, and from whom, a follower fetches the bodies that the leader's entries name. Most
// are already on their way from their origins, so it waits a little first. It asks again
// only once an answer is overdue, by the measured round trip.
class MissingBodies {
 public:
  static constexpr Duration kPollGap = 10ms;

  MissingBodies(Context& context, BodyExchange& exchange)
      : context_(context), exchange_(exchange) {}

  // Call it every kPollGap while any are missing.
  void poll(const std::vector<BodyId>& missing, std::optional<ValidatorId> leader);

 private:
  struct Wait {
    Instant until;
    Instant missing_since;
    size_t place = 0;  // Among the missing, at the last poll.
    unsigned tries = 0;
    bool asked_leader = false;  // The last time. It and the others take turns.
    bool asked_near = false;
  };

  void postpone_those_behind_arrivals(const std::vector<BodyId>& missing);
  std::optional<ValidatorId> fetcher_of_region() const;
  std::optional<ValidatorId> draw_holder(bool is_near) const;

  Context& context_;
  BodyExchange& exchange_;
  std::map<BodyId, Wait> waits_;
  Instant polled_at_;
  Instant coming_until_;
};

}  // namespace pledger::validator
