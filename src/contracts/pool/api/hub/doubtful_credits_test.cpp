// Credits that are not what they seem: repeats, returns, parts and other payers' wires.
#include "contracts/pool/api/hub/test_credits.h"

namespace pledger::service {
namespace {

using iso20022::money;
using iso20022::notification;
using iso20022::statement;
using iso20022::xml;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class DoubtfulCredits : public ::testing::Test, public CreditDesk {
 protected:
  std::string owed() {
    return std::string(bank.get("loans/" + first)["outstanding"]) + " " +
           std::string(bank.get("loans/" + second)["outstanding"]);
  }
  Response book(const char* amount, const char* ref, int after = 0, const char* clerk = "enterer") {
    const json part{{"member", "mill"}, {"amount", amount}, {"details", {{"invoice", ref}}}};
    Response reply =
        bank.call(clerk, "POST /v1/bank-entries/" + std::string(entries()[0]["id"]) + "/book",
                  {{"parts", {part}}, {"after_paybacks", after}});
    alder.loop.run_for(5s);
    return reply;
  }
  void need_approval_above(const char* amount) {
    ASSERT_EQ(bank.with_consent("PUT /v1/policy", {{"approval_above", amount}}).status, 200);
  }
  static json restated(const json& request) {
    json order;
    for (const char* key : {"operation", "ref", "amount", "counterparty", "details"})
      order[key] = request.at(key);
    return order;
  }
  void decide(const std::string& how, const json& payback) {
    ASSERT_EQ(
        bank.call("approver", "POST /v1/approvals/" + how, {{"requests", {restated(payback)}}})
            .code(),
        "");
    alder.loop.run_for(5s);
  }

  const std::string first = lend_earlier("INV-7");
  const std::string second = lend_earlier("INV-7-2");
};

TEST_F(DoubtfulCredits, AWireThatAClerkHasTypedInWaitsHoweverItWasTyped) {
  type_in("W1", {{"wired", "10"}});
  type_in("W2",
          {{"wired", "20"}, {"invoices", {"INV-7", "INV-7-2"}}, {"value_date", "2027-01-13"}});
  type_in("W3", {{"wired", "3"}, {"invoice", "INV-7"}, {"value_date", "2027-01-12"}});
  type_in("W4", {{"wired", "4"}, {"invoice", "INV-7-2"}, {"value_date", "2027-01-12"}});
  const std::string before = owed();
  read(statement(std::string(TestEntry{"10", "B1", "INV-7-2"}) +
                 std::string(TestEntry{"19.90", "B2", "INV-7"}) +
                 std::string(TestEntry{"7", "B3", "INV-7"})));
  EXPECT_THAT(reasons(), ElementsAre("maybe_a_repeat", "maybe_a_repeat", "maybe_a_repeat"));
  EXPECT_EQ(owed(), before);
  EXPECT_EQ(read(statement(TestEntry{"10", "B4", "INV-7", "2027-01-02"}, "S2"))["booked"], 1);
}

TEST_F(DoubtfulCredits, AClerkWhoTypesInABookedWireIsAsked) {
  read(statement(TestEntry{"10", "B1", "INV-7", "2027-01-13"}));
  EXPECT_EQ(type_in("W1", {{"wired", "10"}}).code(), "lookalike");
  EXPECT_EQ(owed(), "90.00 100.00");
  EXPECT_EQ(type_in("W1", {{"wired", "10"}}, {{"different", true}}).json()["status"], "committed");
  EXPECT_EQ(type_in("W1", {{"wired", "10"}}).json()["repeat"], true);
  EXPECT_EQ(type_in("W2", {{"wired", "11"}}).json()["status"], "committed");
}

TEST_F(DoubtfulCredits, ANotifiedWireWaitsIfItsStatementHasItOtherwise) {
  read(notification(std::string(TestEntry{"10", "N1", "INV-7"}) +
                    std::string(TestEntry{"20", "B2", "INV-7"})));
  read(statement(std::string(TestEntry{"10", "B1", "INV-7", "2027-01-14"}) +
                 std::string(TestEntry{"15", "B2", "INV-7"})));
  EXPECT_THAT(reasons(), ElementsAre("maybe_a_repeat", "maybe_a_repeat"));
  EXPECT_EQ(owed(), "70.00 100.00");
}

TEST_F(DoubtfulCredits, EqualInstalmentsAreBookedUnasked) {
  for (const char* day : {"2027-01-13", "2027-01-14", "2027-01-15"}) {
    const TestEntry notified{"10", std::string("A") + day, "INV-7", day};
    const TestEntry other{"10", std::string("B") + day, "INV-7-2", day};
    read(notification(notified, day));
    if (day == std::string("2027-01-15")) {
      read(statement(std::string(other) + std::string(notified), day));
    } else {
      read(statement(notified, day));
    }
  }
  EXPECT_THAT(reasons(), IsEmpty());
  EXPECT_EQ(owed(), "70.00 90.00");
}

TEST_F(DoubtfulCredits, AnEqualSumForAnotherInvoiceIsAnotherWireUnlessItsTextMayHaveBeenCut) {
  lend_earlier("INV-8");
  read(notification(TestEntry{"10", "N1", "Paying INV-7-2"}));
  EXPECT_EQ(read(statement(TestEntry{"10", "B1", "Paying INV-8"}))["booked"], 1);
  EXPECT_EQ(read(statement(TestEntry{"10", "B2", "Paying INV-7"}, "S2"))["waiting"], 1);
}

TEST_F(DoubtfulCredits, ARestoredWalletDoubtsWhatMayBeAWireThatItHasForgotten) {
  const BankWallet::Image backup = bank.image();
  read(notification(TestEntry{"200", "N1", "INV-7 INV-7-2"}));
  bank.restore(backup);
  bank.approve_accounts();
  read(statement(TestEntry{"200", "B1", "INV-7", "2027-01-14"}));
  EXPECT_THAT(reasons(), ElementsAre("maybe_a_repeat"));
}

TEST_F(DoubtfulCredits, ADismissedCreditIsNotBooked) {
  read(statement(TestEntry{"10", "B1", "no idea"}));
  bank.call("enterer", "POST /v1/bank-entries/dismiss", {{"ids", {entries()[0]["id"]}}});
  EXPECT_EQ(book("10", "INV-7").code(), "conflict");
}

TEST_F(DoubtfulCredits, WhatMayBeAReturnWaits) {
  read(statement(
      std::string(TestEntry{
          .amount = "10", .ref = "B1", .text = "INV-7", .beside = xml("BkTxCd/Prtry/Cd", "NRTI")}) +
      std::string(TestEntry{.amount = "20",
                            .ref = "B2",
                            .text = "INV-7",
                            .beside = xml("AddtlNtryInf", "Return of outgoing wire")}) +
      std::string(TestEntry{"30", "B3", "/RETN/ INV-7"})));
  EXPECT_THAT(reasons(), ElementsAre("returned", "returned", "returned"));
}

TEST_F(DoubtfulCredits, AnOrdersIdAsTheTransactionsMakesACreditWait) {
  const std::string refs = xml("TxId", order(first).at("id"));
  read(statement(TestEntry{.amount = "10", .ref = "B1", .text = "INV-7", .refs = refs}));
  EXPECT_THAT(reasons(), ElementsAre("returned"));
}

TEST_F(DoubtfulCredits, AnUnmarkedCreditOfJustThePayoutWaitsIfItsLoanOwesMore) {
  const json terms{{"operation", "terms"},
                   {"ref", "T"},
                   {"counterparty", "mill"},
                   {"details", {{"rate", "6"}, {"fee", "1"}}}};
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=30", terms).json()["status"], "committed");
  lend("INV-8");
  ASSERT_EQ(bank.take("F").status, 200);
  read(statement(std::string(TestEntry{"100", "B1", "INV-8"}) +
                 std::string(TestEntry{"100", "B2", "INV-7"})));
  EXPECT_THAT(reasons(), ElementsAre("returned"));
  EXPECT_EQ(owed(), "0.00 100.00");
}

TEST_F(DoubtfulCredits, ACreditThatAnyDebitMayTakeBackWaits) {
  const auto back = [](const char* amount, const char* ref, std::string refs, bool is_marked) {
    return std::string(TestEntry{.amount = amount,
                                 .ref = ref,
                                 .way = "DBIT",
                                 .refs = refs,
                                 .beside = is_marked ? xml("RvslInd", "true") : ""});
  };
  read(statement(back("10", "D1", "", true), "S0"));
  read(statement(std::string(TestEntry{"10", "B1", "INV-7"}) +
                 std::string(TestEntry{
                     .amount = "20", .ref = "B2", .text = "INV-7", .refs = xml("TxId", "T")}) +
                 std::string(TestEntry{"30", "B3", "INV-7"}) +
                 back("20", "D2", xml("TxId", "T"), false) + back("30", "D3", "", false)));
  EXPECT_THAT(reasons(),
              ElementsAre("reversal", "unknown_order", "unknown_order", "reversal", "reversal"));
  EXPECT_EQ(owed(), "70.00 100.00");
}

TEST_F(DoubtfulCredits, AnEntryThatIsMoreThanItsOnlyTransactionWaits) {
  const auto entry = [](const char* amount, const char* ref, const char* sent) -> std::string {
    return TestEntry{
        .amount = amount,
        .ref = ref,
        .details = xml("TxDtls", money("Amt", sent) +
                                     xml("RltdPties/DbtrAcct/Id/IBAN", iso20022::kMillsIban) +
                                     xml("RmtInf/Ustrd", "INV-7"))};
  };
  read(statement(entry("90", "B1", "10") + entry("19", "B2", "20")));
  EXPECT_THAT(reasons(), ElementsAre("lump"));
  EXPECT_EQ(owed(), "81.00 100.00");
}

TEST_F(DoubtfulCredits, TheSameNumberAtAnotherBankIsAStrangers) {
  const json account{{"holder", "Mill"}, {"number", "1234"}, {"routing", "021000021"}};
  const json changes{{"changes", {{{"member", "mill"}, {"accounts", {account}}}}}};
  bank.call("enterer", "POST /v1/accounts/propose", changes);
  bank.call("approver", "POST /v1/accounts/approve", changes);
  const auto from = [](const char* amount, const std::string& its_bank) -> std::string {
    return TestEntry{.amount = amount,
                     .ref = amount,
                     .details = xml("TxDtls", xml("RltdPties/DbtrAcct/Id/Othr/Id", "1234") +
                                                  xml("RltdAgts/DbtrAgt/FinInstnId", its_bank) +
                                                  xml("RmtInf/Ustrd", "INV-7"))};
  };
  read(statement(from("1", xml("ClrSysMmbId/MmbId", "111111118")) +
                 from("2", xml("BICFI", "BOFAUS3N")) +
                 from("4", xml("ClrSysMmbId/MmbId", "021000021"))));
  EXPECT_THAT(reasons(), ElementsAre("unknown_payer", "unknown_payer"));
  EXPECT_EQ(owed(), "96.00 100.00");
}

TEST_F(DoubtfulCredits, NoWireUnderASharedReferenceIsLost) {
  read(notification(TestEntry{"10", "RUN", "INV-7"}));
  read(notification(TestEntry{"10", "RUN", "INV-7-2"}, "N2"));
  read(notification(TestEntry{"10", "RUN", ""}, "N3"));
  EXPECT_THAT(reasons(), ElementsAre("maybe_a_repeat", "maybe_a_repeat"));
}

TEST_F(DoubtfulCredits, EachPageKeepsItsCredit) {
  for (const char* count : {"waiting", "repeated"}) {
    for (const char* page : {"1", "2", "3", "4", "5"}) {
      const std::string heading = xml("StmtPgntn/PgNb", page);
      EXPECT_EQ(read(statement(heading + std::string(TestEntry{"10", "", "INV-7"})))[count], 1);
    }
  }
  EXPECT_EQ(entries().size(), 5U);
}

TEST_F(DoubtfulCredits, ACreditNeedsApprovalByItsWholeSum) {
  need_approval_above("150");
  const json result = read(statement(TestEntry{"200", "B1", "INV-7 INV-7-2"}));
  EXPECT_EQ(result["awaiting_approval"], 1);
  read(statement(TestEntry{"160", "B2", "no idea"}, "S2"));
  EXPECT_EQ(book("80", "INV-7").json()["paybacks"][0]["status"], "awaiting_approval");
  EXPECT_EQ(owed(), "100.00 100.00");
}

TEST_F(DoubtfulCredits, OnlyItsEntryBooksAPaybackAgain) {
  need_approval_above("10");
  read(statement(TestEntry{"20", "B1", "INV-7"}));
  json payback = restated(entries()[0]["paybacks"][0]);
  decide("reject", payback);
  ASSERT_EQ(book("20", "INV-7", 1).status, 200);
  payback["try_again"] = true;
  EXPECT_EQ(bank.call("enterer", "POST /v1/requests", payback).code(), "conflict");
  const std::string next = std::string(entries()[0]["id"]) + "-3";
  EXPECT_EQ(type_in(next, {{"wired", "5"}}).code(), "conflict");
  EXPECT_EQ(bank.get("approvals")["requests"].size(), 1U);
}

TEST_F(DoubtfulCredits, NoFileBooksACreditAgain) {
  read(statement(TestEntry{"20", "B1", "INV-7"}));
  const auto upload = [&](const std::string& ref) {
    const std::string file = "reference,operation,amount,counterparty\n" + ref + ",pay,20,mill\n";
    Response reply = alder.send(TestService::request_by("enterer", "POST /v1/imports", file));
    alder.loop.run_for(10s);
    return reply;
  };
  EXPECT_THAT(upload("WIRE-1").text, ::testing::HasSubstr("has booked"));
  upload(std::string(entries()[0]["id"]) + "-2");
  EXPECT_EQ(owed(), "80.00 100.00");
}

TEST_F(DoubtfulCredits, ARestoredCreditKnowsThePartAfterAGap) {
  need_approval_above("10");
  const BankWallet::Image backup = bank.image();
  const std::string file = statement(TestEntry{"200", "B1", "INV-7 INV-7-2"});
  read(file);
  decide("approve", entries()[0]["paybacks"][1]);
  bank.restore(backup);
  bank.approve_accounts();
  read(file);
  const json entry = entries()[0];
  EXPECT_EQ(entry["unbooked"], "100.00");
  EXPECT_EQ(book("100", "INV-7", 1).json()["paybacks"][1]["ref"], std::string(entry["id"]) + "-1");
  decide("approve", entries()[0]["paybacks"][1]);
  EXPECT_EQ(owed(), "0.00 0.00");
  EXPECT_EQ(entries()[0]["status"], "booked");
}

TEST_F(DoubtfulCredits, ASecondBookingIsNoRepeatOfTheFirst) {
  read(statement(TestEntry{"20", "B1", "no idea"}));
  ASSERT_EQ(book("10", "INV-7").status, 200);
  EXPECT_EQ(book("10", "INV-7-2").code(), "conflict");
  EXPECT_EQ(book("10", "INV-7", 0, "both").code(), "conflict");
  EXPECT_EQ(book("10", "INV-7").status, 200);
  EXPECT_EQ(owed(), "90.00 100.00");
}

TEST_F(DoubtfulCredits, AnOrdersNumberIsNoInvoice) {
  const std::string order =
      xml("Strd", xml("RfrdDocInf", xml("Tp/CdOrPrtry/Cd", "PUOR") + xml("Nb", "INV-7-2")) +
                      xml("RfrdDocAmt", money("RmtdAmt", "10")));
  read(statement(TestEntry{.amount = "10", .ref = "B1", .structured = order}));
  read(statement(TestEntry{.amount = "20",
                           .ref = "B2",
                           .text = "INV-7",
                           .structured = iso20022::invoice("INV-7-2", "20")}));
  EXPECT_THAT(reasons(), ElementsAre("ambiguous", "ambiguous"));
}

TEST_F(DoubtfulCredits, AFileIsBookedByValueDate) {
  read(statement(std::string(TestEntry{"60", "B2", "INV-7"}) +
                 std::string(TestEntry{"50", "B1", "INV-7", "2027-01-05"})));
  for (const json& entry : entries()) {
    const bool is_later = entry["movement"]["amount"] == "60.00";
    EXPECT_EQ(entry["paybacks"][0]["details"].value("surplus", ""), is_later ? "10.00" : "");
  }
}

}  // namespace
}  // namespace pledger::service
