// Which debits and earlier entries stop a credit, and which have nothing to do with it.
#include "contracts/pool/api/hub/test_credits.h"

namespace pledger::service {
namespace {

using iso20022::money;
using iso20022::notification;
using iso20022::statement;
using iso20022::xml;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class CreditTraces : public ::testing::Test, public CreditDesk {
 protected:
  static std::string debit(TestEntry entry) {
    entry.way = "DBIT";
    entry.payer = "";
    return entry;
  }
  static std::string reversal(TestEntry entry) {
    entry.beside = xml("RvslInd", "true");
    return debit(std::move(entry));
  }
  static std::string transfer(const std::string& amount, const std::string& ref = "") {
    return xml("TxDtls", xml("Refs/AcctSvcrRef", ref) + money("Amt", amount) +
                             xml("RltdPties/DbtrAcct/Id/IBAN", iso20022::kMillsIban) +
                             xml("RmtInf/Ustrd", "INV-7"));
  }
  static std::string a_thousand(absl::FunctionRef<std::string(const std::string& number)> entry) {
    std::string all;
    for (int number = 0; number < 1000; ++number) all += entry(std::to_string(number));
    return all;
  }
  json owed() { return bank.get("loans/" + loan)["outstanding"]; }

  const std::string loan = lend_earlier("INV-7");
};

TEST_F(CreditTraces, ADebitWithItsIdStopsACreditAtAnyLaterDate) {
  const std::string id = xml("EndToEndId", "E2");
  read(statement(
      std::string(TestEntry{"1", "B1", "INV-7", "2027-01-02"}) +
      std::string(TestEntry{
          .amount = "2", .ref = "B2", .text = "INV-7", .date = "2027-01-02", .refs = id}) +
      std::string(TestEntry{"4", "B3", "INV-7", "2027-01-02"}) + reversal({"1", "B1"}) +
      reversal({.amount = "2", .ref = "D2", .refs = id}) + debit({"4", "B3"})));
  EXPECT_EQ(owed(), "100.00");
}

TEST_F(CreditTraces, AnOldReversalLeavesTheNextCreditWithItsIdAlone) {
  const std::string id = xml("EndToEndId", "MONTHLY");
  read(statement(reversal({.amount = "10", .ref = "D1", .date = "2027-01-02", .refs = id})));
  read(statement(TestEntry{.amount = "10", .ref = "B1", .text = "INV-7", .refs = id}, "S2"));
  EXPECT_EQ(owed(), "90.00");
}

TEST_F(CreditTraces, AStatementThatIsIssuedAgainBooksOnlyWhatItAdds) {
  const std::string first = TestEntry{"1", "B1", "INV-7"};
  read(statement(first + std::string(TestEntry{"40", "B2", "INV-7"})));
  read(statement(first + std::string(TestEntry{"35", "B2", "INV-7"}) +
                 std::string(TestEntry{"2", "B1", "INV-7"})));
  EXPECT_THAT(reasons(), ElementsAre("maybe_a_repeat"));
  EXPECT_EQ(owed(), "57.00");
}

TEST_F(CreditTraces, ABatchThatIsTakenBackAsOneSumIsNotBooked) {
  const auto batch = [](const char* sum, const char* ref, const std::string& transfers) {
    return std::string(TestEntry{.amount = sum, .ref = ref, .details = transfers});
  };
  read(statement(batch("3", "B1", transfer("1") + transfer("2")) + reversal({"2.50", "B1"}) +
                 batch("9", "B2", transfer("4") + transfer("5")) + reversal({"9", "D2"}) +
                 batch("13", "B3", transfer("6") + transfer("7")) + debit({"13", "B3"}) +
                 batch("21", "", transfer("10", "T1") + transfer("11", "T2")) +
                 reversal({"21", "D4"})));
  EXPECT_EQ(owed(), "100.00");
}

TEST_F(CreditTraces, ACreditThatIsTakenBackInPartsIsNotBooked) {
  read(statement(std::string(TestEntry{"3", "B1", "INV-7"}) +
                 std::string(TestEntry{"9", "B2", "INV-7"}) +
                 debit({.amount = "3", .ref = "B1", .details = transfer("1") + transfer("2")}) +
                 reversal({.amount = "9", .ref = "D2", .details = transfer("4") + transfer("5")})));
  EXPECT_EQ(owed(), "100.00");
}

TEST_F(CreditTraces, StrangersEntriesOfALikeSumHoldNoCredit) {
  read(notification(a_thousand([](const std::string& number) {
    return debit({"10", "D" + number}) + reversal({"20.01", "R" + number}) +
           std::string(TestEntry{.amount = "30", .ref = "C" + number, .payer = "7000" + number});
  })));
  read(statement(std::string(TestEntry{"10", "B1", "INV-7"}) +
                 std::string(TestEntry{"20", "B2", "INV-7"}) +
                 std::string(TestEntry{"30", "B3", "INV-7"})));
  EXPECT_EQ(owed(), "40.00");
}

TEST_F(CreditTraces, APayersAccountMayBeShortenedOrLeftOut) {
  const auto from = [](const char* payer, const char* amount, const char* ref) -> std::string {
    return TestEntry{.amount = amount, .ref = ref, .payer = payer};
  };
  const char* whole = iso20022::kMillsIban;
  read(notification(from(whole, "10", "N1") + from(whole, "20", "N2") + from(whole, "30", "N3") +
                    from("432", "40", "N4") + from("", "50", "N5")));
  read(statement(from("98765432", "10", "B1") + from("432", "20", "B2") + from("", "30", "B3") +
                 from(whole, "40", "B4") + from(whole, "50", "B5")));
  EXPECT_EQ(std::ranges::count(reasons(), "maybe_a_repeat"), 5);
}

TEST_F(CreditTraces, ACreditWithTooManyToCompareSaysSoAndNamesNone) {
  read(notification(a_thousand([](const std::string& number) {
    return std::string(
        TestEntry{.amount = "10", .ref = "N" + number, .refs = xml("EndToEndId", "E" + number)});
  })));
  read(statement(
      TestEntry{.amount = "10", .ref = "B1", .text = "INV-7", .refs = xml("EndToEndId", "X")}));
  EXPECT_THAT(std::string(entries()[0]["reason"]["message"]), HasSubstr("too many"));
}

}  // namespace
}  // namespace pledger::service
