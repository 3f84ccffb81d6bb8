#include "bench/stage_times.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <vector>

namespace pledger::bench {
namespace {

// A line is like: pledger_validator_stage_seconds_bucket{stage="queue",le="0.001"} 17
StageTimes stage_times_in(const std::string& metrics) {
  StageTimes stages;
  for (const absl::string_view line : absl::StrSplit(metrics, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar("\" "));
    double end_s = 0;
    double count = 0;
    if (words.size() == 6 && words[0] == "pledger_validator_stage_seconds_bucket{stage=" &&
        absl::SimpleAtod(words[3], &end_s) && absl::SimpleAtod(words[5], &count))
      stages[words[1]].up_to[end_s] = count;
  }
  return stages;
}

}  // namespace

void Histogram::add(const Histogram& other) {
  for (const auto& [end_s, count] : other.up_to) up_to[end_s] += count;
}

double Histogram::percentile_s(double share) const {
  const double rank = share * count();
  double begin_s = 0;
  double below = 0;
  for (const auto& [end_s, counted] : up_to) {
    if (counted >= rank && counted > below)
      return begin_s + (end_s - begin_s) * (rank - below) / (counted - below);
    begin_s = end_s;
    below = counted;
  }
  return 0;
}

StageTimes stage_times_between(const std::string& metrics_before,
                               const std::string& metrics_after) {
  StageTimes before = stage_times_in(metrics_before);
  StageTimes added = stage_times_in(metrics_after);
  if (before.empty()) return {};
  for (auto& [stage, histogram] : added) {
    for (auto& [end_s, count] : histogram.up_to) {
      count -= before[stage].up_to[end_s];
      if (count < 0) return {};
    }
  }
  return added;
}

}  // namespace pledger::bench
