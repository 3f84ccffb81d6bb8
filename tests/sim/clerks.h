#pragma once

#include "sim/office.h"

namespace pledger::sim {

// Schedules at least 100 orders over `span`: every operation, singly and in bursts, with repeats,
// conflicts, second tries, and amounts that fill or just pass a limit. Banks also change
// their lines, and decide payments as they see them.
void schedule_orders(World& world, std::deque<Office>& offices, Duration span);

}  // namespace pledger::sim
