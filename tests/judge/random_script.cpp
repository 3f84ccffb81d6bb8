// Each seed switches on its own few kinds of act, since a history with all of them excuses most.
#include <fmt/format.h>

#include "consortium/testing/test_ledger.h"
#include "judge/script.h"
#include "sim/dice.h"

namespace pledger::reference {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using consortium::kPress;

class Author {
 public:
  explicit Author(uint64_t seed) : dice_(seed), script_{seed} {}

  Script write() && {
    set_the_scene();
    if (!is_lender() && dice_.one_in(30)) {
      keep_one_clerk_busy();
      return std::move(script_);
    }
    for (size_t count = is_lender() ? 1 + dice_.below(4) : 0; count > 0; --count) {
      receive_payment();
      if (dice_.one_in(2)) add(Verb::enter, {answer(Operation::accept, payments_.back())});
    }
    for (size_t count = 3 + dice_.below(16); count > 0 && refs_ < kMostRequests; --count) {
      (this->*dice_.pick(moves_))();
    }
    return std::move(script_);
  }

  // Requests on one line, with a fault and another's act while each batch of them is under way.
  Script write_races() && {
    set_the_scene();
    others_ = {is_lender() && dice_.one_in(2) ? kBirch : others_.front()};
    has_second_copy_ = dice_.one_in(2);
    longest_pause_ = dice_.any_of<Duration>({300ms, 1200ms});
    for (size_t count = is_lender() ? 1 + dice_.below(3) : 0; count > 0; --count) receive_payment();
    for (size_t count = 1 + dice_.below(2); count > 0; --count) {
      if (dice_.one_in(2)) suffer<Verb::jam>();
      !is_lender() && dice_.one_in(3) ? work_on_one_invoice() : upload();
      for (size_t more = 2 + dice_.below(4); more > 0; --more) {
        (this->*dice_.any_of<Move>({&Author::suffer<Verb::restart>, &Author::suffer<Verb::blind>,
                                    &Author::receive, &Author::receive, &Author::enter,
                                    &Author::enter, &Author::decide}))();
      }
    }
    return std::move(script_);
  }

