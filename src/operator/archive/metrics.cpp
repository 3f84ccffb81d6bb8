#include "archive/metrics.h"

#include <prometheus/text_serializer.h>

#include "net/process_metrics.h"

namespace pledger::archive {

Metrics::Metrics()
    : seal(gauge("seal", "The newest seal that is archived.")),
      lag_seconds(gauge("lag_seconds",
                        "How long ago the archive last had every certified seal. It also grows "
                        "while no validator answers.")),
      refuses_history(gauge("refuses_history",
                            "1 if it has met a certified seal that is unsound, or two certified "
                            "histories, since the last recovery.")),
      seals_lost(
          gauge("seals_lost", "Seals that its storage has lost, and that it has yet to mend.")),
      checked_seal(gauge("checked_seal", "How far it has read its objects back.")),
      damaged_objects(
          counter("damaged_objects", "Damaged objects that it has met in reading back.")),
      mended_seals(counter("mended_seals", "Lost seals that it has written again.")) {}

std::string Metrics::text() const {
  return prometheus::TextSerializer().Serialize(registry_.Collect()) +
         net::process_metrics("archive", {});
}

prometheus::Counter& Metrics::counter(const std::string& name, const std::string& help) {
  return prometheus::BuildCounter()
      .Name("pledger_archive_" + name + "_total")
      .Help(help)
      .Register(registry_)
      .Add({});
}

prometheus::Gauge& Metrics::gauge(const std::string& name, const std::string& help) {
  return prometheus::BuildGauge()
      .Name("pledger_archive_" + name)
      .Help(help)
      .Register(registry_)
      .Add({});
}

}  // namespace pledger::archive
