// Open bugs of what wallets read, and of what they make of a recovery.
#include "contracts/auction/rules/lot.h"
#include "contracts/pool/wallet/test_light.h"
#include "contracts/pool/wallet/test_lines.h"
#include "recoveries/line.h"
#include "testing/known_bug.h"

namespace pledger::pool::open_bugs_of_reading {
namespace {

struct OpenBugOfReading : ::testing::Test, LightWorld {
  void borrow(int count) {
    mill.ask(draw("DRAW-" + std::to_string(++refs), count * int64_t{10}));
    for (; count > 0; --count)
      mill.enter(
          send(Operation::pay, "REFERENCE-" + std::to_string(++refs), 10, consortium::kAlder));
    mill.settle();
  }
  void add_seals(size_t count) {
    for (; count > 0; --count, loop.run_for(250ms)) {
      add_strangers_rows(1);
      ledger.seal();
    }
  }

  int refs = 10'000;
};

TEST_F(OpenBugOfReading, AWalletThatHasTurnedToTheFullFeedStopsReadingEveryDetail) {
  borrow(120);
  mill.restart_with(wallet::FeedMode::full);
  mill.wait_until_ready();
  borrow(1);  // This tells the bank to send no more attachments.
  const auto reads_details = [&] {
    add_seals(2 * (wallet::Bookmark::kMostSealsBetweenWaypoints + ledger::kWindowSeals));
    catch_up(mill);
    loop.run_for(30s);
    network.fetched.clear();
    add_seals(1);
    loop.run_for(30s);
    return std::ranges::count(network.fetched, ledger::Part::detail, &protocol::FeedRange::part) >
           0;
  };
  const bool before_a_restart = reads_details();
  mill.cut_power_and_restart();
  ASSERT_FALSE(reads_details());
  const testing::KnownBug mark("MAIL-3");
  EXPECT_FALSE(before_a_restart);
}

}  // namespace
}  // namespace pledger::pool::open_bugs_of_reading

namespace pledger::service::recoveries::open_bugs {
namespace {

using testing::KnownBug;

struct OpenBugOfRecoveries : ::testing::Test, Line {};

TEST_F(OpenBugOfRecoveries, ALostBidIsNotDroppedThoughItsAuctionHasClosedMeanwhile) {
  Party birch{consortium::kBirch, bank};
  bank.ledger.enact(consortium::Deploy{auction::kRelation});
  const json sale{{"invoice", "INV-9"}, {"face_value", "80"}, {"max_bids", 3}};
  const std::string id = mill.post("/v1/auctions", sale).at("id");
  const std::string lot = "/v1/auctions/" + id;
  birch.post(lot + "/bids", {{"rate", "5"}});
  const ledger::SealNumber kept = now();
  bank.post(lot + "/bids", {{"rate", "4"}});
  const auto status = [&] { return bank.get("/v1/requests?operation=bid&ref=" + id)["status"]; };
  ASSERT_EQ(status(), "committed");
  recover(kept);
  mill.confirm();
  const json closed = mill.post(lot + "/close", {{"winner", "birch"}});
  ASSERT_FALSE(closed.contains("error")) << closed;
  bank.confirm();
  loop.run_for(60s);
  const json afterwards = status();
  const KnownBug mark("REPLAY-1");
  EXPECT_EQ(afterwards, "committed");
}

TEST_F(OpenBugOfRecoveries, ALostStopDoesNotWaitBehindALostAcceptance) {
  draw_and_pay("INV-7");
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-8");
  now();
  for (const json& payment : bank.payments("awaiting"))
    ASSERT_EQ(bank.enter("accept", payment.at("id"))["status"], "committed");
  ASSERT_EQ(bank.enter("stop", "STOP", {{"counterparty", "mill"}})["status"], "committed");
  recover(kept);
  bank.confirm();  // The borrower does not, so its payment has yet to come back.
  loop.run_for(10min);
  const json stop = bank.get("/v1/requests?operation=stop&ref=STOP");
  const KnownBug mark("REPLAY-2");
  EXPECT_EQ(stop.at("status"), "committed") << stop;
}

TEST_F(OpenBugOfRecoveries, ARestoredWalletTakesARetryThatNamesALostReceipt) {
  const ledger::SealNumber kept = now();
  const auto backup = mill.storage->after_power_cut();
  mill.enter("draw", "EARLIER", {{"amount", "1"}});
  const json refusal = mill.enter("draw", "D", {{"amount", "1500"}});
  ASSERT_EQ(refusal.at("status"), "refused");
  recover(kept);
  mill.confirm();
  loop.run_for(60s);
  mill.put_back(backup);
  mill.wait_until_ready();
  ASSERT_EQ(mill.send(mill.confirmation_of_restore()).code(), "");
  const std::string clerk = mill.call("admin", "POST /v1/clerks/enterer/token").json().at("token");
  bank.enter("grant", "G", {{"counterparty", "mill"}, {"amount", "1000"}});
  const json retry{
      {"amount", "1500"}, {"try_again", true}, {"after_receipt", refusal["receipt"]["position"]}};
  const json answer = mill.enter("draw", "D", retry, clerk.c_str());
  ASSERT_TRUE(answer.contains("status")) << answer;
  const KnownBug mark("REPLAY-3");
  EXPECT_EQ(answer["status"], "committed") << answer;
}

}  // namespace
}  // namespace pledger::service::recoveries::open_bugs
