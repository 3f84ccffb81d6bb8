// What the micro-benchmarks measure with.
#pragma once

#include <sys/resource.h>

#include "base/clocks.h"

namespace pledger {

inline double seconds_of(clockid_t clock) {
  return std::chrono::duration<double>(read_clock(clock)).count();
}

class Stopwatch {
 public:
  double seconds() const { return seconds_of(CLOCK_MONOTONIC) - start_; }
  // Of the whole process.
  double cpu_seconds() const { return seconds_of(CLOCK_PROCESS_CPUTIME_ID) - cpu_start_; }

 private:
  double start_ = seconds_of(CLOCK_MONOTONIC);
  double cpu_start_ = seconds_of(CLOCK_PROCESS_CPUTIME_ID);
};

inline double peak_megabytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return 1024e-6 * static_cast<double>(usage.ru_maxrss);
}

}  // namespace pledger
