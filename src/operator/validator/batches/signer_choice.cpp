#include "validator/batches/signer_choice.h"

#include <algorithm>

namespace pledger::validator {
namespace {

constexpr Duration kPingGap = 3s;  // For each peer.
constexpr Duration kUnknownRoundTrip = 1s;
constexpr Duration kNoise = 4ms;

}  // namespace

std::vector<ValidatorId> SignerChoice::nearest(std::vector<ValidatorId> candidates) const {
  std::vector<Duration> delays;
  delays.reserve(candidates.size());
  for (const ValidatorId peer : candidates) delays.push_back(expected_round_trip(peer));
  const auto among_best = delays.begin() + std::ssize(delays) / 10;
  std::ranges::nth_element(delays, among_best);
  const Duration limit = 2 * *among_best + kNoise;
  std::erase_if(candidates, [&](ValidatorId peer) { return expected_round_trip(peer) > limit; });
  return candidates;
}

void SignerChoice::receive(ValidatorId from, const Pong& pong) {
  Peer& peer = peers_[from];
  if (peer.awaited_serial != pong.serial) return;
  peer.awaited_serial.reset();
  peer.round_trip = context_.now() - *peer.pinged_at;
}

// One peer a tick, apart from those of which nothing is known yet.
void SignerChoice::tick() {
  if (context_.rules.signers_needed() == 1) return;
  const std::vector<ValidatorId> reachable = context_.reachable_peers();
  for (const ValidatorId id : reachable) {
    if (!peers_[id].pinged_at) ping(id);
  }
  const auto next =
      std::ranges::min_element(reachable, {}, [&](ValidatorId id) { return peers_[id].pinged_at; });
  if (next != reachable.end() && peers_[*next].pinged_at <= context_.now() - kPingGap) ping(*next);
}

void SignerChoice::ping(ValidatorId id) {
  Peer& peer = peers_[id];
  if (peer.awaited_serial) peer.round_trip.reset();
  peer.pinged_at = context_.now();
  peer.awaited_serial = next_serial_;
  context_.send(id, Ping{next_serial_++});
}

Duration SignerChoice::expected_round_trip(ValidatorId id) const {
  const Peer& peer = peers_[id];
  const Duration known = peer.round_trip.value_or(kUnknownRoundTrip);
  return peer.awaited_serial
             ? std::max(known, std::min(context_.now() - *peer.pinged_at, kUnknownRoundTrip))
             : known;
}

}  // namespace pledger::validator