  // One clerk's or file's requests, each in a transaction of its own, while others take the
  // balance.
  Script write_passes() && {
    using enum Operation;
    script_ = {script_.seed, kMill, 1 + dice_.below(3), std::nullopt, 8};
    script_.longest_delay = dice_.any_of<Duration>({0s, 0s, 1500ms});
    if (dice_.one_in(3)) script_.approval_above = {3'000};
    others_ = {kAlder, kBirch};
    const auto take_balance = [this] {
      if (dice_.one_in(3)) return void(add(Verb::receive, {order(cut)}));
      Order taking = order(dice_.any_of({draw, repay}));
      if (script_.opening == 3) taking.amount += taking.amount;
      add(Verb::enter, {taking}).copy = 1;
      add(Verb::approve, {taking}).copy = 1;
    };
    longest_pause_ = 600ms;
    if (!dice_.one_in(4)) add(Verb::blind).span = dice_.between(2s, 5s);
    take_balance();
    const size_t first = script_.acts.size();
    dice_.one_in(3) ? upload() : enter();
    script_.acts[first].pause = dice_.up_to(2s);
    for (size_t count = 1 + dice_.below(3); count > 0; --count) {
      add(Verb::enter, {order(dice_.any_of({draw, repay}))}).pause = dice_.up_to(600ms);
      if (dice_.one_in(5)) take_balance();
    }
    if (dice_.one_in(3)) suffer<Verb::jam>();
    if (dice_.one_in(3)) {
      suffer<Verb::restart>();
      script_.acts.back().pause = dice_.between(500ms, 1500ms);
    }
    return std::move(script_);
  }

  // A busy clerk's or file's transactions arrive in any order, and a cut, a freeze that may never
  // end or another copy comes between them. They may also outlast their roots or their wallet.
  Script write_overtakes() && {
    using enum Operation;
    script_ = {script_.seed, dice_.one_in(5) ? kAlder : kMill, 2 + dice_.below(3), std::nullopt,
               dice_.any_of<size_t>({1, 2, 8})};
    script_.longest_delay = dice_.any_of<Duration>({0s, 1500ms, 1500ms});
    script_.suspends = dice_.one_in(2);
    others_ = is_lender() ? std::vector{kMill, kPress} : std::vector{kAlder, kBirch};
    longest_pause_ = dice_.any_of<Duration>({10ms, 200ms});
    const bool has_image = dice_.one_in(4);
    std::vector<Order> orders(9 + dice_.below(8));
    for (Order& each : orders) {
      each = dice_.one_in(3) ? order(dice_.any_of({draw, draw, repay}))
                             : order(is_lender() ? grant : pay, /*is_pair=*/!is_lender());
      each.amount = {100 * int64_t(1 + dice_.below(12))};
    }
    if (!has_image && dice_.one_in(5)) {
      script_.approval_above = {1'500};
      orders.at(dice_.below(3)).amount = {2'000};
    }
    if (dice_.one_in(3)) suffer<Verb::jam>();
    if (dice_.one_in(2)) {
      add(Verb::upload, orders).file = "busy.csv";
    } else {
      for (const Order& each : orders) add(Verb::enter, {each}).pause = dice_.up_to(longest_pause_);
    }
    if (has_image) add(Verb::take_image).pause = dice_.up_to(dice_.one_in(2) ? 1ms : 1500ms);
    for (size_t count = 1 + dice_.below(3); count > 0; --count) {
      const size_t first = script_.acts.size();
      // An image that has forgotten the release for a cut awaits its administrator.
      const Move cutting = has_image ? &Author::freeze_or_thaw : &Author::cut_deeply;
      (this->*dice_.any_of<Move>({&Author::freeze_or_thaw, &Author::freeze_or_thaw, cutting,
                                  cutting, &Author::take_much_elsewhere,
                                  &Author::let_roots_go_stale, &Author::suffer<Verb::restart>}))();
      script_.acts[first].pause = dice_.between(300ms, 1800ms);
    }
    // Nothing can protect an image from what its original still has on the way.
    if (has_image) add(Verb::put_back).span = 6s;
    if (has_image && dice_.one_in(2)) cut_deeply();
    return std::move(script_);
  }

  // One clerk's transactions pass those with its refusals, which may then fail, or be lifted.
  Script write_refusals() && {
    using enum Operation;
    script_ = {script_.seed, kMill, 1 + dice_.below(3), std::nullopt, 8};
    script_.longest_delay = dice_.any_of<Duration>({1500ms, 3s});
    others_ = {kAlder, kBirch};
    longest_pause_ = 100ms;
    // In a wallet that is as busy as this, refusals go in transactions of their own.
    const bool is_busy = dice_.one_in(2);
    if (is_busy) clerks_ = 1 + dice_.below(kClerks.size());
    for (size_t count = is_busy ? 8 : 0; count > 0; --count)
      add(Verb::enter, {{draw, new_ref(), {1}}}).pause = 200ms;
    if (dice_.one_in(3)) suffer<Verb::jam>();
    for (size_t count = 3 + dice_.below(6); count > 0; --count) {
      Order each = order(dice_.any_of({draw, repay}));
      each.amount.cents *= dice_.any_of({1, 1, 2, 4});
      add(Verb::enter, {each}).pause = dice_.up_to(300ms);
    }
    const Move granting = &Author::grant_much;
    for (size_t count = 1 + dice_.below(3); count > 0; --count) {
      const size_t first = script_.acts.size();
      (this->*dice_.any_of<Move>({&Author::let_roots_go_stale, &Author::let_roots_go_stale,
                                  granting, granting, &Author::freeze_or_thaw,
                                  &Author::take_much_elsewhere, &Author::suffer<Verb::restart>}))();
      script_.acts[first].pause = dice_.between(200ms, 1500ms);
    }
    return std::move(script_);
  }

  // A clerk repays a returned payment and goes on working, while another copy offers it again.
  Script write_retries() && {
    using enum Operation;
    script_ = {script_.seed, kMill, 1 + dice_.below(3), std::nullopt, dice_.any_of<size_t>({1, 8})};
    script_.longest_delay = dice_.any_of<Duration>({0s, 1500ms, 3s});
    others_ = {kAlder, kBirch};
    longest_pause_ = dice_.any_of<Duration>({50ms, 600ms});
    const Order invoice = order(pay, true);
    add(Verb::enter, {invoice});
    add(Verb::receive, {answer(return_payment, invoice)}).pause = 5s;
    if (dice_.one_in(3)) suffer<Verb::blind>();
    const size_t first = script_.acts.size();
    std::vector<Order> orders{{repay, invoice.ref, invoice.amount}};
    for (size_t count = 1 + dice_.below(3); count > 0; --count)
      orders.push_back(order(dice_.any_of({draw, draw, repay, pay})));
    if (dice_.one_in(3)) {
      add(Verb::upload, orders).file = "repayments.csv";
    } else {
      for (const Order& each : orders) add(Verb::enter, {each});
    }
    if (dice_.one_in(4)) suffer<Verb::jam>();
    if (dice_.one_in(4)) suffer<Verb::restart>();
    add(Verb::try_again, {invoice}).copy = 1;
    const std::span acts = std::span(script_.acts).subspan(first);
    std::ranges::rotate(acts.subspan(dice_.below(acts.size())), acts.end() - 1);
    return std::move(script_);
  }

  // Some payments come back or fail. One clerk then tries them again, and moves cash in between.
  Script write_invoices() && {
    using enum Operation;
    script_ = {script_.seed, kMill, 1 + dice_.below(3), std::nullopt, dice_.any_of<size_t>({1, 8})};
    script_.longest_delay = dice_.any_of<Duration>({0s, 1500ms});
    script_.is_one_clerks = true;
    others_ = {kAlder, kBirch};
    longest_pause_ = dice_.any_of<Duration>({50ms, 600ms});
    const auto small = [this](Order any) {
      any.amount = {1'000 * int64_t(1 + dice_.below(2))};
      return any;
    };
    const Amount opening_cash = openings()[script_.opening].limits.front().drawn;
    if (opening_cash > Amount{}) add(Verb::enter, {{repay, new_ref(), opening_cash}});
    std::vector<Order> invoices;
    for (const MemberId bank : others_) {
      Order& invoice = invoices.emplace_back(small(order(pay, true)));
      invoice.other = bank;
      if (dice_.one_in(3)) {
        add(Verb::enter, {{draw, invoice.ref, invoice.amount}}).pause = 5s;
        add(Verb::enter, {{pay, invoice.ref, {1'000'000}, bank}}).pause = 5s;
      } else {
        add(Verb::enter, {invoice}).pause = 5s;
        add(Verb::receive, {answer(return_payment, invoice)}).pause = 5s;
      }
    }
    const size_t first = script_.acts.size();
    const auto move_cash_and_retry = [&](const Order& invoice) {
      for (size_t count = dice_.below(5); count > 0; --count) {
        Order moving = small(order(dice_.any_of({draw, repay})));
        if (moving.operation == draw && dice_.one_in(4)) moving = order(draw);
        if (moving.operation == repay && count == 1 && dice_.one_in(3))
          moving = {repay, invoice.ref, invoice.amount};
        add(Verb::enter, {moving});
      }
      if (dice_.one_in(6)) suffer<Verb::restart>();
      add(Verb::try_again, {dice_.one_in(4) ? small(invoice) : invoice});
    };
    std::ranges::for_each(invoices, move_cash_and_retry);
    add(Verb::enter, {small(order(dice_.any_of({draw, repay})))});
    script_.acts[first].pause = 5s;
    for (const Order& invoice : invoices) {
      add(Verb::receive, {answer(return_payment, invoice)}).pause = 30s;
      const size_t next = script_.acts.size();
      move_cash_and_retry(invoice);
      script_.acts[next].pause = 5s;
    }
    return std::move(script_);
  }

  // One invoice comes back again and again. Clerks and a file repay it, and try both again.
  Script write_repayments() && {
    using enum Operation;
    set_the_scene();
    script_.party = kMill;
    others_ = {kAlder, kBirch};
    if (!dice_.one_in(4)) script_.approval_above.reset();
    const Order invoice = order(pay, true);
    const Order repayment{repay, invoice.ref, invoice.amount};
    const auto varied = [this](Order any) {
      if (dice_.one_in(5)) any.amount = order(draw).amount;
      return any;
    };
    for (size_t round = 0, rounds = 2 + dice_.below(3); round < rounds; ++round) {
      add(Verb::try_again, {varied(invoice)});
      if (script_.approval_above) decide();
      if (dice_.one_in(4)) add(Verb::try_again, {repayment}).pause = dice_.up_to(4s);
      add(Verb::receive, {answer(return_payment, invoice)}).pause = 4s;
      if (dice_.one_in(4)) dice_.one_in(2) ? suffer<Verb::restart>() : suffer<Verb::blind>();
      if (dice_.one_in(4)) enter();
      if (round == 0 && dice_.one_in(3)) {
        uploads_.push_back(script_.acts.size());
        add(Verb::upload, {repayment}).file = "repayment.csv";
      }
      if (round > 0 && !uploads_.empty()) retry_file();
      for (size_t count = 1 + dice_.below(2); count > 0; --count)
        add(dice_.one_in(4) ? Verb::enter : Verb::try_again, {varied(repayment)});
      if (script_.approval_above) decide();
    }
    return std::move(script_);
  }

  // One clerk draws at a full limit, and each of a stream of grants covers a larger draw than the
  // last.
  Script write_grants() && {
    using enum Operation;
    script_ = {script_.seed, kMill, 0, std::nullopt, dice_.any_of<size_t>({2, 8})};
    script_.longest_wait = 10s;
    longest_pause_ = 1ms;
    Amount room;
    for (const auto& line : openings()[0].limits)
      room += line.party == "mill" ? line.limit : Amount{};
    add(Verb::enter, {{draw, new_ref(), room}});
    std::vector<Order> draws;
    for (int64_t steps = 40 + dice_.below(24); steps > 0; --steps)
      draws.push_back({draw, new_ref(), {10 * steps}});
    Act& act = add(dice_.one_in(2) ? Verb::upload : Verb::enter, draws);
    act.pause = 3s;
    if (act.verb == Verb::upload) act.file = "draws.csv";
    const Duration between_grants = dice_.between(400ms, 700ms);
    for (Duration at{}; at < 15s; at += between_grants)
      add(Verb::receive, {{grant, new_ref(), {10}, kBirch}}).pause = between_grants;
    return std::move(script_);
  }

  // Clerks at two copies stop and resume one line.
  Script write_switches() && {
    using enum Operation;
    set_the_scene();
    script_.party = kAlder;
    others_ = {kMill};
    has_second_copy_ = true;
    script_.approval_above = dice_.one_in(3) ? std::optional(Amount{1}) : std::nullopt;
    if (dice_.one_in(2)) receive_payment();
    for (size_t count = 3 + dice_.below(5); count > 0; --count) {
      std::vector orders{order(dice_.any_of({stop, resume}))};
      if (dice_.one_in(4)) orders.push_back(order(dice_.any_of({stop, resume, grant})));
      if (!entering_.empty() && dice_.one_in(5)) orders.push_back(earlier().first);
      if (!payments_.empty() && dice_.one_in(6)) orders.push_back(answer(accept, payments_[0]));
      Act& act = add(dice_.one_in(5) ? Verb::upload : Verb::enter, orders);
      if (act.verb == Verb::upload) act.file = fmt::format("file{}.csv", count);
      if (dice_.one_in(2)) continue;
      (this->*dice_.any_of<Move>({&Author::suffer<Verb::restart>, &Author::suffer<Verb::jam>,
                                  &Author::suffer<Verb::blind>, &Author::decide}))();
    }
    return std::move(script_);
  }

 private:
  using Move = void (Author::*)();
  static constexpr size_t kMostRequests = 20;

  bool is_lender() const { return script_.party == kAlder; }

  // Two banks lend to each other.
  bool acts_as_borrower() { return !is_lender() || (others_.front() == kBirch && dice_.one_in(2)); }

  void set_the_scene() {
    script_.party = dice_.one_in(3) ? kAlder : kMill;
    script_.opening = dice_.below(openings().size());
    script_.cores = dice_.any_of({1, 2, 8, 64});
    script_.longest_delay = dice_.any_of<Duration>({0s, 0s, 300ms, 1500ms});
    script_.disk_time = dice_.any_of<Duration>({0s, 0s, 15ms});
    has_second_copy_ = dice_.one_in(5);
    clerks_ = 1 + dice_.below(kClerks.size());
    longest_pause_ = dice_.any_of<Duration>({50ms, 600ms, 2500ms});
    others_ = is_lender() ? std::vector{kMill, kPress, kBirch} : std::vector{kAlder, kBirch};
    others_.resize(1 + dice_.below(others_.size()));
    if (is_lender() && dice_.one_in(6)) others_ = {kBirch};
    const auto may = [this](unsigned percent, Move move, size_t weight) {
      const bool is_on = dice_.percent(percent);
      if (is_on) moves_.insert(moves_.end(), weight, move);
      return is_on;
    };
    may(100, &Author::enter, dice_.any_of({1, 8}));
    if (may(60, &Author::upload, 3)) may(50, &Author::retry_file, 2);
    if (may(45, &Author::decide, 3)) script_.approval_above = {dice_.any_of({3'000, 6'000})};
    may(60, &Author::receive, 4);
    may(35, &Author::try_again, 2);
    may(has_second_copy_ ? 80 : 20, &Author::repeat, 2);
    may(is_lender() ? 0 : 25, &Author::draw_then_pay, 2);
    may(is_lender() ? 0 : 15, &Author::offer_invoice_again, 1);
    may(has_second_copy_ && !is_lender() ? 40 : 0, &Author::take_a_pairs_reference, 1);
    may(12, &Author::freeze_or_thaw, 2);
    may(35, &Author::suffer<Verb::restart>, 2);
    may(30, &Author::suffer<Verb::jam>, 2);
    may(20, &Author::act_unaware, 1);
    may(20, &Author::outlive_transactions, 1);
  }

  Act& add(Verb verb, std::vector<Order> orders = {}) {
    Act act{verb, std::move(orders)};
    if (verb <= Verb::retry_file) act.clerk = kClerks.at(dice_.below(clerks_));
    if (has_second_copy_ && (verb < Verb::receive || verb > Verb::thaw)) act.copy = dice_.below(2);
    if (dice_.one_in(2)) act.pause = dice_.up_to(dice_.one_in(8) ? 3s : longest_pause_);
    if (verb == Verb::enter || verb == Verb::upload) entering_.push_back(script_.acts.size());
    return script_.acts.emplace_back(std::move(act));
  }

  // No two of these look alike to the reader of files.
  std::string new_ref() {
    const size_t number = refs_++;
    return fmt::format("{}{}7", char('A' + number % 26), char('Z' - number / 26));
  }

  Order order(Operation operation, bool is_pair = false) {
    const Amount amount{1'000 * int64_t(1 + dice_.below(dice_.one_in(4) ? 12 : 7))};
    return {operation, new_ref(), has_amount(operation) ? amount : Amount{},
            has_counterparty(operation) ? dice_.pick(others_) : MemberId{}, is_pair};
  }

  static Order answer(Operation operation, const Order& payment) {
    return {operation, payment.ref, {}, payment.other};
  }

  Order own_order() {
    using enum Operation;
    if (acts_as_borrower()) {
      if (dice_.one_in(3)) return order(pay, true);
      return order(dice_.any_of({draw, draw, draw, repay, repay, pay, pay, pay, release}));
    }
    if (dice_.one_in(3)) {
      return answer(dice_.one_in(4) ? return_payment : accept, dice_.pick(payments_));
    }
    return order(dice_.any_of({pay, pay, pay, grant, stop, resume, cut, write_off, draw, repay}));
  }

  // An order that a clerk has entered, and the copy at which.
  std::pair<Order, size_t> earlier() {
    if (entering_.empty()) enter();
    const Act& act = script_.acts[dice_.pick(entering_)];
    return {dice_.pick(act.orders), act.copy};
  }

  void enter() { add(Verb::enter, {own_order()}); }

  void repeat() {
    Order again = earlier().first;
    if (dice_.one_in(4)) again.is_pair = false;
    add(Verb::enter, {again});
  }

  void try_again() {
    auto [again, copy] = earlier();
    if (again.amount != Amount{} && dice_.one_in(3)) again.amount = {1'000};
    Act& act = add(Verb::try_again, {again});
    if (dice_.one_in(2)) act.pause += 2s;
  }

  void upload() {
    std::vector<Order> rows;
    const bool overlaps = !entering_.empty() && dice_.one_in(3);
    if (overlaps && dice_.one_in(2)) rows = script_.acts[dice_.pick(entering_)].orders;
    for (size_t count = 2 + dice_.below(6); count > 0; --count) {
      const Order row = overlaps && dice_.one_in(2) ? earlier().first : own_order();
      if (std::ranges::find(rows, row.ref, &Order::ref) == rows.end()) rows.push_back(row);
    }
    uploads_.push_back(script_.acts.size());
    add(Verb::upload, std::move(rows)).file = fmt::format("file{}.csv", uploads_.size());
  }

  void retry_file() {
    if (uploads_.empty()) upload();
    const Act uploaded = script_.acts[dice_.pick(uploads_)];
    Act& act = add(Verb::retry_file);
    act.file = uploaded.file;
    act.copy = uploaded.copy;
    act.pause += dice_.up_to(4s);
  }

  void decide() {
    const auto [held, copy] = earlier();
    add(dice_.one_in(3) ? Verb::reject : Verb::approve, {held}).copy = copy;
  }

  void receive_payment() { add(Verb::receive, {payments_.emplace_back(order(Operation::pay))}); }

  void receive() {
    using enum Operation;
    const bool is_from_borrower = !acts_as_borrower();
    if (is_from_borrower && !dice_.one_in(4)) return receive_payment();
    const Operation operation =
        is_from_borrower
            ? release
            : dice_.any_of({cut, cut, stop, resume, grant, accept, return_payment, pay});
    const Order sent = order(operation);
    add(Verb::receive, {answers_a_payment(operation) ? answer(operation, sent) : sent});
  }

  void draw_then_pay() {
    const Order payment = order(Operation::pay);
    const Act first = add(Verb::enter, {{Operation::draw, payment.ref, payment.amount}});
    Act& second = add(Verb::enter, {payment});
    second.copy = first.copy;
    if (!dice_.one_in(4)) second.clerk = first.clerk;
  }

  void take_a_pairs_reference() {
    Order payment = order(Operation::pay);
    const size_t copy = add(Verb::enter, {payment}).copy;
    payment.is_pair = true;
    add(Verb::enter, {payment}).copy = 1 - copy;
  }

  void offer_invoice_again() {
    const Order invoice = order(Operation::pay, true);
    add(Verb::enter, {invoice});
    add(Verb::receive, {answer(Operation::return_payment, invoice)}).pause = 3s;
    if (dice_.one_in(2)) add(Verb::enter, {{Operation::repay, invoice.ref, invoice.amount}});
    if (dice_.one_in(2)) {
      const Amount opening_cash = openings()[script_.opening].limits.front().drawn;
      add(Verb::enter, {{Operation::repay, new_ref(), opening_cash + invoice.amount}});
      add(Verb::enter, {order(Operation::draw)}).pause = dice_.up_to(2s);
    }
    add(Verb::try_again, {invoice}).pause = dice_.up_to(4s);
  }

  void work_on_one_invoice() {
    const Order invoice = order(Operation::pay, true);
    if (dice_.one_in(3)) add(Verb::enter, {{Operation::draw, invoice.ref, invoice.amount}});
    const size_t copy = add(Verb::enter, {invoice}).copy;
    add(Verb::approve, {invoice}).copy = copy;
    decide();
    add(Verb::receive, {answer(Operation::return_payment, invoice)}).pause = 3s;
    const Order repayment{Operation::repay, invoice.ref, invoice.amount};
    for (size_t count = 1 + dice_.below(3); count > 0; --count) {
      dice_.one_in(2) ? add(Verb::try_again, {invoice}) : add(Verb::enter, {repayment});
    }
  }

  // More requests than one transaction holds. Nobody else acts, or the search would be too long.
  void keep_one_clerk_busy() {
    has_second_copy_ = false;
    clerks_ = 1;
    longest_pause_ = 10ms;
    std::vector<Order> orders(70 + dice_.below(80));
    for (Order& each : orders) each = own_order();
    if (dice_.one_in(2)) {
      add(Verb::upload, orders).file = "long.csv";
    } else {
      for (const Order& each : orders) add(Verb::enter, {each}).pause = dice_.up_to(longest_pause_);
    }
    for (size_t count = dice_.below(6); count > 0; --count) {
      (this->*dice_.any_of<Move>({&Author::suffer<Verb::restart>, &Author::suffer<Verb::jam>,
                                  &Author::suffer<Verb::blind>, &Author::decide}))();
      script_.acts.back().pause = dice_.up_to(3s);
    }
  }

  void act_unaware() {
    suffer<Verb::blind>();
    receive();
    enter();
  }

  // What the wallet sent before a power cut arrives once it is at work again.
  void outlive_transactions() {
    const size_t first = script_.acts.size();
    add(Verb::jam).span = dice_.between(2s, 5s);
    upload();
    enter();
    Act& restart = add(Verb::restart);
    restart.span = 10ms;
    restart.pause = dice_.between(500ms, 1500ms);
    enter();
    for (Act& act : std::span(script_.acts).subspan(first)) act.copy = 0;
  }

  void cut_deeply() {
    const MemberId bank = is_lender() ? kBirch : dice_.pick(others_);
    const Amount amount{1'000 * int64_t(3 + dice_.below(script_.opening == 4 ? 30 : 10))};
    add(Verb::receive, {{Operation::cut, new_ref(), amount, bank}});
  }

  void grant_much() {
    Order granted = order(Operation::grant);
    granted.amount += granted.amount;
    add(Verb::receive, {granted});
  }

  void take_much_elsewhere() {
    const Order taking = order(dice_.any_of({Operation::draw, Operation::repay}));
    add(Verb::enter, {taking}).copy = 1;
    add(Verb::approve, {taking}).copy = 1;
  }

  void let_roots_go_stale() { add(Verb::age); }

  void freeze_or_thaw() { add((is_frozen_ = !is_frozen_) ? Verb::freeze : Verb::thaw); }

  template <Verb kFault>
  void suffer() {
    const Duration span = dice_.between(10ms, 3s);
    add(kFault).span = span;
  }

  sim::Dice dice_;
  Script script_;
  std::vector<Move> moves_;
  std::vector<MemberId> others_;
  std::vector<Order> payments_;   // To the party.
  std::vector<size_t> entering_;  // Among the acts, as are the next.
  std::vector<size_t> uploads_;
  size_t clerks_ = 1;
  size_t refs_ = 0;
  Duration longest_pause_{};
  bool has_second_copy_ = false;
  bool is_frozen_ = false;
};

}  // namespace

Script random_script(uint64_t seed) { return Author(seed).write(); }
Script random_races(uint64_t seed) { return Author(seed).write_races(); }
Script random_passes(uint64_t seed) { return Author(seed).write_passes(); }
Script random_overtakes(uint64_t seed) { return Author(seed).write_overtakes(); }
Script random_refusals(uint64_t seed) { return Author(seed).write_refusals(); }
Script random_retries(uint64_t seed) { return Author(seed).write_retries(); }
Script random_invoices(uint64_t seed) { return Author(seed).write_invoices(); }
Script random_repayments(uint64_t seed) { return Author(seed).write_repayments(); }
Script random_switches(uint64_t seed) { return Author(seed).write_switches(); }
Script random_grants(uint64_t seed) { return Author(seed).write_grants(); }

}  // namespace pledger::reference
