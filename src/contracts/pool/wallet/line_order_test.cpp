// When a wallet judges a request on a line, and in which order. Alder has granted the mill 100,000,
// of which the mill has drawn 30,000 and holds it as cash.
#include <gmock/gmock.h>

#include <random>

#include "contracts/pool/wallet/test_lines.h"
#include "testing/seeds.h"

namespace pledger::pool::line_order_test {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using consortium::kPress;
using ::testing::Each;
using ::testing::ElementsAre;
using enum Operation;
using enum Outcome;

Order held(Order order) {
  order.needs_approval = true;
  return order;
}

class LineOrder : public ::testing::Test {
 protected:
  void rest() { world.loop.run_for(15s); }
  Payment paid(std::string ref, int64_t cents) {
    world.ledger.commit(kMill, {pay, std::move(ref), {cents}, kAlder});
    world.loop.run_for(1s);
    return book_of(alder).payments().open().rbegin()->second;
  }
  static void approve(TestParty& party, const Order& order) {
    const wallet::Request request = order.request();
    ASSERT_TRUE(party->approve({&request, 1}, "approver"));
  }
  static std::vector<std::optional<Outcome>> outcomes(TestParty& party,
                                                      const std::vector<Order>& orders) {
    std::vector<std::optional<Outcome>> all;
    all.reserve(orders.size());
    for (const Order& order : orders) {
      all.push_back(outcome_of(party.state_of(from_wallet(order.operation), order.ref)));
    }
    return all;
  }
  std::vector<std::optional<Outcome>> run_file(TestParty& party, const std::vector<Order>& rows) {
    EXPECT_TRUE(party->enter_file(rows, {}, {}));
    rest();
    return outcomes(party, rows);
  }
  // The wallets can still call the validators, but read no new seal.
  void cut_off_feed(bool is_cut_off) {
    for (auto& relay : world.network.relays) {
      relay.stuck_at = is_cut_off ? std::optional(world.ledger.seals().size() - 1) : std::nullopt;
    }
  }
  void delay_calls(Duration delay) {
    for (auto& validator : world.network.validators) validator.extra_delay = delay;
  }
  CreditLine line() { return book_of(alder).lent_to(kMill); }

