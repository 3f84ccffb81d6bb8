// OpenSSL's newer interface cannot go on from a given state.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "crypto/lanes.h"

#include <endian.h>
#include <openssl/sha.h>

#include <algorithm>

#ifdef __x86_64__
#include <cpuid.h>
// GCC 12 warns of its own placeholders for unused operands.
#pragma GCC diagnostic ignored "-Wuninitialized"
#include <immintrin.h>
#endif

namespace pledger::crypto::lanes {
namespace {

void compress_in_turn(States& states, const Blocks& blocks) {
  for (size_t lane = 0; lane < blocks.used; ++lane) {
    SHA256_CTX context{};
    std::ranges::copy(states[lane], context.h);
    for (size_t block = 0; block < blocks.in_each; ++block) {
      SHA256_Transform(&context, blocks.at(lane, block));
    }
    std::ranges::copy(context.h, states[lane].begin());
  }
}

#ifdef __x86_64__

// FIPS 180-4, section 4.2.2. The rounds below follow its section 6.2.2.
constexpr std::array<uint32_t, 64> kRoundConstants{
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

#define PLEDGER_SHA gnu::target("sha,sse4.1")
#define PLEDGER_AVX512 gnu::target("avx512f,avx512bw")

__m128i load(const void* from) { return _mm_loadu_si128(static_cast<const __m128i*>(from)); }
void store(void* to, __m128i words) { _mm_storeu_si128(static_cast<__m128i*>(to), words); }
__m128i to_big_endian() { return _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203); }

// One lane, in the order of words that the SHA instructions want.
struct ShaLane {
  __m128i abef;
  __m128i cdgh;
  __m128i schedule[4];

  [[PLEDGER_SHA]] explicit ShaLane(const State& state) {
    const __m128i cdab = _mm_shuffle_epi32(load(&state[0]), 0xb1);
    const __m128i efgh = _mm_shuffle_epi32(load(&state[4]), 0x1b);
    abef = _mm_alignr_epi8(cdab, efgh, 8);
    cdgh = _mm_blend_epi16(efgh, cdab, 0xf0);
  }

  [[PLEDGER_SHA]] void save(State& state) const {
    const __m128i feba = _mm_shuffle_epi32(abef, 0x1b);
    const __m128i dchg = _mm_shuffle_epi32(cdgh, 0xb1);
    store(&state[0], _mm_blend_epi16(feba, dchg, 0xf0));
    store(&state[4], _mm_alignr_epi8(dchg, feba, 8));
  }

