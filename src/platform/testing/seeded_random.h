#pragma once

#include <sodium.h>

#include <random>

namespace pledger::testing {

// While it lives, all of crypto/random.h follows from a seed. For one thread, and one at a time.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) {
    static randombytes_implementation seeded{
        .implementation_name = [] { return "seeded"; },
        .random = [] { return static_cast<uint32_t>(generator()()); },
        .buf =
            [](void* out, size_t size) {
              for (size_t at = 0; at < size; ++at) static_cast<uint8_t*>(out)[at] = generator()();
            }};
    generator().seed(seed);
    randombytes_set_implementation(&seeded);
  }
  SeededRandom(const SeededRandom&) = delete;
  SeededRandom& operator=(const SeededRandom&) = delete;
  ~SeededRandom() { randombytes_set_implementation(&randombytes_sysrandom_implementation); }

 private:
  static std::mt19937_64& generator() {
    static std::mt19937_64 generator;
    return generator;
  }
};

}  // namespace pledger::testing
