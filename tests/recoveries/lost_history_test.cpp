// A recovery has lost old history too, so a wallet cannot read the ledger again.
#include "consortium/total.h"
#include "recoveries/line.h"
#include "testing/captured_log.h"

namespace pledger::service::recoveries {
namespace {

// Validators keep the newest seals whole, so only a relay can withhold this one.
TEST_F(Replaying, NothingIsErasedWhileTheHistoryCannotBeRead) {
  mill.enter("draw", "OLD", {{"amount", "1"}});
  const ledger::SealNumber gone = now();
  mill.enter("draw", "KEPT", {{"amount", "1"}});
  const ledger::SealNumber kept = now();
  mill.enter("draw", "LOST", {{"amount", "1"}});
  loop.run_for(60s);
  const auto leaves = [this] { return mill.storage->list("tree.leaves", {}).value(); };
  const std::vector before = leaves();
  ASSERT_FALSE(before.empty());
  recover(kept, {.tamper = [gone](ledger::SealNumber seal, ledger::Part, Bytes& file) {
            if (seal == gone) file.clear();
          }});
  mill.cut_power_and_restart();
  loop.run_for(200s);
  EXPECT_EQ(leaves(), before);
  EXPECT_EQ(mill.call("", "GET /readyz").text, "catching_up\n");
  for (auto& relay : bank.network.relays) relay = {};
  loop.run_for(60s);
  mill.confirm();
  EXPECT_EQ(mill.enter("draw", "LOST", {{"amount", "1"}})["status"], "committed");
}

// The parameter says whether the borrower's wallet is light.
class WithoutOldHistory : public ::testing::TestWithParam<bool>, public Line {};
INSTANTIATE_TEST_SUITE_P(Recovered, WithoutOldHistory, ::testing::Bool());

TEST_P(WithoutOldHistory, AWalletGoesBackToBeforeTheLostSeals) {
  if (GetParam()) mill.feed = wallet::FeedMode::light;
  mill.cut_power_and_restart();
  draw_and_pay("OLD");
  bank.enter("accept", awaiting());
  lose_history_so_far();
  draw_and_pay("KEPT");
  const ledger::SealNumber kept = now();
  bank.enter("accept", awaiting());
  to_mill("pay", "WIRE", "5");
  mill.enter("repay", "ALL", {{"amount", to_string(mill.on_ledger().cash)}});
  mill.cut_power_and_restart();
  expect_all_back(kept, /*is_bank_first=*/false, /*crash_after=*/700ms);
  EXPECT_EQ(mill.enter("draw", "REST", {{"amount", to_string(mill.on_ledger().room)}})["status"],
            "committed");
}

// The seal with the act moves no saved cursor, so the store's own cursor does not show the fork.
TEST_F(Replaying, AWalletThatGoesBackKeepsNoActOfARivalSeal) {
  mill.enter("draw", "OLD", {{"amount", "1"}});
  lose_history_so_far();
  mill.enter("draw", "KEPT", {{"amount", "1"}});
  const ledger::SealNumber common = now();
  bank.ledger.enact(consortium::SetSuspended{"press", true});
  loop.run_for(5s);
  ASSERT_EQ(mill.get("/v1/governance/closed")["proposals"].size(), 1U);
  mill.enter("draw", "LOST", {{"amount", "1"}});
  now();
  for (auto& relay : bank.network.relays) relay = {.refuses = true};
  loop.run_for(5s);
  bank.ledger.go_back_to(common);
  bank.ledger.commit(consortium::kPress, {pool::Operation::draw, "RIVAL", {1}});
  recover(bank.ledger.anchor().seal);
  loop.run_for(200s);
  mill.confirm();
  EXPECT_EQ(mill.get("/v1/governance/closed")["proposals"], json::array());
}

// A second act passes over the first one's epoch, and keeps a longer history of the founders. Their
// certificates no longer count, so nothing tells a wallet that its own seals are the false ones.
// The parameter says whether the borrower's wallet is light.
class PassedOver : public ::testing::TestWithParam<bool>, public Line {
 protected:
  PassedOver() {
    if (GetParam()) mill.feed = wallet::FeedMode::light;
    mill.cut_power_and_restart();
    mill.enter("draw", "KEPT", {{"amount", "1"}});
  }

  void work_in_an_epoch_that_is_passed_over(ledger::SealNumber common,
                                            const wallet::FakeNetwork::Relay& afterwards = {}) {
    mill.enter("draw", "LOST", {{"amount", "1"}});
    add_empty_seals(2 * wallet::Bookmark::kMostSealsBetweenWaypoints);
    const ledger::SealNumber read = now();
    for (auto& relay : bank.network.relays) relay = {.refuses = true};
    loop.run_for(5s);
    bank.ledger.go_back_to(common);
    add_empty_seals(read);
    bank.network.keeps_certificate = [](ledger::SealNumber) { return false; };
    bank.network.recover(bank.ledger.anchor().seal);
    for (auto& relay : bank.network.relays) relay = afterwards;
    loop.run_for(20s);
  }

  void expect_it_to_be_back() {
    ASSERT_EQ(mill.call("", "GET /readyz").text, "recovered\n");
    EXPECT_EQ(mill.get("/v1/recovery")["epoch"], 2);
    mill.confirm();
    EXPECT_EQ(mill.enter("draw", "LOST", {{"amount", "1"}})["status"], "committed");
    EXPECT_EQ(mill.get("/v1/balances")["cash"], to_string(mill.on_ledger().cash));
  }

