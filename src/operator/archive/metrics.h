// What /metrics shows. Thread-safe.
#pragma once

#include "net/metric_set.h"

namespace pledger::archive {

class Metrics : public net::MetricSet {
 public:
  Metrics();

  prometheus::Gauge& seal;
  prometheus::Gauge& lag_seconds;
  prometheus::Gauge& refuses_history;
  prometheus::Gauge& seals_lost;
  prometheus::Gauge& checked_seal;
  prometheus::Counter& damaged_objects;
  prometheus::Counter& mended_seals;
};

}  // namespace pledger::archive
