#pragma once

namespace pledger::net {

// As nice values. Beside busy normal threads, `lower` gets half as much time, and `low` a tenth.
// A thread also gives up its core at once when one of a higher priority wakes.
enum class Priority { normal = 0, lower = 3, low = 10, lowest = 11 };

void lower_this_thread_to(Priority priority);

}  // namespace pledger::net
