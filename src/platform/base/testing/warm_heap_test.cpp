#include "base/large_array.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/allocator.h"

namespace pledger {
namespace {

long page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(LargeArray, InAWarmHeapIsZeroedAndTakesNoFreshPage) {
  keep_memory_warm(64 << 20);
  ASSERT_TRUE(is_heap_warm());
  const auto use_one = [] {
    const LargeArray<uint64_t> array(1 << 19, Placement::warm);
    EXPECT_EQ(std::ranges::max(array.items()), 0);
    std::ranges::fill(array.items(), 1);
  };
  use_one();

  constexpr int kArrays = 20;
  const long before = page_faults();
  for (int made = 0; made < kArrays; ++made) use_one();
  EXPECT_LT(page_faults() - before, kArrays);
}

}  // namespace
}  // namespace pledger
