// A validator's histograms of the time in each stage, from the text of its /metrics.
#pragma once

#include <map>
#include <string>

namespace pledger::bench {

struct Histogram {
  std::map<double, double> up_to;  // By a bucket's end in seconds: how many took at most that.

  void add(const Histogram& other);
  double count() const { return up_to.empty() ? 0 : up_to.rbegin()->second; }
  // It takes the times in a bucket to be evenly spread, so a share of 1 gives a bucket's end.
  double percentile_s(double share) const;
};

using StageTimes = std::map<std::string, Histogram>;

// What was added between the two. It is empty if either is, or if the validator restarted.
StageTimes stage_times_between(const std::string& metrics_before, const std::string& metrics_after);

}  // namespace pledger::bench
