// All randomness comes from libsodium's generator, which the simulator replaces with a seeded one.
#pragma once

#include "base/bytes.h"

namespace pledger::crypto {

void fill_random(std::span<uint8_t> out);

// Uniform in [0, bound).
uint32_t random_below(uint32_t bound);

// For blobs and integers.
template <class T>
T random() {
  static_assert(std::has_unique_object_representations_v<T>);
  T value;
  fill_random({reinterpret_cast<uint8_t*>(&value), sizeof value});
  return value;
}

}  // namespace pledger::crypto
