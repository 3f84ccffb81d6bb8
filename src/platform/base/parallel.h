#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "base/cores.h"

namespace pledger {

// Runs `work(index)` for each index below `count`, and waits. The caller's thread is one of the
// `threads`; 0 means one for each core.
template <class Work>
void for_each_index(size_t count, size_t threads, const Work& work) {
  if (threads == 0) threads = usable_cores();
  std::atomic<size_t> next = 0;
  const auto drain = [&] {
    for (size_t index = next++; index < count; index = next++) work(index);
  };
  std::vector<std::jthread> others;
  for (size_t i = 1; i < std::min(threads, count); ++i) others.emplace_back(drain);
  drain();
}

}  // namespace pledger
