#include "notes/wide_tags.h"

#ifdef __x86_64__

#include <cpuid.h>
#include <immintrin.h>

#include <algorithm>

#define PLEDGER_WIDE [[gnu::target("aes,vaes,avx512f")]]

namespace pledger::notes {
namespace {

constexpr size_t kRounds = 10;
constexpr size_t kLanes = 4;          // Blocks in a register.
constexpr size_t kRegisters = 8;      // For each pass of the loop.
constexpr size_t kChunk = 768;        // Salts and tags then stay in the first-level cache.
constexpr __mmask8 kTagWords = 0x55;  // The first half of each block.

// Each tag is padded to a block, so that it lies under its salt's encryption.
struct alignas(64) Group {
  std::array<ledger::Salt, kLanes * kRegisters> salts;
  std::array<std::array<ledger::Tag, 2>, kLanes * kRegisters> tags;
};
constexpr size_t kGroupRows = kLanes * kRegisters;

// The key schedule of FIPS 197, a round at a time. The last-round instruction serves as its S-box.
PLEDGER_WIDE inline __m128i next_round_key(__m128i key, int round_constant) {
  const __m128i rotated = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f0e0d));
  const __m128i substituted = _mm_aesenclast_si128(rotated, _mm_set1_epi32(round_constant));
  key ^= _mm_slli_si128(key, 4);
  key ^= _mm_slli_si128(key, 8);
  return key ^ substituted;
}

// Calls `on_hit` with the place of each row whose tag is under this key, padding included.
template <class OnHit>
PLEDGER_WIDE void search(const TagKey& key, std::span<const Group> groups, OnHit on_hit) {
  constexpr std::array<int, kRounds> kRoundConstants{1, 2, 4, 8, 16, 32, 64, 128, 0x1b, 0x36};
  constexpr __mmask16 kEveryWord = 0xffff;
  __m512i schedule[kRounds + 1];
  __m128i round_key = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&key.reveal()));
#pragma GCC unroll 11
  for (size_t round = 0; round <= kRounds; ++round) {
    schedule[round] = _mm512_maskz_broadcast_i32x4(kEveryWord, round_key);
    if (round < kRounds) round_key = next_round_key(round_key, kRoundConstants[round]);
  }
  for (size_t group = 0; group < groups.size(); ++group) {
    const auto& [salts, tags] = groups[group];
#pragma GCC unroll 8
    for (size_t row = 0; row < kGroupRows; row += kLanes) {
      __m512i blocks = _mm512_load_si512(&salts[row]) ^ schedule[0];
#pragma GCC unroll 9
      for (size_t round = 1; round < kRounds; ++round) {
        blocks = _mm512_aesenc_epi128(blocks, schedule[round]);
      }
      blocks = _mm512_aesenclast_epi128(blocks, schedule[kRounds]);
      unsigned equal =
          _mm512_mask_cmpeq_epi64_mask(kTagWords, blocks, _mm512_load_si512(&tags[row]));
      for (; equal != 0; equal &= equal - 1) [[unlikely]] {
        on_hit(group * kGroupRows + row + __builtin_ctz(equal) / 2);
      }
    }
  }
}

bool has_wide_aes() {
  unsigned unused = 0;
  unsigned features = 0;
  return __builtin_cpu_supports("avx512f") &&
         __get_cpuid_count(7, 0, &unused, &unused, &features, &unused) &&
         (features & bit_VAES) != 0;
}

}  // namespace

std::optional<std::vector<TagHit>> find_tags_wide(std::span<const TagKey> keys,
                                                  std::span<const ledger::Salt> salts,
                                                  std::span<const ledger::Tag> tags) {
  static const bool is_supported = has_wide_aes();
  if (!is_supported) return std::nullopt;
  std::vector<TagHit> hits;
  std::vector<Group> groups;
  for (size_t start = 0; start < salts.size(); start += kChunk) {
    const size_t rows = std::min(kChunk, salts.size() - start);
    groups.resize((rows + kGroupRows - 1) / kGroupRows);
    for (size_t row = 0; row < rows; ++row) {
      groups[row / kGroupRows].salts[row % kGroupRows] = salts[start + row];
      groups[row / kGroupRows].tags[row % kGroupRows][0] = tags[start + row];
    }
    for (size_t key = 0; key < keys.size(); ++key) {
      search(keys[key], groups, [&](size_t row) {
        if (row < rows) hits.push_back({key, start + row});
      });
    }
  }
  return hits;
}

}  // namespace pledger::notes

#else

std::optional<std::vector<pledger::notes::TagHit>> pledger::notes::find_tags_wide(
    std::span<const TagKey>, std::span<const ledger::Salt>, std::span<const ledger::Tag>) {
  return std::nullopt;
}

#endif
