// What /metrics shows. Nothing here names a member. Thread-safe.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

namespace pledger::relay {

class Metrics {
  prometheus::Registry registry_;

 public:
  Metrics();

  std::string text() const;

  prometheus::Counter& calls;
  prometheus::Counter& limited;
  prometheus::Counter& feed_bytes;
  prometheus::Counter& feed_busy;
  prometheus::Gauge& seal;
  prometheus::Gauge& pace_seconds;
  prometheus::Gauge& validators;
  prometheus::Gauge& reachable_validators;
  prometheus::Gauge& ready_validators;

 private:
  prometheus::Counter& counter(const std::string& name, const std::string& help);
  prometheus::Gauge& gauge(const std::string& name, const std::string& help);
};

}  // namespace pledger::relay
