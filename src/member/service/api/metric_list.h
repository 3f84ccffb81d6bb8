#pragma once

#include <prometheus/text_serializer.h>

#include <string>
#include <vector>

namespace pledger::service {

// The metrics of one answer to /metrics.
struct MetricList {
  // A name that ends in _total makes a counter, and any other a gauge.
  void add(const std::string& name, double value, std::string help) {
    using enum prometheus::MetricType;
    families.push_back({prefix + name,
                        std::move(help),
                        name.ends_with("_total") ? Counter : Gauge,
                        {{.counter = {value}, .gauge = {value}}}});
  }
  std::string text() const { return prometheus::TextSerializer().Serialize(families); }

  std::string prefix;
  std::vector<prometheus::MetricFamily> families;
};

}  // namespace pledger::service
