// Copies of a bank's wallet cannot see each other's transactions, and must leave its reserve whole.
#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "contracts/pool/wallet/test_lines.h"
#include "testing/seeds.h"

namespace pledger::pool::reserve_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using enum Operation;

TEST(Reserve, OfTwoCopiesThatSpendTheSameCashOneIsRefused) {
  TestWorld world;
  world.ledger.commit(kAlder, {Operation::draw, "D", {10'000}});
  world.ledger.commit(kMill, {pay, "SMALL", {1'000}, kAlder});
  world.ledger.commit(kMill, {pay, "LARGE", {20'000}, kAlder});
  TestParty alder(world, kAlder);
  TestParty copy(world, kAlder);
  const SharedTold one = alder.enter(send(pay, "ONE", 1'000, consortium::kBirch));
  const SharedTold other = copy.enter(send(pay, "OTHER", 9'500, consortium::kBirch));
  world.loop.run_for(10s);
  EXPECT_THAT((std::vector{one->outcome(), other->outcome()}),
              ::testing::UnorderedElementsAre(Outcome::committed, Outcome::no_cash));
  alder.ask(send(stop, "S", 0, kMill));
  world.loop.run_for(15s);
  EXPECT_EQ(book_of(alder).reserve().cash, Amount{});
}

// TURN-7. The bank has two cores, and gets eight payments a second that nobody decides.
class ReserveInAStream : public ::testing::Test {
 protected:
  void receive_for(Duration time, const SharedTold& until = nullptr) {
    for (const Instant end = world.loop.now() + time;
         world.loop.now() < end && !(until && until->final); world.loop.run_for(250ms)) {
      for (int count = 0; count < 2; ++count, ++sent)
        world.ledger.commit(kMill, {pay, "SMALL " + std::to_string(sent), {5 + sent % 11}, kAlder});
    }
  }
  void accept_all_from(int64_t least_cents) {
    SharedTold told;
    for (const auto open = book_of(alder).payments().open(); const auto& [id, payment] : open) {
      if (payment.amount.cents >= least_cents) told = alder.enter(answer(accept, payment));
    }
    receive_for(20s, told);
  }
  void expect_payback_within(int64_t cents, Duration time) {
    const SharedTold told = alder.enter(send(pay, "WIRE", cents, kMill));
    receive_for(time, told);
    EXPECT_EQ(told->outcome(), Outcome::committed);
  }

  TestWorld world{consortium::sample_consortium(), /*slots=*/2};
  TestParty alder{world, kAlder};
  int64_t sent = 0;
};

TEST_F(ReserveInAStream, LetsAPaybackHaveTheCashOfOneLargePayment) {
  receive_for(10s);
  world.ledger.commit(kMill, {pay, "LARGE", {1'000}, kAlder});
  receive_for(1s);
  accept_all_from(1'000);
  expect_payback_within(600, 20s);
}

TEST_F(ReserveInAStream, LetsAPaybackHaveTheCashOfManySmallOnes) {
  receive_for(10s);
  accept_all_from(0);
  receive_for(10s);
  expect_payback_within(600, 60s);
}

// Three copies pay out and repay what they can, while payments come and are accepted or returned.
TEST(Reserve, CopiesNeverSpendIt) {
  for (const uint32_t seed : test_seeds(1, 8)) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    TestWorld world;
    std::deque<TestParty> copies;
    while (copies.size() < 3) copies.emplace_back(world, kAlder);
    for (int step = 0; step < 100; ++step) {
      TestParty& copy = copies[random() % copies.size()];
      const std::string ref = std::to_string(step);
      const auto cents = int64_t(1 + random() % 300);
      const auto& open = book_of(copy).payments().open();
      const auto kind = random() % 10;
      if (kind < 3) {
        world.ledger.commit(kMill, {pay, ref, {cents}, kAlder});
      } else if (kind < 5 && !open.empty()) {
        const Payment payment = std::next(open.begin(), random() % open.size())->second;
        std::ignore = copy->enter(answer(random() % 3 == 0 ? return_payment : accept, payment), {});
      } else {
        copy.enter(kind == 5   ? pool::draw(ref, cents)
                   : kind == 6 ? pool::repay(ref, cents)
                               : send(pay, ref, cents, consortium::kBirch));
      }
      world.loop.run_for(random() % 500 * 1ms);
      const Standing standing = copy.standing().value();
      ASSERT_GE(standing.balances.cash, standing.reserve.cash) << "step " << step;
    }
    for (TestParty& copy : copies) copy.settle(120s);
  }
}

}  // namespace
}  // namespace pledger::pool::reserve_test
