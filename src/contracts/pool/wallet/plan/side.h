// The wallet keeps each note on one side, so that one number orders the pieces of a side.
#pragma once

#include <algorithm>

#include "contracts/pool/rules/request.h"

namespace pledger::wallet::plan {

using notes::Amount;
using pool::Balances;
using pool::Operation;

// `paired` is debt with as much cash: what a draw makes, and a repayment burns.
enum class Side : uint8_t { room, paired, debt, cash };
inline constexpr std::array kSides{Side::room, Side::paired, Side::debt, Side::cash};

template <class T>
struct BySide {
  std::array<T, kSides.size()> items{};

  T& operator[](Side side) { return items[static_cast<size_t>(side)]; }
  const T& operator[](Side side) const { return items[static_cast<size_t>(side)]; }
};

// For ratios and estimates only.
inline double real(Amount amount) { return static_cast<double>(amount.cents); }
inline Amount whole(double cents) {
  return {static_cast<int64_t>(std::min(cents, real(notes::kMaxAmount)))};
}

Balances balances_on(Side side, Amount value);
// At most three sides get a value: debt and cash pair up as far as they can.
BySide<Amount> split_by_side(const Balances& balances);
// None for nothing, and for a mixture.
std::optional<Side> side_of(const Balances& balances);
// The most that `balances` could put on a side.
Amount most_on(Side side, const Balances& balances);

// The side that an operation spends by choice.
Side source_of(Operation operation);
// Whether it could spend this one.
bool may_spend(Operation operation, Side side);
// What must be at hand for an operation.
Balances needs_of(Operation operation, Amount amount);
bool covers(const Balances& have, const Balances& need);
// Whether a piece of this side brings `have` nearer to `need`.
bool helps(Side side, const Balances& have, const Balances& need);

}  // namespace pledger::wallet::plan
