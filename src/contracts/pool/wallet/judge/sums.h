// Room, debt and cash as a vector, for adding up many requests or notes.
#pragma once

#include <absl/numeric/int128.h>

#include <algorithm>

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

// Wider than Balances, since the amounts of all waiting requests together can exceed 63 bits.
struct Sums {
  using Cents = absl::int128;
  static constexpr size_t kParts = 3;
  std::array<Cents, kParts> parts{};

  static Sums of(const Balances& balances) {
    return {{balances.room.cents, balances.drawn.cents, balances.cash.cents}};
  }
  // Each part must fit in an Amount.
  Balances balances() const {
    return {{int64_t(parts[0])}, {int64_t(parts[1])}, {int64_t(parts[2])}};
  }

  Cents operator[](size_t part) const { return parts[part]; }
  bool operator==(const Sums&) const = default;
  Sums operator+(const Sums& other) const { return with(other, std::plus{}); }
  Sums operator-(const Sums& other) const { return with(other, std::minus{}); }
  Sums& operator+=(const Sums& other) { return *this = *this + other; }
  Sums& operator-=(const Sums& other) { return *this = *this - other; }

  Sums max(const Sums& other) const { return with(other, std::ranges::max); }
  Sums min(const Sums& other) const { return with(other, std::ranges::min); }
  // Of a change: what it adds, and what it takes away. Neither has a part below zero.
  Sums gains() const { return max({}); }
  Sums losses() const { return gains() - *this; }

  // No request takes from both of these sides.
  Sums room() const { return {{parts[0], 0, 0}}; }
  Sums money() const { return {{0, parts[1], parts[2]}}; }

  bool is_short() const { return parts[0] < 0 || parts[1] < 0 || parts[2] < 0; }

 private:
  Sums with(const Sums& other, auto combine) const {
    return {
        {combine(parts[0], other[0]), combine(parts[1], other[1]), combine(parts[2], other[2])}};
  }
};

}  // namespace pledger::pool
