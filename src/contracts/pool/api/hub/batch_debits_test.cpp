// A transfer that the bank has refused, however it said so, does not unsettle the rest of its
// batch.
#include <re2/re2.h>

#include "contracts/pool/api/hub/test_orders.h"

namespace pledger::service {
namespace {

using iso20022::xml;
using ::testing::ElementsAre;

class BatchDebits : public WireOrders {
 protected:
  void SetUp() override {
    WireOrders::SetUp();
    for (const std::string amount : {"10", "20", "40"}) ids.push_back(lend("A" + amount, amount));
    const json file = bank.take("F").json();
    message_ = file.at("message_id");
  }
  void debit(const std::string& amount) {
    read(iso20022::statement(TestEntry{.amount = amount,
                                       .ref = "B",
                                       .way = "DBIT",
                                       .details = xml("Btch/PmtInfId", message_ + "-1")}));
  }
  void report_on_the_file(const std::string& code) {
    read(iso20022::status_report(message_, code));
  }
  void refuse_the_first() { report_on(ids[0], said("RJCT", "NARR", "Account closed")); }
  std::vector<std::string> stages() {
    return {status_of_order(ids[0]), status_of_order(ids[1]), status_of_order(ids[2])};
  }

  std::vector<std::string> ids;

 private:
  std::string message_;
};

// ORDER-20
TEST_F(BatchDebits, ATransferThatWasBlockedAndThenPaidIsNotLeftOutOfTheSum) {
  report_on(ids[0], said("BLCK"));
  report_on(ids[0], said("ACSC"));
  debit("60");
  EXPECT_THAT(stages(), ::testing::Not(::testing::Contains("confirmed")));
}

class ContradictedRefusals
    : public BatchDebits,
      public ::testing::WithParamInterface<std::pair<std::string, std::string>> {};

TEST_P(ContradictedRefusals, LeaveNoTransferOutOfTheSum) {
  for (const std::string& code : {GetParam().first, GetParam().second})
    report_on(ids[0], code == "RJCT" ? said(code, "AC04") : said(code));
  debit("60");
  EXPECT_THAT(stages(), ::testing::Not(::testing::Contains("confirmed")));
}

INSTANTIATE_TEST_SUITE_P(InTurn, ContradictedRefusals,
                         ::testing::Values(std::pair("BLCK", "ACSP"), std::pair("ACSC", "BLCK"),
                                           std::pair("RJCT", "ACSC")));

TEST_F(BatchDebits, ARejectionInWordsLeavesTheOthersAlone) {
  refuse_the_first();
  EXPECT_EQ(order(ids[1])["attention"], json());
  report_on_the_file("ACSP");
  debit("60");
  EXPECT_THAT(stages(), ElementsAre("unknown", "confirmed", "confirmed"));
}

TEST_F(BatchDebits, AnAdministratorsFindingOutlivesNewsOfTheRest) {
  refuse_the_first();
  ASSERT_EQ(bank.resolve(order(ids[0]), "not_wired").status, 200);
  report_on_the_file("ACSP");
  debit("60");
  EXPECT_THAT(stages(), ElementsAre("rejected", "confirmed", "confirmed"));
}

TEST_F(BatchDebits, TheBankMayHaveRefusedItByTelephone) {
  ASSERT_EQ(bank.resolve(order(ids[0]), "not_wired").status, 200);
  ASSERT_EQ(cancel(ids[0]).json()["status"], "committed");
  debit("60");
  EXPECT_THAT(stages(), ElementsAre("cancelled", "confirmed", "confirmed"));
}

TEST_F(BatchDebits, ADuplicateMayBeLeftOut) {
  report_on(ids[0], said("RJCT", "AM05"));
  debit("60");
  EXPECT_THAT(stages(), ElementsAre("unknown", "confirmed", "confirmed"));
}

TEST_F(BatchDebits, ADuplicateMayBePaidBesideOneThatIsLeftOut) {
  refuse_the_first();
  report_on(ids[1], said("RJCT", "AM05"));
  debit("60");
  EXPECT_THAT(stages(), ElementsAre("unknown", "confirmed", "confirmed"));
}

TEST_F(BatchDebits, TheWholeSumOverrulesTheFinding) {
  refuse_the_first();
  ASSERT_EQ(bank.resolve(order(ids[0]), "not_wired").status, 200);
  debit("70");
  EXPECT_THAT(stages(), ElementsAre("confirmed", "confirmed", "confirmed"));
}

TEST_F(BatchDebits, ASumThatNoRefusalExplainsConfirmsNothing) {
  refuse_the_first();
  debit("50");
  EXPECT_THAT(stages(), ElementsAre("unknown", "unknown", "unknown"));
  EXPECT_THAT(waiting(), ElementsAre("other_amount"));
}

}  // namespace
}  // namespace pledger::service
