#include "contracts/pool/wallet/test_light.h"
#include "wallet/link/slots.h"

namespace pledger::pool {
namespace {

using consortium::kMill;
using consortium::kPress;

struct LightWallet : ::testing::Test, LightWorld {};

TEST_F(LightWallet, SpendsItsGrantsAndItsChangeWithoutAScanFile) {
  network.fetched.clear();
  for (int round = 0; round < 5; ++round) {
    grant(kMill, 1000);
    keep_granting(kPress, 1s);
    EXPECT_TRUE(mill.ask(draw("D" + std::to_string(round), 3000)).final->is_committed());
  }
  catch_up(mill);
  expect_can_spend_everything(mill);
  EXPECT_EQ(scan_files_asked(), 0U);
  expect_books_of_a_full_wallet(mill);
}

TEST_F(LightWallet, DropsOtherExportersOfALargeConsortiumAndStillSpends) {
  while (dormant <= wallet::kMostMembersKeptByAll) admit_dormant(1400);
  for (const char* name : {"dormant 7", "dormant 3000"}) {
    ledger.enact(consortium::SetSuspended{name});
    grant(kMill, 1000);
    EXPECT_TRUE(mill.ask(draw(name, 100)).final->is_committed());
    EXPECT_EQ(mill->follower().head()->registry().members().size(), 4U);
    mill.restart_with(wallet::FeedMode::light);
    mill.wait_until_ready();
  }
  catch_up(mill);
  expect_can_spend_everything(mill);
  EXPECT_TRUE(is_light());
}

TEST_F(LightWallet, ItsChangeNeedsNoSlot) {
  for (auto& validator : network.validators) {
    validator.lie_in_fetch = [](protocol::Fetched& fetched) {
      if (fetched.row) fetched = {};
    };
  }
  expect_can_spend_everything(mill);
}

TEST_F(LightWallet, ADrawJustAfterItsGrantWaitsForItAndIsProvedOnce) {
  ASSERT_TRUE(mill.ask(draw("ALL", mill.balances().room.cents)).final->is_committed());
  mill.settle();
  for (int round = 0; round < 10; ++round) {
    grant(kMill, 500);
    loop.run_for(50ms);
    const Told told = mill.ask(draw("D" + std::to_string(round), 500));
    EXPECT_EQ(told.outcome(), Outcome::committed);
    EXPECT_LT(told.wait, 2500ms);
  }
  EXPECT_EQ(mill->counters().proofs_again, 0U);
}

TEST_F(LightWallet, InAFloodACoveredRequestWaitsForNoLaterRowAndARefusalStillComes) {
  keep_granting(kMill, 3s);
  const int64_t rows = waiting_rows();
  const SharedTold covered = mill.enter(draw("COVERED", 100));
  keep_granting(kMill, rows * wallet::Slots::kLongestGap + 2s);
  ASSERT_GT(waiting_rows(), 0U);
  EXPECT_EQ(covered->outcome(), Outcome::committed);
  const SharedTold uncovered = mill.enter(draw("TOO MUCH", 1'000'000, "ben"));
  keep_granting(kMill, 2s);
  EXPECT_FALSE(uncovered->final);
  mill.settle();
  EXPECT_EQ(uncovered->outcome(), Outcome::no_room);
}

TEST_F(LightWallet, ChangesModeBothWaysWithRowsStillToFetch) {
  keep_granting(kMill, 20s);
  mill.enter(draw("BEFORE", 100));
  keep_granting(kMill, 2s);
  ASSERT_GT(waiting_rows(), 0U);
  mill.restart_with(wallet::FeedMode::full);
  mill.wait_until_ready();
  EXPECT_TRUE(mill.ask(draw("BETWEEN", 200)).final->is_committed());
  EXPECT_FALSE(is_light());
  grant(kMill, 700);

  mill.restart_with(wallet::FeedMode::light);
  EXPECT_TRUE(is_light());
  mill.wait_until_ready();
  expect_books_of_a_full_wallet(mill);
  expect_can_spend_everything(mill);
}

TEST_F(LightWallet, ABackupFetchesAFewTransactionsAndScansForMany) {
  for (const size_t missed : {3, 25}) {
    loop.run_for(2s);
    const auto backup = mill.storage->after_power_cut();
    for (size_t count = 0; count < missed; ++count) {
      mill.ask(draw(std::to_string(missed * 100 + count), 10));
    }
    mill.settle();
    network.fetched.clear();
    mill.storage = backup;
    mill.cut_power_and_restart();
    mill.wait_until_ready();
    await_light_feed();
    EXPECT_EQ(scan_files_asked() > 0, missed > 16);
    EXPECT_EQ(mill.ask(draw(std::to_string(missed * 100), 10)).final->novelty, Novelty::repeat);
    expect_books_of_a_full_wallet(mill);
  }
}

TEST_F(LightWallet, ScansWhatIsOlderThanValidatorsServe) {
  mill.cut_power();
  for (int count = 0; count < 100; ++count) grant(count % 10 == 0 ? kMill : kPress);
  network.served_from = ledger.seals().back().header.end - 20;
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  await_light_feed();
  expect_books_of_a_full_wallet(mill);
}

TEST_F(LightWallet, ScansEmptySealsThatAreOlderThanValidatorsServe) {
  mill.cut_power();
  for (int count = 0; count < 100; ++count) ledger.seal(/*even_if_empty=*/true);
  network.served_from = ledger.seals().back().header.end;
  network.summaries_from = ledger.seals().size();
  grant(kMill);
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  await_light_feed();
  expect_books_of_a_full_wallet(mill);
}

// LAG-28. No transaction has come since, and a reply takes longer than the gap between reviews.
TEST_F(LightWallet, GetsPastSuchEmptySealsFromADistance) {
  mill.cut_power();
  for (int count = 0; count < 100; ++count) ledger.seal(/*even_if_empty=*/true);
  network.served_from = ledger.seals().back().header.end;
  network.summaries_from = ledger.seals().size();
  for (auto& relay : network.relays) relay.feed_delay = 1200ms;

  mill.cut_power_and_restart();

  EXPECT_TRUE(loop.run_until(
      [&] { return mill->follower().progress().seal >= network.summaries_from; }, 120s));
}

TEST_F(LightWallet, SoonScansForARowThatNoValidatorServesAnyMore) {
  for (auto& validator : network.validators) {
    validator.lie_in_fetch = [](protocol::Fetched& fetched) {
      fetched.first = fetched.end;
      fetched.row.reset();
    };
  }
  network.fetched.clear();
  grant(kMill);
  EXPECT_TRUE(loop.run_until([&] { return scan_files_asked() > 0; }, 25s));
}

TEST_F(LightWallet, SeesTheActsInAStretch) {
  mill.cut_power();
  add_seals(*this, 130);
  ledger.enact(consortium::SetFrozen{true});
  for (int count = 0; count < 130; ++count) ledger.seal(/*even_if_empty=*/true);
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  EXPECT_EQ(mill.ask(draw("D", 1)).outcome(), Outcome::frozen);
}

TEST_F(LightWallet, InAFloodOnlyActsThatConcernItHoldProofsBack) {
  const auto after_a_flood = [&](const consortium::Measure& measure, const char* ref) {
    for (int count = 0; count < 20; ++count) grant(kMill);
    ledger.enact(measure);
    loop.run_for(1s);
    const Told told = mill.ask(draw(ref, 1));
    catch_up(mill);
    return told;
  };
  const auto name_of = [&](MemberId id) { return ledger.state()->registry().find(id)->name; };
  // By their watermarks they could take the whole line, so the draw waits for them.
  for (const char* ref : {"C1", "C2"})
    ledger.commit(consortium::kAlder, {Operation::cut, ref, {20'000}, kMill});
  loop.run_for(100ms);
  const SharedTold behind_two_rows = mill.enter(draw("A", 1));
  for (int count = 0; count < 20; ++count) grant(kMill);
  ledger.enact(consortium::SetSuspended{name_of(consortium::kPress)});
  catch_up(mill);
  EXPECT_EQ(behind_two_rows->outcome(), Outcome::committed);
  EXPECT_LT(behind_two_rows->wait, 2 * wallet::Slots::kLongestGap + 2s);
  EXPECT_EQ(after_a_flood(consortium::SetFrozen{true}, "B").outcome(), Outcome::frozen);
  ledger.enact(consortium::SetFrozen{false});
  EXPECT_EQ(after_a_flood(consortium::SetSuspended{name_of(kMill)}, "D").outcome(),
            Outcome::suspended);
}

TEST_F(LightWallet, AfterAnAbsenceItsFirstAnswerSoonCountsEveryGrant) {
  mill.cut_power();
  for (int count = 0; count < 60; ++count) grant(kMill, 100);
  for (int count = 0; count < 400; ++count) ledger.seal(/*even_if_empty=*/true);
  const Instant woke = loop.now();
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  EXPECT_LT(loop.now() - woke, 15s);
  EXPECT_EQ(mill.ask(draw("ALL", 76'000)).outcome(), Outcome::committed);
}

TEST_F(LightWallet, EvenAQuickRestartSoonFetchesWhatItsStoreLacks) {
  mill.cut_power();
  ledger.commit(kMill, {Operation::draw, "IN-FLIGHT", {1}});
  for (int count = 0; count < 15; ++count) grant(kMill);
  const Instant started = loop.now();
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  EXPECT_LT(loop.now() - started, 6s);
  EXPECT_TRUE(is_light());
}

TEST_F(LightWallet, KeepsUpWithTheMeanExportersShareOfABusyLedger) {
  for (int turn = 0; turn < 60; ++turn, loop.run_for(400ms)) {
    grant(kMill);
    add_strangers_rows(4);
  }
  EXPECT_LT(waiting_rows(), 10U);
}

// It is sent three rows a second, on a ledger with the parameter's number in each seal.
struct BusyLightWallet : LightWallet, ::testing::WithParamInterface<int> {};

TEST_P(BusyLightWallet, AnswersSoonThoughItGetsManyTimesTheMeanMail) {
  admit_dormant(100);
  std::vector<SharedTold> told;
  for (int second = 0; second < 60; ++second) {
    for (const MemberId receiver : {kMill, kMill, kMill, kPress}) {
      add_strangers_rows(GetParam() - 1);
      grant(receiver);
      loop.run_for(250ms);
    }
    told.push_back(mill.enter(draw(std::to_string(second), second % 2 == 0 ? 1 : 1'000'000)));
  }
  mill.settle();
  for (size_t second = 0; second < told.size(); ++second)
    EXPECT_EQ(told[second]->outcome(), second % 2 == 0 ? Outcome::committed : Outcome::no_room);
  EXPECT_LT(std::ranges::max(told, {}, &Told::wait)->wait / 1.0s, 10);
}

INSTANTIATE_TEST_SUITE_P(RowsInASeal, BusyLightWallet, ::testing::Values(8, 50));

TEST(SlotsOwed, AreNoMoreThanTheSteadyOnesWhereTheLineOrTheRelaysAreBusy) {
  const auto in_a_second = std::bind_front(wallet::slots_owed_for, 4);
  for (const uint64_t rate : {0, 100, 700, 1500, 14'000})
    EXPECT_LT(in_a_second(rate, 30'000), 4.0 / 3) << rate;
  EXPECT_LT(in_a_second(1500, 1000), 4.0 / 3);
}

TEST_F(LightWallet, FollowsARecoveryThatLeavesOutWhatItHadNotSettled) {
  grant(kMill, 5);
  catch_up(mill);
  for (auto& validator : network.validators)
    validator.lie_in_fetch = [](auto& reply) { reply = {}; };
  grant(kMill, 7);
  const ledger::SealNumber kept = ledger.seals().size();
  keep_granting(kMill, 20s);
  network.recover(kept);
  for (auto& validator : network.validators) validator.lie_in_fetch = nullptr;
  catch_up(mill);
  EXPECT_TRUE(is_light());
  EXPECT_EQ(mill.balances().room.cents, 70'012);
  EXPECT_TRUE(mill.ask(draw("D", 70'012)).final->is_committed());
  expect_books_of_a_full_wallet(mill);
}

TEST_F(LightWallet, ABankReadsInFullWhateverItIsSetTo) {
  TestParty bank(*this, consortium::kBirch, kLight);
  loop.run_for(5s);
  EXPECT_FALSE(bank->follower().progress().is_light);
}

}  // namespace
}  // namespace pledger::pool
