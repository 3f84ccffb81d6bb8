#include "wallet/link/validator_picker.h"

#include <algorithm>

#include "crypto/random.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// Longer than a proof, so that the Confirm at its start still counts.
constexpr Duration kFreshFor = 2500ms;
constexpr Duration kTrustLasts = 15s;
constexpr Duration kMemoryLasts = 10min;
constexpr Duration kRestLasts = 300ms;
constexpr Duration kShunningLasts = 10s;
constexpr size_t kEnoughToCompare = 3;
// A busy wallet tries new validators before it gives one more than this at once.
constexpr uint32_t kFairShare = 4;
// Times the mean. It lets the nearest of three sites take everything.
constexpr uint32_t kLargestShare = 4;

enum class Rank : uint8_t { fresh, trusted, untried, loaded, slow, resting, shunned, taken };

template <class RankOf>
uint32_t draw_from_best(size_t validators, std::span<const uint32_t> taken, RankOf rank_of) {
  Rank best = Rank::taken;
  std::vector<uint32_t> candidates;
  candidates.reserve(validators);
  for (uint32_t validator = 0; validator < validators; ++validator) {
    const bool is_taken = std::ranges::find(taken, validator) != taken.end();
    const Rank rank = is_taken ? Rank::taken : rank_of(validator);
    if (rank < best) candidates.clear();
    best = std::min(best, rank);
    if (rank == best) candidates.push_back(validator);
  }
  return candidates[crypto::random_below(candidates.size())];
}

Duration lower_tercile(std::vector<Duration> waits) {
  if (waits.empty()) return {};
  const auto tercile = waits.begin() + (std::ssize(waits) - 1) / 3;
  std::ranges::nth_element(waits, tercile);
  return *tercile;
}

Duration slow_above(Duration usual) { return usual + usual / 3 + 3ms; }

}  // namespace

uint32_t ValidatorPicker::explore(Instant now) const {
  return draw_from_best(standings_.size(), {}, [&](uint32_t validator) {
    const Standing& standing = standings_[validator];
    if (now < standing.shunned_until) return Rank::shunned;
    return now < standing.resting_until ? Rank::resting : Rank::untried;
  });
}

uint32_t ValidatorPicker::choose(Instant now, std::span<const uint32_t> taken) const {
  const Duration slow = slow_above(lower_tercile(expected_waits(kTrustLasts, now)));
  const size_t most_copies = kFairShare + kLargestShare * copies_out_ / standings_.size();
  return draw_from_best(standings_.size(), taken, [&](uint32_t validator) {
    const Standing& standing = standings_[validator];
    if (now < standing.shunned_until) return Rank::shunned;
    if (now < standing.resting_until) return Rank::resting;
    if (!standing.answered_within(kTrustLasts, now)) {
      return standing.copies_out > 0 ? Rank::slow : Rank::untried;
    }
    const bool is_fresh = standing.answered_within(kFreshFor, now);
    // One that was slow gets a single copy now and then, which shows whether it still is.
    if (standing.expected_wait > slow) {
      return is_fresh || standing.copies_out > 0 ? Rank::slow : Rank::loaded;
    }
    if (standing.copies_out > most_copies) return Rank::slow;
    if (taken.empty() && standing.copies_out >= kFairShare) return Rank::loaded;
    return is_fresh ? Rank::fresh : Rank::trusted;
  });
}

bool ValidatorPicker::trusts_any(Instant now) const {
  return std::ranges::any_of(standings_, [&](const Standing& standing) {
    return standing.answered_within(kTrustLasts, now);
  });
}

bool ValidatorPicker::trusts_only_slow(Instant now) const {
  const std::vector<Duration> trusted = expected_waits(kTrustLasts, now);
  return !trusted.empty() && trusted.size() < std::min(kEnoughToCompare, standings_.size()) &&
         std::ranges::min(trusted) > slow_above(lower_tercile(expected_waits(kMemoryLasts, now)));
}

Duration ValidatorPicker::expected_wait(uint32_t validator, Instant now) const {
  const Standing& standing = standings_[validator];
  return standing.answered_within(kTrustLasts, now)
             ? standing.expected_wait
             : lower_tercile(expected_waits(kTrustLasts, now));
}

std::vector<Duration> ValidatorPicker::expected_waits(Duration answered_within, Instant now) const {
  std::vector<Duration> waits;
  waits.reserve(standings_.size());
  for (const Standing& standing : standings_) {
    if (standing.answered_within(answered_within, now)) waits.push_back(standing.expected_wait);
  }
  return waits;
}

void ValidatorPicker::on_sent(uint32_t validator) {
  ++standings_[validator].copies_out;
  ++copies_out_;
}

void ValidatorPicker::on_returned(uint32_t validator) {
  --standings_[validator].copies_out;
  --copies_out_;
}

void ValidatorPicker::on_answer(uint32_t validator, Instant now, Duration expected_wait,
                                Duration way) {
  Standing& standing = standings_[validator];
  standing.expected_wait = standing.answered_within(kFreshFor, now)
                               ? (standing.expected_wait + expected_wait) / 2
                               : expected_wait;
  standing.way = way;
  standing.answered_at = now;
  standing.shunned_until = Instant::min();
}

void ValidatorPicker::on_declined(uint32_t validator, Instant now) {
  standings_[validator].resting_until = now + kRestLasts;
  standings_[validator].shunned_until = Instant::min();
}

void ValidatorPicker::on_failed(uint32_t validator, Instant now) {
  standings_[validator].answered_at.reset();
  standings_[validator].shunned_until = now + kShunningLasts;
}

void ValidatorPicker::on_site_lost(Duration way, Instant now) {
  for (uint32_t validator = 0; validator < standings_.size(); ++validator) {
    if (standings_[validator].way < way) on_failed(validator, now);
  }
}

}  // namespace pledger::wallet
