#include "contracts/pool/api/hub/test_hub.h"

namespace pledger::service {
namespace {

using iso20022::invoice;
using iso20022::notification;
using iso20022::statement;
using iso20022::xml;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Credits : public HubStory {
 protected:
  std::string owed() {
    return std::string(bank.get("loans/" + first)["outstanding"]) + " " +
           std::string(bank.get("loans/" + second)["outstanding"]);
  }
  json newest() { return bank.get("bank-entries")["entries"][0]; }
  Response book(const json& entry, const char* amount, const char* ref, int after = 0) {
    const json part{{"member", "mill"}, {"amount", amount}, {"details", {{"invoice", ref}}}};
    Response reply =
        bank.call("enterer", "POST /v1/bank-entries/" + std::string(entry["id"]) + "/book",
                  {{"parts", {part}}, {"after_paybacks", after}});
    alder.loop.run_for(5s);
    return reply;
  }

  const std::string first = lend("INV-7");
  const std::string second = lend("2027/8");
};

TEST_F(Credits, ACreditPaysTheInvoiceThatItNamesOnce) {
  TestEntry credit{.amount = "40", .ref = "B1", .text = "Part 1 of invoice 2027/8, thanks"};
  credit.status = "PDNG";
  read(notification(credit));
  EXPECT_THAT(waiting(), ElementsAre("pending"));
  credit.status = "BOOK";
  EXPECT_EQ(read(notification(credit))["booked"], 1);
  credit.refs = xml("AcctSvcrRef", "ONLY-IN-THE-STATEMENT");
  EXPECT_EQ(read(statement(credit))["repeated"], 1);
  EXPECT_EQ(owed(), "100.00 60.00");
  EXPECT_EQ(newest()["status"], "booked");
  EXPECT_THAT(waiting(), IsEmpty());
}

TEST_F(Credits, AFileThatHasAnEntryInTwoOfItsMessagesBooksItOnce) {
  TestEntry credit{.amount = "40", .ref = "B1", .text = "INV-7"};
  const std::string first_message = notification(credit);
  credit.refs = xml("AcctSvcrRef", "ONLY-IN-THE-STATEMENT");
  const json result = read(xml("Envelope", first_message + statement(credit)));
  EXPECT_EQ(result["booked"], 1);
  EXPECT_EQ(result["repeated"], 1);
  EXPECT_EQ(owed(), "60.00 100.00");
}

TEST_F(Credits, ARestoredWalletBooksNothingAgain) {
  const BankWallet::Image backup = bank.image();
  TestEntry credit{.amount = "40", .ref = "B1", .text = "INV-7"};
  read(notification(credit));
  bank.restore(backup);
  bank.approve_accounts();
  credit.refs = xml("AcctSvcrRef", "ONLY-IN-THE-STATEMENT");
  EXPECT_EQ(read(statement(credit))["repeated"], 1);
  EXPECT_EQ(owed(), "60.00 100.00");
  EXPECT_EQ(newest()["status"], "booked");
}

TEST_F(Credits, WhatAClerkHadBookedSinceTheBackupWaitsNoMore) {
  const std::string file = statement(TestEntry{.amount = "50", .ref = "B1", .text = "no idea"});
  read(file);
  const BankWallet::Image backup = bank.image();
  book(newest(), "50", "INV-7");
  bank.restore(backup);
  EXPECT_EQ(read(file)["repeated"], 1);
  EXPECT_THAT(waiting(), IsEmpty());
}

TEST_F(Credits, SeveralInvoicesNeedTheirAmountsOrMustBePaidInFull) {
  read(statement(TestEntry{.amount = "30", .ref = "B1", .text = "INV-7 2027/8"}));
  read(statement(TestEntry{.amount = "31",
                           .ref = "B2",
                           .structured = invoice("INV-7", "10") + invoice("2027/8", "20")}));
  EXPECT_THAT(waiting(), ElementsAre("ambiguous", "ambiguous"));
  read(statement(TestEntry{.amount = "30",
                           .ref = "B3",
                           .structured = invoice("inv-7", "10") + invoice("2027/8", "20")}));
  EXPECT_EQ(owed(), "90.00 80.00");
  read(statement(TestEntry{.amount = "170", .ref = "B4", .text = "INV-7;2027/8"}));
  EXPECT_EQ(owed(), "0.00 0.00");
}

TEST_F(Credits, WhateverIsInDoubtWaitsForAClerk) {
  const std::vector<std::pair<TestEntry, std::string>> cases{
      {{.amount = "1", .ref = "B1", .text = "INV-9"}, "unknown_invoice"},
      {{.amount = "1", .ref = "B2", .structured = invoice("INV-7") + invoice("INV-9")},
       "unknown_invoice"},
      {{.amount = "1", .ref = "B3", .text = "INV-7", .payer = iso20022::kBanksIban},
       "unknown_payer"},
      {{.amount = "1", .ref = "B4", .text = "INV-7", .currency = "EUR"}, "currency"},
      {{.amount = "1",
        .ref = "B5",
        .text = "INV-7",
        .beside = xml("AmtDtls/InstdAmt", iso20022::money("Amt", "1", "EUR"))},
       "currency"},
      {{.amount = "1", .ref = "B6", .text = "INV-7", .beside = xml("RvslInd", "true")}, "reversal"},
      {{.amount = "1", .ref = "NONREF", .text = "INV-7"}, "no_reference"},
      {{.amount = "1.005", .ref = "B7", .text = "INV-7"}, "not_bookable"},
      {{.amount = "1", .ref = "B8", .text = "INV-7", .date = "2027-01-14"}, "too_early"},
      {{.amount = "1", .ref = "B9", .text = "INV-7", .date = "2027-01-16"}, "not_bookable"},
      {{.amount = "1", .ref = "B11", .text = "INV-7", .way = "DBIT"}, "unknown_order"}};
  std::string entries;
  std::map<std::string, std::string> reasons;  // By the bank's reference.
  for (const auto& [entry, reason] : cases) {
    entries += entry;
    reasons[entry.ref] = reason;
  }
  EXPECT_EQ(read(statement(entries))["waiting"], cases.size());
  EXPECT_EQ(read(statement(entries))["repeated"], cases.size());
  read(statement(TestEntry{.amount = "1", .ref = "B12", .text = "INV-7"}, "S2",
                 iso20022::kMillsIban));
  reasons["B12"] = "other_account";
  std::map<std::string, std::string> given;
  const json page = bank.get("bank-entries?status=waiting");
  for (const json& entry : page["entries"]) {
    const json& refs = entry["movement"]["bank_refs"];
    given[refs.empty() ? "NONREF" : refs[0]] = entry["reason"]["code"];
  }
  EXPECT_EQ(given, reasons);
  EXPECT_EQ(page["entries"].size(), reasons.size());
  EXPECT_EQ(owed(), "100.00 100.00");
}

TEST_F(Credits, ASurplusNeverSpillsOntoAnotherInvoice) {
  read(statement(std::string(TestEntry{.amount = "60", .ref = "B1", .text = "INV-7"}) +
                 std::string(TestEntry{.amount = "50", .ref = "B2", .text = "INV-7"})));
  EXPECT_EQ(owed(), "0.00 100.00");
  EXPECT_EQ(newest()["paybacks"][0]["details"]["surplus"], "10.00");
  EXPECT_EQ(newest()["status"], "booked");
  read(statement(TestEntry{.amount = "1", .ref = "B3", .text = "INV-7"}));
  EXPECT_THAT(waiting(), ElementsAre("settled"));
}

TEST_F(Credits, WhatMayBeTheSameWireWaitsAndWhatOneFileListsTwiceDoesNot) {
  const auto credit = [](const char* ref, const char* amount = "10") -> std::string {
    return TestEntry{.amount = amount, .ref = ref, .text = "INV-7"};
  };
  read(notification(credit("B1") + credit("B2")));
  EXPECT_EQ(owed(), "80.00 100.00");
  const json typed{{"operation", "pay"},
                   {"ref", "WIRE-88"},
                   {"counterparty", "mill"},
                   {"details", {{"wired", "5"}, {"invoice", "INV-7"}}}};
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests", typed).status, 202);
  read(statement(credit("ANOTHER-NAME") + credit("B3", "5")));
  read(statement(TestEntry{.amount = "10", .ref = "B1", .text = "INV-7", .date = "2027-01-14"},
                 "S2"));
  EXPECT_THAT(waiting(), ElementsAre("maybe_a_repeat", "maybe_a_repeat", "maybe_a_repeat"));
  EXPECT_EQ(owed(), "75.00 100.00");
}

TEST_F(Credits, AnotherWireWithTheSameReferenceAndAmountIsNotLost) {
  const TestEntry one{.amount = "10", .ref = "B", .text = "INV-7"};
  const TestEntry other{.amount = "10", .ref = "B", .text = "2027/8"};
  read(notification(one));
  EXPECT_EQ(read(notification(other, "N2"))["waiting"], 1);
  EXPECT_EQ(read(statement(std::string(other) + std::string(one)))["repeated"], 2);

  std::string shared;
  for (const char* own : {"T1", "T2"})
    shared +=
        TestEntry{.amount = "5", .ref = "C", .text = "INV-7", .refs = xml("AcctSvcrRef", own)};
  EXPECT_EQ(read(statement(shared, "S2"))["waiting"], 1);
  EXPECT_EQ(read(statement(shared, "S2"))["repeated"], 2);
  EXPECT_THAT(waiting(), ElementsAre("maybe_a_repeat", "maybe_a_repeat"));
  EXPECT_EQ(owed(), "85.00 100.00");
}

TEST_F(Credits, AStatementMayShortenOrDressUpWhatItsNotificationSaid) {
  TestEntry credit{.amount = "10", .ref = "B", .text = "INV-7 with thanks"};
  read(notification(credit));
  for (const char* text : {"INV-7 WITH", "/REMI/INV-7 with thanks/", ""}) {
    credit.text = text;
    EXPECT_EQ(read(statement(credit))["repeated"], 1) << text;
  }
}

TEST_F(Credits, DetailsThatComeLaterAreUsed) {
  read(statement(TestEntry{.amount = "10", .ref = "B", .payer = ""}));
  EXPECT_THAT(waiting(), ElementsAre("unknown_payer"));
  EXPECT_EQ(read(notification(TestEntry{.amount = "10", .ref = "B", .text = "INV-7"}))["booked"],
            1);
  EXPECT_THAT(waiting(), IsEmpty());
}

class Lumps : public Credits {
 protected:
  static std::string part(const char* amount, const char* text) {
    return xml("TxDtls", iso20022::money("Amt", amount) +
                             xml("RltdPties/DbtrAcct/Id/IBAN", iso20022::kMillsIban) +
                             xml("RmtInf/Ustrd", text));
  }
  const std::string sum =
      statement(TestEntry{.amount = "30", .ref = "B", .details = xml("Btch/NbOfTxs", "2")});
  const std::string parts = notification(
      TestEntry{.amount = "30", .ref = "B", .details = part("10", "INV-7") + part("20", "2027/8")});
};

TEST_F(Lumps, ASumWhosePartsAreBookedIsARepeat) {
  EXPECT_EQ(read(parts)["booked"], 2);
  EXPECT_EQ(read(sum)["repeated"], 1);
  EXPECT_THAT(waiting(), IsEmpty());
}

TEST_F(Lumps, NoClerkCanBookASumOnceItsPartsHaveCome) {
  read(sum);
  const json lump = newest();
  EXPECT_EQ(read(parts)["booked"], 2);
  EXPECT_THAT(waiting(), IsEmpty());
  EXPECT_EQ(book(lump, "30", "INV-7").code(), "conflict");
  EXPECT_EQ(owed(), "90.00 80.00");
}

TEST_F(Lumps, ThePartsOfASumThatAClerkHasBookedWait) {
  read(sum);
  ASSERT_EQ(book(newest(), "30", "INV-7").status, 200);
  read(parts);
  EXPECT_THAT(waiting(), ElementsAre("maybe_a_repeat", "maybe_a_repeat"));
  EXPECT_EQ(owed(), "70.00 100.00");
}

TEST_F(Credits, ACreditThatItsOwnFileTakesBackIsNotBooked) {
  const TestEntry credit{
      .amount = "10", .ref = "B1", .text = "INV-7", .refs = xml("EndToEndId", "E-1")};
  TestEntry back = credit;
  back.ref = "B2";
  back.way = "DBIT";
  back.beside = xml("RvslInd", "true");
  read(statement(std::string(credit) + std::string(back)));
  EXPECT_THAT(waiting(), ElementsAre("reversal", "reversal"));
  EXPECT_EQ(owed(), "100.00 100.00");
}

TEST_F(Credits, MoneyThatMayBeMeantForAnotherInvoiceIsNotPutOnTheOneThatIsFound) {
  read(statement(TestEntry{.amount = "50", .ref = "B1", .text = "INV-7 and INV-12"}));
  read(statement(TestEntry{.amount = "51", .ref = "B2", .structured = invoice("INV-7", "30")}));
  read(statement(
      TestEntry{.amount = "52", .ref = "B3", .text = "2027/8", .structured = invoice("INV-7")}));
  EXPECT_THAT(waiting(), ElementsAre("unknown_invoice", "ambiguous", "ambiguous"));
  EXPECT_EQ(owed(), "100.00 100.00");

  // A bank on the way has taken its charges.
  read(statement(TestEntry{.amount = "25", .ref = "B4", .structured = invoice("INV-7", "30")}));
  read(statement(TestEntry{.amount = "100", .ref = "B5", .text = "2027/8, replaces 2027/6"}));
  EXPECT_EQ(owed(), "75.00 0.00");
}

TEST_F(Credits, AClerkBooksEachPartOnceAndNoMoreThanCame) {
  read(statement(TestEntry{.amount = "50", .ref = "B1", .text = "no idea"}));
  const json entry = newest();
  EXPECT_EQ(book(entry, "30", "INV-7").status, 200);
  EXPECT_EQ(book(entry, "30", "INV-7").status, 200);
  EXPECT_EQ(book(entry, "20", "2027/8").code(), "conflict");
  EXPECT_EQ(book(entry, "21", "2027/8", 1).code(), "bad_amount");
  EXPECT_THAT(waiting(), ElementsAre("rest"));
  EXPECT_EQ(book(entry, "20", "2027/8", 1).status, 200);
  EXPECT_EQ(owed(), "70.00 80.00");
  EXPECT_THAT(waiting(), IsEmpty());

  const json reversal{{"operation", "reverse"}, {"ref", std::string(entry["id"]) + "-2"}};
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=30", reversal).json()["status"],
            "committed");
  EXPECT_THAT(waiting(), ElementsAre("payback_failed"));
  EXPECT_EQ(bank.call("enterer", "POST /v1/bank-entries/dismiss", {{"ids", {entry["id"]}}}).status,
            200);
  EXPECT_THAT(waiting(), IsEmpty());
}

TEST_F(Credits, APaybackNeedsTheSameApprovalAsAnyOther) {
  ASSERT_EQ(bank.with_consent("PUT /v1/policy", {{"approval_above", "10"}}).status, 200);
  read(statement(TestEntry{.amount = "50", .ref = "B1", .text = "INV-7"}));
  EXPECT_EQ(newest()["paybacks"][0]["status"], "awaiting_approval");
  EXPECT_EQ(newest()["status"], "booking");
}

}  // namespace
}  // namespace pledger::service
