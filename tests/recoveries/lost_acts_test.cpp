// A replay does not judge history again: what had committed commits, or waits and is listed.
#include "recoveries/history_with_acts.h"

namespace pledger::service::recoveries {
namespace {

using consortium::SetFrozen;
using consortium::SetSuspended;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class LostActs : public ::testing::Test, public GovernedLine {
 protected:
  json show(Party& party, const std::string& operation, const std::string& ref) {
    return party.get("/v1/requests?operation=" + operation + "&ref=" + ref);
  }
  void confirm_both() {
    bank.confirm();
    mill.confirm();
    loop.run_for(60s);
  }
  void lose_a_thaw_and_a_loan() {
    enact(SetFrozen{true});
    const ledger::SealNumber kept = now();
    enact(SetFrozen{false});
    lend("INV-7", "4", 30, 0);
    recover(kept);
    confirm_both();
  }
  // Every second invoice is lent in the lost seals, as is the wire for all of them.
  ledger::SealNumber lend_and_pay_back(int count) {
    std::vector<std::string> invoices(count);
    for (int number = 0; number < count; ++number) invoices[number] = "I" + std::to_string(number);
    for (int number = 0; number < count; number += 2) lend(invoices[number], "4", 30, 0);
    const ledger::SealNumber kept = now();
    for (int number = 1; number < count; number += 2) lend(invoices[number], "4", 30, 0);
    payback = longest_wire("W", invoices);
    EXPECT_EQ(payback["details"]["loans"].size(), count);
    return kept;
  }

  json payback;
};

// REPLAY-1
TEST_F(LostActs, ALoanWaitsForItsThawAndSaysSo) {
  lose_a_thaw_and_a_loan();
  EXPECT_THAT(show(mill, "pay", "INV-7").value("waits", ""), HasSubstr("frozen"));
  enact(SetFrozen{false});
  loop.run_for(30s);
  EXPECT_EQ(bank.line().paid_out, notes::Amount{400});
  EXPECT_FALSE(show(mill, "pay", "INV-7").contains("waits"));
}

TEST_F(LostActs, IfThatNeverComesBothSidesListItAndGoOn) {
  lose_a_thaw_and_a_loan();
  end_patience();
  EXPECT_THAT(dropped_at(mill), ElementsAre("draw INV-7", "pay INV-7"));
  EXPECT_THAT(dropped_at(bank), ElementsAre(HasSubstr("accept")));
  mill.cut_power_and_restart();
  const json listed = mill.get("/v1/recovery");
  EXPECT_EQ(listed["lost"].size(), 2U) << "nobody has confirmed these";
  EXPECT_EQ(listed["stopped"], false);
  mill.confirm();
  EXPECT_TRUE(mill.get("/v1/recovery")["lost"].empty());
  enact(SetFrozen{false});
  EXPECT_EQ(draw_and_pay("INV-7")["pay"]["status"], "committed");
}

TEST_F(LostActs, AGrantWaitsForItsRaiseAndANewStopAndCutPassIt) {
  const ledger::SealNumber kept = now();
  raise(5000);
  ASSERT_EQ(to_mill("grant", "G", to_string(bank.on_ledger().room).c_str())["status"], "committed");
  recover(kept);
  confirm_both();
  EXPECT_THAT(show(bank, "grant", "G").value("waits", ""), HasSubstr("lost act"));
  EXPECT_EQ(to_mill("stop", "S")["status"], "committed");
  EXPECT_EQ(to_mill("cut", "C", "1")["status"], "committed");
  raise(5000);
  loop.run_for(30s);
  EXPECT_EQ(show(bank, "grant", "G")["status"], "committed");
}

TEST_F(LostActs, ALostStopDoesNotWaitWithTheGrantBeforeIt) {
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "5");
  to_mill("stop", "S");
  recover(kept);
  enact(SetFrozen{true});
  confirm_both();
  EXPECT_EQ(show(bank, "grant", "G")["status"], "pending");
  EXPECT_EQ(show(bank, "stop", "S")["status"], "committed");
}

TEST(LostActsInARace, AFreezeBetweenADrawsTrialAndItsCommitOnlyDelaysIt) {
  for (Duration delay{}; delay < 1500ms; delay += 300ms) {
    GovernedLine line;
    const ledger::SealNumber kept = line.now();
    line.mill.enter("draw", "D", {{"amount", "4"}});
    line.recover(kept);
    line.mill.confirm();
    line.loop.run_for(delay);
    line.enact(SetFrozen{true});
    EXPECT_EQ(line.mill.enter("repay", "R", {{"amount", "1"}})["status"], "committed");
    line.enact(SetFrozen{false});
    EXPECT_EQ(line.mill.enter("draw", "D", {{"amount", "4"}})["status"], "committed");
  }
}

TEST_F(LostActs, APaybackOfTheGreatestLengthComesBack) {
  expect_all_back(lend_and_pay_back(16), /*is_bank_first=*/true);
}

// REPLAY-2
TEST_F(LostActs, SoDoesOneWhoseSharesFilledItsRow) {
  expect_all_back(lend_and_pay_back(4), /*is_bank_first=*/false);
}

TEST_F(LostActs, SoDoesOneThatItsBorrowerNeverRead) {
  const std::vector<std::string> invoices{"A", "U", "B", "V", "C", "W", "D", "X", "E", "Y"};
  for (const char* ref : {"U", "V", "W", "X", "Y"}) lend(ref, "4", 30, 0);
  const ledger::SealNumber kept = now();
  for (const char* ref : {"A", "B", "C", "D", "E"}) borrow(ref, "4", 30);
  now();
  const auto unread = mill.storage->after_power_cut();
  for (const json& payment : bank.payments("awaiting")) bank.enter("accept", payment["id"]);
  ASSERT_EQ(longest_wire("W", invoices)["status"], "committed");
  now();
  for (auto& relay : bank.network.relays) relay = {.refuses = true};
  mill.storage = unread;
  mill.cut_power_and_restart();
  recover(kept);
  mill.confirm();
  loop.run_for(30s);
  ASSERT_EQ(borrow("NEW", "1", 30)["pay"]["status"], "committed");
  bank.confirm();
  loop.run_for(60s);
  EXPECT_EQ(bank.line().paid_out, notes::Amount{});
}

TEST_F(LostActs, ARefusalWhoseBarHasEndedIsWithdrawnAndHoldsNothing) {
  for (const bool is_a_freeze : {true, false}) {
    const auto set_bar = [&](bool is) {
      is_a_freeze ? enact(SetFrozen{is}) : enact(SetSuspended{"mill", is});
    };
    const std::string ref = is_a_freeze ? "FROZEN" : "BARRED";
    set_bar(true);
    const ledger::SealNumber kept = now();
    ASSERT_EQ(mill.enter("draw", ref, {{"amount", "1"}})["status"], "refused");
    recover(kept);
    set_bar(false);
    mill.confirm();
    EXPECT_EQ(mill.enter("draw", "AFTER " + ref, {{"amount", "2"}})["status"], "committed");
    EXPECT_EQ(show(mill, "draw", ref)["reason"]["code"], "withdrawn");
  }
}

TEST_F(LostActs, OneWhoseBarStandsKeepsItsReason) {
  enact(SetFrozen{true});
  const ledger::SealNumber kept = now();
  mill.enter("draw", "D", {{"amount", "1"}});
  recover(kept);
  confirm_both();
  EXPECT_EQ(show(mill, "draw", "D")["reason"]["code"], "frozen");
}

// REPLAY-3
TEST_F(LostActs, ARetryMayNameAReceiptThatWasLost) {
  const ledger::SealNumber kept = now();
  const json refusal = mill.enter("draw", "D", {{"amount", "1500"}});
  recover(kept);
  confirm_both();
  const json retry{
      {"amount", "1500"}, {"try_again", true}, {"after_receipt", refusal["receipt"]["position"]}};
  const json second = mill.enter("draw", "D", retry);
  EXPECT_EQ(second["repeat"], false);
  to_mill("grant", "G", "1000");
  EXPECT_EQ(mill.enter("draw", "D", retry)["receipt"], second["receipt"]) << "it makes one try";
}

TEST_F(LostActs, ARetryThatWasLostTooIsNotMadeTwice) {
  const ledger::SealNumber kept = now();
  const json refusal = mill.enter("draw", "D", {{"amount", "1500"}});
  const json retry{
      {"amount", "1500"}, {"try_again", true}, {"after_receipt", refusal["receipt"]["position"]}};
  mill.enter("draw", "D", retry);
  recover(kept);
  confirm_both();
  to_mill("grant", "G", "1000");
  EXPECT_EQ(mill.enter("draw", "D", retry)["status"], "refused");
}

TEST_F(LostActs, AStoreKeepsItsClerkThoughAnotherCopyAsksAgainFirst) {
  Party copy(consortium::kMill, bank);
  for (Party* party : {&mill, &copy}) {
    party->expect_other_copies();
    party->wait_until_ready();
  }
  const ledger::SealNumber kept = now();
  mill.enter("draw", "D", {{"amount", "1"}});
  loop.run_for(5s);
  recover(kept);
  copy.confirm();
  loop.run_for(20s);
  const json draw = show(mill, "draw", "D");
  EXPECT_EQ(draw["status"], "committed");
  EXPECT_EQ(draw["entered_by"], "enterer");
}

TEST(RecoveredHistory, EveryRequestEndsAndNoCommitIsRefusedWhateverBecomesOfTheLostActs) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    HistoryWithActs(seed).play();
  }
}

}  // namespace
}  // namespace pledger::service::recoveries
