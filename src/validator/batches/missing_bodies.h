#pragma once

#include <map>

#include "validator/batches/body_exchange.h"

namespace pledger::validator {

// Decides when, and from whom, a follower fetches the bodies that the leader's entries name. Most
// are already on their way from their origins, so it waits a little first.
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
    unsigned tries = 0;
  };

  Context& context_;
  BodyExchange& exchange_;
  std::map<BodyId, Wait> waits_;
};

}  // namespace pledger::validator
