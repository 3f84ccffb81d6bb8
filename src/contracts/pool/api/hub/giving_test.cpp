// A file is given only while all its orders are current, and no order is left where nobody looks.
#include "contracts/pool/api/hub/test_orders.h"
#include "contracts/pool/api/hub_share.h"

namespace pledger::service {
namespace {

class Giving : public WireOrders {
 protected:
  void book(const std::string& operation, const json& details) {
    const json request{
        {"operation", operation}, {"ref", "X"}, {"counterparty", "mill"}, {"details", details}};
    const Response reply = bank.call("enterer", "POST /v1/requests?wait=30", request);
    ASSERT_EQ(reply.json()["status"], "committed") << reply.text;
    alder.loop.run_for(5s);
  }
};

TEST_F(Giving, AnOrderThatWasWiredByHandLeavesInNoFile) {
  const std::string id = lend("A");
  const std::string other = lend("B");
  bank.take("ANSWER-LOST");
  ASSERT_EQ(bank.resolve(order(id), "wired").status, 200);
  EXPECT_EQ(order(other)["attention"]["code"], "withheld");
  EXPECT_EQ(bank.take("ANSWER-LOST").code(), "undone");
  alder.cut_power_and_restart();
  alder.wait_until_ready();
  EXPECT_EQ(status_of_order(other), "unknown");
}

TEST_F(Giving, ASecondAttemptIsWithheldIfTheFirstMayBeWhatWasPaid) {
  const std::string id = lend("A");
  bank.take("F");
  report_on(id, said("RJCT", "AM04"));
  ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
  bank.take("ANSWER-LOST");
  read(iso20022::statement(debit_of(order(id), "B1")));
  EXPECT_EQ(bank.take("ANSWER-LOST").code(), "undone");
}

TEST_F(Giving, ARestoreBringsBackNoFileAndStrandsNoOrder) {
  const std::string id = lend("A");
  bank.take("ANSWER-LOST");
  const BankWallet::Image backup = bank.image();
  ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
  bank.restore(backup);
  EXPECT_EQ(status_of_order(id), "unknown");
  EXPECT_EQ(bank.take("ANSWER-LOST").code(), "undone");
}

TEST_F(Giving, AReferenceFromAfterTheBackupGivesNoOtherFile) {
  const BankWallet::Image backup = bank.image();
  for (const char* ref : {"F-1", "F-2"}) {
    lend(ref);
    ASSERT_EQ(count_taken(ref), 1);
  }
  bank.restore(backup);
  ASSERT_EQ(bank.approve_accounts().status, 200);
  lend("C");
  for (const char* ref : {"F-1", "F-2"}) EXPECT_EQ(bank.take(ref).code(), "undone");
  EXPECT_EQ(count_taken("F-3"), 1);
}

TEST_F(Giving, ALoanThatIsRepaidBeforeItsPayoutIsStillPaidOut) {
  lend("A");
  book("pay", {{"wired", "100"}});
  EXPECT_EQ(count_taken("F"), 1);
}

TEST_F(Giving, ALoanThatIsWrittenOffWaitsUntilItIsSent) {
  const std::string id = lend("A");
  book("write-off", {{"invoice", "A"}});
  EXPECT_EQ(count_taken("F"), 0);
  ASSERT_EQ(status_of_order(id), "rejected");
  ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
  EXPECT_EQ(count_taken("G"), 1);
}

TEST_F(Giving, AnAccountCanBeRemoved) {
  const json none{{"changes", {{{"member", "mill"}, {"accounts", json::array()}}}}};
  ASSERT_EQ(bank.call("enterer", "POST /v1/accounts/propose", none).status, 200);
  ASSERT_EQ(bank.call("approver", "POST /v1/accounts/approve", none).status, 200);
  EXPECT_EQ(order(lend("A"))["attention"]["code"], "no_account");
}

TEST_F(Giving, TheResultOfAFileSaysNotToWireALoanThatItOpened) {
  const std::string sheet = "reference,operation,amount,counterparty,value date\n" + ask("A") +
                            ",open-loan,100,mill,2027-01-05\n";
  const auto send = [&](const std::string& query) {
    return alder.send(TestService::request_by("enterer", "POST /v1/imports" + query, sheet));
  };
  const std::string reading = send("").json().at("error").at("confirm");
  const Response upload = send("?confirm=" + reading + "&answers=1%3Dyes");
  ASSERT_LT(upload.status, 300) << upload.text;
  alder.loop.run_for(10s);
  const std::string path = "/v1/imports/" + std::string(upload.json().at("id"));
  EXPECT_THAT(bank.call("enterer", "GET " + path + "/result").text,
              ::testing::HasSubstr("Do not wire it"));
}

TEST_F(Giving, WhatAnotherCopyAcceptsDuringARestartGetsNoOrder) {
  TestService second(consortium::kAlder, alder);
  start_with_staff_as_a_copy(second);
  const std::string id = ask("A");
  const BankWallet::Image disk = bank.image();
  Provenance provenance = Provenance::load(*disk.storage).value();
  provenance.succession.has_met_other_copy = true;
  ASSERT_TRUE(provenance.save(*disk.storage));
  const json acceptance{{"operation", "accept"}, {"ref", id}};
  ASSERT_EQ(second.call("enterer", "POST /v1/requests?wait=30", acceptance).json()["wire"]["by"],
            "you");
  alder.loop.run_for(5s);
  bank.start_on(disk);
  alder.wait_until_ready();
  EXPECT_NE(wirer_of(id), "hub");
  EXPECT_EQ(bank.get("wires").at("orders"), json::array());
}

// A store that is carried to a new key keeps its hub's settings, and leaves its marks behind.
TEST_F(Giving, NoClerkWaitsForAMarkOfAnEarlierKey) {
  ASSERT_EQ(bank.with_consent("DELETE /v1/hub").status, 200);
  wallet::Store& store = alder.context().wallet.store();
  HubShare share = HubShare::load(store).value();
  share.mark_of_end += 100;
  share.save(store);
  EXPECT_EQ(wirer_of(lend("A")), "you");
}

// Gives who is told to wire a payment that awaited its bank when a recovery came.
json wirer_after_a_recovery(bool is_an_image) {
  HubDesk desk;
  const std::string id = desk.ask("A");
  const BankWallet::Image image = desk.bank.image();
  const ledger::SealNumber kept = desk.alder.ledger.anchor().seal;
  if (is_an_image) {
    EXPECT_EQ(desk.accept(id)["wire"]["by"], "you");
    for (auto& relay : desk.alder.network.relays) relay = {.refuses = true};
    desk.bank.start_on(image);
  } else {
    desk.alder.call("enterer", "POST /v1/requests?wait=30", draw("LOST", "1"));
  }
  recover_ledger(desk.alder, kept);
  desk.alder.loop.run_for(60s);
  confirm_recovery(desk.alder);
  desk.alder.loop.run_for(30s);
  return desk.accept(id)["wire"]["by"];
}

TEST(GivingToAClerk, OnlyAWalletThatRanThroughARecoveryKnowsThatNobodyHasWired) {
  EXPECT_EQ(wirer_after_a_recovery(/*is_an_image=*/true), "unknown");
  EXPECT_EQ(wirer_after_a_recovery(/*is_an_image=*/false), "you");
}

}  // namespace
}  // namespace pledger::service
