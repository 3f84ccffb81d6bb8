#include "sim/clerks.h"

#include <absl/strings/ascii.h>

namespace pledger::sim {
namespace {

using pool::Operation;
using wallet::Order;

constexpr size_t kLeastOrders = 100;
constexpr Duration kLongestMeanGap = 200ms;

class Clerks {
 public:
  explicit Clerks(World& world) : world_(world), dice_(world.dice) {}

  void enter(Office& office, size_t count) {
    std::vector<Order> orders;
    std::vector<Order>& earlier = earlier_[office.member()];
    while (orders.size() < count) {
      const bool repeats = !earlier.empty() && dice_.one_in(5);
      const Order& order = orders.emplace_back(repeats ? again(earlier) : fresh(office));
      world_.trace("{} enters {} {} of {}{}", office.name(),
                   to_string(pool::from_wallet(order.operation)), order.ref, order.amount.cents,
                   order.try_again ? " again" : "");
      world_.leaks.plant(order.amount);
      earlier.push_back(order);
    }
    world_.report[Count::requests] += count;
    office.enter(orders);
    if (dice_.one_in(8)) office.look_at_history();
  }

 private:
  notes::Amount any_amount() {
    return {static_cast<int64_t>(kUnit + dice_.below(dice_.any_of({2, 8, 40}) * kUnit))};
  }

  Order fresh(const Office& office) {
    const MemberId self = office.member();
    const bool is_bank = self < kBanks;
    using enum Operation;
    const Operation operation = dice_.any_of({draw, draw, repay, pay, is_bank ? grant : release});
    Order order{.operation = to_wallet(operation),
                .ref = fmt::format("{}{}", kRefMark, ++refs_),
                .amount = any_amount(),
                .clerk = "clerk"};
    if (pool::has_counterparty(operation)) {
      order.to = is_bank ? (self + 1 + dice_.below(kMembers - 1)) % kMembers : dice_.below(kBanks);
    }
    if (const auto balances = office.balances(); balances && dice_.one_in(10)) {
      const notes::Amount all = operation == repay ? balances->drawn
                                : operation == pay ? balances->cash
                                                   : balances->room;
      order.amount.cents = std::max<int64_t>(all.cents + dice_.below(2), 1);
    }
    return order;
  }

  // Half are of the newest few, which are likely still to be in flight.
  Order again(const std::vector<Order>& earlier) {
    const size_t span = dice_.one_in(2) ? std::min<size_t>(earlier.size(), 3) : earlier.size();
    Order order = earlier[earlier.size() - 1 - dice_.below(span)];
    if (dice_.one_in(3)) order.ref = absl::AsciiStrToLower(order.ref) + " ";
    if (dice_.one_in(3)) order.amount = any_amount();
    order.try_again = dice_.one_in(3);
    return order;
  }

  World& world_;
  Dice& dice_;
  size_t refs_ = 0;
  std::array<std::vector<Order>, kMembers> earlier_;
};

}  // namespace

void schedule_orders(World& world, std::deque<Office>& offices, Duration span) {
  Dice& dice = world.dice;
  const auto clerks = std::make_shared<Clerks>(world);
  const size_t longest_burst = dice.any_of({1, 8, 30});
  const size_t wanted = std::max<size_t>(kLeastOrders, span / kLongestMeanGap);
  for (size_t total = 0; total < wanted;) {
    const size_t count = dice.one_in(4) ? 1 + dice.below(longest_burst) : 1;
    total += count;
    world.scheduler.after(dice.up_to(span), [clerks, &office = dice.pick(offices), count] {
      clerks->enter(office, count);
    });
  }
}

}  // namespace pledger::sim
