#pragma once

#include "cluster/layout.h"

namespace pledger::bench {

// Follows the feed for a while with `count` readers, each on its own connection straight to a
// validator. Returns, for each reader and seal, the seconds from the leader's ordering of the seal
// to its arrival.
Result<std::vector<double>> measure_feed_lag(const cluster::Layout& layout, uint32_t count,
                                             uint32_t seconds);

}  // namespace pledger::bench
