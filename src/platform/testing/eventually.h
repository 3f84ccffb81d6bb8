#pragma once

#include <chrono>
#include <thread>

namespace pledger::testing {

// For tests on real threads and sockets. The limit only ends a test that has already failed.
template <class Condition>
bool eventually(Condition holds, std::chrono::seconds limit = std::chrono::seconds(60)) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace pledger::testing
