// The hard moments of a quarter-end. Each has a party of its own, which is idle until then.
#pragma once

#include <random>

#include "bench/generate.h"

namespace pledger::bench {

// A log-normal amount, whose median is 5,000.00.
Amount any_amount(const Traffic& traffic, std::mt19937_64& random);

// Adds the parties and requests of `traffic.events`, and leaves the requests in time order.
void add_events(const Traffic& traffic, std::mt19937_64& random, Workload& workload);

}  // namespace pledger::bench
