#include "validator/commit/lead_places.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;

// A leader that is busy seems a little far from everyone, and so would its neighbour if it led.
constexpr Duration kShortestMove = 30ms;
constexpr Duration kLeastGainOfMove = 25ms;
constexpr Duration kUsualJitter = 3ms;
constexpr Duration kAsGood = 8ms;
// From so many on, one validator's bad or false figures move nothing.
constexpr size_t kEnoughToIgnoreOne = 10;

struct Detours {
  Duration worst;
  Duration mean;

  Duration sum() const { return worst + mean; }
};

class CommitTimes {
 public:
  CommitTimes(const RoundTripTable& table, size_t majority) : table_(table), majority_(majority) {
    for (std::vector<Duration> row : table) floors_.push_back(for_a_majority(row));
  }

  Detours detours_through(size_t leader) const {
    std::vector<Duration> detours;
    std::vector<Duration> times(table_.size());
    for (size_t origin = 0; origin < table_.size(); ++origin) {
      const Duration to_leader = table_[origin][leader];
      for (size_t voter = 0; voter < table_.size(); ++voter)
        times[voter] = (to_leader + table_[leader][voter] + table_[voter][origin]) / 2;
      const Duration commit = std::max(to_leader, for_a_majority(times));
      detours.push_back(std::max(commit - floors_[origin], Duration{}));
    }
    std::ranges::sort(detours);
    if (detours.size() >= kEnoughToIgnoreOne) detours.pop_back();
    return {detours.back(), std::reduce(detours.begin(), detours.end()) / std::ssize(detours)};
  }

 private:
  Duration for_a_majority(std::vector<Duration>& times) const {
    std::ranges::nth_element(times, times.begin() + static_cast<ptrdiff_t>(majority_ - 1));
    return times[majority_ - 1];
  }

  const RoundTripTable& table_;
  size_t majority_;
  std::vector<Duration> floors_;
};

}  // namespace

// Each move lowers the sum of the worst and the mean, so while distances stay the lead cannot come
// back.
std::vector<size_t> better_places(const RoundTripTable& table, size_t majority, size_t leader,
                                  Duration jitter) {
  const Duration doubt = 4 * std::max(jitter - kUsualJitter, Duration{});
  const CommitTimes times(table, majority);
  const Duration to_beat = times.detours_through(leader).sum() * 19 / 20 - kLeastGainOfMove - doubt;
  std::map<size_t, Detours> better;
  Duration least_worst = Duration::max();
  for (size_t row = 0; row < table.size() && to_beat > Duration{}; ++row) {
    if (table[leader][row] < kShortestMove + doubt) continue;
    const Detours detours = times.detours_through(row);
    if (detours.sum() >= to_beat) continue;
    better[row] = detours;
    least_worst = std::min(least_worst, detours.worst);
  }
  std::erase_if(better, [&](const auto& one) { return one.second.worst > least_worst + kAsGood; });
  Duration least_mean = Duration::max();
  for (const auto& [row, detours] : better) least_mean = std::min(least_mean, detours.mean);
  std::vector<size_t> best;
  for (const auto& [row, detours] : better) {
    if (detours.mean <= least_mean + kAsGood) best.push_back(row);
  }
  return best;
}

}  // namespace pledger::validator
