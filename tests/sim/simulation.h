// The whole system on one thread in virtual time: real validators and wallets, with clerks at work
// while machines fail, and then a calm in which every request must be answered.
#pragma once

#include "sim/report.h"

namespace pledger::sim {

// The same arguments give the same run. One at a time in a process, since it takes over the random
// generator and the log. A trace goes to standard output.
Report simulate(size_t validators, uint64_t seed, bool is_traced = false);
// The same, but most starts of a wallet are in light mode.
Report simulate_light(size_t validators, uint64_t seed, bool is_traced = false);
// The same with an archive. A member always gets new keys, which take over its store.
Report simulate_archive(size_t validators, uint64_t seed, bool is_traced = false);
// The same faults, with the clerks of lenders.h and the check of their loans.
Report simulate_loans(size_t validators, uint64_t seed, bool is_traced = false);

}  // namespace pledger::sim
