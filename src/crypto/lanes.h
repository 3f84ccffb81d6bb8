// SHA-256's compression on sixteen messages at once. One message cannot keep a core busy, since
// each round waits for the one before. See journal/wallet-cpu.md.
#pragma once

#include "base/bytes.h"

namespace pledger::crypto::lanes {

inline constexpr size_t kCount = 16;
inline constexpr size_t kBlockBytes = 64;

using State = std::array<uint32_t, 8>;
using States = std::array<State, kCount>;

// Block `b` of lane `l` is at `first + l * lane_stride + b * block_stride`. All lanes must be
// readable, but only the states of the first `used` mean anything afterwards.
struct Blocks {
  const uint8_t* first = nullptr;
  size_t lane_stride = 0;
  size_t block_stride = 0;
  size_t in_each = 0;
  size_t used = kCount;

  const uint8_t* at(size_t lane, size_t block) const {
    return first + lane * lane_stride + block * block_stride;
  }
};

using Compress = void (*)(States&, const Blocks&);

// The ways that this processor has, fastest first. All give the same states.
const std::vector<Compress>& ways();
inline void compress(States& states, const Blocks& blocks) { ways().front()(states, blocks); }

States initial_states();
// Writes the 32 bytes of the hash, once the padding has been compressed.
void write_digest(const State& state, uint8_t* out);

}  // namespace pledger::crypto::lanes
