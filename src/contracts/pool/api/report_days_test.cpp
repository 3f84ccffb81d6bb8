// Which day a report on loans is of, and what it makes of a wire between banks.
#include "service/testing/story.h"

namespace pledger::service::report_days_test {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using ::testing::HasSubstr;
using ::testing::Not;
using enum pool::Operation;

// Virtual time begins at 08:00 UTC on 2027-01-15.
class LoanReports : public ::testing::Test, public TestService {
 protected:
  LoanReports() : TestService(kAlder) {
    EXPECT_TRUE(Provenance{.has_place = true}.save(*storage));  // Another copy acts too.
    cut_power_and_restart();
    wait_until_ready();
    loop.run_for(1s);
  }

  static pool::Date day(const char* text) { return pool::parse_date(text).value(); }
  json get(const std::string& target) { return call("viewer", "GET /v1/" + target).json(); }
  void set_terms(const pool::LineTerms& agreed) {
    ledger.commit(kAlder, {terms, "T", {}, kMill, 0, pack(pool::Details{.terms = agreed})});
  }
  void lend(notes::MemberId borrower, const pool::Details& asked,
            const pool::Details& accepted = {}) {
    ledger.commit(borrower, {pay, "INV", {10'000}, kAlder, 0, pack(asked)});
    loop.run_for(2s);
    const std::string id = get("payments").at("payments").at(0).at("id");
    ledger.commit(kAlder, {accept, id, {}, borrower, 0, pack(accepted)});
    loop.run_for(2s);
  }
};

TEST_F(LoanReports, OneThatEndsAtMidnightIsOfTheDayThatHasEnded) {
  set_terms({.rate = {360'000}, .expiry = day("2027-01-14"), .offset = {-481}});
  lend(kMill, {.due = day("2027-01-14")});
  loop.run_for(70s);
  const std::string until = "?member=mill&until=2027-01-15T08:01:00Z";
  json loan = get("loans" + until)["loans"][0];
  EXPECT_EQ(loan["status"], "open");
  EXPECT_EQ(loan["interest"], "0.10");
  EXPECT_EQ(get("loans" + until + "&status=overdue&limit=9")["loans"], json::array());
  EXPECT_EQ(get("ageing" + until)["totals"]["overdue"], "0.00");
  EXPECT_EQ(get("lines/statement" + until)["closing"]["expired"], false);
  EXPECT_EQ(get("lines?until=2027-01-15T08:01:00Z&search=mill")["lines"][0]["expired"], false);
  EXPECT_EQ(get("ageing")["totals"]["overdue"], "100.00");
}

TEST_F(LoanReports, ALoanThatIsDueTodayWestOfUtcIsInTheFirstWeek) {
  set_terms({.offset = {-600}});
  lend(kMill, {.due = day("2027-01-14")});
  json week = get("ageing")["maturities"][0];
  EXPECT_EQ(week["outstanding"], "100.00");
  EXPECT_EQ(week["due_from"], "2027-01-14");
}

TEST_F(LoanReports, ADayBeforeItsValueDateHasNoLoan) {
  lend(kMill, {}, {.value_date = day("2027-01-18")});
  EXPECT_EQ(get("loans?on=2027-01-17")["loans"], json::array());
  EXPECT_EQ(get("ageing?on=2027-01-17")["totals"]["outstanding"], "0.00");
  EXPECT_EQ(get("ageing?on=2027-01-18")["totals"]["outstanding"], "100.00");
}

TEST_F(LoanReports, AWireBetweenBanksIsInOneJournal) {
  ledger.commit(kAlder, {grant, "G", {10'000}, kBirch});
  ledger.commit(kBirch, {pool::Operation::draw, "INV", {10'000}});
  lend(kBirch, {});
  EXPECT_THAT(call("viewer", "GET /v1/journal?side=lent").text, HasSubstr("100.00"));
  EXPECT_THAT(call("viewer", "GET /v1/journal?side=borrowed").text, Not(HasSubstr("100.00")));
  EXPECT_EQ(get("lines/statement?side=borrowed&member=birch")["entries"][0]["entry"], "set-off");
}

}  // namespace
}  // namespace pledger::service::report_days_test
