#include "sim/clerks.h"

#include <absl/strings/ascii.h>

namespace pledger::sim {
namespace {

using pool::Operation;
using wallet::Order;

constexpr size_t kLeastOrders = 100;
constexpr Duration kLull = 22s;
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

  // The clerk of the old wallet never got an answer, and enters the order again.
  void enter_again(Office& office, const pool::Request& request) {
    const Order order{.operation = to_wallet(request.operation),
                      .ref = request.ref,
                      .amount = request.amount,
                      .clerk = "clerk"};
    world_.trace("{} enters {} of {}", office.name(), order.ref, order.amount.cents);
    earlier_[office.member()].push_back(order);
    ++world_.report[Count::requests];
    office.enter({order});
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
  for (const OldRequest& old : world.founding.old_requests) {
    world.scheduler.after(dice.up_to(dice.one_in(2) ? 500ms : span), [clerks, &offices, &old] {
      clerks->enter_again(offices[old.member], old.request);
    });
  }
  // With a lull the ledger makes no seal for longer than a root lasts when it is busy.
  const bool has_lull = span >= kLull + 4s && dice.one_in(3);
  const auto any_time = [&] {
    if (!has_lull) return dice.up_to(span);
    const Duration at = dice.up_to(span - kLull);
    return at < (span - kLull) / 2 ? at : at + kLull;
  };
  for (size_t total = 0; total < wanted;) {
    const size_t count = dice.one_in(4) ? 1 + dice.below(longest_burst) : 1;
    total += count;
    world.scheduler.after(any_time(), [clerks, &office = dice.pick(offices), count] {
      clerks->enter(office, count);
    });
  }
}

}  // namespace pledger::sim
