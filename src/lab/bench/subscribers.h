// Many separate readers of the feed, to time how soon each has a seal.
#pragma once

#include "cluster/layout.h"

namespace pledger::bench {

// Follows the scan files for a while with `count` readers, which ask as wallets do. Each has its
// own connections and certificate, and goes through the relays unless `is_direct`. Returns, for
// each reader and seal, the seconds from the seal's time to its arrival.
Result<std::vector<double>> measure_feed_lag(const cluster::Layout& layout, uint32_t count,
                                             uint32_t seconds, bool is_direct);

}  // namespace pledger::bench
