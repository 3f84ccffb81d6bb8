#include "sim/clerks.h"

#include <absl/strings/ascii.h>

#include "contracts/pool/wallet/line_rules.h"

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
      earlier.push_back(orders.emplace_back(repeats ? again(earlier) : fresh(office)));
    }
    hand_in(office, orders);
    if (dice_.one_in(8)) office.look_at_history();
  }

  // A draw and its payment, which mostly fits the line, so that the bank has it to decide.
  void ask_for_money(Office& office, const pool::LineBook& book) {
    MemberId bank = dice_.below(kBanks);
    if (bank == office.member() || book.borrowed_from(bank).available().cents == 0) bank ^= 1;
    const Amount available = book.borrowed_from(bank).available();
    if (bank == office.member() || available.cents == 0) return;
    Order draw = any_order(Operation::draw);
    draw.amount.cents = std::min<int64_t>(kUnit + dice_.below(kUnit), available.cents);
    if (dice_.one_in(8)) draw.amount = just_about(available);
    Order pay = draw;
    pay.operation = to_wallet(Operation::pay);
    pay.to = bank;
    earlier_[office.member()].push_back(pay);
    hand_in(office, {draw, pay});
  }

  // From this copy's own list, which may be out of date. Two clerks may decide one payment.
  void decide_payments(Office& office, const pool::LineBook& book) {
    std::vector<Order> orders;
    for (const auto& [place, payment] : book.payments().open()) {
      const bool is_awaiting = payment.status == pool::PaymentStatus::awaiting;
      if (!payment.is_received || !dice_.one_in(is_awaiting ? 3 : 12)) continue;
      const auto operation = dice_.one_in(5) ? Operation::return_payment : Operation::accept;
      Order& order = orders.emplace_back(order_of(answer_to(payment, operation), "clerk"));
      order.try_again = dice_.one_in(2);
      order.needs_approval = dice_.one_in(4);
    }
    hand_in(office, orders);
  }

  // Mostly on a line that has undecided payments, since those are what a change races with.
  void change_a_line(Office& office, const pool::LineBook& book) {
    using enum Operation;
    MemberId borrower = any_other(office.member());
    for (const auto& [place, payment] : book.payments().open()) {
      if (payment.is_received && dice_.one_in(2)) borrower = payment.line.borrower;
    }
    const pool::CreditLine line = book.lent_to(borrower);
    const Operation operation = line.is_stopped && !dice_.one_in(4) ? resume
                                : line.exposure().cents > 0 && dice_.one_in(2)
                                    ? write_off
                                    : dice_.any_of({stop, stop, resume, cut, cut, write_off});
    Order order = any_order(operation);
    order.to = borrower;
    const Amount all = operation == cut ? line.cuttable() : line.exposure();
    if (dice_.one_in(4)) order.amount = just_about(all);
    if (!has_amount(operation)) order.amount = {};
    earlier_[office.member()].push_back(order);
    hand_in(office, {order});
  }

  // The clerk of the old wallet never got an answer, and enters the order again.
  void enter_again(Office& office, const pool::LedgerRequest& request) {
    const Order order{.operation = to_wallet(request.operation),
                      .ref = request.ref,
                      .amount = request.amount,
                      .clerk = "clerk"};
    earlier_[office.member()].push_back(order);
    hand_in(office, {order});
  }

 private:
  notes::Amount any_amount() {
    return {static_cast<int64_t>(kUnit + dice_.below(dice_.any_of({2, 8, 40}) * kUnit))};
  }

  notes::Amount just_about(notes::Amount all) {
    return {std::max<int64_t>(all.cents + dice_.below(2), 1)};
  }

  MemberId any_other(MemberId self) { return (self + 1 + dice_.below(kMembers - 1)) % kMembers; }

  void hand_in(Office& office, const std::vector<Order>& orders) {
    for (const Order& order : orders) {
      world_.trace("{} enters {} {} of {} to {}{}{}", office.name(),
                   to_string(pool::from_wallet(order.operation)), order.ref, order.amount.cents,
                   order.to.value_or(office.member()), order.try_again ? " again" : "",
                   order.needs_approval ? " for approval" : "");
      world_.leaks.plant(order.amount);
    }
    world_.report[Count::requests] += orders.size();
    if (!orders.empty()) office.enter(orders);
  }

  Order any_order(Operation operation) {
    return {.operation = to_wallet(operation),
            .ref = fmt::format("{}{}", kRefMark, ++refs_),
            .amount = any_amount(),
            .clerk = "clerk",
            .needs_approval = dice_.one_in(16)};
  }

  Order fresh(const Office& office) {
    const MemberId self = office.member();
    const bool is_bank = self < kBanks;
    using enum Operation;
    const Operation operation = dice_.any_of({draw, draw, repay, pay, is_bank ? grant : release});
    Order order = any_order(operation);
    if (pool::has_counterparty(operation)) {
      // An exporter mostly deals with the bank that opened its line.
      order.to = is_bank ? any_other(self) : dice_.one_in(2) ? self - kBanks : dice_.below(kBanks);
    }
    if (const auto balances = office.balances(); balances && dice_.one_in(10)) {
      const notes::Amount all = operation == repay ? balances->drawn
                                : operation == pay ? balances->cash
                                                   : balances->room;
      order.amount = just_about(all);
    }
    return order;
  }

  // Half are of the newest few, which are likely still to be in flight.
  Order again(const std::vector<Order>& earlier) {
    const size_t span = dice_.one_in(2) ? std::min<size_t>(earlier.size(), 3) : earlier.size();
    Order order = earlier[earlier.size() - 1 - dice_.below(span)];
    if (dice_.one_in(3)) order.ref = absl::AsciiStrToLower(order.ref) + " ";
    if (order.amount.cents > 0 && dice_.one_in(3)) order.amount = any_amount();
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
  for (Office& office : offices) {
    const auto schedule = [&](auto work, size_t count) {
      const auto use = [=, &office, &world](wallet::Wallet& wallet) {
        if (!world.is_calm)
          std::invoke(work, *clerks, office, wallet.contract<pool::Engine>().book());
      };
      while (count-- > 0) {
        world.scheduler.after(any_time(), [use, &office] { office.with_ready_wallet(use); });
      }
    };
    schedule(&Clerks::ask_for_money, wanted / 16);
    if (office.member() >= kBanks) continue;
    schedule(&Clerks::decide_payments, wanted / 4);
    schedule(&Clerks::change_a_line, dice.any_of({0, 2, 4, 10}));
  }
}

}  // namespace pledger::sim