  [[PLEDGER_SHA, gnu::always_inline]] void four_rounds(size_t step, const uint8_t* block) {
    __m128i& words = schedule[step % 4];
    if (step < 4) {
      words = _mm_shuffle_epi8(load(block + 16 * step), to_big_endian());
    } else {
      const __m128i last = schedule[(step + 3) % 4];
      words = _mm_sha256msg1_epu32(words, schedule[(step + 1) % 4]);
      words = _mm_add_epi32(words, _mm_alignr_epi8(last, schedule[(step + 2) % 4], 4));
      words = _mm_sha256msg2_epu32(words, last);
    }
    const __m128i sums = _mm_add_epi32(words, load(&kRoundConstants[4 * step]));
    cdgh = _mm_sha256rnds2_epu32(cdgh, abef, sums);
    abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32(sums, 0x0e));
  }
};

// Two lanes take turns, which fills the processor's unit for SHA.
[[PLEDGER_SHA]] void compress_in_pairs(States& states, const Blocks& blocks) {
  for (size_t lane = 0; lane < blocks.used; lane += 2) {
    ShaLane even(states[lane]);
    ShaLane odd(states[lane + 1]);
    for (size_t block = 0; block < blocks.in_each; ++block) {
      const __m128i before[] = {even.abef, even.cdgh, odd.abef, odd.cdgh};
#pragma GCC unroll 16
      for (size_t step = 0; step < 16; ++step) {
        even.four_rounds(step, blocks.at(lane, block));
        odd.four_rounds(step, blocks.at(lane + 1, block));
      }
      even.abef = _mm_add_epi32(even.abef, before[0]);
      even.cdgh = _mm_add_epi32(even.cdgh, before[1]);
      odd.abef = _mm_add_epi32(odd.abef, before[2]);
      odd.cdgh = _mm_add_epi32(odd.cdgh, before[3]);
    }
    even.save(states[lane]);
    odd.save(states[lane + 1]);
  }
}

using Words [[gnu::vector_size(4 * kCount)]] = uint32_t;  // One of each lane.

// Four perfect shuffles of a square of sixteen turn its rows into its columns.
[[PLEDGER_AVX512, gnu::always_inline]] inline void transpose(Words (&rows)[kCount]) {
#pragma GCC unroll 4
  for (int pass = 0; pass < 4; ++pass) {
    Words mixed[kCount];
#pragma GCC unroll 8
    for (size_t i = 0; i < kCount / 2; ++i) {
      const Words& upper = rows[i];
      const Words& lower = rows[i + kCount / 2];
      mixed[2 * i] = __builtin_shufflevector(upper, lower, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21,
                                             6, 22, 7, 23);
      mixed[2 * i + 1] = __builtin_shufflevector(upper, lower, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28,
                                                 13, 29, 14, 30, 15, 31);
    }
#pragma GCC unroll 16
    for (size_t i = 0; i < kCount; ++i) rows[i] = mixed[i];
  }
}

[[PLEDGER_AVX512, gnu::always_inline]] inline Words rotated(Words words, int bits) {
  return words >> bits | words << (32 - bits);
}

// Any function of three bits, by its table of truth.
enum Logic { kParity = 0x96, kChoice = 0xca, kMajority = 0xe8 };
template <Logic Table>
[[PLEDGER_AVX512, gnu::always_inline]] inline Words bitwise(Words x, Words y, Words z) {
  return Words(_mm512_ternarylogic_epi32(__m512i(x), __m512i(y), __m512i(z), Table));
}

[[PLEDGER_AVX512, gnu::always_inline]] inline void all_rounds(Words* state, Words* schedule) {
  Words a = state[0], b = state[1], c = state[2], d = state[3];
  Words e = state[4], f = state[5], g = state[6], h = state[7];
#pragma GCC unroll 64
  for (size_t round = 0; round < 64; ++round) {
    Words& word = schedule[round % 16];
    if (round >= 16) {
      const Words early = schedule[(round - 15) % 16];
      const Words late = schedule[(round - 2) % 16];
      word += bitwise<kParity>(rotated(early, 7), rotated(early, 18), early >> 3) +
              schedule[(round - 7) % 16] +
              bitwise<kParity>(rotated(late, 17), rotated(late, 19), late >> 10);
    }
    const Words t1 = h + word + kRoundConstants[round] + bitwise<kChoice>(e, f, g) +
                     bitwise<kParity>(rotated(e, 6), rotated(e, 11), rotated(e, 25));
    const Words t2 = bitwise<kMajority>(a, b, c) +
                     bitwise<kParity>(rotated(a, 2), rotated(a, 13), rotated(a, 22));
    h = g, g = f, f = e, e = d + t1, d = c, c = b, b = a, a = t1 + t2;
  }
  state[0] += a, state[1] += b, state[2] += c, state[3] += d;
  state[4] += e, state[5] += f, state[6] += g, state[7] += h;
}

[[PLEDGER_AVX512]] void compress_together(States& states, const Blocks& blocks) {
  constexpr __mmask16 kOneState = 0xff;
  Words state[kCount];
  for (size_t lane = 0; lane < kCount; ++lane) {
    state[lane] = Words(_mm512_maskz_loadu_epi32(kOneState, &states[lane]));
  }
  transpose(state);
  const __m512i order = _mm512_broadcast_i32x4(to_big_endian());
  for (size_t block = 0; block < blocks.in_each; ++block) {
    Words schedule[kCount];
#pragma GCC unroll 16
    for (size_t lane = 0; lane < kCount; ++lane) {
      schedule[lane] =
          Words(_mm512_shuffle_epi8(_mm512_loadu_si512(blocks.at(lane, block)), order));
    }
    transpose(schedule);
    all_rounds(state, schedule);
  }
  transpose(state);
  for (size_t lane = 0; lane < kCount; ++lane)
    std::memcpy(&states[lane], &state[lane], sizeof(State));
}

bool has_sha_instructions() {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ebx & bit_SHA) != 0;
}

#endif

}  // namespace

const std::vector<Compress>& ways() {
  // Never destroyed, since other threads may still hash while the program ends.
  static const auto* const kWays = new std::vector([] {
    std::vector<Compress> found;
#ifdef __x86_64__
    __builtin_cpu_init();
    if (__builtin_cpu_supports("avx512bw")) found.push_back(compress_together);
    if (has_sha_instructions()) found.push_back(compress_in_pairs);
#endif
    found.push_back(compress_in_turn);
    return found;
  }());
  return *kWays;
}

States initial_states() {
  States states;
  states.fill({0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab,
               0x5be0cd19});
  return states;
}

void write_digest(const State& state, uint8_t* out) {
#pragma GCC unroll 8
  for (size_t i = 0; i < std::tuple_size_v<State>; ++i) {
    const uint32_t word = htobe32(state[i]);
    std::memcpy(out + i * sizeof word, &word, sizeof word);
  }
}

}  // namespace pledger::crypto::lanes
