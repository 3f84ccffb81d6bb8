#include "wallet/link/roster.h"

#include <algorithm>

#include "crypto/random.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTrustLasts = 15s;
constexpr Duration kShunningLasts = 10s;
// A Confirm on a new connection takes this much longer without the validator being slow.
constexpr Duration kLatencySlack = 15ms;
// A busy wallet tries new validators before it gives one more than this at once.
constexpr uint32_t kFairShare = 4;

enum class Rank : uint8_t { quick, untried, loaded, slow, shunned, taken };

template <class RankOf>
uint32_t draw_from_best(size_t validators, RankOf rank_of) {
  Rank best = Rank::taken;
  std::vector<uint32_t> candidates;
  for (uint32_t validator = 0; validator < validators; ++validator) {
    const Rank rank = rank_of(validator);
    if (rank < best) candidates.clear();
    best = std::min(best, rank);
    if (rank == best) candidates.push_back(validator);
  }
  return candidates[crypto::random_below(candidates.size())];
}

}  // namespace

uint32_t Roster::explore(Instant now) const {
  return draw_from_best(standings_.size(), [&](uint32_t validator) {
    return now < standings_[validator].shunned_until ? Rank::shunned : Rank::untried;
  });
}

uint32_t Roster::choose(Instant now, std::span<const uint32_t> taken, Duration waited) const {
  // A hedge gains nothing from a validator that is known to be as slow as the one it passes over.
  const Duration slow = taken.empty() ? slow_above(now) : std::min(slow_above(now), waited);
  return draw_from_best(standings_.size(), [&](uint32_t validator) {
    const Standing& standing = standings_[validator];
    if (std::ranges::find(taken, validator) != taken.end()) return Rank::taken;
    if (now < standing.shunned_until) return Rank::shunned;
    if (now >= standing.trusted_until) {
      return standing.copies_out > 0 ? Rank::slow : Rank::untried;
    }
    if (standing.confirm_latency > slow) return Rank::slow;
    return taken.empty() && standing.copies_out >= kFairShare ? Rank::loaded : Rank::quick;
  });
}

bool Roster::trusts_any(Instant now) const {
  return std::ranges::any_of(
      standings_, [&](const Standing& standing) { return now < standing.trusted_until; });
}

Duration Roster::slow_above(Instant now) const {
  Duration quickest = kTrustLasts;
  for (const Standing& standing : standings_) {
    if (now < standing.trusted_until && standing.confirm_latency) {
      quickest = std::min(quickest, *standing.confirm_latency);
    }
  }
  return 2 * quickest + kLatencySlack;
}

void Roster::on_answer(uint32_t validator, Instant now) {
  standings_[validator].trusted_until = now + kTrustLasts;
  standings_[validator].shunned_until = Instant::min();
}

void Roster::on_confirm(uint32_t validator, Instant now, Duration latency) {
  on_answer(validator, now);
  standings_[validator].confirm_latency = latency;
}

void Roster::on_setback(uint32_t validator, Instant now) {
  Standing& standing = standings_[validator];
  standing = {.shunned_until = now + kShunningLasts, .copies_out = standing.copies_out};
}

}  // namespace pledger::wallet
