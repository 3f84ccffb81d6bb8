// What /metrics shows. Nothing here names a member. Thread-safe.
#pragma once

#include "net/metric_set.h"

namespace pledger::relay {

class Metrics : public net::MetricSet {
 public:
  Metrics();

  prometheus::Counter& calls;
  prometheus::Counter& limited;
  prometheus::Counter& feed_bytes;
  prometheus::Counter& feed_busy;
  prometheus::Gauge& seal;
  prometheus::Gauge& pace_seconds;
  prometheus::Gauge& validators;
  prometheus::Gauge& reachable_validators;
  prometheus::Gauge& ready_validators;
};

}  // namespace pledger::relay
