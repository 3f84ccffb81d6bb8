// What a bank is told of loans that are repaid or written off, and of a wire that is too large.
#include "contracts/pool/api/test_loan_desk.h"
#include "contracts/pool/wallet/loans/loan_book.h"

namespace pledger::service::closed_loans_test {
namespace {

using ::testing::EndsWith;

class ClosedLoans : public ::testing::Test, public LoanDesk {
 protected:
  json wirer_of(const std::string& id) { return enter(acceptance(id)).json()["wire"]["by"]; }
  std::string lend_today() {
    std::string id = ask(30);
    EXPECT_EQ(commit(acceptance(id))["wire"]["by"], "you");
    return id;
  }
  // What the journal has credited to the account since then, less its debits.
  std::string credited(const std::string& account, const std::string& from) {
    notes::Amount sum;
    for (const CsvRow& row : table("journal?from=" + from)) {
      if (row.at("account") != account) continue;
      sum += row.at("debit").empty() ? notes::parse_amount(row.at("credit")).value()
                                     : -notes::parse_amount(row.at("debit")).value();
    }
    return to_string(sum);
  }
};

TEST_F(ClosedLoans, NobodyIsToldToWireOneThatIsRepaidOrWrittenOff) {
  const std::string repaid = lend_today();
  const std::string lost = lend_today();
  const json payback = wire("100.00");
  commit(payback);
  EXPECT_EQ(json({wirer_of(repaid), wirer_of(lost)}), json({"nobody", "you"}));
  commit(order("write-off", "100.00"));
  EXPECT_EQ(wirer_of(lost), "nobody");
  const json history = bank.call("enterer", "GET /v1/history?operation=accept").json();
  EXPECT_EQ(history.at("for_you").size(), 2);
  for (const json& entry : history.at("for_you")) EXPECT_EQ(entry.at("wire").at("by"), "nobody");
  commit({{"operation", "reverse"}, {"ref", payback["ref"]}});
  EXPECT_EQ(wirer_of(repaid), "you");
}

TEST_F(ClosedLoans, OneThatAWireSettlesBeforeItsClerkHasHeardIsStillToBeWired) {
  const std::string id = ask(30);
  const auto answer = bank.begin(
      TestService::request_by("enterer", "POST /v1/requests?wait=30", acceptance(id).dump()));
  commit(wire("100.00"));
  ASSERT_EQ(outstanding(id), "0.00");
  EXPECT_EQ(answer->json()["wire"]["by"], "you");
}

TEST_F(ClosedLoans, AFileOfAcceptancesCountsThemAsNotToBeWired) {
  const std::string file = "ref,type,amount,to\n" + ask(30) + ",accept,100,mill\n";
  const std::string id =
      bank.send(TestService::request_by("enterer", "POST /v1/imports", file)).json().at("id");
  const auto not_to_wire = [&] {
    bank.loop.run_for(5s);
    return bank.call("enterer", "GET /v1/imports/" + id).json()["accepted_by_others"];
  };
  EXPECT_EQ(not_to_wire(), 0);
  commit(wire("100.00"));
  EXPECT_EQ(not_to_wire(), 1);
  EXPECT_THAT(bank.call("enterer", "GET /v1/imports/" + id + "/result").text,
              ::testing::HasSubstr("Do not wire it. Its loan has been repaid."));
}

TEST_F(ClosedLoans, AWireThatIsOneCentTooLargeIsToldTheSumThatWouldBeTaken) {
  const std::string id = lend(-90, 10);
  const json invoice{{"invoice", get("loans/" + id)["ref"]}};
  EXPECT_THAT(enter(wire("109.01", invoice)).json()["reason"].value("message", ""),
              EndsWith("The most that a wire can pay is now 109.00."));
  EXPECT_THAT(enter(wire("109.00", on(-10))).json()["reason"].value("message", ""),
              EndsWith(" now 108.00."));
  commit(wire("109.00", invoice));
  EXPECT_EQ(get("loans/" + id)["owed"], "0.00");
}

TEST_F(ClosedLoans, WhatIsWrittenOffEarnsNoIncomeUntilItIsWrittenBack) {
  const std::string first = lend(-10, 5);
  const std::string second = lend(-10, 50);
  const json loss = order("write-off", "140.00");
  commit(loss);
  const std::string newer = lend(0, 1);
  EXPECT_EQ(get("loans/" + first)["status"], "written_off");
  EXPECT_EQ(get("loans/" + second)["written_off"], "40.00");
  EXPECT_FALSE(get("loans/" + newer).contains("written_off"));
  EXPECT_EQ(get("loans?status=written_off")["loans"].size(), 2U);
  EXPECT_EQ(mill.call("viewer", "GET /v1/loans/" + first).json()["status"], "open");

  skip_days(11);
  EXPECT_EQ(credited("interest income", day(-10)), "1.60");
  EXPECT_EQ(credited("interest suspended", day(-10)), "1.40");
  EXPECT_EQ(get("loans/" + first)["owed"], "102.10");
  commit({{"operation", "write-back"}, {"ref", loss["ref"]}});
  EXPECT_EQ(get("loans/" + first)["status"], "overdue");
  EXPECT_EQ(credited("interest suspended", day(-12)), "0.00");
}

TEST_F(ClosedLoans, InterestOnAWriteOffIsIncomeOnceItIsPaidAndNotIfThatIsReversed) {
  lend(0, 5);
  commit(order("write-off", "100.00"));
  skip_days(10);
  const json recovery = wire("101.00");
  commit(recovery);
  EXPECT_EQ(credited("interest income", day(-11)), "1.00");
  commit({{"operation", "reverse"}, {"ref", recovery["ref"]}});
  skip_days(10);
  EXPECT_EQ(credited("interest income", day(-21)), "0.00");
}

TEST_F(ClosedLoans, ABookOfRelease06GetsTheWriteOffsOfOneFromTheSeed) {
  for (const int due : {5, 50, 20}) lend(-10, due);
  commit(order("write-off", "140.00"));
  skip_days(3);
  commit(wire("60.00"));
  const auto saved_loans = [this] {
    return bank.context().wallet.store().list_as<pool::Loan>(pool::LoanBook::kTable).value();
  };
  const std::vector<pool::Loan> right = saved_loans();
  wallet::Store& store = bank.context().wallet.store();
  for (pool::Loan loan : right) {
    loan.write_offs.clear();
    store.put(pool::LoanBook::kTable, pool::LoanBook::key(loan.account, loan.id), encode(loan));
  }
  ASSERT_TRUE(store.clear({pool::WriteOffs::kTable, "write_offs_spread.1"}));
  ASSERT_NE(saved_loans(), right);
  bank.loop.run_for(5s);
  bank.cut_power_and_restart();
  bank.wait_until_ready();
  EXPECT_EQ(saved_loans(), right);
}

}  // namespace
}  // namespace pledger::service::closed_loans_test
