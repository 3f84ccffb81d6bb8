#include "crypto/random.h"

#include "crypto/sodium.h"

namespace pledger::crypto {

void fill_random(std::span<uint8_t> out) {
  if (!out.empty()) randombytes_buf(out.data(), out.size());
}

uint32_t random_below(uint32_t bound) { return randombytes_uniform(bound); }

}  // namespace pledger::crypto
