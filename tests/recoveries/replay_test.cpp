// A bank and its borrowers ask again for what a recovery has lost.
#include "recoveries/line.h"

namespace pledger::service::recoveries {
namespace {

// The parameter says whether the bank confirms first.
class Replayed : public ::testing::TestWithParam<bool>, public Line {};
INSTANTIATE_TEST_SUITE_P(Recovered, Replayed, ::testing::Bool());

TEST_P(Replayed, EachMistakeIsCorrectedAgain) {
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  const ledger::SealNumber kept = now();
  bank.enter("accept", id);
  to_mill("pay", "WIRE", "1");
  to_mill("write-off", "OFF", "1");
  for (const auto& [operation, ref] :
       {std::pair("reverse", "WIRE"), {"write-back", "OFF"}, {"cancel", id.c_str()}}) {
    ASSERT_EQ(bank.enter(operation, ref, json::object(), "both")["status"], "committed");
    loop.run_for(60s);  // For the refund.
  }
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, AColleaguesStopDoesNotPassTheAcceptancesBeforeIt) {
  for (int number = 0; number < 150; ++number) {
    const json pair{
        {"ref", fmt::format("I{}", number)}, {"amount", "1"}, {"counterparty", "alder"}};
    mill.call("enterer", "POST /v1/draw-and-pay?wait=0", pair);
  }
  loop.run_for(20s);
  const ledger::SealNumber kept = now();
  json ids;
  for (const json& payment : bank.payments("awaiting")) ids.push_back(payment["id"]);
  bank.post("/v1/payments/accept", {{"ids", ids}});
  to_mill("stop", "S", nullptr, "both");
  expect_all_back(kept, GetParam());
  EXPECT_EQ(bank.payments("accepted").size(), 150U);
}

TEST_P(Replayed, ACutIsReleasedOnce) {
  const ledger::SealNumber kept = now();
  ASSERT_EQ(to_mill("cut", "C", "10")["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, ARetryWaitsForTheReturnAndItsAcceptanceForTheRetry) {
  draw_and_pay("INV-1");
  const ledger::SealNumber kept = now();
  bank.enter("return", awaiting());
  draw_and_pay("INV-1", /*try_again=*/true);
  ASSERT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "you");
  expect_all_back(kept, GetParam());
  EXPECT_EQ(bank.enter("accept", bank.payments("accepted").at(0)["id"])["wire"]["by"], "unknown");
}

// The invoice is drawn afresh and comes back (B), and is repaid (R). Three recoveries lose that.
TEST_P(Replayed, EachRepaymentOfAnInvoiceThatKeepsComingBackIsMadeAgain) {
  const auto come_back = [this] {
    draw_and_pay("INV-1", /*try_again=*/true);
    ASSERT_EQ(bank.enter("return", awaiting())["status"], "committed");
  };
  const auto repay = [this](const char* amount) {
    json answer = mill.enter("repay", "INV-1", {{"amount", amount}, {"try_again", true}});
    ASSERT_EQ(json({answer["status"], answer["repeat"]}), json({"committed", false}));
  };
  come_back();
  repay("4");
  come_back();
  for (const std::string steps : {"R", "BRB", "RBRBR"}) {
    SCOPED_TRACE(steps);
    const ledger::SealNumber kept = now();
    for (const char step : steps) step == 'B' ? come_back() : repay("3");
    expect_all_back(kept, GetParam());
  }
}

TEST_P(Replayed, ASecondRepaymentIsMadeAgainThoughItsInvoicesCashWentWhileItAwaitedApproval) {
  const json repayment{{"amount", "4"}, {"try_again", true}};
  for (const bool repays : {true, false}) {
    draw_and_pay("INV-1", /*try_again=*/true);
    bank.enter("return", awaiting());
    if (repays) mill.enter("repay", "INV-1", repayment);
  }
  mill.call("administrator", "PUT /v1/policy", json{{"approval_above", "3"}});
  ASSERT_EQ(mill.enter("repay", "INV-1", repayment)["status"], "awaiting_approval");
  const auto approve = [this](const char* operation, const char* ref, const std::string& amount) {
    const json order{{"operation", operation}, {"ref", ref}, {"amount", amount}};
    mill.call("approver", "POST /v1/approvals/approve", json{{"requests", json::array({order})}});
    loop.run_for(10s);
  };
  const std::string all = to_string(mill.on_ledger().cash);
  mill.enter("repay", "ALL", {{"amount", all}});
  approve("repay", "ALL", all);
  for (const char* ref : {"MORE", "OTHER"}) mill.enter("draw", ref, {{"amount", "2"}});
  const ledger::SealNumber kept = now();
  approve("repay", "INV-1", "4");
  ASSERT_EQ(mill.on_ledger().cash, notes::Amount{});
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, APaymentDoesNotComeBeforeAStopThatHadEnded) {
  const ledger::SealNumber kept = now();
  to_mill("stop", "S");
  to_mill("resume", "R");
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, APaymentThatWasOverTheLineIsReturnedAgainThoughAGrantCameAfterIt) {
  Party birch(consortium::kBirch, bank);
  birch.enter("grant", "G", {{"amount", "1000"}, {"counterparty", "mill"}});
  ASSERT_EQ(mill.enter("draw", "INV-1", {{"amount", "1500"}})["status"], "committed");
  const ledger::SealNumber kept = now();
  mill.enter("pay", "INV-1", {{"amount", "1500"}, {"counterparty", "alder"}});
  loop.run_for(60s);
  ASSERT_EQ(bank.payments("returned").size(), 1U);
  ASSERT_EQ(to_mill("grant", "G", "1000")["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, ARepaymentOfReturnedCashLeavesAPaybacksCashForItsRefund) {
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  to_mill("pay", "WIRE", "3");
  draw_and_pay("INV-2");
  const ledger::SealNumber kept = now();
  bank.enter("return", awaiting());
  ASSERT_EQ(mill.enter("repay", "INV-2", {{"amount", "4"}})["status"], "committed");
  ASSERT_EQ(bank.enter("reverse", "WIRE")["status"], "committed");
  loop.run_for(60s);
  draw_and_pay("INV-2", /*try_again=*/true);
  const pool::Balances before = mill.on_ledger();
  expect_all_back(kept, GetParam());
  EXPECT_EQ(mill.on_ledger(), before);
}

TEST_P(Replayed, ALoanAndItsPaybacksKeepTheirDayThoughTheRecoveryTakesDays) {
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  const ledger::SealNumber kept = now();
  const auto enter_all = [&] {
    return std::array{
        bank.enter("accept", id), to_mill("pay", "PLAIN", "1"),
        bank.enter("pay", "WIRE", {{"counterparty", "mill"}, {"details", {{"wired", "1"}}}})};
  };
  enter_all();
  const json day = bank.get("/v1/loans")["loans"][0].at("value_date");
  recover(kept);
  loop.set_clock_error(48h);
  for (Party* party : {GetParam() ? &bank : &mill, GetParam() ? &mill : &bank}) party->confirm();
  loop.run_for(30s);
  for (json repeat : enter_all()) {
    EXPECT_EQ(repeat["status"], "committed") << repeat;
    EXPECT_EQ(repeat["details"]["value_date"], day) << repeat;
  }
  EXPECT_EQ(mill.get("/v1/loans")["loans"][0]["outstanding"], "2.00");
}

TEST_P(Replayed, ALaterInvoiceLeavesTheRoomOfOneThatWaitsForAPayback) {
  leave_room(3);
  const ledger::SealNumber kept = now();
  for (const auto& [ref, amount] : {std::pair("X", "6"), {"Y", "2"}}) {
    to_mill("pay", ref, "3");
    mill.enter("repay", fmt::format("R{}", ref), {{"amount", "3"}});
    borrow(ref, amount, 30);
    ASSERT_EQ(bank.enter("accept", awaiting())["status"], "committed");
  }
  ASSERT_EQ(mill.enter("draw", "Z", {{"amount", "1"}})["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, AnAcceptanceDoesNotPassAPaybackThatWaitsForCash) {
  borrow("A", "10", 60);
  bank.enter("accept", awaiting());
  to_mill("pay", "WRONG", "9");
  borrow("B", "20", 30);
  const ledger::SealNumber kept = now();
  bank.enter("reverse", "WRONG");
  loop.run_for(60s);
  ASSERT_EQ(to_mill("pay", "RIGHT", "10")["status"], "committed");
  bank.enter("accept", awaiting());
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, ALoanFromALinesLastDayComesBackWithItsDueDateDaysLater) {
  set_terms({.tenor_days = 30, .expiry = pool::date_at(loop.unix_time_ms(), {})});
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  to_mill("pay", "W", "1");
  draw_and_pay("UNANSWERED");
  const std::array before{bank.deeds(), mill.deeds()};
  recover(kept);
  loop.set_clock_error(48h);
  for (Party* party : {GetParam() ? &bank : &mill, GetParam() ? &mill : &bank}) party->confirm();
  loop.run_for(60s);
  expect_same(before[0], bank.deeds());
  expect_same(before[1], mill.deeds());
  EXPECT_EQ(draw_and_pay("INV-1")["pay"]["status"], "committed");
  EXPECT_EQ(draw_and_pay("NEW")["error"]["code"], "over_line");
  EXPECT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "unknown");
}

TEST_P(Replayed, APaymentThatWasAcceptedTooLateGoesBackAgainAndHoldsNothingUp) {
  bank.expect_other_copies();
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  const ledger::SealNumber kept = now();
  bank.call("enterer", "POST /v1/requests?wait=0", {{"operation", "accept"}, {"ref", id}});
  loop.run_for(900ms);
  for (auto& validator : bank.network.validators) validator.extra_delay = 600ms;
  loop.run_for(300ms);
  for (auto& validator : bank.network.validators) validator.extra_delay = {};
  // Another copy's stop overtakes it. That needs a later anchor, or both would draw one hint.
  bank.ledger.commit(consortium::kPress, {pool::Operation::draw, "NEXT ANCHOR", {1}});
  for (auto& relay : bank.network.relays) relay.stuck_at = bank.ledger.seals().size() - 1;
  const pool::Plan stop{.anchor = bank.ledger.anchor(),
                        .decisions = {{{pool::Operation::stop, "S", {}, consortium::kMill}}}};
  ASSERT_TRUE(bank.ledger.submit(bank.ledger.prove(consortium::kAlder, stop).value()));
  loop.run_for(3s);
  for (auto& relay : bank.network.relays) relay = {};
  loop.run_for(60s);
  ASSERT_EQ(bank.get("/v1/requests?operation=cancel&ref=" + id)["status"], "committed");
  ASSERT_EQ(mill.enter("repay", "INV-1", {{"amount", "3"}})["status"], "committed");
  to_mill("resume", "R");
  ASSERT_EQ(draw_and_pay("INV-1", /*try_again=*/true)["pay"]["status"], "committed");
  ASSERT_EQ(bank.enter("accept", awaiting())["status"], "committed");
  const std::array before{bank.on_ledger(), mill.on_ledger()};
  recover(kept);
  for (Party* party : {GetParam() ? &bank : &mill, GetParam() ? &mill : &bank}) {
    party->confirm();
    loop.run_for(90s);
  }
  SCOPED_TRACE(bank.story() + "\n" + mill.story());
  EXPECT_EQ((std::array{bank.on_ledger(), mill.on_ledger()}), before);
  EXPECT_EQ(bank.payments("returned").size(), 1U);
  EXPECT_EQ(bank.payments("accepted").size(), 1U);
  EXPECT_NE(bank.enter("accept", id)["wire"]["by"], "you");
  for (Party* party : {&bank, &mill}) EXPECT_TRUE(party->context().wallet.pending().empty());
}

TEST_F(Replaying, ARetryIsDroppedIfAnotherCopyHasMadeItsFirstTry) {
  mill.expect_other_copies();
  const ledger::SealNumber kept = now();
  const json retry{{"amount", "1"}, {"try_again", true}};
  mill.enter("draw", "A", {{"amount", "9000"}});
  mill.enter("draw", "A", retry);
  const pool::Balances once = mill.on_ledger();
  recover(kept);
  Party copy(consortium::kMill, bank);
  ASSERT_EQ(copy.enter("draw", "A", {{"amount", "1"}})["status"], "committed");
  mill.confirm();
  loop.run_for(20s);
  EXPECT_EQ(mill.enter("draw", "A", retry)["status"], "committed");
  EXPECT_EQ(mill.on_ledger(), once);
}

TEST_F(Replaying, AStoreThatNeverSawTheLostSealsTellsNobodyToWireWhatAwaitedThen) {
  draw_and_pay("OLD");
  const ledger::SealNumber kept = now();
  ASSERT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "you");
  recover(kept);
  Party from_seed(consortium::kAlder, bank);
  EXPECT_EQ(from_seed.enter("accept", awaiting())["wire"]["by"], "unknown");
  mill.confirm();
  draw_and_pay("NEW");
  EXPECT_EQ(from_seed.enter("accept", from_seed.payments("awaiting").at(0)["id"])["wire"]["by"],
            "you");
}

TEST_F(Replaying, NorToWireALostPaymentThatComesAgain) {
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  ASSERT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "you");
  recover(kept);
  Party from_seed(consortium::kAlder, bank);
  mill.confirm();
  loop.run_for(20s);
  json answer = from_seed.enter("accept", awaiting());
  ASSERT_EQ(answer["status"], "committed");
  EXPECT_EQ(answer["wire"]["by"], "unknown");
}

TEST_F(Replaying, NorOneWhosePayerHadNoAnswerYet) {
  mill.wait_until_ready();
  const ledger::SealNumber kept = now();
  mill.call("enterer", "POST /v1/draw-and-pay?wait=0",
            {{"ref", "INV-1"}, {"amount", "4"}, {"counterparty", "alder"}});
  recover(kept);
  Party from_seed(consortium::kAlder, bank);
  EXPECT_EQ(mill.get("/v1/recovery")["lost"].size(), 0U);
  EXPECT_EQ(from_seed.enter("accept", awaiting())["wire"]["by"], "unknown");
}

TEST_F(Replaying, TheOnlyStoreSaysToWireALostPaymentThatItHadNotAccepted) {
  bank.wait_until_ready();
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  expect_all_back(kept, /*is_bank_first=*/true);
  EXPECT_EQ(bank.enter("accept", awaiting())["wire"]["by"], "you");
}

TEST_F(Replaying, ASecondRecoveryLosesNothingThatStillWaited) {
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "5");
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  to_mill("pay", "WIRE", "1");
  const std::multiset<std::string> before = bank.deeds();
  recover(kept);
  const ledger::SealNumber kept_again = now();
  bank.confirm();
  loop.run_for(20s);
  recover(kept_again);
  bank.confirm();
  mill.confirm();
  loop.run_for(60s);
  expect_same(before, bank.deeds());
}

// EPOCH-40: only the first grant had come again.
TEST_F(Replaying, ARequestThatIsLostTwiceDoesNotWaitForThoseThatHadFollowedIt) {
  const ledger::SealNumber kept = now();
  for (const char* ref : {"A", "B"}) {
    to_mill("grant", ref, "5");
    loop.run_for(5s);
    mill.enter("release", ref, {{"amount", "2"}, {"counterparty", "alder"}});
    loop.run_for(5s);
  }
  const std::array before{bank.deeds(), mill.deeds()};
  recover(kept);
  const ledger::SealNumber kept_again = now();
  bank.confirm();
  loop.run_for(20s);
  recover(kept_again);
  bank.confirm();
  mill.confirm();
  loop.run_for(60s);
  expect_same(before[0], bank.deeds());
  expect_same(before[1], mill.deeds());
}

// EPOCH-42: the first replay puts the payback ahead of the repayment.
TEST_F(Replaying, AnInvoiceWhoseCashWasSpentDrawsAfreshAfterTwoRecoveries) {
  leave_room(200);
  ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  bank.enter("return", awaiting());
  loop.run_for(5s);
  ASSERT_EQ(mill.enter("repay", "R", {{"amount", "4"}})["status"], "committed");
  ASSERT_EQ(to_mill("pay", "W", "5")["status"], "committed");
  loop.run_for(5s);
  draw_and_pay("INV-1", /*try_again=*/true);
  const std::multiset<std::string> before = mill.deeds();
  for (int recoveries = 0; recoveries < 2; ++recoveries) {
    recover(kept);
    kept = now();
    bank.confirm();
    mill.confirm();
    loop.run_for(60s);
    expect_same(before, mill.deeds());
  }
}

TEST_P(Replayed, ALoanKeepsItsTermsItsExtensionAndTheSplitOfItsWire) {
  const ledger::SealNumber kept = now();
  const auto with = [](const json& details) {
    return json{{"counterparty", "mill"}, {"details", details}};
  };
  set_terms({.fee = {10'000}});
  mill.post("/v1/draw-and-pay", {{"ref", "INV-1"},
                                 {"amount", "100"},
                                 {"counterparty", "alder"},
                                 {"details", {{"due", in_days(30)}}}});
  const std::string id = awaiting();
  bank.enter("accept", id);
  ASSERT_EQ(bank.enter("extend", "E", with({{"loan", id}, {"due", in_days(60)}}))["status"],
            "committed");
  ASSERT_EQ(bank.enter("pay", "W", with({{"loan", id}, {"wired", "51"}}))["amount"], "50.00");
  expect_all_back(kept, GetParam());
  EXPECT_EQ(bank.get("/v1/loans")["loans"][0]["due"], in_days(60));
}

TEST_P(Replayed, ALateWireStillPassesOverTheFeeOfANewerLoan) {
  set_terms({.fee = {10'000}});
  lend("FIRST", "100", 10, 20);
  lend("NEWER", "100", 20, 1);
  lend("LAST", "100", 30, 20);
  const ledger::SealNumber kept = now();
  ASSERT_EQ(wire("W", {{"wired", "101.40"}, {"value_date", days_ago(8)}})["amount"], "100.00");
  expect_all_back(kept, GetParam());
}

// The bank's wallet settles a loan from its credit, and reverses that. It need do neither again.
TEST_P(Replayed, NothingWaitsForACreditThatWasTakenBack) {
  set_terms({.rate = {360'000}});
  lend("LOAN", "100", 30, 20);
  ASSERT_EQ(wire("INTEREST", {{"wired", "2"}})["status"], "committed");
  const ledger::SealNumber kept = now();
  const json late{
      {"counterparty", "mill"}, {"amount", "99.50"}, {"details", {{"value_date", days_ago(19)}}}};
  ASSERT_EQ(bank.enter("pay", "LATE", late)["status"], "committed");
  loop.run_for(60s);
  ASSERT_EQ(bank.enter("reverse", "LATE")["status"], "committed");
  loop.run_for(60s);
  ASSERT_THAT(mill.story(), ::testing::HasSubstr("reverse \"alder\" \"INTEREST CREDIT"));
  const std::vector<std::function<json()>> later{
      [&] { return mill.enter("draw", "D", {{"amount", "3"}}); },
      [&] { return mill.enter("repay", "R", {{"amount", "1"}}); },
      [&] { return draw_and_pay("NEXT")["pay"]; }, [&] { return to_mill("cut", "C", "5"); },
      [&] { return wire("W", {{"wired", "7"}}); }};
  for (const auto& ask : later) ASSERT_EQ(ask()["status"], "committed");
  recover(kept);
  for (Party* party : GetParam() ? std::array{&bank, &mill} : std::array{&mill, &bank})
    party->confirm();
  loop.run_for(180s);
  for (const auto& ask : later) EXPECT_EQ(ask()["status"], "committed");
}

// The borrower has a loan of 90.00, and the cash of a returned payment of 100.00.
class ReplayedRepayments : public Replayed {
 protected:
  ReplayedRepayments() {
    leave_room(200);
    lend("LOAN", "90", 30, 0);
    borrow("RETURNED", "100", 30);
    bank.enter("return", awaiting());
  }
  void pay_back(const std::string& ref, const char* amount) {
    ASSERT_EQ(to_mill("pay", ref, amount)["status"], "committed");
    loop.run_for(20s);
  }
};
INSTANTIATE_TEST_SUITE_P(Recovered, ReplayedRepayments, ::testing::Bool());

TEST_P(ReplayedRepayments, AClerksDoesNotSpendAPaybackThatHadBeenRepaidUnasked) {
  mill.repay_unasked(true);
  const ledger::SealNumber kept = now();
  pay_back("WRONG", "40");
  ASSERT_EQ(mill.enter("repay", "R", {{"amount", "30"}})["status"], "committed");
  ASSERT_EQ(bank.enter("reverse", "WRONG")["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(ReplayedRepayments, AnUnaskedOneGivesADrawItsRoomThoughThePaybackWasReversedLater) {
  mill.repay_unasked(true);
  const ledger::SealNumber kept = now();
  pay_back("WRONG", "40");
  ASSERT_EQ(borrow("NEXT", "45", 30)["pay"]["status"], "committed");
  ASSERT_EQ(bank.enter("reverse", "WRONG")["status"], "committed");
  expect_all_back(kept, GetParam());
}

// A refund takes two turns of the wallet's timer, and a release only one.
TEST_P(ReplayedRepayments, ARefundThatHadNotBeenMadeLeavesADrawItsRoom) {
  pay_back("WRONG", "40");
  ASSERT_EQ(mill.enter("repay", "R", {{"amount", "140"}})["status"], "committed");
  const ledger::SealNumber kept = now();
  const notes::Amount room = mill.on_ledger().room;
  for (const json& order :
       {json{{"operation", "reverse"}, {"ref", "WRONG"}},
        json{{"operation", "cut"}, {"ref", "C"}, {"amount", "5"}, {"counterparty", "mill"}}}) {
    ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", order).status, 202);
  }
  for (int look = 0; look < 6'000 && mill.on_ledger().room == room; ++look) loop.run_for(10ms);
  ASSERT_EQ(mill.enter("draw", "NEXT", {{"amount", "145"}})["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(ReplayedRepayments, APaybackIsRepaidByTheChoiceThatHeldWhenItFirstCame) {
  const ledger::SealNumber kept = now();
  pay_back("BEFORE", "7");
  mill.repay_unasked(true);
  pay_back("AFTER", "8");
  expect_all_back(kept, GetParam());
}

TEST_P(ReplayedRepayments, AnUnaskedOneComesBackThoughTheChoiceHasEnded) {
  mill.repay_unasked(true);
  const ledger::SealNumber kept = now();
  pay_back("W", "8");
  mill.repay_unasked(false);
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, AnUnaskedRepaymentComesBackOnceThroughTwoCopiesAndTwoRecoveries) {
  Party copy(consortium::kMill, bank);
  for (Party* party : {&mill, &copy}) {
    party->expect_other_copies();
    party->repay_unasked(true);
  }
  lend("LOAN", "90", 30, 0);
  const ledger::SealNumber kept = now();
  to_mill("pay", "W", "8");
  loop.run_for(20s);
  ASSERT_EQ(mill.enter("repay", "R", {{"amount", "3"}})["status"], "committed");
  ASSERT_EQ(bank.enter("reverse", "W")["status"], "committed");
  loop.run_for(60s);
  const std::multiset<std::string> before = mill.deeds();
  recover(kept);
  for (const ledger::SealNumber kept_again = now(); const bool is_last : {false, true}) {
    for (Party* party :
         GetParam() ? std::array{&bank, &copy, &mill} : std::array{&mill, &copy, &bank})
      party->confirm();
    loop.run_for(90s);
    for (Party* party : {&mill, &copy}) expect_same(before, party->deeds());
    if (!is_last) recover(kept_again);
  }
}

TEST_F(Replaying, AnUnaskedRepaymentThatAwaitsItsPaybackKeepsNoOtherCash) {
  leave_room(200);
  mill.repay_unasked(true);
  const ledger::SealNumber kept = now();
  ASSERT_EQ(to_mill("pay", "W", "40")["status"], "committed");
  loop.run_for(20s);
  const notes::Amount drawn = mill.on_ledger().drawn;
  recover(kept);
  mill.confirm();
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "9"}})["status"], "committed");
  EXPECT_EQ(mill.enter("pay", "P", {{"amount", "5"}, {"counterparty", "alder"}})["status"],
            "committed");
  EXPECT_EQ(mill.enter("repay", "R", {{"amount", "4"}})["status"], "committed");
  bank.confirm();
  loop.run_for(60s);
  EXPECT_EQ(mill.on_ledger().drawn, drawn + notes::Amount{500});
  EXPECT_EQ(mill.on_ledger().cash, notes::Amount{});
}

// EPOCH-43. The merges are lost too, and six of the notes that are left cover only one release.
TEST_F(Replaying, TheReleasesOfOneTransactionAreReturnedAsOne) {
  leave_room(0);
  for (int number = 0; number < 10; ++number) to_mill("grant", std::to_string(number), "1");
  const ledger::SealNumber kept = now();
  loop.run_for(300s);
  std::string file = "ref,type,amount,to\nA,release,5,birch\nB,release,5,birch\n";
  ASSERT_LT(mill.send(TestService::request_by("enterer", "POST /v1/imports", file)).status, 300);
  Party birch{consortium::kBirch, bank};
  loop.run_for(60s);
  ASSERT_TRUE(birch.deeds().contains("return-release ID \"10.00\" committed"));
  const std::multiset<std::string> before = birch.deeds();
  recover(kept);
  for (Party* party : {&mill, &birch}) party->confirm();
  loop.run_for(120s);
  expect_same(before, birch.deeds());
}

TEST_F(Replaying, ALostReleaseKeepsItsRoomFromANewDraw) {
  leave_room(200);
  const ledger::SealNumber kept = now();
  for (const char* ref : {"C1", "C2"}) {
    ASSERT_EQ(to_mill("cut", ref, "60")["status"], "committed");
    loop.run_for(60s);
  }
  ASSERT_EQ(to_mill("pay", "W", "3")["status"], "committed");
  recover(kept);
  mill.confirm();
  EXPECT_EQ(mill.enter("draw", "D", {{"amount", "190"}})["status"], "pending");
  bank.confirm();
  loop.run_for(180s);
  EXPECT_EQ(to_mill("pay", "W", "3")["status"], "committed");
  EXPECT_EQ(mill.enter("draw", "D", {{"amount", "190"}})["status"], "refused");
  EXPECT_EQ(mill.line().cut, notes::Amount{});
}

TEST_F(Replaying, NorDoesANewDrawHoldUpTheReversalBehindALostRelease) {
  leave_room(200);
  ASSERT_EQ(to_mill("pay", "W", "3")["status"], "committed");
  const ledger::SealNumber kept = now();
  ASSERT_EQ(to_mill("cut", "C", "100")["status"], "committed");
  loop.run_for(60s);
  ASSERT_EQ(mill.line().cut, notes::Amount{});
  ASSERT_EQ(bank.enter("reverse", "W")["status"], "committed");
  recover(kept);
  mill.confirm();
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "150"}})["status"], "pending");
  bank.confirm();
  loop.run_for(60s);
  EXPECT_EQ(mill.enter("draw", "D", {{"amount", "150"}})["status"], "refused");
  EXPECT_EQ(bank.enter("reverse", "W")["status"], "committed");
  EXPECT_EQ(wire("NEW", {{"wired", "2"}})["status"], "committed");
}

TEST_F(Replaying, ANewWireDoesNotPayWhatALostOneHadPaid) {
  const auto wire = [this](const char* ref, const char* sum) {
    return Line::wire(ref, {{"wired", sum}});
  };
  draw_and_pay("INV-1");
  bank.enter("accept", awaiting());
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-2");
  bank.enter("accept", awaiting());
  ASSERT_EQ(wire("LOST", "6")["status"], "committed");
  recover(kept);
  bank.confirm();
  EXPECT_EQ(wire("NEW", "3")["status"], "pending");
  bank.cut_power_and_restart();
  mill.confirm();
  loop.run_for(30s);
  EXPECT_EQ(wire("LOST", "6")["status"], "committed");
  EXPECT_EQ(wire("NEW", "3")["status"], "refused");
}

TEST_F(Replaying, ARepeatThatNamesItsLoanByTheOldIdGetsItsAnswer) {
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  bank.enter("accept", id);
  const json payback{{"counterparty", "mill"}, {"amount", "1"}, {"details", {{"loan", id}}}};
  ASSERT_EQ(bank.enter("pay", "W", payback)["status"], "committed");
  expect_all_back(kept, /*is_bank_first=*/true);
  EXPECT_EQ(bank.enter("pay", "W", payback)["status"], "committed");
}

TEST_F(Replaying, ADrawWaitsADayForItsGrantAndHoldsNothingUp) {
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "1000");
  ASSERT_EQ(mill.enter("draw", "BIG", {{"amount", "1500"}})["status"], "committed");
  recover(kept);
  mill.confirm();
  EXPECT_EQ(mill.enter("draw", "NEW", {{"amount", "1"}})["status"], "committed");
  const std::string big = "/v1/requests?operation=draw&ref=BIG";
  EXPECT_EQ(mill.get(big)["status"], "pending");
  loop.set_clock_error(24h);
  loop.run_for(20s);
  EXPECT_EQ(mill.get(big)["error"]["code"], "not_found");
  const json loss = mill.get("/v1/recovery")["lost"].at(0);
  EXPECT_EQ(std::pair(loss["kind"], loss["ref"]), std::pair(json("dropped"), json("BIG")));
}

TEST_F(Replaying, ARowThatIsGivenUpEndsAndCanBeTriedAgain) {
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "1000");
  const std::string sheet = "ref,type,amount\nBIG,draw,1500\n";
  const std::string id =
      mill.send(TestService::request_by("enterer", "POST /v1/imports", sheet)).json().at("id");
  const std::string file = "/v1/imports/" + id;
  loop.run_for(10s);
  recover(kept);
  mill.confirm();
  ASSERT_EQ(mill.get(file)["pending"], 1);
  loop.set_clock_error(24h);
  loop.run_for(20s);
  EXPECT_EQ(json({mill.get(file)["pending"], mill.get(file)["refused"]}), json({0, 1}));

  bank.confirm();
  loop.run_for(10s);
  ASSERT_LT(mill.call("enterer", "POST " + file + "/retry", json::object()).status, 300);
  loop.run_for(10s);
  EXPECT_EQ(mill.get(file)["committed"], 1);
}

TEST_F(Replaying, NewDrawsLeaveTheRoomOfALostOneAndKeepTheirOwnOrder) {
  leave_room(10);
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "10");
  ASSERT_EQ(mill.enter("draw", "LOST", {{"amount", "15"}})["status"], "committed");
  recover(kept);
  mill.confirm();
  for (const char* ref : {"FITS", "BEYOND"}) {
    mill.call("enterer", "POST /v1/requests?wait=0",
              {{"operation", "draw"}, {"ref", ref}, {"amount", "4"}});
  }
  EXPECT_EQ(mill.enter("repay", "R", {{"amount", "19"}})["status"], "pending");
  EXPECT_EQ(mill.enter("draw", "FITS", {{"amount", "4"}})["status"], "committed");
  mill.cut_power_and_restart();
  bank.confirm();
  EXPECT_EQ(mill.enter("draw", "LOST", {{"amount", "15"}})["status"], "committed");
  EXPECT_EQ(mill.enter("draw", "BEYOND", {{"amount", "4"}})["status"], "refused");
  EXPECT_EQ(mill.enter("repay", "R", {{"amount", "19"}})["status"], "committed");
}

TEST_F(Replaying, ARefundLeavesTheRoomOfALostInvoice) {
  leave_room(8);
  draw_and_pay("BACK");
  const ledger::SealNumber kept = now();
  bank.enter("return", awaiting());
  mill.enter("repay", "R", {{"amount", "2"}});
  to_mill("pay", "WRONG", "992");
  bank.enter("reverse", "WRONG");
  loop.run_for(60s);
  to_mill("pay", "RIGHT", "2");
  to_mill("grant", "G", "5");
  ASSERT_EQ(borrow("LAST", "11", 30)["pay"]["status"], "committed");
  expect_all_back(kept, /*is_bank_first=*/true);
  EXPECT_EQ(mill.get("/v1/requests?operation=pay&ref=LAST")["status"], "committed");
}

TEST_P(Replayed, ALaterCutLeavesTheRoomOfALostDraw) {
  leave_room(8);
  const ledger::SealNumber kept = now();
  to_mill("cut", "EARLY", "2");
  loop.run_for(60s);
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "5"}})["status"], "committed");
  ASSERT_EQ(to_mill("cut", "LATE", "4")["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, NorDoesAnotherBanksCutWhileTheDrawWaitsForItsGrant) {
  Party birch(consortium::kBirch, bank);
  leave_room(0);
  birch.enter("grant", "G", {{"amount", "5"}, {"counterparty", "mill"}});
  const ledger::SealNumber kept = now();
  to_mill("grant", "G", "5");
  ASSERT_EQ(mill.enter("draw", "D", {{"amount", "10"}})["status"], "committed");
  birch.enter("cut", "C", {{"amount", "5"}, {"counterparty", "mill"}});
  const std::multiset<std::string> before = mill.deeds();
  recover(kept);
  birch.confirm();
  mill.confirm();
  loop.run_for(60s);
  if (GetParam()) mill.cut_power_and_restart();
  loop.run_for(60s);
  bank.confirm();
  loop.run_for(60s);
  expect_same(before, mill.deeds());
  EXPECT_EQ(mill.enter("draw", "NEW", {{"amount", "1"}})["status"], "refused");
}

TEST_P(Replayed, APaymentDoesNotSlipBetweenAWrongPaybackAndItsReversal) {
  leave_room(4);
  to_mill("cut", "C", "5");
  to_mill("pay", "WRONG", "900");
  loop.run_for(60s);
  const ledger::SealNumber kept = now();
  bank.enter("reverse", "WRONG");
  loop.run_for(60s);
  to_mill("grant", "G", "10");
  ASSERT_EQ(draw_and_pay("INV-1")["pay"]["status"], "committed");
  expect_all_back(kept, GetParam());
}

TEST_P(Replayed, AReleaseDoesNotPayOffALaterCut) {
  const ledger::SealNumber kept = now();
  mill.enter("release", "R", {{"amount", "5"}, {"counterparty", "alder"}});
  to_mill("cut", "C", "5");
  expect_all_back(kept, GetParam());
}

TEST_F(Replaying, ALostResumptionThatHadToWaitDoesNotUndoANewStop) {
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  to_mill("stop", "OLD");
  to_mill("resume", "OLD");
  recover(kept);
  bank.confirm();
  ASSERT_EQ(to_mill("stop", "NEW")["status"], "committed");
  loop.set_clock_error(24h);
  loop.run_for(20s);
  EXPECT_EQ(bank.get("/v1/requests?operation=resume&ref=OLD")["status"], "rejected");
}

TEST_F(Replaying, AStopGoesAheadInTheEndIfThePaymentBeforeItNeverComes) {
  const ledger::SealNumber kept = now();
  draw_and_pay("INV-1");
  const std::string id = awaiting();
  bank.enter("accept", id);
  to_mill("stop", "S");
  recover(kept);
  bank.confirm();
  loop.set_clock_error(24h);
  loop.run_for(20s);
  EXPECT_EQ(bank.get("/v1/requests?operation=accept&ref=" + id)["error"]["code"], "not_found");
  const json loss = bank.get("/v1/recovery")["lost"].at(0);
  EXPECT_EQ(std::pair(loss["kind"], loss["ref"]), std::pair(json("dropped"), json(id)));
  EXPECT_EQ(bank.get("/v1/requests?operation=stop&ref=S")["status"], "committed");
}

TEST_F(Replaying, ALostActIsListedAtTheBanksAndALostLockAtItsMember) {
  bank.ledger.enact(consortium::SetSuspended{"press", true});
  const ledger::SealNumber kept = now();
  bank.ledger.enact(consortium::Lock{"mill"});
  now();
  recover(kept);
  for (const auto& [party, kind] : {std::pair(&bank, "act"), {&mill, "lock"}}) {
    json recovery = party->get("/v1/recovery");
    ASSERT_EQ(recovery["lost"].size(), 1U) << kind;
    EXPECT_EQ(recovery["lost"][0]["kind"], kind);
    EXPECT_THAT(recovery["lost"][0].value("about", ""), ::testing::HasSubstr("mill"));
    EXPECT_EQ(recovery["stopped"], true);
  }
}

TEST_F(Replaying, ARestoredStoreDeclaresAgainThatItReplacesTheOldOne) {
  mill.enter("draw", "A", {{"amount", "1"}});
  now();
  const auto old_machine = mill.storage->after_power_cut();
  mill.put_back(mill.storage->after_power_cut());
  mill.wait_until_ready();
  const ledger::SealNumber kept = now();
  ASSERT_EQ(mill.send(mill.confirmation_of_restore()).status, 200);
  now();
  recover(kept);
  EXPECT_EQ(mill.call("", "GET /readyz").text, "ready\n");
  mill.storage = old_machine;
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  EXPECT_EQ(mill.call("", "GET /readyz").text, "restored\n");
}

class ReplayedRefusal : public ::testing::TestWithParam<bool>, public Line {};
INSTANTIATE_TEST_SUITE_P(Recovered, ReplayedRefusal, ::testing::Bool());

TEST_P(ReplayedRefusal, StaysOneThoughItsSealWasNeverReadOrACrashForgotIt) {
  const ledger::SealNumber kept = now();
  for (auto& relay : bank.network.relays) relay.stuck_at = kept;
  ASSERT_EQ(mill.enter("draw", "BIG", {{"amount", "1500"}})["status"], "refused");
  if (GetParam()) mill.cut_power_and_restart();
  recover(kept);
  ASSERT_EQ(to_mill("grant", "G", "1000")["status"], "committed");
  mill.confirm();
  EXPECT_EQ(mill.enter("draw", "BIG", {{"amount", "1500"}})["status"], "refused");
}

}  // namespace
}  // namespace pledger::service::recoveries
