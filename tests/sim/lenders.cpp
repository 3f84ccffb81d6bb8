#include "sim/lenders.h"

#include "contracts/pool/wallet/line_rules.h"

namespace pledger::sim {
namespace {

// Each acts on its own copy's books, which may be out of date. An order is entered once, and is
// lost if its wallet forgets it.
class Lenders {
 public:
  explicit Lenders(World& world) : world_(world), dice_(world.dice) {}

  void act(wallet::Wallet& wallet) {
    const HeldLoans held = loans_held_by(wallet);
    check_sums(world_.report, held);
    auto& engine = wallet.contract<pool::Engine>();
    today_ = pool::date_at(engine.lending().now_ms(), {});
    if (dice_.one_in(10)) engine.lending().set_repays_unasked(dice_.one_in(2));
    if (held.member >= kBanks || dice_.one_in(8)) return borrow(wallet, held.member);
    const bool has_servicing = engine.lending().states_shares();
    for (const auto& [place, payment] : std::map(engine.book().payments().open())) {
      if (!payment.is_received || payment.objection) continue;
      const bool opens = has_servicing && payment.line.borrower >= kBanks && dice_.one_in(6);
      enter(wallet, answer_to(payment, Operation::accept),
            {.value_date = opens ? today_ + -500 : some_day(-60), .is_opening = opens});
    }
    lend(wallet, (held.member + 1 + dice_.below(kMembers - 1)) % kMembers);
    if (has_servicing) service(wallet, kBanks + dice_.below(kMembers - kBanks));
  }

 private:
  using Operation = pool::Operation;

  std::optional<pool::Date> some_day(int from) {
    return dice_.one_in(4) ? std::nullopt : std::optional(today_ + (from + int(dice_.below(60))));
  }

  wallet::Request fresh(Operation operation, MemberId to) {
    const auto cents = int64_t(has_amount(operation) ? kUnit + dice_.below(kUnit) : 0);
    return {to_wallet(operation), fmt::format("{}{}", kRefMark, ++refs_), {cents}, to};
  }

  void borrow(wallet::Wallet& wallet, MemberId self) {
    const MemberId bank = self < kBanks     ? (self + 1) % kBanks
                          : dice_.one_in(4) ? dice_.below(kBanks)
                                            : self % kBanks;
    enter(wallet, fresh(Operation::pay, bank), {.due = some_day(-10)}, /*is_pair=*/true);
  }

