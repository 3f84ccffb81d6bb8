#pragma once

#include "validator/batches/cadence.h"
#include "validator/batches/spreader.h"

namespace pledger::validator {

// Spreads small bodies with few packets. Origins hand their bodies to a validator whose turn it is,
// the courier, and it sends everyone the bodies of several origins in one write.
//
// Nothing rests on a courier. It checks each body as any holder does before passing it on, and if
// it loses one, the origin's reminder has the leader fetch it.
class Courier {
 public:
  Courier(Context& context, const Cadence& cadence, Spreader& spreader, const BodyStore& bodies,
          BodyExchange& exchange, KnownLeader leader);

  // Gets one of this validator's own bodies to everyone, by a courier if that saves packets. It
  // then comes back with the others. The turn follows the log's `last` index, which all validators
  // learn at about the same time.
  void spread(const SignedBody& own, order::Index last);
  void receive(ValidatorId from, SignedBody body);

 private:
  std::optional<ValidatorId> whose_turn(order::Index last) const;
  void deliver();

  Context& context_;
  const Cadence& cadence_;
  Spreader& spreader_;
  const BodyStore& bodies_;
  BodyExchange& exchange_;
  KnownLeader leader_;
  std::vector<SignedBody> waiting_;
  Alarm alarm_;
};

}  // namespace pledger::validator
