#include "validator/signer_choice.h"

#include <algorithm>

namespace pledger::validator {
namespace {

// A slow peer's record fades, so that it is tried again and may prove to have recovered.
constexpr Duration kHalfLife = 10s;
constexpr Duration kNoise = 4ms;

}  // namespace

ValidatorId SignerChoice::choose(std::vector<ValidatorId> candidates, Instant now) const {
  std::vector<Duration> delays;
  delays.reserve(candidates.size());
  for (const ValidatorId peer : candidates) delays.push_back(expected(peer, now));
  const auto among_best = delays.begin() + std::ssize(delays) / 10;
  std::ranges::nth_element(delays, among_best);
  const Duration limit = 2 * *among_best + kNoise;
  std::erase_if(candidates, [&](ValidatorId peer) { return expected(peer, now) > limit; });
  return any_of(candidates);
}

void SignerChoice::observe(ValidatorId peer, Duration lateness, Instant now) {
  delays_[peer] = {(expected(peer, now) + lateness) / 2, now};
}

Duration SignerChoice::expected(ValidatorId peer, Instant now) const {
  const Delay& delay = delays_[peer];
  const int64_t halvings = std::min<int64_t>((now - delay.observed_at) / kHalfLife, 32);
  return delay.lateness / (int64_t{1} << halvings);
}

}  // namespace pledger::validator
