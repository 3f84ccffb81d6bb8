#pragma once

#include "order/peer_watch.h"
#include "validator/context.h"

namespace pledger::validator {

// Listens to the peers while a file cannot be read, and says what may be given up.
class DiskDoubt {
 public:
  explicit DiskDoubt(const Context& context) : context_(context), watch_(context.now()) {}

  void receive(ValidatorId from, const Message& message);
  store::Doubt doubt() const;

 private:
  void note(const order::RequestVote& probe);
  void ask_for_standings();
  order::Membership electors() const;

  const Context& context_;
  order::PeerWatch watch_;
  order::RequestVote furthest_;
  Instant furthest_until_ = Instant::min();
  Instant ask_at_ = Instant::min();
};

}  // namespace pledger::validator
