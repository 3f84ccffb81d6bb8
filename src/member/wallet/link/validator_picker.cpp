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
// After this many tries in vain, being quick or near no longer counts. A whole site may be at
// fault.
constexpr uint32_t kTriesNearby = 3;
// Trouble that lasts this long is no election, burst or lost packet.
constexpr Duration kLastingTrouble = 2 * kStall;

enum class Rank : uint8_t { quick, other, being_probed, far, avoided, tried, taken };

// The time orders a rank: the quick that have just answered come first, since the rest may be in a
// site that has been lost. So do the nearest of the far, and the avoided whose time is up first.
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

// The least detour that takes in enough validators to compare, or all.
Duration ValidatorPicker::detour_for_a_few(const protocol::Detours& detours) const {
  if (detours.word().empty()) return {};
  std::vector<Duration> all(choices_.size());
  std::ranges::transform(choices_, all.begin(), [&](uint32_t id) { return detours.of(id); });
  const auto last = all.begin() + std::min<ptrdiff_t>(kEnoughToCompare, std::ssize(all)) - 1;
  std::ranges::nth_element(all, last);
  return *last;
}

// A wallet believes only what several validators say. So even in a site that has one validator it
// hears others, and that one cannot answer all its Confirms.
uint32_t ValidatorPicker::explore(Instant now, const protocol::Detours& detours) const {
  const Duration near = detour_for_a_few(detours);
  return draw_from_best(choices_, [&](uint32_t validator) -> Place {
    const Instant until = standings_[validator].avoided_until;
    if (now < until) return {Rank::avoided, until};
    const Duration detour = detours.of(validator);
    return detour > near ? Place{Rank::far, Instant{} + detour} : Place{Rank::other, {}};
  });
}

uint32_t ValidatorPicker::choose(Instant now, const protocol::Detours& detours,
                                 std::span<const uint32_t> taken,
                                 std::span<const uint32_t> tried) const {
  std::vector<Duration> waits;
  for (const Standing& standing : standings_) {
    if (standing.answered_within(kShortMemory, now) && now >= standing.slow_until)
      waits.push_back(standing.expected_wait);
  }
  const Duration slow = slow_above(lower_tercile(std::move(waits)));
  const auto is_slow = [&](const Standing& standing) {
    return now < standing.slow_until ||
           (standing.answered_within(kShortMemory, now) && standing.expected_wait > slow);
  };
  const auto place_of = [&](uint32_t validator) -> Place {
    const Standing& standing = standings_[validator];
    if (std::ranges::count(taken, validator) > 0) return {Rank::taken, {}};
    if (std::ranges::count(tried, validator) > 0) return {Rank::tried, {}};
    if (now < standing.avoided_until) return {Rank::avoided, standing.avoided_until};
    if (!standing.answered_within(kShortMemory, now)) {
      // It may be dead, so one copy at a time is enough to find out.
      return {standing.copies_out > 0 ? Rank::being_probed : Rank::other, {}};
    }
    if (is_slow(standing) || standing.copies_out >= kFairShare || tried.size() >= kTriesNearby)
      return {Rank::other, {}};
    return {Rank::quick, standing.answered_within(kFresh, now) ? Instant::min() : now};
  };
  if (detours.word().empty()) return draw_from_best(choices_, place_of);

  const auto is_in_faulty_site = [&](uint32_t validator) {
    const auto is_beside = [&](uint32_t id) { return detours.of(id) == detours.of(validator); };
    return std::ranges::count_if(taken, is_beside) + std::ranges::count_if(tried, is_beside) >=
           kTriesNearby;
  };
  const auto has_long_been_slow = [&](const Standing& standing) {
    return now < standing.left_until ||
           (is_slow(standing) && std::min(standing.least_wait, standing.least_wait_before) > slow);
  };
  // A call goes only as far as the nearest validator that has not let this wallet down.
  Duration near = Duration::max();
  for (const uint32_t validator : choices_) {
    const Standing& standing = standings_[validator];
    if (detours.of(validator) < near && place_of(validator).first < Rank::far &&
        !has_long_been_slow(standing) && now >= standing.overdue_until &&
        !is_in_faulty_site(validator)) {
      near = detours.of(validator);
    }
  }
  return draw_from_best(choices_, [&](uint32_t validator) {
    if (detours.of(validator) <= near && !is_in_faulty_site(validator)) return place_of(validator);
    return std::max(place_of(validator), Place{Rank::far, {}});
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
  if (now >= standing.spell_began + kLastingTrouble) {
    standing.spell_began = now;
    standing.least_wait_before = std::exchange(standing.least_wait, expected_wait);
  }
  standing.least_wait = std::min(standing.least_wait, expected_wait);
  standing.way = way;
  standing.answered_at = now;
  standing.avoided_until = standing.overdue_until = Instant::min();
}

void ValidatorPicker::on_overdue(uint32_t validator, Instant now) {
  standings_[validator].answered_at.reset();
  standings_[validator].overdue_until = now + kShortMemory;
}

void ValidatorPicker::on_declined(uint32_t validator, Instant now) {
  standings_[validator].avoided_until = now + kAvoidedAfterDeclining;
}

void ValidatorPicker::on_passed_over(uint32_t validator, Instant now) {
  Standing& standing = standings_[validator];
  if (now >= standing.slow_until) standing.passed_over_since = now;
  standing.slow_until = now + kShortMemory;
  if (now >= standing.passed_over_since + kLastingTrouble)
    standing.left_until = standing.slow_until;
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
