#include "net/metric_set.h"

#include <prometheus/text_serializer.h>

namespace pledger::net {

std::string MetricSet::text() const {
  return prometheus::TextSerializer().Serialize(registry_.Collect());
}

prometheus::Counter& MetricSet::counter(const std::string& name, const std::string& help) {
  return prometheus::BuildCounter()
      .Name(prefix_ + name + "_total")
      .Help(help)
      .Register(registry_)
      .Add({});
}

prometheus::Gauge& MetricSet::gauge(const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name(prefix_ + name).Help(help).Register(registry_).Add({});
}

}  // namespace pledger::net
