#include "archive/metrics.h"

namespace pledger::archive {

Metrics::Metrics()
    : MetricSet("archive"),
      seal(gauge("seal", "The newest seal that is archived.")),
      lag_seconds(gauge("lag_seconds",
                        "How long ago the archive last had every certified seal. It also grows "
                        "while no validator in a quorum answers.")),
      refuses_history(gauge("refuses_history",
                            "1 if it has met a certified seal that is unsound, or two certified "
                            "histories, since the last recovery.")),
      seals_lost(
          gauge("seals_lost", "Seals that its storage has lost, and that it has yet to mend.")),
      checked_seal(gauge("checked_seal", "How far it has read its objects back.")),
      damaged_objects(
          counter("damaged_objects", "Damaged objects that it has met in reading back.")),
      mended_seals(counter("mended_seals", "Lost seals that it has written again.")) {}

}  // namespace pledger::archive
