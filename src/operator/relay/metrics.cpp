#include "relay/metrics.h"

namespace pledger::relay {

Metrics::Metrics()
    : MetricSet("relay"),
      calls(counter("calls", "Calls that were within their member's limits.")),
      limited(counter("limited", "Requests that were past their member's limits.")),
      feed_bytes(counter("feed_bytes", "Bytes of the feed that were sent to members.")),
      feed_busy(counter("feed_busy", "Requests for the feed that this relay had no room for.")),
      seal(gauge("seal", "The newest seal that this relay serves.")),
      pace_seconds(gauge("pace_seconds",
                         "The least gap between transactions that it asks of wallets. 0 unless the "
                         "feed nearly fills feed_mbit.")),
      validators(gauge("validators", "The ledger's present validators.")),
      reachable_validators(gauge("reachable_validators", "Those that answer this relay.")),
      ready_validators(
          gauge("ready_validators", "Those that also say that they are in a quorum.")) {}

}  // namespace pledger::relay
