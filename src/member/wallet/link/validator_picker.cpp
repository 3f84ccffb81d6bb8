#include "wallet/link/validator_picker.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "crypto/random.h"
#include "wallet/link/times.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAvoidedAfterDeclining = 300ms;
constexpr size_t kEnoughToCompare = 4;
// A busy wallet tries other validators before it gives one more than this at once.
constexpr uint32_t kFairShare = 4;
// After this many tries in vain, being quick no longer counts. A whole site may be at fault.
constexpr uint32_t kTriesNearby = 3;

enum class Rank : uint8_t { quick, other, avoided, tried, taken };

// The time orders a rank: the quick that have just answered come first, since the rest may be in a
// site that has been lost, and so do the avoided whose time is up first.
using Place = std::pair<Rank, Instant>;

template <class PlaceOf>
uint32_t draw_from_best(std::span<const uint32_t> validators, PlaceOf place_of) {
  Place best{Rank::taken, Instant::max()};
  std::vector<uint32_t> candidates;
  candidates.reserve(validators.size());
  for (const uint32_t validator : validators) {
    const Place place = place_of(validator);
    if (place < best) candidates.clear();
    best = std::min(best, place);
    if (place == best) candidates.push_back(validator);
  }
  return candidates[crypto::random_below(candidates.size())];
}

// The wait that about a third of the validators beat. With six samples or fewer it is the shortest,
// because a quiet wallet stops its search at the first quick validator, so its other samples are
// the slow ones.
Duration lower_tercile(std::vector<Duration> waits) {
  if (waits.empty()) return {};
  const auto tercile = waits.begin() + std::max<ptrdiff_t>(std::ssize(waits) - 4, 0) / 3;
  std::ranges::nth_element(waits, tercile);
  return *tercile;
}

Duration slow_above(Duration usual) { return usual + usual / 3 + 3ms; }

}  // namespace

ValidatorPicker::ValidatorPicker(size_t validators) : choices_(validators), standings_(validators) {
  std::iota(choices_.begin(), choices_.end(), 0);
}

void ValidatorPicker::choose_among(std::span<const uint16_t> ids) {
  choices_.assign(ids.begin(), ids.end());
  standings_.resize(std::max<size_t>(standings_.size(), ids.back() + 1));
}

uint32_t ValidatorPicker::explore(Instant now) const {
  return draw_from_best(choices_, [&](uint32_t validator) -> Place {
    const Instant until = standings_[validator].avoided_until;
    return now < until ? Place{Rank::avoided, until} : Place{Rank::other, {}};
  });
}

uint32_t ValidatorPicker::choose(Instant now, std::span<const uint32_t> taken,
                                 std::span<const uint32_t> tried) const {
  std::vector<Duration> waits;
  for (const Standing& standing : standings_) {
    if (standing.answered_within(kShortMemory, now) && now >= standing.slow_until)
      waits.push_back(standing.expected_wait);
  }
  const Duration slow = slow_above(lower_tercile(std::move(waits)));
  return draw_from_best(choices_, [&](uint32_t validator) -> Place {
    const Standing& standing = standings_[validator];
    if (std::ranges::count(taken, validator) > 0) return {Rank::taken, {}};
    if (std::ranges::count(tried, validator) > 0) return {Rank::tried, {}};
    if (now < standing.avoided_until) return {Rank::avoided, standing.avoided_until};
    if (!standing.answered_within(kShortMemory, now)) {
      // It may be dead, so one copy at a time is enough to find out.
      return standing.copies_out > 0 ? Place{Rank::avoided, now} : Place{Rank::other, {}};
    }
    if (standing.expected_wait > slow || standing.copies_out >= kFairShare ||
        now < standing.slow_until || tried.size() >= kTriesNearby) {
      return {Rank::other, {}};
    }
    return {Rank::quick, standing.answered_within(kFresh, now) ? Instant::min() : now};
  });
}

bool ValidatorPicker::has_untried(std::span<const uint32_t> taken,
                                  std::span<const uint32_t> tried) const {
  return std::ranges::any_of(choices_, [&](uint32_t validator) {
    return std::ranges::count(taken, validator) + std::ranges::count(tried, validator) == 0;
  });
}

bool ValidatorPicker::trusts_any(Instant now) const {
  return std::ranges::any_of(standings_, [&](const Standing& standing) {
    return standing.answered_within(kShortMemory, now);
  });
}

bool ValidatorPicker::trusts_only_slow(Instant now) const {
  const std::vector<Duration> trusted = expected_waits(kShortMemory, now);
  return !trusted.empty() && trusted.size() < std::min(kEnoughToCompare, choices_.size()) &&
         std::ranges::min(trusted) > slow_above(lower_tercile(expected_waits(kLongMemory, now)));
}

Duration ValidatorPicker::expected_wait(uint32_t validator, Instant now) const {
  const Standing& standing = standings_[validator];
  return standing.answered_within(kShortMemory, now)
             ? standing.expected_wait
             : lower_tercile(expected_waits(kShortMemory, now));
}

std::vector<Duration> ValidatorPicker::expected_waits(Duration answered_within, Instant now) const {
  std::vector<Duration> waits;
  waits.reserve(standings_.size());
  for (const Standing& standing : standings_) {
    if (standing.answered_within(answered_within, now)) waits.push_back(standing.expected_wait);
  }
  return waits;
}

void ValidatorPicker::on_returned(uint32_t validator) {
  PLEDGER_CHECK(standings_[validator].copies_out > 0);
  --standings_[validator].copies_out;
}

void ValidatorPicker::on_answer(uint32_t validator, Instant now, Duration expected_wait,
                                Duration way) {
  Standing& standing = standings_[validator];
  standing.expected_wait = standing.answered_within(kFresh, now)
                               ? (standing.expected_wait + expected_wait) / 2
                               : expected_wait;
  standing.way = way;
  standing.answered_at = now;
  standing.avoided_until = Instant::min();
}

void ValidatorPicker::on_declined(uint32_t validator, Instant now) {
  standings_[validator].avoided_until = now + kAvoidedAfterDeclining;
}

void ValidatorPicker::on_passed_over(uint32_t validator, Instant now) {
  standings_[validator].slow_until = now + kShortMemory;
}

void ValidatorPicker::on_failed(uint32_t validator, Instant now) {
  standings_[validator].answered_at.reset();
  standings_[validator].avoided_until = now + kShortMemory;
}

void ValidatorPicker::on_site_lost(Duration way, Instant now) {
  for (uint32_t validator = 0; validator < standings_.size(); ++validator) {
    if (standings_[validator].way < way) on_failed(validator, now);
  }
}

}  // namespace pledger::wallet
