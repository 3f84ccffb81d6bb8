#include "contracts/pool/wallet/plan/gathering.h"

#include <algorithm>

namespace pledger::wallet::plan {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMoment = 20ms;
constexpr Duration kCloseTogether = 50ms;
constexpr Duration kLongestGap = 100ms;
constexpr int kGapsInAPause = 6;
// With two rounds and a refusal's seal after it, this still ends sooner than three rounds.
constexpr Duration kLongestRush = 700ms;
constexpr Duration kDrainedWithin = 1500ms;
constexpr double kLeastRush = 3;
constexpr size_t kLargestRush = 200;  // More seldom fit in two rounds, so waiting would only cost.

}  // namespace

void Gathering::add(const Want& want) {
  if (!want.in_file) arrivals_.push_back(want);
}

Duration Gathering::time_left(Instant now, const Stock& stock, const Demand& demand) {
  const bool was_waiting = is_waiting_;
  if (arrivals_.empty() && !was_waiting) return {};
  const bool follows_closely = spell_.count > 0 && now - spell_.last < kCloseTogether;
  if (!arrivals_.empty()) extend_spell(now, demand);
  is_waiting_ = (can_share_ && follows_closely && !was_waiting) || is_rushing(now, stock);
  return is_waiting_ ? kMoment : Duration{};
}

void Gathering::extend_spell(Instant now, const Demand& demand) {
  if (spell_.count == 0 || now - spell_.last > kLongestGap) {
    spell_ = {.first = now, .earlier = demand.lately()};
  }
  spell_.last = now;
  spell_.count += arrivals_.size();
  for (const Want& want : arrivals_) spell_.cents[source_of(want.operation)] += real(want.amount);
  arrivals_.clear();
}

bool Gathering::is_rushing(Instant now, const Stock& stock) const {
  if (static_cast<double>(spell_.count) < kLeastRush + spell_.earlier) return false;
  const Duration length = spell_.last - spell_.first;
  const Duration pause = kGapsInAPause * length / static_cast<int64_t>(spell_.count);
  if (now - spell_.last >= std::clamp(pause, kMoment, kLongestGap)) return false;
  if (now - spell_.first >= kLongestRush || spell_.count > kLargestRush) return false;
  const double times = std::chrono::duration<double>(kDrainedWithin) / std::max(length, kMoment);
  return std::ranges::any_of(kSides, [&](Side side) {
    return stock.value(side) > Amount{} && times * spell_.cents[side] > real(stock.value(side));
  });
}

}  // namespace pledger::wallet::plan
