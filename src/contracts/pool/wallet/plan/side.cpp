#include "contracts/pool/wallet/plan/side.h"

#include <algorithm>

namespace pledger::wallet::plan {

Balances balances_on(Side side, Amount value) {
  const auto when = [&](bool holds) { return holds ? value : Amount{}; };
  return {.room = when(side == Side::room),
          .drawn = when(side == Side::paired || side == Side::debt),
          .cash = when(side == Side::paired || side == Side::cash)};
}

BySide<Amount> split_by_side(const Balances& balances) {
  const Amount paired = std::min(balances.drawn, balances.cash);
  return {{balances.room, paired, balances.drawn - paired, balances.cash - paired}};
}

std::optional<Side> side_of(const Balances& balances) {
  const BySide<Amount> values = split_by_side(balances);
  for (const Side side : kSides) {
    if (values[side] > Amount{} && balances == balances_on(side, values[side])) return side;
  }
  return std::nullopt;
}

Amount most_on(Side side, const Balances& balances) {
  const BySide<Amount> most{
      {balances.room, std::min(balances.drawn, balances.cash), balances.drawn, balances.cash}};
  return most[side];
}

Side source_of(Operation operation) {
  if (operation == Operation::repay) return Side::paired;
  return operation == Operation::pay ? Side::cash : Side::room;
}

bool may_spend(Operation operation, Side side) {
  return helps(side, {}, needs_of(operation, Amount{1}));
}

Balances needs_of(Operation operation, Amount amount) {
  return balances_on(source_of(operation), amount);
}

bool covers(const Balances& have, const Balances& need) {
  return have.room >= need.room && have.drawn >= need.drawn && have.cash >= need.cash;
}

bool helps(Side side, const Balances& have, const Balances& need) {
  const Balances unit = balances_on(side, Amount{1});
  const auto lacks = [&](Amount Balances::* part) {
    return unit.*part > Amount{} && have.*part < need.*part;
  };
  return lacks(&Balances::room) || lacks(&Balances::drawn) || lacks(&Balances::cash);
}

}  // namespace pledger::wallet::plan
