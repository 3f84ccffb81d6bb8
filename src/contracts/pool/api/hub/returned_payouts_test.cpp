// A payout that comes back with no id, word or code of a return, for a loan that owes a fee too.
#include "contracts/pool/api/hub/test_credits.h"

namespace pledger::service {
namespace {

using iso20022::statement;
using iso20022::xml;
using ::testing::ElementsAre;

class ReturnedPayouts : public ::testing::Test, public CreditDesk {
 protected:
  void SetUp() override {
    const json terms{{"operation", "terms"},
                     {"ref", "T"},
                     {"counterparty", "mill"},
                     {"details", {{"rate", "6"}, {"fee", "1"}}}};
    ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=30", terms).json()["status"],
              "committed");
    loan = lend("INV-7");
  }

  std::string loan;
};

TEST_F(ReturnedPayouts, WaitThoughAChargeWasTaken) {
  ASSERT_EQ(bank.take("F").status, 200);
  const std::string sent = xml("AmtDtls/InstdAmt", iso20022::money("Amt", "100"));
  read(statement(
      std::string(TestEntry{"99", "B1", "INV-7"}) +
      std::string(TestEntry{.amount = "75", .ref = "B2", .text = "INV-7", .beside = sent})));
  EXPECT_THAT(reasons(), ElementsAre("returned", "returned"));
  EXPECT_EQ(read(statement(TestEntry{"97", "B3", "INV-7"}, "S2"))["booked"], 1);
}

TEST_F(ReturnedPayouts, AreNotWhatALoanStillOwes) {
  ASSERT_EQ(bank.take("F").status, 200);
  read(statement(TestEntry{"2", "B1", "INV-7"}));
  read(statement(TestEntry{"99", "B2", "INV-7"}, "S2"));
  EXPECT_EQ(bank.get("loans/" + loan)["outstanding"], "0.00");
}

TEST_F(ReturnedPayouts, WaitAtAStoreThatWasRestoredFromBeforeTheirFile) {
  const BankWallet::Image backup = bank.image();
  ASSERT_EQ(bank.take("F").status, 200);
  const TestEntry debit{
      .amount = "100", .ref = "D1", .way = "DBIT", .refs = xml("EndToEndId", order(loan).at("id"))};
  bank.restore(backup);
  bank.approve_accounts();
  read(statement(TestEntry{"100", "B1", "INV-7"}));
  read(statement(std::string(debit) + std::string(TestEntry{"100", "B2", "INV-7", "2027-01-16"}),
                 "S2"));
  EXPECT_EQ(order(loan)["status"], "confirmed");
  EXPECT_THAT(reasons(), ElementsAre("returned", "returned"));
}

}  // namespace
}  // namespace pledger::service
