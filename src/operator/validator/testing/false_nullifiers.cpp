#include "validator/testing/false_nullifiers.h"

#include <cmath>
#include <numeric>

#include "store/nullifier_store.h"
#include "store/nullifier_transfer.h"

namespace pledger::validator::testing {
namespace {

constexpr size_t kStandIns = 64;
constexpr size_t kStandInMarkBytes = 8;  // Of zeros, at the front of a made-up nullifier.

struct Exported {
  store::HashKey key;
  Bytes packed;

  std::vector<store::PackedEntry> entries() const {
    std::vector<store::PackedEntry> all;
    unpack_into(all, key, packed);
    return all;
  }
};

Exported whole_set(store::MemoryFileSystem& disk, ledger::Position end) {
  const auto set = store::NullifierStore::open(disk).value();
  return decode<Exported>(set->export_portion(0, 1, end).value()).value();
}

ledger::SpentEntry stand_in(size_t number) {
  ledger::SpentEntry entry;
  entry.nullifier.bytes[kStandInMarkBytes] = number + 1;
  return entry;
}

// So many more of each stand-in, and what those add to the sum.
struct Mix {
  std::array<int64_t, kStandIns> counts{};
  decltype(ledger::SpentHash::sum) sum{};

  static Mix of(size_t number) {
    ledger::SpentHash hash;
    hash.add(shortened(stand_in(number).nullifier), stand_in(number).spend);
    Mix mix{.sum = hash.sum};
    mix.counts[number] = 1;
    return mix;
  }

  void add(const Mix& other, int64_t times) {
    for (size_t at = 0; at < counts.size(); ++at) counts[at] += times * other.counts[at];
    for (size_t at = 0; at < sum.size(); ++at)
      sum[at] += static_cast<uint64_t>(times) * other.sum[at];
  }
  bool has_bit(size_t bit) const { return (sum[bit / 64] >> bit % 64 & 1) != 0; }
};

// Mixes that change neither the count nor the bits of the sum that are right so far. They are kept
// short by Lenstra, Lenstra and Lovász's reduction.
class NeutralMixes {
 public:
  NeutralMixes() {
    for (size_t number = 1; number < kStandIns; ++number)
      basis_.emplace_back(Mix::of(number)).add(Mix::of(number - 1), -1);
  }

  // Clears that bit of `rest`, whose lower bits must be clear.
  void clear_bit(Mix& rest, size_t bit) {
    const auto pivot = std::ranges::find_if(basis_, [&](auto& mix) { return mix.has_bit(bit); });
    PLEDGER_CHECK(pivot != basis_.end());
    if (rest.has_bit(bit)) rest.add(*pivot, 1);
    for (Mix& later : std::span(pivot + 1, basis_.end())) {
      if (later.has_bit(bit)) later.add(*pivot, -1);
    }
    pivot->add(*pivot, 1);
    if (bit % 32 != 31) return;
    reduce();
    shorten(rest, basis_.size());
  }

 private:
  using Direction = std::array<double, kStandIns>;

  static double dot(const Direction& one, const Direction& other) {
    return std::inner_product(one.begin(), one.end(), other.begin(), 0.0);
  }

  // By the first `count` mixes. It gives the part of `mix` that is at right angles to them.
  Direction shorten(Mix& mix, size_t count) const {
    Direction rest;
    std::ranges::copy(mix.counts, rest.begin());
    while (count-- > 0) {
      const double share = dot(rest, upright_[count]) / squares_[count];
      const int64_t times = std::llround(share);
      if (times != 0) mix.add(basis_[count], -times);
      for (size_t at = 0; at < kStandIns; ++at) {
        rest[at] -= static_cast<double>(times * basis_[count].counts[at]) +
                    (share - static_cast<double>(times)) * upright_[count][at];
      }
    }
    return rest;
  }

  void reduce() {
    for (size_t at = 0; at < basis_.size();) {
      upright_[at] = shorten(basis_[at], at);
      squares_[at] = dot(upright_[at], upright_[at]);
      if (at > 0 && squares_[at] < 0.7 * squares_[at - 1]) {
        std::swap(basis_[at], basis_[at - 1]);
        --at;
      } else {
        ++at;
      }
    }
  }

  std::vector<Mix> basis_;
  std::array<Direction, kStandIns> upright_{};
  Direction squares_{};  // Of their lengths.
};

}  // namespace

std::optional<FalseNullifiers> FalseNullifiers::forge(store::MemoryFileSystem disk,
                                                      ledger::Position end) {
  const Exported truth = whole_set(disk, end);
  ledger::SpentHash wanted;
  for (const store::PackedEntry& entry : truth.entries())
    wanted.add(entry.nullifier(), entry.spend());
  if (wanted.count < 16 * kStandIns) return std::nullopt;

  Mix forged;
  for (size_t number = 0; number < kStandIns; ++number)
    forged.add(Mix::of(number), static_cast<int64_t>((wanted.count + number) / kStandIns));
  forged.add({.sum = wanted.sum}, -1);
  NeutralMixes neutral;
  for (size_t bit = 0; bit < 64 * wanted.sum.size(); ++bit) neutral.clear_bit(forged, bit);
  if (std::ranges::min(forged.counts) < 0) return std::nullopt;

  FalseNullifiers made;
  made.key_ = truth.key;
  for (size_t number = 0; number < kStandIns; ++number) {
    for (int64_t left = forged.counts[number]; left > 0; --left)
      store::append_packed(made.packed_, stand_in(number));
  }
  return made;
}

bool FalseNullifiers::are_on(store::MemoryFileSystem disk) {
  const Exported saved = whole_set(disk, UINT64_MAX);
  return std::ranges::any_of(saved.entries(), [](const store::PackedEntry& entry) {
    const size_t number = entry.nullifier().bytes[kStandInMarkBytes];
    return number > 0 && entry.nullifier() == shortened(stand_in(number - 1).nullifier);
  });
}

Bytes FalseNullifiers::portion(const SpentWanted& wanted) const {
  const store::HashRange range = store::range_of_portion(wanted.portion, wanted.portions).value();
  std::vector<store::PackedEntry> entries;
  unpack_into(entries, key_, packed_);
  Exported portion{key_};
  for (const store::PackedEntry& entry : entries) {
    if (range.holds(entry.hash))
      std::ranges::copy(entry.bytes(), std::back_inserter(portion.packed));
  }
  return encode(portion);
}

}  // namespace pledger::validator::testing
