#pragma once

#include <chrono>
#include <map>

#include "bench/measures.h"

namespace pledger::bench {

// The CPU time that some processes on this machine have used since it was made, and their memory.
class CpuMeter {
 public:
  explicit CpuMeter(const std::vector<int>& ids);

  // One that has ended counts up to the last reading, so read before killing it.
  CpuUse read();

 private:
  struct Readings {
    std::chrono::nanoseconds first{};
    std::chrono::nanoseconds last{};
  };

  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  std::map<int, Readings> processes_;
};

}  // namespace pledger::bench