  void lend(wallet::Wallet& wallet, MemberId borrower) {
    const auto& engine = wallet.contract<pool::Engine>();
    auto postings = engine.book().postings().read(pool::keys_of(true, borrower), SIZE_MAX).value();
    std::erase_if(postings, [](const auto& one) {
      return one.kind != pool::Posting::payout && one.kind != pool::Posting::payback &&
             one.kind != pool::Posting::write_off;
    });
    if (postings.empty() || dice_.one_in(12)) {
      const pool::LineTerms terms{{uint32_t(dice_.below(200'000))}, {}, {20'000}, {1'000}, 45};
      if (dice_.one_in(3)) enter(wallet, fresh(Operation::terms, borrower), {.terms = terms});
      if (dice_.one_in(2)) enter(wallet, fresh(Operation::grant, borrower), {});
      return;
    }
    const pool::Posting& earlier = dice_.pick(postings);
    const auto undo = [&](Operation operation, const pool::Details& details = {}) {
      enter(wallet,
            {to_wallet(operation),
             operation == Operation::cancel ? to_string(*earlier.id) : earlier.ref, earlier.amount,
             borrower},
            details);
    };
    if (earlier.kind == pool::Posting::payback)
      return undo(Operation::reverse, {.payback = earlier.id, .surplus = surplus_held_by(earlier)});
    if (earlier.kind == pool::Posting::write_off) return undo(Operation::write_back);
    if (dice_.one_in(6)) return undo(Operation::cancel);
    if (dice_.one_in(6)) return enter(wallet, fresh(Operation::write_off, borrower), {});
    if (dice_.one_in(5))
      return enter(wallet, fresh(Operation::extend, borrower),
                   {.due = some_day(30), .loan = earlier.id});

    wallet::Request payback = fresh(Operation::pay, borrower);
    pool::Details details{.loan = dice_.one_in(2) ? earlier.id : std::nullopt};
    if (borrower >= kBanks && dice_.one_in(2)) details.wired = payback.amount;
    enter(wallet, payback, details);
  }

  // Many of these are refused, since there is no such credit or charge.
  void service(wallet::Wallet& wallet, MemberId borrower) {
    using enum pool::Cause;
    const auto& book = wallet.contract<pool::Engine>().book();
    auto loans = book.postings().read(pool::keys_of(true, borrower), SIZE_MAX).value();
    std::erase_if(loans, [](const auto& one) { return one.kind != pool::Posting::payout; });
    if (loans.empty() || dice_.one_in(2)) return;
    const pool::Posting& loan = dice_.pick(loans);
    const auto maybe_named = dice_.one_in(2) ? loan.id : std::nullopt;
    const auto pay = [&](int64_t most_cents, pool::Details details) {
      wallet::Request payback = fresh(Operation::pay, borrower);
      details.wired = payback.amount = {int64_t(1 + dice_.below(most_cents))};
      const pool::Place other = dice_.pick(loans).id.value();
      if (details.loan && details.loan != other && dice_.one_in(2)) details.more_loans = {other};
      enter(wallet, payback, details);
    };
    const std::vector<std::function<void()>> acts{
        [&] { pay(4 * kUnit, {.loan = maybe_named, .holds_surplus = true}); },
        [&] { pay(kUnit / 2, {.loan = maybe_named, .cause = credit}); },
        [&] { pay(kUnit / 2, {.cause = wired_back}); },
        [&] { pay(kUnit / 4, {.loan = loan.id, .cause = waiver}); },
        [&] {
          pay(kUnit / 1'000,
              {.loan = loan.id, .cause = dice_.one_in(2) ? interest_waiver : fee_waiver});
        },
        [&] {
          wallet::Request write_off = fresh(Operation::write_off, borrower);
          write_off.amount = loan.amount;
          enter(wallet, write_off, {.loan = loan.id});
        },
        [&] {
          enter(wallet, fresh(Operation::reprice, borrower),
                {.value_date = today_ + (3 - int(dice_.below(40))),
                 .loan = maybe_named,
                 .new_rate = pool::Rate{uint32_t(dice_.below(200'000))}});
        }};
    dice_.pick(acts)();
  }

  void enter(wallet::Wallet& wallet, const wallet::Request& request, const pool::Details& details,
             bool is_pair = false) {
    wallet::Order order = order_of(request, "clerk");
    order.details = pack(details);
    order.is_pair = is_pair;
    if (!wallet.enter(order, {})) return;
    ++world_.report[Count::requests];
    if (order.amount.cents >= int64_t{kUnit}) world_.leaks.plant(order.amount);
    world_.trace("member {} enters {} {} of {} to {}", wallet.follower().self()->id,
                 to_string(pool::from_wallet(order.operation)), order.ref, order.amount.cents,
                 *order.to);
  }

  World& world_;
  Dice& dice_;
  pool::Date today_;
  size_t refs_ = 0;
};

}  // namespace

void schedule_loans(World& world, std::deque<Office>& offices, Duration span) {
  const auto lenders = std::make_shared<Lenders>(world);
  for (Office& office : offices) {
    for (auto count = span / (office.member() < kBanks ? 200ms : 1000ms); count > 0; --count) {
      world.scheduler.after(world.dice.up_to(span), [lenders, &office, &world] {
        office.with_ready_wallet([lenders, &world](wallet::Wallet& wallet) {
          if (!world.is_calm) lenders->act(wallet);
        });
      });
    }
  }
}

}  // namespace pledger::sim
