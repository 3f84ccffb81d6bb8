// A draw that is made for a payment. The mill has room for 80,000, and a line of 10,000 at Birch.
#include <gmock/gmock.h>

#include "contracts/pool/wallet/test_lines.h"
#include "testing/known_bug.h"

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
    return both;
  }
  void enter(const std::vector<Order>& orders) { enter_pair(mill, orders); }
  void enter_rows(const std::vector<Order>& orders) { enter_pair(mill, orders, {1}); }
  void approve(Operation operation, std::string_view ref) {
    const wallet::Request request = mill.state_of(operation, ref).request;
    ASSERT_TRUE(mill->approve({&request, 1}, "approver"));
  }
  void approve_both(std::string_view ref) { approve(Operation::draw, ref); }
  Outcomes outcomes(std::string_view ref) {
    return {outcome_of(mill.state_of(Operation::draw, ref)),
            outcome_of(mill.state_of(Operation::pay, ref))};
  }
  void restart_during_the_proof() {
    world.loop.run_for(800ms);
    mill.cut_power_and_restart();
  }
  void expect_first_rows_to_commit(int fitting, int rows) {
    for (int row = 0; row < rows; ++row) {
      EXPECT_EQ(outcomes(std::to_string(row)),
                row < fitting ? Outcomes(committed, committed) : Outcomes(no_room, no_room))
          << row;
    }
  }

  TestWorld world;
  TestParty mill{world, kMill};
};

