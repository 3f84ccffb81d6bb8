#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>
#include <optional>
#include <string_view>

namespace pledger::testing {

// Marks the rest of a scope as expected to fail, for one of the README's known issues. The checks
// there assert the right behaviour. The test fails if they all hold, so whoever fixes the bug must
// take the mark away. It is therefore only for tests that run alike every time.
class KnownBug {
 public:
  explicit KnownBug(std::string_view id) : id_(id) { reporter_.emplace(&results_); }
  KnownBug(const KnownBug&) = delete;
  KnownBug& operator=(const KnownBug&) = delete;

  ~KnownBug() {
    reporter_.reset();
    for (int index = 0; index < results_.size(); ++index) {
      if (const auto& result = results_.GetTestPartResult(index); result.failed()) {
        std::cout << id_ << " shows, as expected: " << result.summary() << '\n';
        return;
      }
    }
    ADD_FAILURE() << id_ << " no longer shows. Remove its mark, and its known issue in the README.";
  }

 private:
  std::string_view id_;
  ::testing::TestPartResultArray results_;
  std::optional<::testing::ScopedFakeTestPartResultReporter> reporter_;
};

}  // namespace pledger::testing
