#pragma once

#include <sodium.h>

#include <random>
#include <utility>

namespace pledger::testing {

// While it lives, all that its thread draws through crypto/random.h follows from a seed. Other
// threads draw from the system. The newest of a thread's objects is in force.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : generator_(seed), outer_(std::exchange(newest_, this)) {
    static randombytes_implementation seeded{
        .implementation_name = [] { return "seeded"; }, .random = next_word, .buf = next_bytes};
    [[maybe_unused]] static const int installed = randombytes_set_implementation(&seeded);
  }
  SeededRandom(const SeededRandom&) = delete;
  SeededRandom& operator=(const SeededRandom&) = delete;
  ~SeededRandom() {
    SeededRandom** link = &newest_;
    while (*link != this) link = &(*link)->outer_;
    *link = outer_;
  }

 private:
  static uint32_t next_word() {
    return newest_ != nullptr ? newest_->generator_()
                              : randombytes_sysrandom_implementation.random();
  }

  static void next_bytes(void* out, size_t size) {
    if (newest_ == nullptr) return randombytes_sysrandom_implementation.buf(out, size);
    for (size_t at = 0; at < size; ++at) static_cast<uint8_t*>(out)[at] = newest_->generator_();
  }

  static inline thread_local SeededRandom* newest_ = nullptr;
  std::mt19937_64 generator_;
  SeededRandom* outer_;
};

}  // namespace pledger::testing