TEST_F(DrawAndPay, NothingIsDrawnIfTheLineWasStoppedBeforeTheApproval) {
  enter(pair("A", 8'000, true));
  rest();
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  world.ledger.commit(kBirch, {Operation::stop, "S", {}, kMill});
  approve_both("A");
  rest();
  EXPECT_EQ(outcomes("A"), Outcomes(no_room, no_room));
}

TEST_F(DrawAndPay, ADecisionOnEitherHalfIsOneOnBoth) {
  for (const Operation half : {Operation::draw, Operation::pay}) {
    const std::string name(to_string(half));
    for (const char* ref : {"YES ", "NO "}) enter(pair(ref + name, 1'000, true));
    ASSERT_EQ(mill->held().size(), 2U);
    approve(half, "YES " + name);
    const wallet::Request request = mill.state_of(half, "NO " + name).request;
    ASSERT_TRUE(mill->decline({&request, 1}, wallet::Outcome::rejected, "approver"));
    EXPECT_EQ(mill->pending().size(), 2U);
    rest();
    EXPECT_EQ(outcomes("YES " + name), Outcomes(committed, committed));
    EXPECT_EQ(outcomes("NO " + name), Outcomes(rejected, rejected));
  }
}

class Retried : public DrawAndPay {
 protected:
  Retried() {
    enter(pair("A", 8'000));
    rest();
  }

  void return_it() {
    const Payment payment = payments_of(mill, false).back();
    world.ledger.commit(kBirch, from_wallet(answer_to(payment, Operation::return_payment)));
    ASSERT_TRUE(world.loop.run_until([&] { return book_of(mill).payments().open().empty(); }, 5s));
  }

  // With slow commits, so that it is proved before the requests ahead of it are in a seal.
  void expect_its_retry_to_draw_afresh() {
    std::vector again = pair("A", 8'000);
    again[1].try_again = true;
    enter(again);
    world.loop.run_for(800ms);
    for (auto& validator : world.network.validators) validator.extra_delay = 600ms;
    rest();
    EXPECT_EQ(outcomes("A"), Outcomes(committed, committed));
    EXPECT_EQ(mill->find(to_wallet(Operation::draw), "A")->value().position,
              mill->find(to_wallet(Operation::pay), "A")->value().position);
  }
};

TEST_F(Retried, ItDoesNotPayOnceARepaymentOfItsReferenceIsOnItsWay) {
  mill.enter(repay("A", 8'000));
  world.loop.run_for(1ms);
  return_it();
  expect_its_retry_to_draw_afresh();
}

TEST_F(Retried, ItDoesNotPayWithTheCashOfADrawOnceItsOwnIsBeingSpent) {
  return_it();
  mill.enter(repay("OTHER", mill.balances().cash.cents - 7'999));
  mill.enter(draw("NEXT", 8'000));
  expect_its_retry_to_draw_afresh();
}

TEST_F(Retried, ItDrawsNothingMoreThoughAnotherInvoiceWasFinancedMeanwhile) {
  mill.ask(repay("ALL OTHER CASH", mill.balances().cash.cents));
  return_it();
  enter(pair("B", 1'000));
  rest();
  std::vector again = pair("A", 8'000);
  again[1].try_again = true;
  enter(again);
  rest();
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).awaiting, Amount{9'000});
  EXPECT_EQ(mill.balances().drawn, Amount{9'000});
}

TEST_F(DrawAndPay, TheSeedRestoresExactlyThePairsWithTheirOutcomes) {
  enter(pair("GOOD", 1'000));
  enter(pair("OVER", 20'000));
  ASSERT_TRUE(mill->enter_file(pair("APART", 1'000), {}, {}));
  rest();
  TestParty restored(world, kMill);
  for (const char* ref : {"GOOD", "OVER", "APART"}) {
    for (const Operation half : {Operation::draw, Operation::pay}) {
      const wallet::RequestState state = restored.state_of(half, ref);
      EXPECT_EQ(outcome_of(state), ref[0] == 'O' ? no_room : committed) << ref;
      EXPECT_EQ(restored->contract<Engine>().pair_of(state.request)->has_value(), ref[0] != 'A');
    }
  }
}

TEST_F(DrawAndPay, OneThatWasReturnedDrawsAfreshOnlyOnceItsCashIsGone) {
  const auto return_and_retry = [&](const std::optional<Order>& meanwhile) {
    const Payment payment = payments_of(mill, false).back();
    world.ledger.commit(kBirch, from_wallet(answer_to(payment, Operation::return_payment)));
    rest();
    if (meanwhile) mill.ask(*meanwhile);
    rest();
    mill.ask(draw("OTHER CASH " + to_string(payment.place), 8'000));
    mill.cut_power_and_restart();
    rest();
    const Amount before = mill.balances().drawn;
    std::vector again = pair("A", 8'000);
    again[1].try_again = true;
    enter(again);
    rest();
    EXPECT_EQ(payments_of(mill, false).back().status, PaymentStatus::awaiting);
    return mill.balances().drawn - before;
  };
  enter(pair("A", 8'000));
  rest();
  EXPECT_EQ(return_and_retry(std::nullopt), Amount{});
  EXPECT_EQ(return_and_retry(repay("LEAVES IT", mill.balances().cash.cents)), Amount{});
  EXPECT_EQ(return_and_retry(repay("TAKES A CENT", mill.balances().cash.cents + 1)), Amount{8'000});
  EXPECT_EQ(return_and_retry(repay("A", 8'000)), Amount{8'000});
}

TEST_F(DrawAndPay, OneThatIsTriedAgainBeforeItsSealIsJudgedAsEntered) {
  const std::vector first = pair("A", 20'000);
  enter(first);
  ASSERT_TRUE(world.loop.run_until([&] { return outcomes("A").second.has_value(); }, 15s));
  ASSERT_EQ(outcomes("A"), Outcomes(no_room, no_room));
  std::vector second = pair("A", 15'000, true);
  for (Order& order : second) order.try_again = true;
  enter(second);
  rest();
  approve_both("A");
  ASSERT_TRUE(world.loop.run_until([&] { return outcomes("A").second.has_value(); }, 15s));
  ASSERT_EQ(outcomes("A"), Outcomes(no_room, no_room));
  second[1].to = consortium::kAlder;
  enter(second);
  rest();
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  approve_both("A");
  rest();
  EXPECT_EQ(outcomes("A"), Outcomes(committed, committed));
}

// The mill has 30,000 of older cash, and each later request is a cent more than that.
TEST_F(DrawAndPay, NoOtherRequestTakesItsCash) {
  world.ledger.commit(kMill, {Operation::draw, "DEBT", {20'000}});
  world.ledger.commit(kMill, {Operation::pay, "SPENT", {20'000}, consortium::kAlder});
  rest();
  for (int step = 0; step < 32; ++step) {
    SCOPED_TRACE(step);
    const std::string ref = std::to_string(step);
    enter_pair(mill, pair(ref, 100), {uint64_t(step % 2)});
    world.loop.run_for(step / 4 * 200ms);
    Order other = step % 4 < 2 ? repay("X" + ref, 30'001)
                               : send(Operation::pay, "X" + ref, 30'001, consortium::kAlder);
    mill.enter(other);
    world.loop.run_for(10ms);
    if (step % 3 == 2) mill.cut_power_and_restart();
    rest();
    ASSERT_EQ(outcomes(ref), Outcomes(committed, committed));
    ASSERT_EQ(outcome_of(mill.state_of(from_wallet(other.operation), other.ref)), no_cash);
  }
}

TEST_F(DrawAndPay, AStreamOfThemDoesNotKeepARefusalWaiting) {
  SharedTold told;
  for (int step = 0; step < 400; ++step, world.loop.run_for(50ms)) {
    enter(pair(std::to_string(step), 10));
    if (step == 100) told = mill.enter(send(Operation::pay, "X", 30'001, consortium::kAlder));
  }
  EXPECT_EQ(told->outcome(), no_cash);
  mill.settle();
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).awaiting, Amount{4'000});
}

TEST_F(DrawAndPay, APaymentStaysBehindItsOwnDrawWhenThatIsRejectedAndTriedAgain) {
  std::vector both = pair("A", 5'000, true);
  for (const Order& order : both) mill.enter(order);
  const wallet::Request rejected_draw = both[0].request();
  ASSERT_TRUE(mill->decline({&rejected_draw, 1}, wallet::Outcome::rejected, "approver"));
  ASSERT_TRUE(world.loop.run_until([&] { return outcomes("A").first.has_value(); }, 15s));
  both[0].try_again = true;
  mill.enter(both[0]);
  approve(Operation::pay, "A");
  rest();
  EXPECT_EQ(outcomes("A"), Outcomes(std::nullopt, withdrawn));
}

TEST_F(DrawAndPay, WithdrawingOneLeavesADrawThatAColleagueHadEntered) {
  std::vector both = pair("A", 5'000, true);
  mill.enter(both[0]);
  both[0].clerk = both[1].clerk = "bob";
  enter_rows(both);
  const wallet::Request pay = both[1].request();
  ASSERT_TRUE(mill->decline({&pay, 1}, wallet::Outcome::withdrawn, "bob"));
  rest();
  EXPECT_EQ(outcomes("A"), Outcomes(std::nullopt, withdrawn));
}

TEST_F(DrawAndPay, NeitherHalfGoesIfTheOthersReferenceIsTaken) {
  mill.ask(send(Operation::pay, "PAID", 1, kBirch));
  mill.ask(draw("DRAWN", 1));
  enter_rows(pair("PAID", 500));
  enter_rows(pair("DRAWN", 500));
  rest();
  EXPECT_EQ(mill->find(to_wallet(Operation::draw), "PAID").value(), std::nullopt);
  EXPECT_EQ(outcomes("DRAWN").second, withdrawn);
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
  EXPECT_EQ(outcomes("SECOND"), Outcomes(no_room, no_room));
  EXPECT_EQ(outcomes("THIRD"), Outcomes(committed, committed));
  EXPECT_EQ(outcomes("FOURTH"), Outcomes(no_room, no_room));
}

TEST_F(DrawAndPay, ACutAndItsReleaseCountOnceAgainstARow) {
  enter_rows(pair("FITS", 6'000, true));
  rest();
  const size_t before = mill->pending().size();
  world.ledger.commit(kBirch, {Operation::cut, "C", {4'000}, kMill});
  const auto is_releasing = [&] { return mill->pending().size() > before; };
  ASSERT_TRUE(world.loop.run_until(is_releasing, 15s));
  approve_both("FITS");
  rest();
  EXPECT_EQ(outcomes("FITS"), Outcomes(committed, committed));
}

TEST_F(DrawAndPay, ARowIsNotRefusedForALaterPaymentThatFails) {
  mill.ask(send(Operation::pay, "ALL THE CASH", mill.balances().cash.cents, consortium::kAlder));
  enter_rows(pair("FITS", 6'000, true));
  rest();
  const SharedTold mistake = mill.enter(send(Operation::pay, "MISTAKE", 5'000, kBirch));
  approve_both("FITS");
  rest();
  EXPECT_EQ(mistake->outcome(), no_cash);
  EXPECT_EQ(outcomes("FITS"), Outcomes(committed, committed));
}

TEST_F(DrawAndPay, ARowIsRefusedOnceALaterPaymentHasTakenItsLine) {
  enter_rows(pair("TOO LATE", 6'000, true));
  rest();
  enter(pair("LATER", 4'000));
  mill.ask(draw("CASH", 1'000));
  const SharedTold payment = mill.enter(send(Operation::pay, "LAST", 1'000, kBirch));
  approve_both("TOO LATE");
  rest();
  EXPECT_EQ(payment->outcome(), committed);
  EXPECT_EQ(outcomes("TOO LATE"), Outcomes(no_room, no_room));
}

TEST_F(DrawAndPay, RowsThatWereLetThroughBeforeACutTakeWhatIsLeftInOrder) {
  for (int row = 0; row < 200; ++row) enter_rows(pair(std::to_string(row), 50));
  world.loop.run_for(100ms);
  world.ledger.commit(kBirch, {Operation::cut, "C", {4'000}, kMill});
  mill.settle();
  for (int row = 0; row < 200; ++row) {
    ASSERT_EQ(outcomes(std::to_string(row)),
              row < 120 ? Outcomes(committed, committed) : Outcomes(no_room, no_room))
        << row;
  }
}

TEST_F(DrawAndPay, RowsThatWereLetThroughLeaveTheLineToAColleaguesPayment) {
  for (int row = 0; row < 200; ++row) enter_rows(pair(std::to_string(row), 50));
  world.loop.run_for(100ms);
  mill.enter(send(Operation::pay, "URGENT", 4'000, kBirch));
  mill.settle();
  for (int row = 0; row < 200; ++row) {
    ASSERT_EQ(outcomes(std::to_string(row)),
              row < 120 ? Outcomes(committed, committed) : Outcomes(no_room, no_room))
        << row;
  }
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).awaiting, Amount{10'000});
}

// The ledger knows no lines, so it commits the pair after the cut.
TEST_F(DrawAndPay, OneThatWasOnItsWayAtACutNeverAwaitsItsBankAndLeavesNoDebt) {
  const Amount drawn = mill.balances().drawn;
  const Amount room = mill.balances().room;
  enter(pair("A", 8'000));
  world.loop.run_for(900ms);  // Its proof is nearly done.
  for (auto& validator : world.network.validators) validator.extra_delay = 100ms;
  world.network.called.clear();
  ASSERT_TRUE(world.loop.run_until([&] { return !world.network.called.empty(); }, 1s));
  ASSERT_EQ(mill.on_ledger().room, room);
  world.ledger.commit(kBirch, {Operation::cut, "C", {4'000}, kMill});
  mill.settle();
  ASSERT_EQ(book_of(mill).borrowed_from(kBirch).available(), Amount{6'000});
  rest();
  for (const Payment& payment : payments_of(mill, false)) {
    EXPECT_EQ(payment.status, PaymentStatus::returning);
    TestParty bank(world, kBirch);
    EXPECT_FALSE(bank.ask(answer(Operation::accept, payment)).final->is_committed());
    rest();
  }
  const pledger::testing::KnownBug mark("ANSWER-8");
  EXPECT_EQ(mill.balances().drawn, drawn);
}

// They were only being proved, but the wallet cannot know that after the restart.
TEST_F(DrawAndPay, RowsThatWereLetThroughBeforeARestartTakeOnlyWhatACutHasLeft) {
  for (int row = 0; row < 10; ++row) enter_rows(pair(std::to_string(row), 1'000));
  world.loop.run_for(500ms);
  mill.cut_power_and_restart();
  world.ledger.commit(kBirch, {Operation::cut, "C", {4'000}, kMill});
  mill.wait_until_ready();
  mill.settle();
  expect_first_rows_to_commit(6, 10);
}

TEST_F(DrawAndPay, ApprovedRowsTakeWhatACutHasLeftInOrderAfterTwoRestarts) {
  for (int row = 0; row < 10; ++row) enter_rows(pair(std::to_string(row), 1'000, row % 3 == 0));
  for (int row = 0; row < 10; row += 3) approve_both(std::to_string(row));
  restart_during_the_proof();
  mill.wait_until_ready();
  restart_during_the_proof();
  world.ledger.commit(kBirch, {Operation::cut, "C", {4'000}, kMill});
  mill.settle();
  expect_first_rows_to_commit(6, 10);
}

TEST_F(DrawAndPay, RowsThatWereBeingProvedAtARestartKeepTheLineFromAColleaguesPayment) {
  for (int row = 0; row < 10; ++row) enter_rows(pair(std::to_string(row), 1'000));
  restart_during_the_proof();
  mill.wait_until_ready();
  mill.enter(send(Operation::pay, "URGENT", 4'000, kBirch));
  mill.settle();
  expect_first_rows_to_commit(10, 10);
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).awaiting, Amount{10'000});
}

TEST_F(DrawAndPay, AfterARestartAndACutPairsAndPaymentsOfAFileKeepTheirOrder) {
  const auto pay = [](const char* ref) { return send(Operation::pay, ref, 2'000, kBirch); };
  ASSERT_TRUE(mill->enter_file({pay("FIRST"), pay("SECOND")}, {}, {}, {1}));
  for (int row = 0; row < 4; ++row) enter_rows(pair(std::to_string(row), 1'000));
  ASSERT_TRUE(mill->enter_file({pay("LAST")}, {}, {}, {1}));
  restart_during_the_proof();
  world.ledger.commit(kBirch, {Operation::cut, "C", {5'000}, kMill});
  mill.settle();
  expect_first_rows_to_commit(1, 4);
  for (const Payment& payment : payments_of(mill, false)) {
    EXPECT_EQ(payment.status == PaymentStatus::returning, payment.ref == "LAST") << payment.ref;
  }
}

// The later pair is still on its way to the ledger when the wallet has started again.
TEST_F(DrawAndPay, APairThatWasSentBeforeARestartKeepsTheLineFromAnEarlierRow) {
  enter_rows(pair("EARLIER", 6'000, true));
  enter(pair("SENT", 6'000));
  approve_both("EARLIER");
  world.loop.run_for(900ms);
  for (auto& validator : world.network.validators) validator.extra_hold = 3s;
  world.loop.run_for(200ms);
  mill.cut_power_and_restart();
  mill.settle();
  EXPECT_EQ(outcomes("SENT"), Outcomes(committed, committed));
  EXPECT_EQ(outcomes("EARLIER"), Outcomes(no_room, no_room));
}

TEST_F(DrawAndPay, RowsThatMadeWayForAPaymentGoOnceItHasFailed) {
  mill.ask(send(Operation::pay, "ALL THE CASH", mill.balances().cash.cents, consortium::kAlder));
  for (int row = 0; row < 200; ++row) enter_rows(pair(std::to_string(row), 50));
  world.loop.run_for(100ms);
  const SharedTold mistake = mill.enter(send(Operation::pay, "MISTAKE", 4'000, kBirch));
  mill.settle();
  EXPECT_EQ(mistake->outcome(), no_cash);
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).awaiting, Amount{10'000});
}

TEST_F(DrawAndPay, AfterACutARowStaysAheadOfALaterPaymentOfItsFile) {
  enter_rows(pair("FIRST", 6'000));
  enter_rows(pair("SECOND", 2'000));
  ASSERT_TRUE(mill->enter_file({send(Operation::pay, "LAST", 2'000, kBirch)}, {}, {}, {1}));
  world.loop.run_for(100ms);
  world.ledger.commit(kBirch, {Operation::cut, "C", {3'000}, kMill});
  mill.settle();
  EXPECT_EQ(outcomes("FIRST"), Outcomes(committed, committed));
  EXPECT_EQ(outcomes("SECOND"), Outcomes(no_room, no_room));
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).awaiting, Amount{6'000});
}

// The cut reserves room, and what is left covers only one of the two. The clerk's release is behind
// her pair, and keeps the wallet from ending the reserve with one of its own.
TEST_F(DrawAndPay, ACutLeavesTheLineToTheOneThatWasAdmittedFirst) {
  mill.ask(draw("MOST", 70'000));
  rest();
  enter_rows(pair("EARLIER", 4'000, true));
  enter(pair("LATER", 5'000));
  Order release = send(Operation::release, "LAST", 1'000, kBirch);
  release.clerk = "ana";
  mill.enter(release);
  approve_both("EARLIER");
  world.loop.run_for(100ms);
  world.ledger.commit(kBirch, {Operation::cut, "C", {4'000}, kMill});
  mill.settle();
  EXPECT_EQ(outcomes("EARLIER"), Outcomes(no_room, no_room));
  EXPECT_EQ(outcomes("LATER"), Outcomes(committed, committed));
}

// Each file's second row has a line that the other's first needs, and depends on its own first.
TEST_F(DrawAndPay, TwoFilesDoNotWaitForEachOtherAcrossTwoLines) {
  mill.ask(draw("MOST", 70'000));
  mill.ask(send(Operation::pay, "LEVEL", 90'000, consortium::kAlder));
  rest();
  ASSERT_EQ(mill.balances().room, Amount{10'000});
  ASSERT_EQ(book_of(mill).borrowed_from(consortium::kAlder).available(), Amount{10'000});
  const auto enter_row = [&](const std::string& ref, MemberId bank, uint64_t file, bool is_held) {
    std::vector both = pair(ref, 6'000, is_held);
    both[1].to = bank;
    enter_pair(mill, both, {file});
  };
  enter_row("A1", kBirch, 1, true);
  enter_row("B1", consortium::kAlder, 2, true);
  enter_row("A2", consortium::kAlder, 1, false);
  enter_row("B2", kBirch, 2, false);
  rest();
  approve_both("A1");
  approve_both("B1");
  mill.settle();
}

// Birch borrows from Alder. The later pair has the line, and depends on the grant above it. That
// follows the cut, which needs the first file's grant, which depends on the first pair.
TEST_F(DrawAndPay, TwoFilesDoNotWaitForEachOtherThroughAGrantAndACut) {
  world.ledger.commit(consortium::kAlder, {Operation::grant, "LINE", {10'000}, kBirch});
  TestParty birch{world, kBirch};
  rest();
  ASSERT_EQ(birch.ask(draw("MOST", birch.balances().room.cents - 7'000)).outcome(), committed);
  const auto enter_pair_in = [&](uint64_t file, std::vector<Order> both) {
    both[1].to = consortium::kAlder;
    enter_pair(birch, both, {file});
  };
  enter_pair_in(1, pair("FIRST", 6'000, true));
  ASSERT_TRUE(birch->enter_file({send(Operation::grant, "G1", 2'000, kMill)}, {}, {}, {1}));
  ASSERT_TRUE(birch->enter_file(
      {send(Operation::cut, "C", 11'500, kMill), send(Operation::grant, "G2", 4'200, kMill)}, {},
      {}, {2}));
  enter_pair_in(2, pair("LATER", 4'500));
  rest();
  const wallet::Request request = birch.state_of(Operation::pay, "FIRST").request;
  ASSERT_TRUE(birch->approve({&request, 1}, "approver"));
  birch.settle();
}

TEST_F(DrawAndPay, ARowDoesNotWaitForAnApprovalInALaterFile) {
  enter_rows(pair("FIRST", 6'000, true));
  Order big = draw("BIG", 78'000);
  big.needs_approval = true;
  ASSERT_TRUE(mill->enter_file({big}, {}, {}, {2}));
  enter_pair(mill, pair("LATER", 4'500), {2});
  rest();
  approve_both("FIRST");
  rest();
  EXPECT_TRUE(outcomes("FIRST").first.has_value());
  EXPECT_FALSE(outcomes("LATER").first.has_value());
}

TEST_F(DrawAndPay, ARowIsNotRefusedForAPaymentThatFailsWhateverBecomesOfTheRowAboveIt) {
  mill.ask(send(Operation::pay, "ALL THE CASH", mill.balances().cash.cents, consortium::kAlder));
  enter_rows(pair("FITS", 6'000, true));
  rest();
  Order held = send(Operation::pay, "HELD", 7'000, consortium::kAlder);
  held.needs_approval = true;
  ASSERT_TRUE(
      mill->enter_file({held, send(Operation::pay, "MISTAKE", 5'000, kBirch)}, {}, {}, {2}));
  approve_both("FITS");
  rest();
  EXPECT_EQ(outcome_of(mill.state_of(Operation::pay, "MISTAKE")), no_cash);
  EXPECT_EQ(outcomes("FITS"), Outcomes(committed, committed));
}

// The repayment takes the cash, so the payment's refusal is not certain until that is sealed.
TEST_F(DrawAndPay, APairIsNotRefusedForAColleaguesPaymentThatFailsSoonAfterwards) {
  const int64_t cash = mill.balances().cash.cents;
  for (Duration later{}; later < 1500ms; later += 100ms) {
    const std::string ref = std::to_string(later / 1ms);
    enter(pair(ref, 100));
    world.loop.run_for(later);
    const int64_t whole_line = book_of(mill).borrowed_from(kBirch).available().cents;
    for (Order order :
         {repay(ref, cash - 1'000), send(Operation::pay, ref + "-MISTAKE", whole_line, kBirch)}) {
      order.clerk = order.operation == to_wallet(Operation::pay) ? "second" : "third";
      mill.enter(order);
    }
    mill.settle();
    ASSERT_EQ(outcome_of(mill.state_of(Operation::pay, ref + "-MISTAKE")), no_cash) << ref;
    EXPECT_EQ(outcomes(ref), Outcomes(committed, committed)) << ref;
    mill.ask(draw(ref + "-BACK", cash - 1'000));
    rest();
  }
}

// The later payment has a place on the line, and no outcome until the draw above it is decided.
TEST_F(DrawAndPay, ARowIsNotRefusedForAPaymentThatFailsAfterARejectionInItsFile) {
  mill.ask(send(Operation::pay, "ALL THE CASH", mill.balances().cash.cents, consortium::kAlder));
  enter_rows(pair("FITS", 6'000, true));
  Order funds = draw("FUNDS", 5'000);
  funds.needs_approval = true;
  ASSERT_TRUE(mill->enter_file({funds, send(Operation::pay, "LATER", 5'000, kBirch)}, {}, {}, {2}));
  rest();
  approve_both("FITS");
  rest();
  const wallet::Request request = funds.request();
  ASSERT_TRUE(mill->decline({&request, 1}, wallet::Outcome::rejected, "approver"));
  mill.settle();
  ASSERT_EQ(outcome_of(mill.state_of(Operation::pay, "LATER")), no_cash);
  const Outcomes ended = outcomes("FITS");
  EXPECT_EQ(ended, Outcomes(committed, committed));
}

TEST_F(DrawAndPay, AFilesRowsThatAllFitGoTogether) {
  for (int row = 0; row < 200; ++row) enter_rows(pair(std::to_string(row), 50));
  mill.settle();
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).awaiting, Amount{10'000});
  EXPECT_LT(mill->counters().transactions, 20U);
}

}  // namespace
}  // namespace pledger::pool
