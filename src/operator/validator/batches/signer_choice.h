#pragma once

#include "validator/context.h"

namespace pledger::validator {

// Pings the peers in turn, to learn which are near and awake. So no client's record waits while a
// far or silent peer is tried again.
class SignerChoice {
 public:
  explicit SignerChoice(const Context& context) : context_(context), peers_(context.id_limit()) {}

  // At least one of `candidates`, which must not be empty.
  std::vector<ValidatorId> nearest(std::vector<ValidatorId> candidates) const;
  Duration expected_round_trip(ValidatorId id) const;  // Long, for a peer that has not answered.
  // Until it answers another ping.
  void avoid(ValidatorId peer) { peers_[peer].round_trip.reset(); }

  void receive(ValidatorId from, const Pong& pong);
  void tick();

 private:
  struct Peer {
    std::optional<Duration> round_trip;
    std::optional<Instant> pinged_at;
    std::optional<uint64_t> awaited_serial;
  };

  void ping(ValidatorId id);

  const Context& context_;
  std::vector<Peer> peers_;
  uint64_t next_serial_ = 0;
};

}  // namespace pledger::validator
