// Has acknowledgements take the shortest way to an origin that is far from the leader, so that its
// commits cross between regions twice and not four times.
//
// The origin works out which voters' word it would have first. It asks the leader to pass on that
// of the voters on the leader's side, and the others to send their own. A near peer, its checker,
// is sent the same, so that the cross-check need not wait for the leader either. If any of this
// fails, the leader's notice still comes.
#pragma once

#include <map>

#include "order/core.h"
#include "validator/batches/body_store.h"
#include "validator/context.h"

namespace pledger::validator {

class AckRoutes {
 public:
  AckRoutes(const Context& context, const BodyStore& bodies, order::Core& core)
      : context_(context), bodies_(bodies), core_(core) {}

  void tick();
  void receive(ValidatorId from, const AcksWanted& wanted);
  void logged(const order::Write& write);

  // None if that origin waits for the leader's notice, or has asked nothing of this validator.
  std::optional<ValidatorId> checker_of(ValidatorId origin) const;

 private:
  struct Listener {
    AcksWanted wanted;
    Instant until;
  };

  // When one voter's acknowledgement would be here, from when the leader sent the entry.
  struct Way {
    Duration time;
    ValidatorId voter = 0;
    bool is_direct = false;
  };

  std::optional<ValidatorId> choose_checker(ValidatorId leader) const;
  std::optional<Way> quickest_way(ValidatorId leader, ValidatorId voter) const;
  void ask(ValidatorId leader);

  const Context& context_;
  const BodyStore& bodies_;
  order::Core& core_;
  std::map<ValidatorId, Listener> listeners_;
  std::vector<ValidatorId> asked_;  // The last time.
  std::optional<ValidatorId> asked_under_;
  Instant ask_at_;
};

}  // namespace pledger::validator
