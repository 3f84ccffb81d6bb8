// The two sides of a line wait for each other's lost requests, but only for those that will come.
#include "recoveries/line.h"

namespace pledger::service::recoveries {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;

class TakingTurns : public ::testing::Test, public Line {
 protected:
  json terms(const char* ref) {
    return bank.enter("terms", ref, {{"counterparty", "mill"}, {"details", {{"rate", "6"}}}});
  }
  void expect_the_loan_back_after(ledger::SealNumber kept, const std::function<json()>& overrule) {
    lend("INV", "4", 30, 0);
    recover(kept);
    bank.confirm();
    ASSERT_EQ(overrule()["status"], "committed");
    mill.cut_power_and_restart();
    mill.confirm();
    loop.run_for(60s);
    EXPECT_EQ(bank.line().paid_out, notes::Amount{500});
  }
  // A clerk's release at another copy overtakes the wallet's own, which is for a whole cut.
  void expect_crossed_releases_back(int64_t clerks_cents) {
    for (Party* party : {&bank, &mill}) party->expect_other_copies();
    to_mill("grant", "G", "200");
    const ledger::SealNumber kept = now();
    bank.ledger.commit(kAlder, {pool::Operation::cut, "CUT", {5000}, kMill});
    const pool::CreditLine line{.cut_since = {bank.ledgers_end() - 1, 0}};
    bank.ledger.commit(kMill, {pool::Operation::release, "UNUSED", {clerks_cents}, kAlder});
    bank.ledger.commit(kMill,
                       {pool::Operation::release, line.ref_of_due_release(), {5000}, kAlder});
    loop.run_for(5s);
    lend("INV", "4", 30, 0);
    expect_all_back(kept, /*is_bank_first=*/true);
  }
};

// REPLAY-7
TEST_F(TakingTurns, NewTermsEndTheWaitForLostOnes) {
  const ledger::SealNumber kept = now();
  lend("FIRST", "1", 30, 0);
  ASSERT_EQ(terms("LOST")["status"], "committed");
  expect_the_loan_back_after(kept, [&] { return terms("AGAIN"); });
}

TEST_F(TakingTurns, AResumptionEndsTheWaitForALostStop) {
  const ledger::SealNumber kept = now();
  lend("FIRST", "1", 30, 0);
  to_mill("stop", "STOP");
  to_mill("resume", "RESUME");
  expect_the_loan_back_after(kept, [&] { return to_mill("resume", "AGAIN"); });
}

TEST_F(TakingTurns, AReleaseThatAClerksHadOvertakenComesBackWithItsAmount) {
  expect_crossed_releases_back(100);
}

TEST_F(TakingTurns, SoDoesOneThatFoundNothingLeftOfItsCut) { expect_crossed_releases_back(5000); }

TEST_F(TakingTurns, AReleaseOfAnotherAmountEndsTheWaitForTheLostOne) {
  mill.expect_other_copies();
  to_mill("grant", "G", "200");
  const ledger::SealNumber kept = now();
  to_mill("cut", "ONE", "20");
  loop.run_for(60s);
  ASSERT_EQ(bank.line().cut, notes::Amount{});
  ASSERT_EQ(to_mill("grant", "LATER", "1")["status"], "committed");
  recover(kept);
  bank.confirm();
  ASSERT_EQ(to_mill("cut", "TWO", "30")["status"], "committed");
  // It knows nothing of the lost seals, and sees to both cuts at once.
  Party copy(kMill, bank);
  copy.expect_other_copies();
  loop.run_for(90s);
  ASSERT_EQ(bank.line().cut, notes::Amount{});
  EXPECT_EQ(bank.get("/v1/requests?operation=grant&ref=LATER")["status"], "committed");
}

// The bank has confirmed, and waits for its borrower's payment when a day goes by.
class AfterADay : public TakingTurns {
 protected:
  AfterADay() {
    const ledger::SealNumber kept = now();
    lend("INV", "4", 30, 0);
    recover(kept);
    bank.confirm();
    loop.run_for(5s);
  }
  void let_a_day_pass() {
    loop.set_clock_error(25h);
    bank.ledger.set_time(loop.unix_time_ms());
  }
};

// REPLAY-1
TEST_F(AfterADay, TheTimeThatAWalletWasDownDoesNotCount) {
  let_a_day_pass();
  bank.cut_power_and_restart();
  loop.run_for(90s);
  mill.confirm();
  loop.run_for(90s);
  EXPECT_EQ(bank.line().paid_out, notes::Amount{400});
}

// REPLAY-8
TEST_F(TakingTurns, TwoBanksAcceptancesKeepTheirOrder) {
  Party birch(kBirch, bank);
  const auto ask = [](Party& borrower, Party& lender, const char* from, const char* to,
                      const char* amount) {
    lender.enter("grant", "LINE", {{"counterparty", from}, {"amount", "10"}});
    borrower.post("/v1/draw-and-pay", {{"ref", from}, {"amount", amount}, {"counterparty", to}});
    return lender.payments("awaiting").at(0).at("id").get<std::string>();
  };
  const std::string first = ask(birch, bank, "birch", "alder", "9");
  const std::string second = ask(bank, birch, "alder", "birch", "5");
  const ledger::SealNumber kept = now();
  ASSERT_EQ(bank.enter("accept", first)["status"], "committed");
  ASSERT_EQ(birch.enter("accept", second)["status"], "committed");
  const auto loans = [&] {
    std::multiset<std::string> all;
    for (Party* party : {&bank, &birch}) {
      for (const json listed = party->get("/v1/loans"); const json& loan : listed.at("loans"))
        all.insert(json{loan["ref"], loan["principal"], loan["outstanding"]}.dump());
    }
    return all;
  };
  const auto before = loans();
  ASSERT_FALSE(before.empty());
  recover(kept);
  for (Party* party : {&birch, &bank}) {
    party->confirm();
    loop.run_for(30s);
  }
  expect_same(before, loans());
}

}  // namespace
}  // namespace pledger::service::recoveries
