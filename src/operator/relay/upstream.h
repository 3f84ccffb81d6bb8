// How a relay reaches validators: HTTPS in a real relay, a faulty network in the simulator.
#pragma once

#include "ledger/validator_set.h"
#include "net/http_client.h"

namespace pledger::relay {

using ledger::ValidatorId;

// One connection to each validator, which all members share. Used from one loop.
class Upstream {
 public:
  virtual ~Upstream() = default;

  // `done` runs once, on that loop, later than the call and by `timeout`. A POST is never repeated.
  virtual void request(const ledger::SharedSet& validators, ValidatorId to,
                       const net::HttpRequest& request, Duration timeout, net::HttpDone done,
                       const net::SharedControl& control) = 0;
  // Fails the requests that are under way. The next one connects afresh.
  virtual void hang_up(ValidatorId validator) = 0;
};

}  // namespace pledger::relay
