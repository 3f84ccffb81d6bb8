// A draw that is made for a payment. The mill has room for 80,000, and a line of 10,000 at Birch.
#include <gmock/gmock.h>

#include "contracts/pool/wallet/test_lines.h"

namespace pledger::pool {
namespace {

using consortium::kBirch;
using consortium::kMill;
using enum Outcome;
using Outcomes = std::pair<std::optional<Outcome>, std::optional<Outcome>>;

class DrawAndPay : public ::testing::Test {
 protected:
  DrawAndPay() {
    world.ledger.commit(kBirch, {Operation::grant, "G", {10'000}, kMill});
    rest();
  }

  void rest() { world.loop.run_for(15s); }
  std::vector<Order> pair(const std::string& ref, int64_t cents, bool needs_approval = false) {
    std::vector both{draw(ref, cents), send(Operation::pay, ref, cents, kBirch)};
    for (Order& order : both) order.needs_approval = needs_approval;
    mill->contract<Engine>().pair(both[1].request());
    return both;
  }
  void enter(const std::vector<Order>& orders) {
    for (const Order& order : orders) mill.enter(order);
  }
  void enter_rows(std::vector<Order> orders) {
    ASSERT_TRUE(mill->enter_file(std::move(orders), {}, {}, 1));
  }
  void approve(Operation operation, std::string_view ref) {
    const wallet::Request request = mill.state_of(operation, ref).request;
    ASSERT_TRUE(mill->approve({&request, 1}, "approver"));
  }
  void approve_both(std::string_view ref) {
    approve(Operation::draw, ref);
    approve(Operation::pay, ref);
  }
  Outcomes outcomes(std::string_view ref) {
    return {outcome_of(mill.state_of(Operation::draw, ref)),
            outcome_of(mill.state_of(Operation::pay, ref))};
  }

  TestWorld world;
  TestParty mill{world, kMill};
};

TEST_F(DrawAndPay, PendingAndHeldPaymentsCountAgainstTheLine) {
  enter(pair("PENDING", 3'000));
  enter(pair("HELD", 4'000, true));
  for (int step = 0; step < 100; ++step) {
    ASSERT_EQ(mill->contract<Engine>().left_on_line(kBirch), Amount{3'000});
    world.loop.run_for(50ms);
  }
}

TEST_F(DrawAndPay, NothingIsDrawnIfTheLineWasStoppedBeforeTheApproval) {
  enter(pair("A", 8'000, true));
  rest();
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  world.ledger.commit(kBirch, {Operation::stop, "S", {}, kMill});
  approve_both("A");
  rest();
  EXPECT_EQ(outcomes("A"), Outcomes(no_room, withdrawn));
}

TEST_F(DrawAndPay, APaymentKeepsItsPlaceOnTheLineOnceItsDrawHasCommitted) {
  enter(pair("A", 5'000, true));
  enter(pair("B", 5'000, true));
  world.ledger.commit(kBirch, {Operation::cut, "C", {1}, kMill});
  approve(Operation::draw, "A");
  rest();
  approve_both("B");
  rest();
  approve(Operation::pay, "A");
  rest();
  EXPECT_EQ(outcomes("A"), Outcomes(committed, committed));
  EXPECT_EQ(outcomes("B"), Outcomes(no_room, withdrawn));
}

TEST_F(DrawAndPay, RejectingThePaymentWithdrawsADrawThatStillAwaitsApproval) {
  const std::vector both = pair("A", 5'000, true);
  enter(both);
  const wallet::Request pay = both[1].request();
  ASSERT_TRUE(mill->decline({&pay, 1}, wallet::Outcome::rejected, "approver"));
  rest();
  EXPECT_EQ(outcomes("A"), Outcomes(withdrawn, rejected));
}

TEST_F(DrawAndPay, AFilesRowsTakeTheLineInOrder) {
  enter_rows(pair("FIRST", 8'000, true));
  enter_rows(pair("SECOND", 8'000));
  enter_rows(pair("THIRD", 2'000));
  enter_rows(pair("FOURTH", 1));
  rest();
  approve_both("FIRST");
  rest();
  EXPECT_EQ(outcomes("FIRST"), Outcomes(committed, committed));
  EXPECT_EQ(outcomes("SECOND"), Outcomes(no_room, withdrawn));
  EXPECT_EQ(outcomes("THIRD"), Outcomes(committed, committed));
  EXPECT_EQ(outcomes("FOURTH"), Outcomes(no_room, withdrawn));
}

TEST_F(DrawAndPay, AFilesRowsThatAllFitGoTogether) {
  for (int row = 0; row < 200; ++row) enter_rows(pair(std::to_string(row), 50));
  mill.settle();
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).awaiting, Amount{10'000});
  EXPECT_LT(mill->counters().transactions, 20U);
}

}  // namespace
}  // namespace pledger::pool
