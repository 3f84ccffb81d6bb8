// A bank that both lends to and borrows from another enters random requests, as one clerk or as a
// file, with slow confirmations, approvals, retries and power cuts. The model is a second world, in
// which each request is sealed before the next is entered.
#include <random>

#include "contracts/pool/wallet/test_lines.h"
#include "testing/seeds.h"

namespace pledger::pool::one_by_one_test {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kCedar;
using consortium::kMill;
using enum Operation;

// One request, or a draw and its payment.
using Step = std::vector<Order>;

class Random {
 public:
  explicit Random(uint32_t seed) : random_(seed) {}
  int64_t below(size_t bound) { return int64_t(random_() % bound); }
  bool one_in(size_t count) { return below(count) == 0; }
  int64_t cents() { return 100 * (1 + below(one_in(3) ? 120 : 40)); }
  auto any_of(const auto& values) { return values.at(below(values.size())); }

 private:
  std::mt19937 random_;
};

// Alder has little room, undecided payments from the mill and from Birch, and lines at two banks.
// The cut is more than it could ever release unasked, which would depend on a timer.
class Story {
 public:
  explicit Story(uint32_t seed) {
    Random random(seed);
    const auto commit = [&](MemberId from, Operation operation, int64_t cents, MemberId to = 0) {
      world.ledger.commit(from, {operation,
                                 "SET " + std::to_string(++refs_),
                                 {cents},
                                 has_counterparty(operation) ? std::optional(to) : std::nullopt});
    };
    commit(kAlder, grant, 20'000, kBirch);
    commit(kBirch, grant, random.cents(), kAlder);
    commit(kCedar, grant, 2'000, kAlder);
    commit(kAlder, Operation::draw, random.cents());
    commit(kAlder, grant, bank.on_ledger().room.cents - 5'000 - random.cents() / 4, kCedar);
    if (random.one_in(2)) {
      commit(kCedar, grant, 50'000, kAlder);
      commit(kAlder, Operation::draw, 50'000);
      commit(kAlder, pay, 50'000, kCedar);
      commit(kCedar, cut, 52'000, kAlder);
    }
    commit(kBirch, Operation::draw, 40'000);
    for (int count = 0; count < 5; ++count) {
      commit(count < 2 ? kBirch : kMill, pay, 100 * (1 + random.below(40)), kAlder);
    }
    world.loop.run_for(10s);
    std::vector<Payment> payments = payments_of(bank, true);
    for (int64_t left = 4 + random.below(14); left > 0; --left) add_step(random, payments);
  }

  void enter(Step step, wallet::FileId file = wallet::kNoFile, bool is_held = false) {
    for (Order& order : step) {
      order.clerk = "ana";
      order.needs_approval = is_held;
    }
    if (step.size() == 2) return enter_pair(bank, step, file);
    ASSERT_TRUE(file != wallet::kNoFile ? bank->enter_file(step, {}, {}, file)
                                        : bank->enter(step[0], {}));
  }

  // The outcome of each round of each request, and where that leaves the books. An acceptance shows
  // in its payment, since one that comes after the wallet's own return is not entered at all.
  std::string result() {
    world.loop.run_for(15s);
    EXPECT_TRUE(bank->pending().empty());
    EXPECT_EQ(bank->counters().faults, 0U);
    std::set<std::string> facts;
    for (const HistoryEntry& entry : bank.history()) {
      const auto* own = std::get_if<wallet::Decision>(&entry.what);
      if (own == nullptr || is_answer(from_wallet(own->request.operation))) continue;
      facts.insert(name_of(own->request) + " gets " + std::to_string(int(own->outcome)));
    }
    for (const bool is_received : {false, true}) {
      for (const Payment& payment : payments_of(bank, is_received)) {
        facts.insert("payment " + payment.ref + " is " + std::to_string(int(payment.status)));
      }
    }
    for (const auto& [id, line] : book_of(bank).lines()) {
      std::string fact = "line " + std::to_string(id.lender) + ">" + std::to_string(id.borrower);
      for (const Amount each : {line.limit, line.paid_out, line.cut, line.written_off}) {
        fact += " " + to_string(each);
      }
      facts.insert(fact + (line.is_stopped ? " stopped" : ""));
    }
    std::string text;
    for (const std::string& fact : facts) text += fact + "\n";
    return text;
  }

  static std::string name_of(const wallet::Request& request) {
    return request.ref + " operation " + std::to_string(int(from_wallet(request.operation))) +
           " of " + to_string(request.amount) + " to " + std::to_string(request.to.value_or(99)) +
           " round " + std::to_string(request.round);
  }

  TestWorld world;
  TestParty bank{world, kAlder};
  std::vector<Step> steps;

 private:
  void add_step(Random& random, std::vector<Payment>& payments) {
    const std::string ref = "R" + std::to_string(++refs_);
    const int64_t cents = random.cents();
    const MemberId borrower = random.one_in(2) ? kMill : kBirch;
    const int64_t kind = random.below(16);
    if (kind < 2) return steps.push_back({pool::draw(ref, cents)});
    if (kind < 4) return steps.push_back({pool::repay(ref, cents)});
    if (kind < 7) return steps.push_back({pool::draw(ref, cents), send(pay, ref, cents, kBirch)});
    if (kind < 10 && !payments.empty()) {
      const auto chosen = payments.begin() + random.below(payments.size());
      steps.push_back({answer(accept, *chosen)});
      steps.back()[0].try_again = false;
      return void(payments.erase(chosen));
    }
    const Operation operation = random.any_of(
        std::array{pay, pay, pay, grant, cut, write_off, write_off, release, stop, resume});
    const int64_t amount = is_switch(operation) ? 0 : operation == cut ? cents * 5 : cents;
    steps.push_back({send(operation, ref, amount, operation == release ? kBirch : borrower)});
  }

  int refs_ = 0;
};

class HastyClerk {
 public:
  HastyClerk(uint32_t seed, wallet::FileId file) : story(seed), random_(~seed), file_(file) {}

  void run() {
    const int64_t steps_to_a_pause = 1 + random_.below(6);
    for (const Step& step : story.steps) {
      const bool is_held = random_.one_in(5);
      story.enter(step, file_, is_held);
      if (is_held) held_.push_back(step);
      if (!is_held || file_ != wallet::kNoFile) in_order.push_back(step);
      if (!held_.empty() && random_.one_in(4)) approve_one();
      if (random_.one_in(steps_to_a_pause)) pause();
    }
    for (int pauses = 0; pauses < 3 || !held_.empty(); ++pauses) {
      pause();
      if (!held_.empty()) approve_one();
    }
    delay_calls({});
    story.bank.settle(120s);
  }

  Story story;
  std::vector<Step> in_order;  // A single request counts as entered when it is approved.

 private:
  void delay_calls(Duration delay) {
    for (auto& validator : story.world.network.validators) validator.extra_delay = delay;
  }

  void pause() {
    if (random_.one_in(3)) delay_calls(random_.one_in(2) ? 0ms : random_.below(1800) * 1ms);
    story.world.loop.run_for(wallet::Store::kLinger + random_.below(1500) * 1ms);
    if (random_.one_in(5)) {
      story.bank.cut_power_and_restart();
      story.bank.wait_until_ready();
    }
    if (file_ == wallet::kNoFile && random_.one_in(2)) retry_one();
  }

  // As soon as the refusal has its receipt, which may be before its seal.
  void retry_one() {
    if (in_order.empty()) return;
    Step step = random_.any_of(in_order);
    for (Order& order : step) {
      const auto outcome = outcome_of(story.bank.state_of(from_wallet(order.operation), order.ref));
      if (outcome.value_or(Outcome::committed) == Outcome::committed) return;
      if (order.operation == to_wallet(accept)) return;
      order.try_again = true;
    }
    story.enter(step);
    in_order.push_back(step);
  }

  void approve_one() {
    const auto chosen = held_.begin() + random_.below(held_.size());
    std::vector<wallet::Request> requests;
    for (const Order& order : *chosen) {
      const auto state = story.bank.state_of(from_wallet(order.operation), order.ref);
      if (state.is_held) requests.push_back(state.request);
    }
    if (!requests.empty()) {
      ASSERT_TRUE(story.bank->approve(requests, "approver"));
    }
    if (file_ == wallet::kNoFile) in_order.push_back(*chosen);
    held_.erase(chosen);
  }

  Random random_;
  wallet::FileId file_;
  std::vector<Step> held_;
};

void expect_outcomes_of_the_order(uint32_t seed, wallet::FileId file) {
  HastyClerk clerk(seed, file);
  clerk.run();
  Story model(seed);
  std::string order;
  for (const Step& step : clerk.in_order) {
    order += Story::name_of(step.back().request()) + (step.size() == 2 ? " as a pair\n" : "\n");
    model.enter(step);
    model.bank.settle();
  }
  EXPECT_EQ(clerk.story.result(), model.result()) << "seed " << seed << ":\n" << order;
}

TEST(OneByOne, AClerksRequestsEndAsTheyWouldOneByOne) {
  for (const uint32_t seed : test_seeds(1, 25)) expect_outcomes_of_the_order(seed, wallet::kNoFile);
}

TEST(OneByOne, AFilesRowsEndAsTheyWouldOneByOne) {
  for (const uint32_t seed : test_seeds(1, 25)) expect_outcomes_of_the_order(seed, {7});
}

}  // namespace
}  // namespace pledger::pool::one_by_one_test
