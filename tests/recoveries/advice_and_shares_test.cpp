// What a wallet tells people across a recovery: its advice, and its shares of the pool's total.
#include "consortium/founding.h"
#include "recoveries/line.h"
#include "testing/captured_log.h"

namespace pledger::service::recoveries {
namespace {

// The parameter says whether the borrower's wallet is light.
class Forked : public ::testing::TestWithParam<bool>, public Line {};
INSTANTIATE_TEST_SUITE_P(Recovered, Forked, ::testing::Bool());

// The wallet is behind the kept seal, so only reading on shows it that its own seals are lost.
TEST_P(Forked, AWalletThatGoesOnByItselfAsksForNoRestore) {
  if (GetParam()) mill.feed = wallet::FeedMode::light;
  mill.cut_power_and_restart();
  mill.enter("draw", "KEPT", {{"amount", "1"}});
  const ledger::SealNumber common = now();
  mill.enter("draw", "LOST", {{"amount", "1"}});
  for (auto& relay : bank.network.relays) relay = {.refuses = true};
  loop.run_for(5s);
  bank.ledger.go_back_to(common);
  for (const char* ref : {"A", "B", "C"})
    bank.ledger.commit(consortium::kPress, {pool::Operation::draw, ref, {1}});
  const testing::CapturedLog log;
  recover(bank.ledger.anchor().seal);
  loop.run_for(60s);
  mill.confirm();
  EXPECT_EQ(mill.enter("draw", "LOST", {{"amount", "1"}})["status"], "committed");
  EXPECT_EQ(log.count("restore this wallet"), 0U);
}

class Shares : public Replaying {
 protected:
  ledger::SealNumber end_a_period() {
    bank.ledger.enact(consortium::EndPeriod{});
    now();
    return bank.get("/v1/totals").at("periods").back().at("seal");
  }
  std::string share_for(ledger::SealNumber end) {
    bank.wait_until_ready();
    return bank.call("approver", fmt::format("POST /v1/totals/{}/share", end)).code();
  }
};

TEST_F(Shares, OfALostEndAndOfTheNextCannotShowTheLostDraws) {
  const ledger::SealNumber kept = now();
  mill.enter("draw", "LOST", {{"amount", "7"}});
  const ledger::SealNumber lost_end = end_a_period();
  ASSERT_EQ(share_for(lost_end), "");
  ASSERT_EQ(share_for(lost_end), "");
  bank.cut_power_and_restart();
  recover(kept);
  bank.confirm();
  EXPECT_EQ(bank.get("/v1/totals")["periods"], json::array());
  EXPECT_EQ(share_for(end_a_period()), "too_soon");

  loop.set_clock_error(consortium::kDefaultDecryptionIntervalMs * 1ms + 1h);
  mill.confirm();
  loop.run_for(60s);
  EXPECT_EQ(share_for(end_a_period()), "");
}

TEST_F(Shares, AreGivenForTheNextEndIfNoneWasForTheLostOne) {
  const ledger::SealNumber kept = now();
  mill.enter("draw", "LOST", {{"amount", "7"}});
  end_a_period();
  recover(kept);
  bank.confirm();
  EXPECT_EQ(share_for(end_a_period()), "");
}

}  // namespace
}  // namespace pledger::service::recoveries
