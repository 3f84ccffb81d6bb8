// A payback pays only loans that were out on its day, and every report gives an entry that day.
#include "contracts/pool/api/test_loan_desk.h"

namespace pledger::service::value_dates_test {
namespace {

using ::testing::HasSubstr;

class ValueDates : public ::testing::TestWithParam<ledger::Format>, public LoanDesk {
 protected:
  ValueDates() : LoanDesk(GetParam()) {}

  // The value dates of the journal's entries of this kind, which the line's statement must have
  // too.
  std::vector<std::string> days_of(const std::string& kind) {
    std::vector<std::string> days;
    for (const CsvRow& row : table("journal")) {
      if (row.at("kind") == kind && row.at("account") == "bank")
        days.push_back(row.at("value date"));
    }
    for (const CsvRow& row : table("lines/statement?member=mill&format=csv")) {
      if (row.at("entry") != kind) continue;
      EXPECT_THAT(days, ::testing::Contains(row.at("value date")));
    }
    return days;
  }
};
INSTANTIATE_TEST_SUITE_P(Formats, ValueDates,
                         ::testing::Values(ledger::Format::v3, ledger::Format::v4));

TEST_P(ValueDates, NoKindOfPaybackPaysALoanThatIsNotPaidOutYet) {
  const std::string out = lend(-30, 90);
  const std::string coming = lend(6, 36);
  commit(wire("13.00", on(0)));
  commit(wire("20.00"));
  commit(order("pay", "30.00", on(0)));
  const json undated = order("pay", "40.00");
  commit(undated);
  EXPECT_EQ(enter(undated).json()["repeat"], true);
  EXPECT_EQ(outstanding(out), "0.00");
  EXPECT_EQ(outstanding(coming), "100.00");
  EXPECT_EQ(get("loans?on=" + day(16) + "&id=" + out)["loans"][0]["interest"], "3.00");
}

TEST_P(ValueDates, APaybackThatOnlyAComingLoanCouldTakeIsRefused) {
  const std::string coming = lend(3, 36);
  for (const json& payback : {wire("10.00"), order("pay", "10.00")}) {
    const json reason = enter(payback).json()["reason"];
    EXPECT_EQ(reason["code"], "no_debt");
    EXPECT_THAT(reason.value("message", ""), ::testing::EndsWith(" now 0.00."));
  }
  EXPECT_THAT(enter(wire("10.00", {{"loan", coming}})).text, HasSubstr("not paid out until"));
  skip_days(3);
  commit(wire("10.00"));
  EXPECT_EQ(outstanding(coming), "90.00");
}

// Release 0.6 could read no form of it on format 3.
TEST_P(ValueDates, AWirePassesAComingLoanOnItsWayToTwoOthers) {
  const std::string first = lend(-10, 80);
  const std::string second = lend(-10, 90);
  const std::string coming = lend(6, 36);
  const json answer = enter(wire("152.00")).json();
  if (GetParam() == ledger::Format::v3) {
    EXPECT_THAT(answer["reason"].value("message", ""), HasSubstr("loan by loan"));
    for (const char* part : {"101.00", "51.00"}) commit(wire(part));
  }
  EXPECT_EQ(outstanding(first), "0.00");
  EXPECT_EQ(outstanding(second), "50.00");
  EXPECT_EQ(outstanding(coming), "100.00");
}

// BOOK-35. On format 3 the clerk must take that payback out of the way.
TEST_P(ValueDates, ACorrectionMovesNoPaybackToAComingLoan) {
  const std::string mistake = lend(-10, 5);
  const std::string out = lend(-10, 90);
  const std::string coming = lend(6, 36);
  const json payback = order("pay", "50.00");
  const json cancellation{{"operation", "cancel"}, {"ref", mistake}, {"try_again", true}};
  ASSERT_EQ(bank.call("enterer", "POST /v1/requests?wait=0", payback).status, 202);
  if (GetParam() == ledger::Format::v3) {
    EXPECT_THAT(enter(cancellation).text, HasSubstr(payback["ref"].get<std::string>() + " would"));
    commit({{"operation", "reverse"}, {"ref", payback["ref"]}});
  }
  commit(cancellation);
  if (GetParam() == ledger::Format::v3) commit(order("pay", "50.00"));
  EXPECT_EQ(outstanding(coming), "100.00");
  EXPECT_EQ(outstanding(out), "50.00");
}

TEST_P(ValueDates, NorDoesAReversalMoveALateOneToALoanThatCameAfterItsDay) {
  const std::string newer = lend(-2, 5);
  lend(-10, 90);
  const json mistake = order("pay", "100.00");
  commit(mistake);
  commit(wire("20.50", on(-5)));
  const json answer = enter({{"operation", "reverse"}, {"ref", mistake["ref"]}}).json();
  const bool is_old = GetParam() == ledger::Format::v3;
  EXPECT_EQ(answer["status"], is_old ? "refused" : "committed");
  EXPECT_EQ(outstanding(newer), is_old ? "0.00" : "100.00");
}

TEST_P(ValueDates, ACorrectionThatLeavesAPaybackNoOtherLoanIsNotRefused) {
  const std::string mistake = lend(-10, 5);
  const std::string coming = lend(6, 36);
  commit(order("pay", "50.00"));
  commit({{"operation", "cancel"}, {"ref", mistake}});
  EXPECT_EQ(outstanding(coming), "50.00");
}

TEST(ValueDatesAfterTheSwitch, NorDoesACorrectionMoveOneOfFormat3) {
  LoanDesk desk(ledger::Format::v3);
  const std::string mistake = desk.lend(-10, 5);
  const std::string out = desk.lend(-10, 90);
  const std::string coming = desk.lend(6, 36);
  desk.commit(desk.order("pay", "50.00"));
  desk.bank.ledger.switch_format();
  desk.bank.loop.run_for(5s);
  desk.commit({{"operation", "cancel"}, {"ref", mistake}});
  EXPECT_EQ(desk.outstanding(coming), "100.00");
  EXPECT_EQ(desk.outstanding(out), "50.00");
}

TEST_P(ValueDates, APaybackMayNotBeDatedAheadOfItsLineOrOfItsLoan) {
  set_terms("-12:00");
  const std::string id = lend(-30, 60);
  EXPECT_THAT(enter(wire("50.00", on(0))).text, HasSubstr("it is " + day(-1) + " on this line"));
  set_terms("+00:00");
  EXPECT_EQ(enter(order("pay", "1.00", on(1))).code(), "bad_request");
  EXPECT_THAT(enter(wire("50.00", on(0))).json()["reason"].value("message", ""),
              HasSubstr("has not come yet"));
  commit(wire("50.00"));
  EXPECT_EQ(get("loans/" + id)["beyond_terms"], "0.00");
}

// BOOK-47
TEST(ValueDatesInTwoTimeZones, AWirePassesALoanWhoseOwnDayHasNotCome) {
  LoanDesk desk;
  desk.set_terms("-12:00");
  const std::string west = desk.lend(0, 5);
  desk.set_terms("+00:00");
  const std::string first = desk.lend(-10, 80);
  const std::string second = desk.lend(-10, 90);
  const json mistake = desk.wire("2.00", desk.on(0));
  desk.commit(mistake);
  desk.commit(desk.wire("150.00", desk.on(0)));
  EXPECT_EQ(desk.outstanding(second), "50.00");
  desk.commit({{"operation", "reverse"}, {"ref", mistake["ref"]}});
  EXPECT_EQ(desk.outstanding(first), "0.00");
  EXPECT_EQ(desk.outstanding(west), "100.00");
}

// BOOK-47. The western loan owes one more day's interest, but only from its own tomorrow.
TEST_P(ValueDates, AWireWithNoDateTakesNoneThatIsAheadOfALoanWhichItPasses) {
  set_terms("-12:00");
  lend(-10, 5);
  set_terms("+00:00");
  const std::string east = lend(-10, 80);
  const json mistake = wire("100.90");
  commit(mistake);
  commit(order("pay", "100.00", on(0)));
  commit({{"operation", "reverse"}, {"ref", mistake["ref"]}});
  commit(wire("0.90"));
  commit(wire("11.00"));
  EXPECT_EQ(outstanding(east), "90.00");
}

TEST_P(ValueDates, ACorrectionHasTheValueDateOfItsMistake) {
  const std::string unwired = lend(-40, 30);
  lend(-5, 10);
  const json undated = order("pay", "10.00");
  commit(undated);
  skip_days(2);
  commit({{"operation", "reverse"}, {"ref", undated["ref"]}});
  commit({{"operation", "cancel"}, {"ref", unwired}});
  EXPECT_EQ(days_of("reversal"), std::vector{day(-2)});
  EXPECT_EQ(days_of("cancellation"), std::vector{day(-42)});
}

TEST_P(ValueDates, AnEntryHasTheDayOfItsLoanOnceTheLineHasAnotherTimeZone) {
  set_terms("-11:00");
  const std::string west = ask(30);
  set_terms("+14:00");
  commit(acceptance(west));
  commit(order("pay", "10.00"));
  commit(acceptance(ask(40)));
  const json for_both = order("pay", "100.00");
  commit(for_both);
  commit({{"operation", "reverse"}, {"ref", for_both["ref"]}});
  EXPECT_EQ(get("loans/" + west)["value_date"], day(-1));
  EXPECT_EQ(days_of("payout"), (std::vector{day(-1), day(0)}));
  EXPECT_EQ(days_of("payback"), (std::vector{day(-1), day(-1), day(0)}));
  EXPECT_EQ(days_of("reversal"), (std::vector{day(-1), day(0)}));
}

}  // namespace
}  // namespace pledger::service::value_dates_test
