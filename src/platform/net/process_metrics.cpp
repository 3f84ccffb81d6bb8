#include "net/process_metrics.h"

#include <prometheus/text_serializer.h>

#include "base/release.h"

namespace pledger::net {

std::string process_metrics(const std::string& part, const Expiries& certificates) {
  using prometheus::MetricType;
  const prometheus::MetricFamily info{
      "pledger_" + part + "_release_info",
      "The release that this process runs.",
      MetricType::Gauge,
      {{.label = {{"release", std::string(release())}}, .gauge = {1}}}};
  prometheus::MetricFamily expiries{"pledger_" + part + "_certificate_expiry_seconds",
                                    "When a certificate that it uses expires, in Unix time.",
                                    MetricType::Gauge};
  for (const auto& [use, expiry] : certificates) {
    expiries.metric.push_back(
        {.label = {{"certificate", use}}, .gauge = {static_cast<double>(expiry.unix_s())}});
  }
  return prometheus::TextSerializer().Serialize({info, expiries});
}

}  // namespace pledger::net