  TestWorld world;
  TestParty alder{world, kAlder};
};

TEST_F(LineOrder, AReleaseTakesItsShareOfACutThatIsReadAfterIt) {
  TestWorld one_core(consortium::sample_consortium(), 1);
  TestParty mill(one_core, kMill);
  mill.enter(pool::repay("KEEPS THE PROVER BUSY", 1));
  one_core.loop.run_for(100ms);
  const SharedTold told = mill.enter(send(release, "R", 60'000, kAlder));
  one_core.ledger.commit(kAlder, {cut, "C", {60'000}, kMill});
  one_core.loop.run_for(15s);
  EXPECT_EQ(told->outcome(), committed);
  EXPECT_EQ(mill.balances().limit(), Amount{40'000});
}

TEST_F(LineOrder, AnAcceptanceAtACopyThatHasNotReadAStopIsRefused) {
  const Payment payment = paid("A", 5'000);
  cut_off_feed(true);
  world.ledger.commit(kAlder, {stop, "S", {}, kMill});
  world.loop.run_for(10s);
  const SharedTold told = alder.enter(answer(accept, payment));
  world.loop.run_for(3s);
  cut_off_feed(false);
  rest();
  EXPECT_EQ(told->outcome(), no_room);
  EXPECT_EQ(line().paid_out, Amount{});
  EXPECT_EQ(payments_of(alder, true).at(0).status, PaymentStatus::returned);
}

// An acceptance is answered only by its seal, so in turn a bank would send one batch to a seal.
TEST_F(LineOrder, OneClerksAcceptancesOnALineDoNotWaitForEachOthersSeals) {
  const Order first = answer(accept, paid("A", 10));
  const Order second = answer(accept, paid("B", 10));
  rest();
  cut_off_feed(true);
  const ledger::Position before = world.ledger.seals().back().header.end;
  alder.enter(first);
  world.loop.run_for(450ms);
  alder.enter(second);
  world.loop.run_for(2s);
  EXPECT_EQ(world.ledger.seals().back().header.end, before + 2);
  EXPECT_THAT(outcomes(alder, {first, second}), Each(std::nullopt));
  cut_off_feed(false);
  rest();
  EXPECT_THAT(outcomes(alder, {first, second}), Each(committed));
}

TEST_F(LineOrder, AnAcceptanceThatIsApprovedWhileAStopIsPendingIsRefused) {
  const Order acceptance = answer(accept, paid("A", 5'000));
  const SharedTold told = alder.enter(held(acceptance));
  alder.enter(send(stop, "S", 0, kMill));
  world.loop.run_for(500ms);
  approve(alder, acceptance);
  rest();
  EXPECT_EQ(told->outcome(), no_room);
  EXPECT_EQ(line().paid_out, Amount{});
}

TEST_F(LineOrder, NoAcceptanceOfTheWalletsOwnCommitsAfterAColleaguesStop) {
  Order acceptance = answer(accept, paid("A", 10));
  acceptance.clerk = "ann";
  const SharedTold accepted = alder.enter(acceptance);
  world.loop.run_for(450ms);
  const SharedTold stopped = alder.enter(send(stop, "S", 0, kMill));
  world.loop.run_for(500ms);
  delay_calls(1800ms);  // For the acceptance alone, which is about to be sent.
  world.loop.run_for(400ms);
  delay_calls(0s);
  rest();
  ASSERT_EQ(accepted->outcome(), committed);
  ASSERT_EQ(stopped->outcome(), committed);
  EXPECT_LT(accepted->final->state.position, stopped->final->state.position);
}

// The positions of the acceptances that committed, less that of the stop.
std::vector<int64_t> distances_from_stop(TestParty& bank, const std::vector<Order>& acceptances) {
  const wallet::RequestState stopped = bank.state_of(stop, "S");
  EXPECT_EQ(outcome_of(stopped), committed);
  std::vector<int64_t> distances;
  for (const Order& order : acceptances) {
    const wallet::RequestState state = bank.state_of(accept, order.ref);
    EXPECT_TRUE(state.outcome) << order.ref;
    if (outcome_of(state) != committed || state.request.operation != order.operation) continue;
    distances.push_back(int64_t(state.position) - int64_t(stopped.position));
  }
  return distances;
}

// Whichever of the two is on its way at a restart, and however slowly it travels.
TEST(StopsAcrossRestarts, NoAcceptanceOfTheWalletsOwnCommitsAfterItsStop) {
  std::mt19937 random(test_seed(1));
  const auto up_to = [&](std::chrono::milliseconds most) {
    return std::chrono::milliseconds(random() % most.count());
  };
  std::map<bool, int> stories_by_whether_all_commit;
  for (int story = 0; story < 60; ++story) {
    SCOPED_TRACE(story);
    TestWorld world(consortium::sample_consortium(), 1 + random() % 4);
    for (int left = 6; left > 0; --left) {
      world.ledger.commit(kMill, {pay, std::to_string(left), {5}, kAlder});
    }
    TestParty bank(world, kAlder, {.share_transactions = story % 4 == 0});
    std::vector<Order> acceptances;
    for (const auto& [place, each] : book_of(bank).payments().open()) {
      acceptances.push_back(answer(accept, each));
    }
    if (random() % 2 == 0) {
      ASSERT_TRUE(bank->enter_file(acceptances, {}, {}));
    } else {
      for (const Order& order : acceptances) ASSERT_TRUE(bank->enter(order, {}));
    }
    world.loop.run_for(up_to(1500ms));
    bool has_stopped = random() % 4 != 0;
    if (has_stopped) bank.enter(send(stop, "S", 0, kMill));
    for (int restarts = 1 + int(random() % 2); restarts > 0; --restarts) {
      world.loop.run_for(100ms + up_to(2000ms));
      const Duration delay = 1s + up_to(3000ms);
      for (auto& validator : world.network.validators) validator.extra_delay = delay;
      world.loop.run_for(100ms + up_to(900ms));
      for (auto& validator : world.network.validators) validator.extra_delay = {};
      bank.cut_power_and_restart();
      bank.wait_until_ready();
      if (!std::exchange(has_stopped, true)) bank.enter(send(stop, "S", 0, kMill));
    }
    world.loop.run_for(20s);
    const std::vector<int64_t> distances = distances_from_stop(bank, acceptances);
    EXPECT_THAT(distances, Each(::testing::Le(0)));
    ++stories_by_whether_all_commit[distances.size() == acceptances.size()];
  }
  EXPECT_EQ(stories_by_whether_all_commit.size(), 2U);
}

// A draw keeps the only prover busy, so the acceptance and the stop share the next transaction.
TEST(StopsAcrossRestarts, AStopDoesNotOvertakeAnAcceptanceThatSharedItsProof) {
  for (int story = 0; story < 12; ++story) {
    SCOPED_TRACE(story);
    TestWorld world(consortium::sample_consortium(), 1);
    world.ledger.commit(kMill, {pay, "A", {5}, kAlder});
    TestParty bank(world, kAlder);
    Order acceptance = answer(accept, book_of(bank).payments().open().begin()->second);
    acceptance.clerk = "ann";
    bank.enter(pool::draw("KEEPS THE PROVER BUSY", 1));
    world.loop.run_for(500ms);
    bank.enter(acceptance);
    const Order stopping = send(stop, "S", 0, kMill);
    ASSERT_TRUE(story % 2 == 0 ? bank->enter(stopping, {}) : bank->enter_file({stopping}, {}, {}));
    world.loop.run_for(1s);
    for (int restarts = 1 + story % 3; restarts > 0; --restarts) {
      for (auto& validator : world.network.validators) validator.extra_delay = 3s;
      world.loop.run_for(100ms + story / 6 * 1500ms);
      for (auto& validator : world.network.validators) validator.extra_delay = {};
      bank.cut_power_and_restart();
      bank.wait_until_ready();
    }
    world.loop.run_for(20s);
    EXPECT_THAT(distances_from_stop(bank, {acceptance}), ElementsAre(::testing::Le(0)));
  }
}

// A file's stop overtakes another file's acceptances, and is held up on its way at a restart.
std::vector<int64_t> distances_across_restart() {
  std::vector<int64_t> distances;
  for (Duration pause = 1s; pause < 4s; pause += 125ms) {
    TestWorld world(consortium::sample_consortium(), 1);
    for (const char* ref : {"A", "B", "C", "D", "E"}) {
      world.ledger.commit(kMill, {pay, ref, {5}, kAlder});
    }
    TestParty bank(world, kAlder, {.share_transactions = false});
    std::vector<Order> rows;
    for (const auto& [place, each] : book_of(bank).payments().open()) {
      rows.push_back(answer(accept, each));
    }
    EXPECT_TRUE(bank->enter_file(rows, {}, {}, {7}));
    world.loop.run_for(200ms);
    EXPECT_TRUE(bank->enter_file({send(stop, "S", 0, kMill)}, {}, {}, {8}));
    world.loop.run_for(pause);
    for (auto& validator : world.network.validators) validator.extra_delay = 3s;
    world.loop.run_for(300ms);
    for (auto& validator : world.network.validators) validator.extra_delay = {};
    if (bank.state_of(stop, "S").outcome) break;
    bank->store().when_durable([] {});
    world.loop.run_for(100ms);
    bank.cut_power_and_restart();
    bank.wait_until_ready();
    world.loop.run_for(700ms);
    for (auto& validator : world.network.validators) validator.extra_delay = 3s;
    world.loop.run_for(30s);
    std::ranges::copy(distances_from_stop(bank, rows), std::back_inserter(distances));
  }
  return distances;
}

TEST(StopsAcrossRestarts, NoAcceptanceCommitsAfterAStopThatOvertookItBeforeARestart) {
  EXPECT_THAT(distances_across_restart(), Each(::testing::Le(0)));
}

TEST_F(LineOrder, AStopOvertakesOnlyTheAcceptanceThatAwaitsApprovalAcrossARestart) {
  const std::vector rows{answer(accept, paid("A", 10)), answer(accept, paid("B", 10)),
                         send(stop, "S", 0, kMill)};
  ASSERT_TRUE(alder->enter_file({held(rows[0]), rows[1], rows[2]}, {}, {}));
  world.loop.run_for(500ms);
  alder.cut_power_and_restart();
  alder.wait_until_ready();
  rest();
  EXPECT_THAT(alder->held(), ::testing::IsEmpty());
  EXPECT_EQ(std::ranges::count(alder.history({}), wallet::kOvertaken, &HistoryEntry::declined_by),
            1);
  EXPECT_TRUE(line().is_stopped);
  EXPECT_EQ(line().awaiting, Amount{});
  EXPECT_EQ(line().paid_out, Amount{10});
}

// The ledger knows no lines, and a wallet cannot know what another store has sent.
TEST_F(LineOrder, AnotherCopysAcceptanceThatIsOnItsWayAtAStopLendsNothing) {
  TestParty copy(world, kAlder);
  const Order acceptance = answer(accept, paid("A", 10));
  copy.enter(acceptance);
  world.loop.run_for(50ms);
  // Under one anchor the copies may draw the same hint, and the stop then defeats the acceptance.
  world.ledger.commit(kMill, {Operation::draw, "NEXT ANCHOR", {1}});
  world.loop.run_for(150ms);
  alder.enter(send(stop, "S", 0, kMill));
  world.loop.run_for(750ms);
  delay_calls(600ms);  // For the acceptance alone, which is about to be sent.
  world.loop.run_for(150ms);
  delay_calls(0s);
  rest();
  EXPECT_EQ(copy.state_of(accept, acceptance.ref).clerk, "bea");
  EXPECT_EQ(alder.state_of(accept, acceptance.ref).clerk, "");
  EXPECT_EQ(payments_of(alder, true).at(0).status, PaymentStatus::returned);
  EXPECT_EQ(outcome_of(copy.state_of(accept, acceptance.ref)), committed);
  EXPECT_EQ(line().paid_out, Amount{});
  EXPECT_EQ(world.ledger.restore(kMill).balances.cash, Amount{30'001});
}

TEST_F(LineOrder, AWriteOffAtACopyThatHasNotReadARepaymentIsRefused) {
  alder.ask(answer(accept, paid("A", 5'000)));
  rest();
  cut_off_feed(true);
  world.ledger.commit(kAlder, {pay, "BACK", {5'000}, kMill});
  const SharedTold told = alder.enter(send(write_off, "W", 5'000, kMill));
  world.loop.run_for(3s);
  cut_off_feed(false);
  rest();
  EXPECT_EQ(told->outcome(), no_debt);
}

TEST_F(LineOrder, AFilesRowsMayUseWhatAnEarlierRowAccepts) {
  EXPECT_THAT(run_file(alder, {answer(accept, paid("A", 1'000)), send(write_off, "W", 100, kMill),
                               send(pay, "ELSEWHERE", 1'000, consortium::kBirch)}),
              Each(committed));
  EXPECT_EQ(line().exposure(), Amount{900});
}

TEST_F(LineOrder, AFilesRowsMayNotUseWhatALaterRowGives) {
  EXPECT_THAT(run_file(alder, {send(write_off, "W", 100, kMill), answer(accept, paid("A", 1'000)),
                               send(cut, "C", 100'001, kMill), send(grant, "G", 1, kMill)}),
              ElementsAre(no_debt, committed, no_room, committed));
}

TEST_F(LineOrder, ACutDoesNotCountOnAGrantThatIsRefused) {
  EXPECT_THAT(
      run_file(alder, {send(grant, "G", 900'000'000, kMill), send(cut, "C", 200'000, kMill)}),
      ElementsAre(no_room, no_room));
}

TEST_F(LineOrder, AnAcceptanceFollowsTheCutBeforeIt) {
  run_file(alder, {send(cut, "C", 99'000, kMill), answer(accept, paid("A", 5'000))});
  EXPECT_EQ(line().cut, Amount{99'000});
  EXPECT_EQ(line().paid_out, Amount{});
}

TEST_F(LineOrder, AFilesRowsWaitForAnEarlierOneThatAwaitsApproval) {
  const std::vector rows{held(answer(accept, paid("A", 1'000))), send(write_off, "W", 100, kMill),
                         send(stop, "OTHER LINE", 0, kPress)};
  EXPECT_THAT(run_file(alder, rows), ElementsAre(std::nullopt, std::nullopt, committed));
  alder.cut_power_and_restart();
  alder.wait_until_ready();
  approve(alder, rows[0]);
  rest();
  EXPECT_THAT(outcomes(alder, rows), Each(committed));
}

TEST_F(LineOrder, AStopIsNotHeldUpByAFileThatAwaitsApproval) {
  run_file(alder, {held(answer(accept, paid("A", 1'000))), send(resume, "R", 0, kMill)});
  EXPECT_EQ(alder.ask(send(stop, "S", 0, kMill)).outcome(), committed);
}

TEST_F(LineOrder, TheLastOfSeveralStopsAndResumptionsHolds) {
  delay_calls(3s);
  alder.enter(send(stop, "0", 0, kMill));
  world.loop.run_for(50ms);
  alder.enter(send(resume, "1", 0, kMill));
  world.loop.run_for(970ms);
  delay_calls({});
  alder.enter(send(stop, "2", 0, kMill));
  alder.settle();
  std::vector<std::string> order;
  for (const HistoryEntry& entry : alder.history()) {
    if (const auto* own = std::get_if<wallet::Decision>(&entry.what))
      order.push_back(own->request.ref);
  }
  EXPECT_THAT(order, ElementsAre("0", "1", "2"));
  EXPECT_TRUE(line().is_stopped);
}

TEST_F(LineOrder, AFilesResumptionDoesNotOvertakeAStopThatWaitsForItsClerksAcceptance) {
  Order stopping = send(stop, "S", 0, kMill);
  stopping.clerk = "bea";
  alder.enter(answer(accept, paid("A", 1'000)));
  alder.enter(stopping);
  EXPECT_THAT(run_file(alder, {send(resume, "R", 0, kMill)}), Each(committed));
  EXPECT_EQ(line().paid_out, Amount{1'000});
  EXPECT_FALSE(line().is_stopped);
}

TEST_F(LineOrder, AStopThatWaitsInAFileHasNotUndoneAResumption) {
  alder.ask(send(resume, "R", 0, kMill));
  run_file(alder, {held(answer(accept, paid("A", 1'000))), held(send(stop, "S", 0, kMill))});
  EXPECT_FALSE(alder->contract<Engine>().undoing_of(alder.state_of(resume, "R")));
}

TEST_F(LineOrder, AStopDoesNotOvertakeTheResumptionBeforeIt) {
  delay_calls(3s);
  alder.enter(send(resume, "SLOW", 0, kMill));
  world.loop.run_for(400ms);
  alder.enter(send(stop, "QUICK", 0, kMill));
  world.loop.run_for(850ms);
  delay_calls({});
  alder.settle();
  EXPECT_TRUE(line().is_stopped);
}

TEST_F(LineOrder, OfAFilesPaymentsThatDoNotBothFitTheLaterIsReturned) {
  TestParty mill(world, kMill);
  world.ledger.commit(kBirch, {grant, "G", {10'000}, kMill});
  rest();
  const std::vector rows{held(send(pay, "FIRST", 8'000, kBirch)),
                         send(pay, "SECOND", 8'000, kBirch)};
  run_file(mill, rows);
  approve(mill, rows[0]);
  rest();
  const std::vector<Payment> sent = payments_of(mill, false);
  ASSERT_EQ(sent.size(), 2U);
  EXPECT_EQ(std::pair(sent[0].ref, sent[0].status),
            std::pair(std::string("FIRST"), PaymentStatus::awaiting));
}

TEST_F(LineOrder, BetweenBanksAPairWaitsForTheAcceptanceThatSetsItOff) {
  world.ledger.commit(kAlder, {grant, "G", {5'000}, kBirch});
  world.ledger.commit(kBirch, {Operation::draw, "LOAN", {1'000}});
  world.ledger.commit(kBirch, {pay, "LOAN", {1'000}, kAlder});
  rest();
  constexpr wallet::FileId kFile{7};
  const std::vector pair{pool::draw("BACK", 600), send(pay, "BACK", 600, kBirch)};
  ASSERT_TRUE(alder->enter_file({answer(accept, payments_of(alder, true).at(0))}, {}, {}, kFile));
  enter_pair(alder, pair, kFile);
  rest();
  EXPECT_THAT(outcomes(alder, pair), Each(committed));
}

TEST_F(LineOrder, BetweenBanksAWriteOffCountsOnlyWhatAnAcceptanceLeavesAfterTheSetOff) {
  TestParty birch(world, kBirch);
  world.ledger.commit(kAlder, {grant, "G", {5'000}, kBirch});
  world.ledger.commit(kBirch, {grant, "G", {5'000}, kAlder});
  world.ledger.commit(kAlder, {Operation::draw, "OWED", {700}});
  world.ledger.commit(kAlder, {pay, "OWED", {700}, kBirch});
  world.ledger.commit(kBirch, {Operation::draw, "LOAN", {2'000}});
  world.ledger.commit(kBirch, {pay, "LOAN", {2'000}, kAlder});
  rest();
  ASSERT_EQ(birch.ask(answer(accept, payments_of(birch, true).at(0))).outcome(), committed);
  EXPECT_THAT(run_file(alder, {answer(accept, payments_of(alder, true).at(0)),
                               send(write_off, "OVER", 1'301, kBirch),
                               send(write_off, "ALL", 1'300, kBirch)}),
              ElementsAre(committed, no_debt, committed));
}

TEST_F(LineOrder, BetweenBanksItAlsoWaitsWhileThatAcceptanceWaitsForACut) {
  world.ledger.commit(kAlder, {grant, "G", {5'000}, kBirch});
  world.ledger.commit(kBirch, {grant, "G", {200}, kAlder});
  world.ledger.commit(kBirch, {Operation::draw, "LOAN", {1'000}});
  world.ledger.commit(kBirch, {pay, "LOAN", {1'000}, kAlder});
  rest();
  std::vector rows{send(pay, "SMALL", 100, kBirch), send(cut, "C", 100, kBirch),
                   answer(accept, payments_of(alder, true).at(0)), send(pay, "BACK", 600, kBirch)};
  rows.front().is_pair = rows.back().is_pair = true;
  EXPECT_THAT(run_file(alder, rows), Each(committed));
}

// The first row's refusal is true only once the pair's cash has gone, and the write-off awaits it.
TEST_F(LineOrder, APaymentWhoseDrawHasCommittedWaitsForNothingOnItsLine) {
  world.ledger.commit(kBirch, {grant, "G", {5'000}, kAlder});
  rest();
  constexpr wallet::FileId kFile{7};
  const std::vector rows{held(send(pay, "NO CASH", 500, kBirch)), send(write_off, "W", 1, kBirch)};
  const std::vector pair{pool::draw("PAIR", 600), send(pay, "PAIR", 600, kBirch)};
  ASSERT_TRUE(alder->enter_file(rows, {}, {}, kFile));
  enter_pair(alder, pair, kFile);
  rest();
  approve(alder, rows[0]);
  rest();
  EXPECT_THAT(outcomes(alder, rows), ElementsAre(no_cash, no_debt));
  EXPECT_THAT(outcomes(alder, pair), Each(committed));
}

TEST_F(LineOrder, TheCutOfAUsedLineLeavesTheRoomOfAnotherBank) {
  TestParty mill(world, kMill);
  world.ledger.commit(kMill, {Operation::draw, "REST", {70'000}});
  alder.ask(answer(accept, paid("ALL", 100'000)));
  world.ledger.commit(kBirch, {grant, "G", {40'000}, kMill});
  world.ledger.commit(kAlder, {cut, "C", {40'000}, kMill});
  rest();
  const std::vector pair{pool::draw("INV", 40'000), send(pay, "INV", 40'000, kBirch)};
  enter_pair(mill, pair);
  rest();
  EXPECT_THAT(outcomes(mill, pair), Each(committed));

  // The room that a payback frees is the first bank's.
  world.ledger.commit(kAlder, {pay, "BACK", {10'000}, kMill});
  rest();
  EXPECT_THAT(run_file(mill, {pool::repay("BACK", 10'000), pool::draw("AGAIN", 1)}),
              ElementsAre(committed, no_room));
}

TEST_F(LineOrder, TwoReleasesToOneBankLeaveTheRoomOfAnothersCut) {
  TestParty mill(world, kMill);
  world.ledger.commit(kBirch, {grant, "G", {5'000}, kMill});
  world.ledger.commit(kMill, {Operation::draw, "REST", {75'000}});
  for (const MemberId bank : {kAlder, kBirch}) world.ledger.commit(bank, {cut, "C", {600}, kMill});
  rest();
  EXPECT_THAT(run_file(mill, {pool::repay("P", 1'200), send(release, "1", 600, kAlder),
                              send(release, "2", 600, kAlder)}),
              ElementsAre(committed, committed, no_room));
  EXPECT_EQ(book_of(mill).borrowed_from(kBirch).cut, Amount{});
}

TEST_F(LineOrder, AReleaseDoesNotCountOnRoomThatIsToBeReturned) {
  world.ledger.commit(kBirch, {grant, "G", {1'000}, kAlder});
  world.ledger.commit(kAlder, {Operation::draw, "D", alder.on_ledger().room - Amount{600}});
  world.ledger.commit(kBirch, {cut, "C", {1'000}, kAlder});
  rest();
  world.ledger.commit(kPress, {release, "ON NO LINE", {500}, kAlder});
  ASSERT_TRUE(world.loop.run_until([&] { return !book_of(alder).room_to_return().empty(); }, 5s));
  const SharedTold told = alder.enter(send(release, "R", 1'000, kBirch));
  rest();
  EXPECT_EQ(told->outcome(), no_room);
  EXPECT_EQ(alder.on_ledger().room, Amount{600});
}

TEST_F(LineOrder, AReturnIsNotHeldUpByAnAcceptanceBehindARowThatAwaitsApproval) {
  const std::vector rows{held(send(pay, "BACK", 5'000, kPress)), answer(accept, paid("A", 500))};
  run_file(alder, rows);
  alder.ask(send(stop, "S", 0, kMill));
  rest();
  EXPECT_EQ(payments_of(alder, true).at(0).status, PaymentStatus::returned);
  EXPECT_EQ(alder->held().size(), 1U);
  EXPECT_TRUE(alder->pending().empty());
}

TEST_F(LineOrder, AStopIsNotHeldUpByAResumptionAtTheEndOfALongFileThatAwaitsApproval) {
  std::vector rows{held(pool::draw("FUND", 30'000))};
  while (rows.size() < 2'200) rows.push_back(send(pay, std::to_string(rows.size()), 1, kPress));
  rows.push_back(send(resume, "R", 0, kMill));
  ASSERT_TRUE(alder->enter_file(rows, {}, {}));
  rest();
  EXPECT_EQ(alder.ask(send(stop, "S", 0, kMill)).outcome(), committed);
}

TEST_F(LineOrder, AStreamOfReleasesToReturnDoesNotStopABanksClerks) {
  TestWorld one_core(consortium::sample_consortium(), 1);
  TestParty birch(one_core, kBirch);
  SharedTold told;
  for (int count = 0; count < 40; ++count) {
    one_core.ledger.commit(kMill, {release, std::to_string(count), {1}, kBirch});
    one_core.loop.run_for(500ms);
    if (count == 20) told = birch.enter(send(grant, "G", 500, kPress));
  }
  EXPECT_EQ(told->outcome(), committed);
  EXPECT_LT(told->wait, 4s);
}

// The parameter is how long the transaction from before the restart is on its way.
class LateTransaction : public LineOrder, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, LateTransaction,
                         ::testing::Values(1'000, 1'400, 1'600, 5'000));

// The later request is still on its way from before the restart, so the two would together take
// more than the bank has beyond its reserve.
TEST_P(LateTransaction, ARequestApprovedAtARestartLeavesTheReserveWhole) {
  for (int index = 0; index < 8; ++index) {
    world.ledger.commit(kMill, {pay, std::to_string(index), {700}, kAlder});
  }
  world.ledger.commit(kAlder, {Operation::draw, "D", {1'000}});
  world.loop.run_for(1s);
  const std::vector orders{held(send(pay, "EARLY", 700, consortium::kBirch)),
                           send(pay, "LATE", 1'000, consortium::kBirch)};
  delay_calls(GetParam() * 1ms);
  for (const Order& order : orders) alder.enter(order);
  world.loop.run_for(1500ms);
  delay_calls({});
  alder.cut_power_and_restart();
  alder->when_ready([&] { approve(alder, orders[0]); });
  rest();
  EXPECT_GE(alder.on_ledger().cash, book_of(alder).reserve().cash);
  EXPECT_THAT(outcomes(alder, orders), ElementsAre(no_cash, committed));
}

TEST_F(LineOrder, AFilesStopDoesNotOvertakeAResumptionFromBeforeARestart) {
  EXPECT_EQ(alder.ask(send(stop, "FIRST", 0, kMill)).outcome(), committed);
  rest();
  const std::vector orders{send(resume, "R", 0, kMill), send(stop, "AGAIN", 0, kMill)};
  alder.enter(orders[0]);
  world.loop.run_for(200ms);
  alder.cut_power_and_restart();
  alder->when_ready([&] { EXPECT_TRUE(alder->enter_file({orders[1]}, {}, {})); });
  rest();
  EXPECT_THAT(outcomes(alder, orders), Each(committed));
  EXPECT_TRUE(book_of(alder).lent_to(kMill).is_stopped);
}

// A bank's random rows on one line, of which some await approval.
class RandomFile {
 public:
  explicit RandomFile(uint32_t seed) : random_(seed) {
    world_.ledger.commit(kMill, {Operation::draw, "D", {60'000}});
    for (int index = 0; index < 6; ++index) {
      world_.ledger.commit(kMill, {pay, std::to_string(index), {up_to(15) * 1'000}, kAlder});
    }
    world_.loop.run_for(3s);
    std::vector<Payment> payments = payments_of(bank_, true);
    constexpr std::array kOperations{accept, accept, grant, pay, cut, write_off, write_off, resume};
    for (int index = 0; index < 12; ++index) {
      const Operation operation = index > 6 && up_to(6) == 1 ? stop : kOperations.at(up_to(8) - 1);
      const int64_t cents = is_switch(operation) ? 0 : up_to(operation == cut ? 70 : 10) * 1'000;
      if (operation != accept) {
        rows_.push_back(send(operation, std::to_string(index), cents, kMill));
      } else if (!payments.empty()) {
        rows_.push_back(answer(accept, payments.back()));
        payments.pop_back();
      }
    }
  }

  // Both give the balances and the line that result, and the requests that committed.
  auto run_one_by_one(const std::set<size_t>& left_out) {
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (left_out.contains(index)) continue;
      Order row = rows_[index];
      row.try_again = false;
      bank_.ask(row);
      bank_.settle();
    }
    return result();
  }
  auto run_as_a_file() {
    for (Order& row : rows_) row.needs_approval = up_to(4) == 1;
    EXPECT_TRUE(bank_->enter_file(rows_, {}, {}));
    while (!bank_->held().empty()) {
      world_.loop.run_for(up_to(30) * 100ms);
      if (up_to(3) == 1) {
        world_.loop.run_for(wallet::Store::kLinger);
        bank_.cut_power_and_restart();
        bank_.wait_until_ready();
      }
      if (bank_->held().empty()) break;
      const auto chosen = std::next(bank_->held().begin(), up_to(bank_->held().size()) - 1);
      const wallet::Request request = chosen->second->request();
      EXPECT_TRUE(bank_->approve({&request, 1}, "approver"));
    }
    bank_.settle();
    return result();
  }
  // Only an acceptance or a resumption is left out, for a stop below it and below a held row. A row
  // that counted on such an acceptance is withdrawn too, but must fail one by one as well.
  std::set<size_t> passed_by_a_stop() {
    std::set<size_t> passed;
    const std::vector<HistoryEntry> history = bank_.history({});
    for (auto row = rows_.begin(); row != rows_.end(); ++row) {
      const Operation operation = from_wallet(row->operation);
      // The wallet also withdraws an acceptance whose payment an earlier row has turned back.
      const auto was_passed = [&](const HistoryEntry& entry) {
        const auto* own = std::get_if<wallet::Decision>(&entry.what);
        return own != nullptr && own->request.operation == row->operation &&
               own->request.ref == row->ref && own->outcome == wallet::Outcome::withdrawn &&
               (operation != accept || entry.declined_by == wallet::kOvertaken);
      };
      if (std::ranges::none_of(history, was_passed)) continue;
      EXPECT_TRUE(std::any_of(rows_.begin(), row + 1, std::mem_fn(&Order::needs_approval)));
      if (operation == accept || operation == resume) {
        EXPECT_GT(std::ranges::count(row, rows_.end(), to_wallet(stop), &Order::operation), 0);
        passed.insert(row - rows_.begin());
      }
      EXPECT_FALSE(passed.empty());
    }
    return passed;
  }

 private:
  // From 1.
  int64_t up_to(size_t most) { return 1 + int64_t(random_() % most); }

  std::tuple<Balances, CreditLine, std::multiset<std::pair<Operation, int64_t>>> result() {
    world_.loop.run_for(10s);
    std::multiset<std::pair<Operation, int64_t>> done;
    for (const HistoryEntry& entry : bank_.history({.with_labels = wallet::kCommittedLabel})) {
      if (const auto* own = std::get_if<wallet::Decision>(&entry.what)) {
        done.emplace(from_wallet(own->request.operation), own->request.amount.cents);
      }
    }
    CreditLine line = book_of(bank_).lent_to(kMill);
    line.cut_since = {};
    return {bank_.balances(), line, done};
  }

  std::mt19937 random_;
  TestWorld world_;
  TestParty bank_{world_, kAlder};
  std::vector<Order> rows_;
};

TEST(LineOrderProperty, AFileEndsAsItsRowsWouldOneByOne) {
  for (const uint32_t seed : test_seeds(1, 20)) {
    SCOPED_TRACE(seed);
    RandomFile file(seed);
    const auto result = file.run_as_a_file();
    EXPECT_EQ(result, RandomFile(seed).run_one_by_one(file.passed_by_a_stop()));
  }
}

}  // namespace
}  // namespace pledger::pool::line_order_test
