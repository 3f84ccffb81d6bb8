#pragma once

#include <future>

#include "bench/cpu_meter.h"
#include "bench/local_run.h"
#include "cluster/cluster.h"

namespace pledger::bench {

// The kills and pauses of a run, and the meters of its relays and validators.
class ProcessFaults {
 public:
  ProcessFaults(cluster::Cluster& cluster, const cluster::Plan& plan, const LocalOptions& options)
      : cluster_(cluster), plan_(plan), options_(options) {}

  // If `on_start` gets no feed sources, the busiest relays are those that have used most CPU time.
  PlayObservers observers();
  Result<> add_to(Measures& measures);

 private:
  using Fault = void (cluster::Cluster::*)(cluster::Part);
  using Find = std::function<Result<std::vector<cluster::Part>>()>;

  void on_start(Instant start, const PlayObservers::FeedSources& feed_sources);
  std::vector<cluster::Part> busiest_relays(const PlayObservers::FeedSources& feed_sources);
  Result<> strike(const Find& find, Fault fault, Instant due);
  Result<> strike_host(Instant start);
  std::map<cluster::Part, CpuUse> read_meters();

  cluster::Cluster& cluster_;
  const cluster::Plan& plan_;
  const LocalOptions& options_;
  std::mutex meter_mutex_;
  std::map<cluster::Part, CpuMeter> meters_;
  std::map<cluster::Part, CpuUse> used_;
  std::vector<uint32_t> host_strikes_ms_;
  std::vector<std::future<Result<>>> faults_;
};

inline Instant seconds_after(Instant start, double seconds) {
  return start + std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace pledger::bench
