#include "notes/hint_parts.h"

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include "base/check.h"
#include "notes/block_cipher.h"

namespace pledger::notes {
namespace {

static_assert(sizeof(PartsBlock) == kCipherBlockBytes && sizeof(TagKey) == kCipherBlockBytes &&
              sizeof(PartsTweak) == kCipherBlockBytes);

void mask_with(const TagKey& key, PartsBlock& block) {
  const auto mask = std::bit_cast<PartsBlock>(key.reveal());
  for (size_t i = 0; i < block.size(); ++i) block[i] ^= mask[i];
}

#ifdef __x86_64__
// NOLINTBEGIN(portability-simd-intrinsics,modernize-avoid-c-arrays)

bool has_vector_aes() {
  unsigned features = 0;
  unsigned unused = 0;
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") &&
         __get_cpuid_count(7, 0, &unused, &unused, &features, &unused) != 0 &&
         (features & bit_VAES) != 0;
}

constexpr size_t kRounds = 10;
constexpr size_t kVectorsInGroup = 4;
constexpr size_t kKeysInGroup = 2 * kVectorsInGroup;
static_assert(SiftedParts::kMostKeys % kKeysInGroup == 0);

// FIPS 197, section 5.2. Both halves of a vector have the same key.
[[gnu::target("avx2,aes,vaes")]] void expand_key(const PartsTweak& tweak, __m256i* round_keys) {
  auto key = std::bit_cast<__m128i>(tweak);
  *round_keys++ = _mm256_broadcastsi128_si256(key);
  for (const int constant : {0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1B, 0x36}) {
    const __m128i last_word_rotated = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0C0F0E0D));
    key ^= _mm_slli_si128(key, 4);
    key ^= _mm_slli_si128(key, 8);
    key ^= _mm_aesenclast_si128(last_word_rotated, _mm_set1_epi32(constant));
    *round_keys++ = _mm256_broadcastsi128_si256(key);
  }
}

// Each turn encrypts one group of keys and looks an earlier group up, so that the processor's
// cipher units and its loads work at the same time.
[[gnu::target("avx2,aes,vaes")]] void sift_with_vector_aes(std::span<const TagKey> keys,
                                                           const PartsTweak& tweak,
                                                           std::span<const uint8_t> filter,
                                                           SiftedParts& out) {
  constexpr size_t kLag = 3 * kKeysInGroup;
  __m256i round_keys[kRounds + 1];
  expand_key(tweak, round_keys);
  const __m256i low_bits = _mm256_set1_epi32(static_cast<int>(filter.size() - 1));
  const size_t whole = keys.size() / kKeysInGroup * kKeysInGroup;
  std::array<Blob<kCipherBlockBytes, TagKeyTag>, kKeysInGroup> last_group{};
  for (size_t key = whole; key < keys.size(); ++key) last_group[key - whole] = keys[key].reveal();
  alignas(__m256i) std::array<PartsBlock, kLag + kKeysInGroup> places;

  for (size_t first = 0; first < keys.size() + kLag; first += kKeysInGroup) {
    if (first < keys.size()) {
      const auto* in = first < whole ? reinterpret_cast<const __m256i_u*>(&keys[first])
                                     : reinterpret_cast<const __m256i_u*>(last_group.data());
      auto* blocks = reinterpret_cast<__m256i*>(&out.blocks[first]);
      auto* its_places = reinterpret_cast<__m256i*>(&places[first % places.size()]);
      __m256i states[kVectorsInGroup];
#pragma GCC unroll 16
      for (size_t i = 0; i < kVectorsInGroup; ++i)
        states[i] = _mm256_loadu_si256(in + i) ^ round_keys[0];
#pragma GCC unroll 16
      for (size_t round = 1; round < kRounds; ++round) {
#pragma GCC unroll 16
        for (__m256i& state : states) state = _mm256_aesenc_epi128(state, round_keys[round]);
      }
#pragma GCC unroll 16
      for (size_t i = 0; i < kVectorsInGroup; ++i) {
        const __m256i parts =
            _mm256_aesenclast_epi128(states[i], round_keys[kRounds]) ^ _mm256_loadu_si256(in + i);
        blocks[i] = parts;
        its_places[i] = parts & low_bits;
      }
    }
    if (first < kLag) continue;
    const PartsBlock* earlier = &places[(first - kLag) % places.size()];
#pragma GCC unroll 16
    for (size_t i = 0; i < kKeysInGroup; ++i) {
      const auto& [a, b, c, d] = earlier[i];
      out.marks[first - kLag + i] = filter[a] | filter[b] | filter[c] | filter[d];
    }
  }
  explicit_bzero(last_group.data(), sizeof last_group);
}

// NOLINTEND(portability-simd-intrinsics,modernize-avoid-c-arrays)
#endif

}  // namespace

PartsBlock parts_of(const TagKey& key, const PartsTweak& tweak) {
  PartsBlock block;
  encrypt_blocks(&tweak, &key, &block, 1);
  mask_with(key, block);
  return block;
}

void sift_parts(std::span<const TagKey> keys, const PartsTweak& tweak,
                std::span<const uint8_t> filter, SiftedParts& out) {
  PLEDGER_CHECK(!keys.empty() && keys.size() <= SiftedParts::kMostKeys);
  PLEDGER_CHECK(std::has_single_bit(filter.size()));
#ifdef __x86_64__
  static const bool kHasVectorAes = has_vector_aes();
  if (kHasVectorAes) return sift_with_vector_aes(keys, tweak, filter, out);
#endif
  sift_parts_portably(keys, tweak, filter, out);
}

void sift_parts_portably(std::span<const TagKey> keys, const PartsTweak& tweak,
                         std::span<const uint8_t> filter, SiftedParts& out) {
  encrypt_blocks(&tweak, keys.data(), out.blocks.data(), keys.size());
  const size_t low = filter.size() - 1;
  for (size_t key = 0; key < keys.size(); ++key) {
    mask_with(keys[key], out.blocks[key]);
    const auto& [a, b, c, d] = out.blocks[key];
    out.marks[key] = filter[a & low] | filter[b & low] | filter[c & low] | filter[d & low];
  }
}

}  // namespace pledger::notes
