// Whatever a bank says of an order that is not plain keeps it from being sent or cancelled.
#include <re2/re2.h>

#include "contracts/pool/api/hub/test_orders.h"

namespace pledger::service {
namespace {

using iso20022::xml;

class BanksWords : public WireOrders {
 protected:
  // Gives the payment's id.
  std::string send_one() {
    const std::string ref = "INV-" + std::to_string(++files_);
    std::string id = lend(ref, "10");
    file = bank.take(ref).json();
    return id;
  }
  std::string in_file(const std::string& element) const {
    std::string text;
    EXPECT_TRUE(
        RE2::PartialMatch(file.at("xml").get<std::string>(), "<" + element + ">(.*?)<", &text));
    return text;
  }
  // Each level is XML. The transfer is listed only if it has something.
  void report(const std::string& group, const std::string& batch, const std::string& transfer) {
    const std::string listed = xml("OrgnlEndToEndId", in_file("EndToEndId")) + transfer;
    read(xml("Document/CstmrPmtStsRpt",
             xml("OrgnlGrpInfAndSts", xml("OrgnlMsgId", in_file("MsgId")) + group) +
                 xml("OrgnlPmtInfAndSts", xml("OrgnlPmtInfId", in_file("PmtInfId")) + batch +
                                              xml("TxInfAndSts", transfer.empty() ? "" : listed))));
  }

  json file;

 private:
  int files_ = 0;
};

TEST_F(BanksWords, OnlyAPlainRejectionRejects) {
  struct Form {
    std::string group, batch, transfer, stage;
  };
  const std::string rejected = xml("GrpSts", "RJCT");
  const std::string partly = xml("GrpSts", "PART");
  const std::string of_recall = xml("OrgnlMsgNmId", "camt.055.001.08");
  for (const auto& [group, batch, transfer, stage] : std::vector<Form>{
           {rejected, "", said("", "AM05"), "unknown"},
           {rejected, said("", "DU02"), "", "unknown"},
           {rejected + said("", "DU01"), "", said("RJCT", "NARR", "With its file"), "unknown"},
           {rejected + said("", "NARR", "MsgId is not unique"), "", "", "unknown"},
           {"", "", said("RJCT", "FF01", "Previously received"), "unknown"},
           {"", "", said("RJCT", "NARR", "Ya fue pagado"), "unknown"},
           {"", "", said("RJCT", "X117"), "unknown"},
           {of_recall, "", said("RJCT", "AG01"), "unknown"},
           {of_recall, "", said("ACCP"), "unknown"},
           {partly, "", said("", "AC04"), "unknown"},
           {partly, "", "", "unknown"},
           {"", "", said("BLCK"), "unknown"},
           {rejected, "", said("", "AC04"), "rejected"},
           {xml("OrgnlMsgNmId", "pain.001.001.09") + partly + said("", "NARR", "See below"), "",
            said("RJCT", "AC04", "Account closed"), "rejected"},
           {partly, "", said("ACSP"), "sent"},
       }) {
    const std::string id = send_one();
    report(group, batch, transfer);
    EXPECT_EQ(status_of_order(id), stage) << group << batch << transfer;
  }
}

TEST_F(BanksWords, ARejectionThatMayBeOfEitherAttemptIsNotDropped) {
  const std::string id = send_one();
  const std::string first = iso20022::status_report(
      "HUB", "", iso20022::transfer_status(order(id)["id"], "RJCT", "AM04"));
  read(first);
  ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
  ASSERT_EQ(count_taken("G"), 1);
  read(first);
  EXPECT_EQ(status_of_order(id), "sent");
  report_on(id, said("RJCT", "AC04"));
  EXPECT_EQ(status_of_order(id), "unknown");
}

TEST_F(BanksWords, AnySignOfPaymentEndsARejection) {
  const auto debit_with = [&](const std::string& id, std::string TestEntry::* field,
                              const char* value) {
    TestEntry debit = debit_of(order(id), "B-" + id);
    debit.*field = value;
    read(iso20022::statement(debit));
  };
  for (const auto& sign : std::vector<std::function<void(const std::string&)>>{
           [&](auto& id) { report_on(id, said("ACSP")); },
           [&](auto& id) { report_on(id, said("RJCT", "AM05")); },
           [&](auto& id) { debit_with(id, &TestEntry::status, "PDNG"); },
           [&](auto& id) { debit_with(id, &TestEntry::currency, "EUR"); },
           [&](auto& id) {
             read(iso20022::statement(debit_of(order(id), "B-" + id), "S", iso20022::kMillsIban));
           }}) {
    const std::string signed_first = send_one();
    const std::string rejected_first = send_one();
    report_on(rejected_first, said("RJCT", "AM04"));
    ASSERT_EQ(status_of_order(rejected_first), "rejected");
    sign(rejected_first);
    EXPECT_EQ(status_of_order(rejected_first), "unknown");
    EXPECT_EQ(cancel(rejected_first).code(), "conflict");
    debit_with(signed_first, &TestEntry::status, "PDNG");
    report_on(signed_first, said("RJCT", "AM04"));
    EXPECT_EQ(status_of_order(signed_first), "unknown");
  }
}

TEST_F(BanksWords, NewsVoidsAConsentAndShowsInTheOrder) {
  const std::string id = send_one();
  report_on(id, said("RJCT", "AM05"));
  const json before = order(id);
  const json sending{{"as", "send"},
                     {"orders", {{{"id", before["id"]}, {"revision", before["revision"]}}}}};
  ASSERT_EQ(bank.call("administrator", "POST /v1/wires/resolve", sending).code(), "needs_consent");
  bank.call("approver", "POST /v1/consents",
            bank.call("approver", "GET /v1/consents").json()["changes"][0]);
  report_on(id, said("ACSC"));
  EXPECT_THAT(order(id)["message"], ::testing::HasSubstr("paid (ACSC)"));
  EXPECT_EQ(bank.call("administrator", "POST /v1/wires/resolve", sending).code(), "conflict");
}

TEST_F(BanksWords, AnOrderThatIsReadyAgainStopsIfItsFirstAttemptWasPaid) {
  const std::string reported = send_one();
  const std::string debited = send_one();
  for (const std::string& id : {reported, debited})
    ASSERT_EQ(bank.resolve(order(id), "send").status, 200);
  report_on(reported, said("ACSC"));
  read(iso20022::statement(TestEntry{.amount = "10",
                                     .ref = "B",
                                     .way = "DBIT",
                                     .details = xml("Btch/PmtInfId", in_file("PmtInfId"))}));
  EXPECT_EQ(count_taken("G"), 0);
}

TEST_F(BanksWords, AUetrIsEnoughToNameAnOrderAnywhere) {
  const std::string id = send_one();
  const std::string uetr = in_file("UETR");
  read(iso20022::statement(
      TestEntry{.amount = "10", .ref = "B1", .way = "DBIT", .refs = xml("UETR", uetr)}));
  EXPECT_EQ(status_of_order(id), "confirmed");
  read(iso20022::statement(TestEntry{.amount = "10", .ref = "B2", .text = "INV-1 ret " + uetr}));
  EXPECT_THAT(waiting(), ::testing::ElementsAre("returned"));
}

TEST_F(BanksWords, ADebitThatCameBeforeItsOrderKeepsThatBack) {
  HubDesk lost;
  lost.bank.switch_on();
  read(iso20022::statement(debit_of(lost.order(lost.lend("A")), "B1")));
  ASSERT_THAT(waiting(), ::testing::ElementsAre("unknown_order"));
  EXPECT_EQ(status_of_order(lend("A")), "unknown");
}

}  // namespace
}  // namespace pledger::service
