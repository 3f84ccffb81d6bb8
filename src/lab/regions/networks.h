// A network namespace for each region, with links between them. The kernel's own TCP runs from end
// to end, so handshakes, windows and retransmissions are real. Inside a region nothing is delayed.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/descriptor.h"
#include "regions/link.h"
#include "regions/world.h"

namespace pledger::regions {

// Moves this process into a network of its own, from which nothing else can be reached. Unless it
// runs as root, it must have only one thread.
Result<> leave_the_machines_network();

// Call `leave_the_machines_network` first. This process then reaches every region with no delay,
// whatever the conditions between them. Any thread may use it.
class Networks {
 public:
  // `congestion_control` is TCP's between regions, such as "cubic".
  static Result<std::unique_ptr<Networks>> open(size_t regions,
                                                const std::string& congestion_control);

  static std::string host_of(RegionId region);
  std::string own_host() const { return host_of(regions_); }
  // The words that go before a command, to run it in that region.
  std::vector<std::string> prefix_of(RegionId region) const;

  // At first no link has any.
  void set(const std::function<Conditions(RegionId from, RegionId to)>& conditions_of);
  // What has gone between regions since the last call.
  Carried take_count();

 private:
  using Ends = std::pair<RegionId, RegionId>;

  explicit Networks(size_t regions) : regions_(regions) {}
  Result<> make_namespace(RegionId region);
  Result<> configure(RegionId region, const std::string& congestion_control) const;

  const RegionId regions_;  // This number stands for the process's own network.
  std::vector<Descriptor> namespaces_;
  std::map<Ends, Descriptor> devices_;  // Each is in the first, and leads to the second.
  std::map<Ends, Link> links_;
};

}  // namespace pledger::regions