 private:
  void add_empty_seals(ledger::SealNumber count) {
    while (count-- > 0) bank.ledger.seal(/*even_if_empty=*/true);
  }
};
INSTANTIATE_TEST_SUITE_P(Recovered, PassedOver, ::testing::Bool());

TEST_P(PassedOver, AWalletGoesBackToBeforeThatEpoch) {
  const ledger::SealNumber common = now();
  recover(common);
  const testing::CapturedLog log;
  work_in_an_epoch_that_is_passed_over(common);
  expect_it_to_be_back();
  EXPECT_EQ(log.count("reads the ledger again"), 0U);
}

// Its undo log began again in that epoch.
TEST_P(PassedOver, OneThatHadGoneBackAlreadyReadsTheLedgerAtOnce) {
  const ledger::SealNumber common = now();
  mill.enter("draw", "FIRST-LOSS", {{"amount", "1"}});
  now();
  recover(common);
  mill.confirm();
  work_in_an_epoch_that_is_passed_over(common);
  expect_it_to_be_back();
}

// The feed that had followed the lost seals must not keep it from the relays meanwhile.
TEST_P(PassedOver, OneThatReadsForLongBlamesNoSoundRelay) {
  const ledger::SealNumber common = now();
  recover(common);
  bank.network.max_reply_bytes = 1;
  work_in_an_epoch_that_is_passed_over(common, {.feed_delay = 500ms});
  ASSERT_EQ(mill.call("", "GET /readyz").text, "catching_up\n");
  const testing::CapturedLog log;
  loop.run_for(200s);
  expect_it_to_be_back();
  EXPECT_EQ(log.count("from another source"), 0U);
}

class UpgradeAfterARecovery : public ::testing::Test, public Line {
 protected:
  UpgradeAfterARecovery() { mill.enter("draw", "OLD", {{"amount", "1"}}); }

  // Starts the borrower on that store, as one of release 0.5 that a host has made.
  void upgrade(const std::shared_ptr<wallet::MemoryStorage>& store, uint8_t tables_version = 4) {
    ASSERT_TRUE(
        AuditTrail::add(*store, {service::EventType::administrator_reset}, "made this wallet"));
    ASSERT_TRUE(store->apply_and_sync(
        {.tables = {{"wallet_format", {{encode(uint8_t{0}), encode(tables_version)}}}}}));
    mill.storage = store;
    mill.cut_power_and_restart();
    loop.run_for(200s);
  }
};

TEST_F(UpgradeAfterARecovery, AWalletThatWasHostedGoesOnWithoutTheOldHistory) {
  lose_history_so_far();
  recover(now());
  ASSERT_EQ(mill.enter("draw", "BEFORE", {{"amount", "1"}})["status"], "committed");
  upgrade(mill.storage->after_power_cut());
  ASSERT_EQ(mill.call("", "GET /readyz").text, "ready\n");
  EXPECT_EQ(mill.enter("draw", "AFTER", {{"amount", "1"}})["status"], "committed");
}

TEST_F(UpgradeAfterARecovery, SoDoesOneThatWasStoppedMeanwhile) {
  lose_history_so_far();
  const auto stopped = mill.storage->after_power_cut();
  recover(now());
  upgrade(stopped);
  EXPECT_EQ(mill.call("", "GET /readyz").text, "ready\n");
}

TEST_F(UpgradeAfterARecovery, AWalletThatWasHostedLearnsTheEndsOfPeriods) {
  bank.ledger.enact(consortium::EndPeriod{});
  recover(now());
  const auto store = mill.storage->after_power_cut();
  const std::vector ends = store->list("period_ends", {}).value();
  ASSERT_EQ(ends.size(), 1U);
  ASSERT_TRUE(store->apply_and_sync({.tables = {{"period_ends", {{ends[0].key, std::nullopt}}}}}));
  upgrade(store);
  const json periods = mill.get("/v1/totals");
  EXPECT_EQ(periods, bank.get("/v1/totals"));
}

// Release 0.6 had upgraded this store, and had kept the later seal that it named.
TEST_F(UpgradeAfterARecovery, OneListsNoWrongEndForAsLongAsTheHistoryIsGone) {
  bank.ledger.enact(consortium::EndPeriod{});
  lose_history_so_far();
  recover(now());
  const auto store = mill.storage->after_power_cut();
  const wallet::Row row = store->list("period_ends", {}).value().at(0);
  auto wrong = decode<consortium::PeriodEnd>(row.value).value();
  ++wrong.seal;
  ASSERT_TRUE(store->apply_and_sync({.tables = {{"period_ends", {{row.key, encode(wrong)}}}}}));
  upgrade(store, /*tables_version=*/5);
  ASSERT_EQ(mill.enter("draw", "AFTER", {{"amount", "1"}})["status"], "committed");
  EXPECT_EQ(mill.get("/v1/totals")["periods"], json::array());

  for (auto& relay : bank.network.relays) relay = {};
  mill.cut_power_and_restart();
  loop.run_for(60s);
  EXPECT_EQ(mill.get("/v1/totals"), bank.get("/v1/totals"));
}

}  // namespace
}  // namespace pledger::service::recoveries
