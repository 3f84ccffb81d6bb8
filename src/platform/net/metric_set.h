// The counters and gauges of one part, whose names all start with pledger_`part`_. Thread-safe.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

namespace pledger::net {

class MetricSet {
 public:
  std::string text() const;  // As Prometheus reads it.

 protected:
  explicit MetricSet(const std::string& part) : prefix_("pledger_" + part + "_") {}

  // Each finds the metric of that name, or makes it.
  prometheus::Counter& counter(const std::string& name, const std::string& help);
  prometheus::Gauge& gauge(const std::string& name, const std::string& help);
  prometheus::Registry& registry() { return registry_; }

 private:
  std::string prefix_;
  prometheus::Registry registry_;
};

}  // namespace pledger::net
