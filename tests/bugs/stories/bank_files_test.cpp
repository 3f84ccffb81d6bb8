// Open bugs of what the hub concludes from a bank's statements and reports.
#include "contracts/pool/api/hub/test_credits.h"
#include "contracts/pool/api/hub/test_orders.h"
#include "testing/known_bug.h"

namespace pledger::service::open_bugs_of_bank_files {
namespace {

using iso20022::statement;
using iso20022::xml;
using testing::KnownBug;

struct OpenBugOfStatements : ::testing::Test, CreditDesk {
  static std::string transfer(const std::string& amount) {
    return xml("TxDtls", iso20022::money("Amt", amount) +
                             xml("RltdPties/DbtrAcct/Id/IBAN", iso20022::kMillsIban) +
                             xml("RmtInf/Ustrd", "INV-7"));
  }
  json owed() { return bank.get("loans/" + loan).at("outstanding"); }

  const std::string loan = lend_earlier("INV-7");
  const TestEntry batch{.amount = "30", .ref = "B1", .details = transfer("10") + transfer("20")};
  const TestEntry single{"25", "B1", "INV-7"};
};

TEST_F(OpenBugOfStatements, ABatchThatIsCorrectedToOneTransferIsNotBookedAgain) {
  read(statement(batch));
  ASSERT_EQ(owed(), "70.00");
  read(statement(single));
  const json outstanding = owed();
  const KnownBug mark("CREDIT-20");
  EXPECT_EQ(outstanding, "70.00");
}

TEST_F(OpenBugOfStatements, ATransferThatIsCorrectedToABatchIsNotBookedAgain) {
  read(statement(single));
  ASSERT_EQ(owed(), "75.00");
  read(statement(batch));
  const json outstanding = owed();
  const KnownBug mark("CREDIT-20");
  EXPECT_EQ(outstanding, "75.00");
}

TEST_F(OpenBugOfStatements, TwoIssuesOfAStatementInOneFileAreNotBothBooked) {
  std::string file = statement(TestEntry{"40", "B1", "INV-7"});
  const std::string second = statement(TestEntry{"35", "B1", "INV-7"});
  const size_t begin = second.find("<Stmt>");
  file.insert(file.find("</BkToCstmrStmt>"), second, begin,
              second.find("</BkToCstmrStmt>") - begin);
  ASSERT_EQ(read(file)["items"], 2);
  const json outstanding = owed();
  const KnownBug mark("CREDIT-21");
  EXPECT_NE(outstanding, "25.00");
}

using OpenBugOfReports = WireOrders;

TEST_F(OpenBugOfReports, APayoutThatWasRejectedInWordsRepaysNoLoan) {
  const std::string loan = lend("INV-7");
  ASSERT_EQ(count_taken("F"), 1);
  report_on(loan, said("RJCT", "NARR", "Account closed"));
  read(statement(TestEntry{"100", "B1", "INV-7"}));
  const json outstanding = bank.get("loans/" + loan).at("outstanding");
  const KnownBug mark("CREDIT-22");
  EXPECT_EQ(outstanding, "100.00");
}

}  // namespace
}  // namespace pledger::service::open_bugs_of_bank_files
