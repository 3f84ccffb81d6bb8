#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <string_view>

namespace pledger::testing {

// Runs the checks of the right behaviour for one of the README's known issues. The test passes
// only if one of them fails, so whoever fixes the bug must also take this call away.
inline void expect_known_bug(std::string_view id, const std::function<void()>& right_behaviour) {
  ::testing::TestPartResultArray results;
  {
    const ::testing::ScopedFakeTestPartResultReporter reporter(&results);
    right_behaviour();
  }
  bool has_failed = false;
  for (int index = 0; index < results.size(); ++index) {
    has_failed = has_failed || results.GetTestPartResult(index).failed();
  }
  EXPECT_TRUE(has_failed) << id << " no longer shows. Remove it from the README's known issues.";
}

}  // namespace pledger::testing
