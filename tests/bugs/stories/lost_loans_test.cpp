// An open bug of recoveries: what a bank enters before its borrower confirms reaches lost loans.
#include "recoveries/line.h"
#include "testing/known_bug.h"

namespace pledger::service::recoveries::open_bugs_of_lost_loans {
namespace {

using testing::KnownBug;

// A recovery has lost a loan at 4%, and only the bank has confirmed.
struct LostLoan : Line {
  LostLoan() {
    state_rate("OLD", "4");
    const ledger::SealNumber kept = now();
    lend("INV", "4", 30, 0);
    before = rates();
    EXPECT_EQ(before.size(), 1);
    recover(kept);
    bank.confirm();
  }
  void state_rate(const char* ref, const char* rate) {
    const json order{{"counterparty", "mill"}, {"details", {{"rate", rate}}}};
    EXPECT_EQ(bank.enter("terms", ref, order)["status"], "committed");
  }
  void let_the_borrower_confirm() {
    mill.confirm();
    loop.run_for(60s);
  }
  std::vector<std::string> rates() {
    std::vector<std::string> all;
    for (const json listed = bank.get("/v1/loans"); const json& loan : listed.at("loans"))
      all.push_back(loan.at("rate").dump());
    return all;
  }

  std::vector<std::string> before;
};

TEST(OpenBugOfLostLoans, ALostLoanKeepsItsRateThoughNewTermsCameBeforeItsBorrowerConfirmed) {
  {
    LostLoan control;
    control.let_the_borrower_confirm();
    control.state_rate("NEW", "9");
    ASSERT_EQ(control.rates(), control.before);
  }
  LostLoan line;
  line.state_rate("NEW", "9");
  line.let_the_borrower_confirm();
  const auto after = line.rates();
  const KnownBug mark("REPLAY-11");
  EXPECT_EQ(after, line.before);
}

TEST(OpenBugOfLostLoans, ALostLoanComesBackThoughAStopCameBeforeItsBorrowerConfirmed) {
  LostLoan line;
  ASSERT_EQ(line.to_mill("stop", "STOP")["status"], "committed");
  line.let_the_borrower_confirm();
  const auto after = line.rates();
  const KnownBug mark("REPLAY-11");
  EXPECT_EQ(after, line.before);
}

}  // namespace
}  // namespace pledger::service::recoveries::open_bugs_of_lost_loans
