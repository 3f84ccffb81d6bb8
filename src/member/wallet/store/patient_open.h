// A host's store opens files in the middle of its work, and a failure there ends all its writes.
#pragma once

#include <atomic>
#include <cerrno>
#include <chrono>
#include <thread>

namespace pledger::wallet {

// How often the process has waited in vain. A store that has failed since this last rose may be
// sound, and then works once it is opened again.
inline std::atomic<uint64_t> long_lacks_of_descriptors = 0;

// Runs `open`, and again for a few seconds while it meets a lack of descriptors.
void open_patiently(auto open) {
  constexpr std::chrono::milliseconds kBetweenTries{10};
  constexpr int kMostTries = 500;
  for (int tries = 0; tries < kMostTries; ++tries) {
    errno = 0;
    open();
    if (errno != EMFILE && errno != ENFILE) return;
    std::this_thread::sleep_for(kBetweenTries);
  }
  ++long_lacks_of_descriptors;
}

}  // namespace pledger::wallet
