#include "contracts/pool/api/hub/test_orders.h"
#include "service/testing/second_copy.h"

namespace pledger::service {
namespace {

using iso20022::statement;
using iso20022::status_report;
using iso20022::transfer_status;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST_F(WireOrders, TheHubGetsEachAcceptanceOnceAndNoClerkDoes) {
  const std::string id = ask("INV-7");
  EXPECT_EQ(accept(id)["wire"]["by"], "hub");
  EXPECT_EQ(order(id)["status"], "ready");
  const Response file = bank.take("f-1");
  EXPECT_EQ(file.json()["orders"], json::array({order(id)["id"]}));
  EXPECT_THAT(file.text, HasSubstr(iso20022::kMillsIban));
  EXPECT_EQ(count_taken("F-2"), 0);

  lend("INV-8");
  alder.cut_power_and_restart();
  alder.wait_until_ready();
  EXPECT_EQ(bank.take("F-1").text, file.text);
  EXPECT_EQ(count_taken("F-2"), 0);
  EXPECT_EQ(bank.call("almighty", "POST /v1/wire-files", {{"ref", "F-1"}}).code(), "conflict");
  EXPECT_EQ(count_taken("F-3"), 1);

  EXPECT_EQ(read(statement(debit_of(order(id), "B1")))["confirmed"], 1);
  EXPECT_EQ(read(statement(debit_of(order(id), "B1")))["repeated"], 1);
  EXPECT_EQ(order(id)["status"], "confirmed");
  EXPECT_EQ(read(statement(debit_of(order(id), "B2")))["waiting"], 1);
  EXPECT_THAT(waiting(), ElementsAre("second_debit"));
}

TEST_F(WireOrders, EachAcceptanceStaysWithWhoeverHadItWhenItCommitted) {
  const std::string hubs = lend("A");
  ASSERT_EQ(bank.call("administrator", "DELETE /v1/hub").code(), "needs_consent");
  ASSERT_EQ(bank.with_consent("DELETE /v1/hub").status, 200);
  const std::string clerks = lend("B");
  ASSERT_EQ(bank.switch_on().status, 200);
  EXPECT_EQ(wirer_of(hubs), "hub");
  EXPECT_EQ(wirer_of(clerks), "you");
  EXPECT_EQ(bank.take("F").json()["orders"], json::array({order(hubs)["id"]}));
  EXPECT_EQ(bank.call("viewer", "GET /v1/wires/" + clerks).code(), "not_found");
}

TEST_F(WireOrders, AFileOfAcceptancesTellsNobodyToWire) {
  const std::string sheet =
      "reference,operation,amount,counterparty\n" + ask("A") + ",accept,100,mill\n";
  const json import =
      alder.send(TestService::request_by("enterer", "POST /v1/imports", sheet)).json();
  alder.loop.run_for(10s);
  const std::string path = "imports/" + std::string(import.at("id"));
  EXPECT_EQ(bank.get(path)["accepted_by_others"], 1);
  EXPECT_EQ(bank.get(path)["accepted_for_hub"], 1);
  EXPECT_EQ(bank.get(path + "/setbacks")["rows"][0]["reason"]["code"], "wired_by_hub");
}

TEST_F(WireOrders, ALoanThatAnotherSystemPaidOutGetsNoOrder) {
  const json opening{{"ids", {ask("A")}}, {"opening", true}, {"value_date", "2027-01-05"}};
  const json answer = bank.call("enterer", "POST /v1/payments/accept?wait=30", opening).json();
  EXPECT_EQ(answer.at("requests").at(0)["wire"]["by"], "nobody");
  EXPECT_EQ(bank.get("wires")["orders"], json::array());
}

TEST_F(WireOrders, OneClerkCannotChangeWhereTheMoneyGoes) {
  const json other = mills_accounts("FR1420041010050500013M02606");
  ASSERT_EQ(bank.call("both", "POST /v1/accounts/propose", other).status, 200);
  EXPECT_EQ(bank.call("both", "POST /v1/accounts/approve", other).code(), "own_request");
  bank.call("enterer", "POST /v1/accounts/propose", other);
  EXPECT_EQ(bank.call("both", "POST /v1/accounts/approve", other).code(), "own_request");
  EXPECT_EQ(bank.call("approver", "POST /v1/accounts/approve", mills_accounts(iso20022::kBanksIban))
                .code(),
            "not_awaiting_approval");
  EXPECT_EQ(
      bank.call("administrator", "POST /v1/clerks", {{"name", "twin"}, {"roles", {"approve"}}})
          .code(),
      "needs_consent");
  lend("A");
  EXPECT_THAT(bank.take("F-1").text, HasSubstr(iso20022::kMillsIban));
  ASSERT_EQ(bank.call("approver", "POST /v1/accounts/approve", other).status, 200);
  lend("B");
  EXPECT_THAT(bank.take("F-2").text, HasSubstr("FR1420041010050500013M02606"));
}

TEST_F(WireOrders, ACancelledAcceptanceNeverGoesAndOneThatHasGoneIsNotCancelled) {
  const std::string cancelled = lend("A");
  const std::string sent = lend("B");
  ASSERT_EQ(order(cancelled)["status"], "ready");
  ASSERT_EQ(cancel(cancelled).json()["status"], "committed");
  const json file = bank.take("F").json();
  EXPECT_EQ(file["orders"], json::array({order(sent)["id"]}));
  EXPECT_EQ(order(cancelled)["status"], "cancelled");
  EXPECT_EQ(cancel(sent).code(), "conflict");

  EXPECT_EQ(read(status_report(file["message_id"], "RJCT"))["rejected"], 1);
  EXPECT_EQ(cancel(sent).json()["status"], "committed");
  EXPECT_EQ(order(sent)["status"], "cancelled");
}

TEST_F(WireOrders, ARejectedOrderGoesAgainOnlyOnceAndOnTwoPeoplesWord) {
  const std::string id = lend("A");
  const std::string other = lend("B");
  const json first = bank.take("F-1").json();
  const std::string report = status_report(first["message_id"], "RJCT",
                                           transfer_status(order(id)["id"], "RJCT", "AC04") +
                                               transfer_status(order(other)["id"], "ACCP"));
  read(report);
  const json rejected = order(id);
  ASSERT_EQ(rejected["status"], "rejected");
  EXPECT_EQ(order(other)["status"], "sent");
  EXPECT_EQ(count_taken("F-2"), 0);

  const json named{{"id", rejected["id"]}, {"revision", rejected["revision"]}};
  EXPECT_EQ(
      bank.call("administrator", "POST /v1/wires/resolve", {{"as", "send"}, {"orders", {named}}})
          .code(),
      "needs_consent");
  ASSERT_EQ(bank.resolve(rejected, "send").status, 200);
  EXPECT_THAT(bank.take("F-3").text, HasSubstr(std::string(rejected["id"]) + "-2<"));
  EXPECT_EQ(bank.resolve(rejected, "send").status, 200);
  read(report);
  EXPECT_EQ(order(id)["status"], "sent");
  EXPECT_EQ(count_taken("F-4"), 0);

  TestEntry debit = debit_of(rejected, "B1");
  debit.refs += iso20022::xml("InstrId", std::string(rejected["id"]) + "-1");
  read(statement(debit));
  EXPECT_THAT(waiting(), ElementsAre("earlier_attempt"));
  read(statement(debit_of(rejected, "B2")));
  EXPECT_EQ(order(id)["status"], "confirmed");
}

TEST_F(WireOrders, AFileWhoseOrderIsTakenBackIsGivenOutNoMore) {
  const std::string id = lend("A");
  const std::string other = lend("B");
  bank.take("ANSWER-LOST");
  ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
  EXPECT_EQ(bank.take("ANSWER-LOST").code(), "undone");
  EXPECT_EQ(bank.take("F").json()["orders"], json::array({order(id)["id"]}));
  EXPECT_EQ(order(other)["status"], "unknown");
}

TEST_F(WireOrders, ARejectionAsADuplicateIsNoProofThatNothingWent) {
  const std::string id = lend("A");
  read(status_report(bank.take("F").json()["message_id"], "",
                     transfer_status(order(id)["id"], "RJCT", "AM05")));
  EXPECT_EQ(order(id)["status"], "unknown");
  read(status_report("SOMEBODY-ELSES", "RJCT"));
  EXPECT_THAT(waiting(), ElementsAre("unknown_order"));
}

TEST_F(WireOrders, AReturnedWireWaitsWhicheverEntryComesFirst) {
  const std::string id = lend("A");
  bank.take("F");
  TestEntry back = debit_of(order(id), "B2");
  back.way = "CRDT";
  back.text = "A";
  back.beside = iso20022::xml("RvslInd", "true");
  read(statement(std::string(back) + std::string(debit_of(order(id), "B1"))));
  EXPECT_EQ(order(id)["status"], "unknown");
  EXPECT_THAT(waiting(), ElementsAre("returned"));
  EXPECT_EQ(bank.get("loans/" + id)["outstanding"], "100.00");
}

TEST_F(WireOrders, ADebitOfAWholeBatchConfirmsItOnlyIfItAddsUp) {
  const std::string id = lend("A");
  lend("B");
  const std::string batch = std::string(bank.take("F").json()["message_id"]) + "-1";
  TestEntry lump{.amount = "199",
                 .ref = "B1",
                 .way = "DBIT",
                 .details = iso20022::xml("Btch/PmtInfId", batch)};
  read(statement(lump));
  EXPECT_THAT(waiting(), ElementsAre("other_amount"));
  lump.amount = "200";
  read(statement(lump));
  EXPECT_EQ(bank.get("wires")["counts"]["confirmed"], 2);
  EXPECT_EQ(order(id)["debit"], bank.get("bank-entries?status=matched")["entries"][0]["id"]);
}

TEST_F(WireOrders, ABatchsDebitLacksWhatTheBankHasRejected) {
  const std::string paid = lend("A");
  const std::string rejected = lend("B", "70");
  const std::string message = bank.take("F").json()["message_id"];
  read(status_report(message, "PART", transfer_status(order(rejected)["id"], "RJCT", "AC04")));
  const TestEntry lump{
      .amount = "100", .ref = "B1", .way = "DBIT", .details = iso20022::xml("Btch/MsgId", message)};
  EXPECT_EQ(read(statement(lump))["confirmed"], 1);
  EXPECT_EQ(order(paid)["status"], "confirmed");
  EXPECT_EQ(order(rejected)["status"], "rejected");
}

TEST_F(WireOrders, DebitsThatShareAReferenceAndAnAmountEachConfirmTheirOwn) {
  const std::array ids{lend("A"), lend("B")};
  bank.take("F");
  for (const std::string& id : ids)
    EXPECT_EQ(read(iso20022::notification(debit_of(order(id), "BATCH"), id))["confirmed"], 1);
}

TEST_F(WireOrders, ADuplicateIsKnownWhereverAndHoweverTheBankSaysSo) {
  using iso20022::xml;
  const std::array ids{lend("A"), lend("B"), lend("C")};
  const std::string message = bank.take("F").json()["message_id"];
  const auto report = [&](const std::string& id, const std::string& above, const std::string& own) {
    const std::string transfer = xml("OrgnlEndToEndId", order(id)["id"]) + xml("TxSts", "RJCT");
    read(xml("Document/CstmrPmtStsRpt",
             xml("OrgnlGrpInfAndSts", xml("OrgnlMsgId", message) + xml("StsRsnInf", above)) +
                 xml("OrgnlPmtInfAndSts/TxInfAndSts", transfer + xml("StsRsnInf", own))));
    return order(id)["status"];
  };
  EXPECT_EQ(report(ids[0], xml("Rsn/Cd", "DU01"), ""), "unknown");
  EXPECT_EQ(report(ids[1], "", xml("Rsn/Cd", "NARR") + xml("AddtlInf", "Duplicate payment")),
            "unknown");
  read(status_report(message, "", transfer_status(order(ids[2])["id"], "ACSC")));
  EXPECT_EQ(report(ids[2], "", xml("Rsn/Cd", "MS03")), "unknown");
}

TEST_F(WireOrders, ARejectionOfAnEarlierFileSaysNothingOfALaterOne) {
  const std::string id = lend("A");
  const std::string earlier = bank.take("F-1").json()["message_id"];
  ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
  ASSERT_EQ(count_taken("F-2"), 1);
  read(status_report(earlier, "RJCT", transfer_status(order(id)["id"], "RJCT", "FF01")));
  EXPECT_EQ(order(id)["status"], "sent");
}

TEST_F(WireOrders, ARestoredWalletTakesNoRejectionForTheLastWord) {
  const std::array ids{lend("A"), lend("B")};
  const std::string message = bank.take("F-1").json()["message_id"];
  const auto reject = [&](const std::string& id) {
    read(status_report(message, "", transfer_status(order(id)["id"], "RJCT", "AC04")));
  };
  reject(ids[0]);
  const BankWallet::Image backup = bank.image();
  reject(ids[1]);
  for (const std::string& id : ids) ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
  ASSERT_EQ(count_taken("F-2"), 2);

  bank.restore(backup);
  reject(ids[1]);
  for (const std::string& id : ids) {
    EXPECT_EQ(order(id)["status"], "unknown");
    EXPECT_EQ(cancel(id).code(), "conflict");
  }
}

TEST_F(WireOrders, NoFileLeavesBeforeItsMarkAndAnImageCannotOfferItAgain) {
  const std::string id = lend("A");
  ASSERT_EQ(order(id)["status"], "ready");
  alder.loop.run_for(2s);
  const BankWallet::Image image = bank.image();
  const ledger::Position end = alder.ledgers_end();
  ASSERT_EQ(count_taken("F-1"), 1);
  EXPECT_GT(alder.ledgers_end(), end);

  bank.start_on(image);
  alder.wait_until_ready();
  EXPECT_EQ(bank.take("F-2").code(), "not_signed_in");
  bank.restore(bank.image());
  ASSERT_EQ(bank.approve_accounts().status, 200);
  EXPECT_EQ(count_taken("F-2"), 0);
  EXPECT_EQ(order(id)["status"], "unknown");
  read(statement(debit_of(order(id), "B1")));
  EXPECT_EQ(order(id)["status"], "confirmed");
}

TEST_F(WireOrders, OfTwoClonesThatRunAtOnceOnlyOneGivesAnOrderOut) {
  TestService clone(consortium::kAlder, alder);
  lend("A");
  alder.loop.run_for(2s);
  BankWallet twin{clone};
  twin.start_on(bank.image());
  clone.wait_until_ready();
  const auto request =
      TestService::request_by(bank.token_of("hub"), "POST /v1/wire-files", R"({"ref":"F"})");
  const auto one = alder.begin(request);
  const auto other = clone.begin(request);
  alder.loop.run_for(60s);
  EXPECT_THAT((std::array{one->code(), other->code()}),
              ::testing::UnorderedElementsAre("", "undone"));
}

TEST_F(WireOrders, ARestoredWalletWiresToNoAccountUntilAnApproverHasSeenIt) {
  bank.restore(bank.image());
  const std::string id = lend("A");
  EXPECT_EQ(order(id)["attention"]["code"], "no_account");
  EXPECT_EQ(count_taken("F-1"), 0);
  ASSERT_EQ(bank.approve_accounts().status, 200);
  EXPECT_EQ(count_taken("F-2"), 1);
}

TEST_F(WireOrders, WhatAnotherCopyAcceptsIsThatCopysToWire) {
  TestService copy(consortium::kAlder, alder);
  start_as_a_copy(copy);
  const std::string id = ask("A");
  const Response answer =
      copy.call("enterer", "POST /v1/requests?wait=30", {{"operation", "accept"}, {"ref", id}});
  EXPECT_EQ(answer.json()["wire"]["by"], "you");
  alder.loop.run_for(2s);
  EXPECT_EQ(wirer_of(id), "another");
  EXPECT_EQ(count_taken("F"), 0);
}

TEST_F(WireOrders, WhatAReplacedStoreHadAcceptedIsNotForgotten) {
  TestService spare(consortium::kAlder, alder);
  spare.put_back(bank.image().storage);
  spare.wait_until_ready();
  const std::string id = lend("A");
  alder.loop.run_for(2s);
  ASSERT_EQ(spare.send(spare.confirmation_of_restore()).code(), "");
  EXPECT_EQ(spare.call("admin", "GET /v1/wires/" + id).json()["status"], "unknown");
}

TEST_F(WireOrders, AnOrderKeepsItsIdAndIsNotOfferedAgainAfterARecovery) {
  const ledger::SealNumber kept = alder.ledger.anchor().seal;
  const json before = order(lend("A"));
  ASSERT_EQ(count_taken("F-1"), 1);
  recover_ledger(alder, kept);
  alder.loop.run_for(30s);
  confirm_recovery(mill);
  confirm_recovery(alder);
  alder.loop.run_for(60s);

  const json after = order(before["id"]);
  EXPECT_NE(after["payment"], before["payment"]);
  EXPECT_EQ(after["status"], "sent");
  EXPECT_EQ(after["attention"], nullptr);
  EXPECT_EQ(wirer_of(after["payment"]), "hub");
  EXPECT_EQ(count_taken("F-2"), 0);
  EXPECT_EQ(cancel(after["payment"]).code(), "conflict");
}

TEST_F(WireOrders, AnImageOffersNothingAgainThoughARecoveryHasLostTheMark) {
  const std::string id = lend("A");
  ASSERT_EQ(order(id)["status"], "ready");
  alder.loop.run_for(2s);
  const BankWallet::Image image = bank.image();
  const ledger::SealNumber kept = alder.ledger.anchor().seal;
  ASSERT_EQ(count_taken("F-1"), 1);
  for (auto& relay : alder.network.relays) relay = {.refuses = true};
  bank.start_on(image);
  recover_ledger(alder, kept);
  alder.loop.run_for(60s);
  EXPECT_EQ(count_taken("F-2"), 0);
  EXPECT_EQ(order(id)["status"], "unknown");
}

// An image from before the end would give this acceptance to the hub.
TEST_F(WireOrders, NoClerkIsToldToWireUntilTheLedgerHasAMarkOfTheHubsEnd) {
  const std::string id = ask("A");
  bank.call("administrator", "DELETE /v1/hub");
  bank.call("approver", "POST /v1/consents",
            bank.call("approver", "GET /v1/consents").json()["changes"][0]);
  bank.call("enterer", "POST /v1/payments/accept", {{"ids", {id}}});
  alder.loop.run_for(900ms);
  const auto ending = alder.begin(TestService::request_by("administrator", "DELETE /v1/hub"));
  EXPECT_EQ(accept(id)["wire"]["by"], "unknown");
  alder.loop.run_for(5s);
  EXPECT_EQ(ending->status, 200);
  EXPECT_EQ(wirer_of(id), "you");
}

TEST(Hub, AStoreThatKnewOfNoHubFindsTheSameIds) {
  HubDesk desk;
  const BankWallet::Image backup = desk.bank.image();
  desk.bank.switch_on();
  const std::string id = desk.lend("A");
  const json file = desk.bank.take("F").json();
  desk.bank.restore(backup);
  ASSERT_EQ(desk.bank.switch_on({{"doubts_since", "2027-01-15"}}).status, 200);
  EXPECT_EQ(desk.order(id)["id"], file["orders"][0]);
  EXPECT_EQ(desk.order(id)["status"], "unknown");
}

TEST(Hub, NeedsABankAndFormat4) {
  const json settings{{"accounts", {{{"holder", "Alder"}, {"iban", iso20022::kBanksIban}}}}};
  TestService old(consortium::kAlder, consortium::TestLedger(ledger::Format::v3).genesis());
  EXPECT_EQ(old.call("administrator", "PUT /v1/hub", settings).code(), "old_format");
  EXPECT_EQ(old.call("almighty", "POST /v1/wire-files", {{"ref", "F"}}).code(), "not_allowed");
  EXPECT_EQ(TestService().call("administrator", "PUT /v1/hub", settings).code(), "not_allowed");
}

}  // namespace
}  // namespace pledger::service
