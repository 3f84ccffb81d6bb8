// What /metrics shows. Thread-safe.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

namespace pledger::archive {

class Metrics {
  prometheus::Registry registry_;

 public:
  Metrics();

  std::string text() const;

  prometheus::Gauge& seal;
  prometheus::Gauge& lag_seconds;
  prometheus::Gauge& refuses_history;
  prometheus::Gauge& seals_lost;
  prometheus::Gauge& checked_seal;
  prometheus::Counter& damaged_objects;
  prometheus::Counter& mended_seals;

 private:
  prometheus::Counter& counter(const std::string& name, const std::string& help);
  prometheus::Gauge& gauge(const std::string& name, const std::string& help);
};

}  // namespace pledger::archive
