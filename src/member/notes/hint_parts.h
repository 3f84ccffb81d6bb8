// Works out hints' parts for many keys at once. A bank does so for every member and anchor in each
// seal, so this is nearly all that a dormant member costs it: see journal/dormant-members.md.
#pragma once

#include "ledger/hint.h"
#include "notes/tag.h"

namespace pledger::notes {

// One block of the cipher gives the parts for four counters, each with spare high bits.
using PartsBlock = std::array<ledger::Hint::Part, 4>;

// The public values key the cipher, and the secret is both its input and the mask of its output.
// That is the one-way function of Matyas, Meyer and Oseas, so one key schedule serves all secrets.
struct PartsTweak {
  ledger::SealNumber anchor = 0;
  uint64_t block = 0;
};

PartsBlock parts_of(const TagKey& key, const PartsTweak& tweak);

struct SiftedParts {
  // So many keys stay in the first-level cache, with their parts and a filter.
  static constexpr size_t kMostKeys = 384;

  alignas(64) std::array<PartsBlock, kMostKeys> blocks;
  // For each key, all the bits that the filter has at the low bits of any of its parts.
  alignas(64) std::array<uint8_t, kMostKeys> marks{};
};

// The filter's size is a power of two. What `out` has beyond the keys means nothing.
void sift_parts(std::span<const TagKey> keys, const PartsTweak& tweak,
                std::span<const uint8_t> filter, SiftedParts& out);
// What that falls back on, where the processor has no vector AES.
void sift_parts_portably(std::span<const TagKey> keys, const PartsTweak& tweak,
                         std::span<const uint8_t> filter, SiftedParts& out);

}  // namespace pledger::notes
