#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace pledger {

// For code that has no Loop to ask.
inline uint64_t wall_clock_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

// For the clocks that <chrono> lacks, such as a thread's CPU time.
inline std::chrono::nanoseconds read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace pledger
