// Stories that show open bugs of loans and of the order of requests. Each asserts the right
// behaviour under a mark. Each loan is of 100.00, and costs 0.10 a day.
#include <gmock/gmock.h>

#include "contracts/pool/api/test_loan_desk.h"
#include "contracts/pool/wallet/postings.h"
#include "testing/known_bug.h"

namespace pledger::service::open_bugs_test {
namespace {

using testing::KnownBug;

struct OpenBugOfLoans : ::testing::Test, LoanDesk {
  json loan(const std::string& id) { return get("loans/" + id); }
  static json reversal_of(const json& request) {
    return {{"operation", "reverse"}, {"ref", request.at("ref")}};
  }
  bool commits(const json& request) { return enter(request).json()["status"] == "committed"; }
};

TEST_F(OpenBugOfLoans, AWriteOffIsForWhatItsClerksEarlierWireLeaves) {
  const std::string id = lend(0, 1);
  lend(0, 20);
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", wire("40", {{"loan", id}})).status,
            202);
  const json answer = commit(order("write-off", "", {{"loan", id}}));
  const KnownBug mark("TURN-4");
  EXPECT_EQ(answer["amount"], "60.00");
}

TEST_F(OpenBugOfLoans, AReversalLeavesALaterWireSplitAsIfItHadComeAlone) {
  const std::string mended = lend(-10, 20);
  const std::string twin = lend(-10, 20);
  const json mistake = wire("5", {{"loan", mended}});
  commit(mistake);
  commit(wire("40", {{"loan", mended}}));
  commit(wire("40", {{"loan", twin}}));
  const bool is_reversed = commits(reversal_of(mistake));
  const KnownBug mark("DEBT-2");
  EXPECT_TRUE(!is_reversed || loan(mended)["outstanding"] == loan(twin)["outstanding"]);
}

TEST_F(OpenBugOfLoans, APaymentThatAwaitsTheBankGetsNoRateThatItsClerkDidNotSee) {
  const std::string id = ask(20);
  commit(order("terms", "", {{"rate", "72"}}));
  const bool is_accepted = commits(acceptance(id, on(-10)));
  const KnownBug mark("DEBT-3");
  EXPECT_TRUE(!is_accepted || loan(id)["interest"] == "2.00");
}

TEST_F(OpenBugOfLoans, ABorrowingBankErasesNoInterestByAValueDate) {
  TestService birch(consortium::kBirch, bank);
  const auto to_birch = [&](json request) {
    request["counterparty"] = "birch";
    return commit(request);
  };
  const auto awaiting_at = [](TestService& side) -> std::string {
    return side.call("viewer", "GET /v1/payments?status=awaiting").json()["payments"].at(0)["id"];
  };
  to_birch(order("grant", "500"));
  to_birch(order("terms", "", {{"rate", "36"}}));
  const json deal{{"ref", "DEAL"}, {"amount", "100"}, {"counterparty", "alder"}};
  ASSERT_EQ(birch.call("enterer", "POST /v1/draw-and-pay?wait=30", deal).status, 200);
  bank.loop.run_for(3s);
  const std::string id = awaiting_at(bank);
  commit(acceptance(id, on(-10)));
  to_birch(order("pay", "100"));
  ASSERT_EQ(loan(id)["interest"], "1.00");
  birch.call("enterer", "POST /v1/requests?wait=30", acceptance(awaiting_at(birch), on(-300)));
  bank.loop.run_for(3s);
  const KnownBug mark("DEBT-4");
  EXPECT_EQ(loan(id)["interest"], "1.00");
}

TEST_F(OpenBugOfLoans, WaivedInterestOfALoanThatIsWrittenOffIsNoIncome) {
  const std::string id = lend(0, 1);
  commit(order("write-off", "", {{"loan", id}}));
  skip_days(10);
  commit(order("pay", "", {{"waived_interest", "1"}, {"loan", id}}));
  notes::Amount income;
  for (CsvRow row : table("journal")) {
    if (row["account"] != "interest income") continue;
    income += notes::parse_amount(row["credit"]).value_or(notes::Amount{}) -
              notes::parse_amount(row["debit"]).value_or(notes::Amount{});
  }
  const KnownBug mark("DEBT-5");
  EXPECT_EQ(to_string(income), "0.00");
}

TEST_F(OpenBugOfLoans, WhatAWriteOffSavesDoesNotGrowWithThoseBeforeIt) {
  std::vector<size_t> sizes;
  for (int count = 0; count < 6; ++count) {
    commit(order("write-off", "", {{"loan", lend(0, 1)}}));
    sizes.push_back(
        bank.context().wallet.store().list(pool::Postings::kTable)->back().value.size());
  }
  const KnownBug mark("DEBT-6");
  EXPECT_LE(sizes.back(), sizes.front() + 8);
}

TEST_F(OpenBugOfLoans, InterestThatWasPaidBeyondTheTermsCanBeGivenBack) {
  const std::string id = lend(-10, 20);
  commit(wire("101", {{"loan", id}}));
  commit(order("reprice", "", {{"loan", id}, {"new_rate", "18"}, {"value_date", day(-10)}}));
  ASSERT_EQ(loan(id)["beyond_terms"], "0.50");
  const KnownBug mark("DEBT-7");
  EXPECT_TRUE(commits(order("pay", "", {{"wired_back", "0.50"}})));
}

class OpenBugOfOrder : public Story {
 protected:
  static json repayment(const std::string& ref, const std::string& amount) {
    return {{"operation", "repay"}, {"ref", ref}, {"amount", amount}};
  }
  void finance_in_vain() {
    const json pair{
        {"ref", "INV"}, {"amount", "90"}, {"counterparty", "alder"}, {"try_again", true}};
    ASSERT_EQ(call("enterer", "POST /v1/draw-and-pay?wait=30", pair).status, 200);
    loop.run_for(3s);
    const std::string id = get("/v1/requests?operation=pay&ref=INV")["payment"]["id"];
    ledger.commit(consortium::kAlder,
                  {pool::Operation::return_payment, id, {9'000}, consortium::kMill});
    loop.run_for(3s);
  }
};

TEST_F(OpenBugOfOrder, ACallThatIsSentAgainMakesNoSecondTry) {
  finance_in_vain();
  finance_in_vain();
  const json tried = get("/v1/requests?operation=pay&ref=INV")["receipt"];
  finance_in_vain();  // As a program does whose last call timed out.
  const KnownBug mark("TURN-5");
  EXPECT_EQ(get("/v1/requests?operation=pay&ref=INV")["receipt"], tried);
}

TEST_F(OpenBugOfOrder, ARepeatOfARowBehindAnApprovalHoldsUpNoneOfAClerksRequests) {
  require_approval_above("100");
  ASSERT_EQ(upload("LARGE,draw,200\nBEHIND,repay,10\n", "almighty").status, 202);
  loop.run_for(5s);
  ASSERT_EQ(call("enterer", "POST /v1/requests?wait=0", repayment("BEHIND", "10")).status, 202);
  const json answer = enter(draw("SMALL", "1")).json();
  const KnownBug mark("TURN-6");
  EXPECT_EQ(answer["status"], "committed");
}

}  // namespace
}  // namespace pledger::service::open_bugs_test
