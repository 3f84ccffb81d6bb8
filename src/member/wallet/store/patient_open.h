// A host's store opens files in the middle of its work, and a failure there ends all its writes.
#pragma once

#include <cerrno>
#include <chrono>
#include <thread>

namespace pledger::wallet {

// Runs `open`, and again for a few seconds while it meets a lack of descriptors.
void open_patiently(auto open) {
  constexpr std::chrono::milliseconds kBetweenTries{10};
  constexpr int kMostTries = 500;
  for (int tries = 1;; ++tries) {
    errno = 0;
    open();
    if ((errno != EMFILE && errno != ENFILE) || tries == kMostTries) return;
    std::this_thread::sleep_for(kBetweenTries);
  }
}

}  // namespace pledger::wallet
