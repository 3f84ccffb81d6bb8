// A saved answer covers only the values and the operation that it was given for, and no cell that
// could decide money is dropped or guessed.
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets::scope_of_answers_test {
namespace {

using ::testing::Contains;
using ::testing::IsEmpty;
using ::testing::Not;

// Unlike `asked`, it confirms nothing.
std::string questions_of(const std::string& file, const ReadOptions& options) {
  const auto sheet = read_sheet(as_bytes(file), options);
  std::string text;
  for (const Question& one : sheet ? std::vector<Question>() : sheet.error().questions.list)
    text += one.text + "\n";
  return text;
}

ReadOptions stating(Unit unit, ReadOptions options = {}) {
  options.unit = unit;
  return options;
}

// As release 0.7 saved them.
ReadOptions with_old_answers(std::vector<std::string> keys, Answers answers) {
  return {.profiles = {
              {.headings = headings_of_profile(std::move(keys)), .answers = std::move(answers)}}};
}

std::string servicing(const char* heading, const std::string& rows) {
  return fmt::format("Reference,Operation,Amount,Counterparty,{},New Rate,Value Date\n{}", heading,
                     rows);
}
const std::string kAcceptance = "P5-0,accept,70,mill,INV-5,,\n";
const std::string kWire = "W-1,pay-wired,12,mill,INV-1,,\n";
const std::string kRepricing = "R-1,reprice-loans,,mill,INV-3,12,2027-01-04\n";
const std::string kWriteOff = "L-1,write-off,100,mill,INV-4,,\n";

TEST(ScopeOfAnswers, ARepricingNamesTheLoanUnderInvoices) {
  const ReadOptions known = after({kYes}, servicing("Invoices", kAcceptance + kWire));
  const auto sheet = read_sheet(as_bytes(servicing("Invoices", kRepricing)), known);
  ASSERT_TRUE(sheet);
  EXPECT_THAT(sheet->details.at(2), Contains(::testing::FieldsAre("invoices", "INV-3")));
  const std::string two = "R-1,reprice-loans,,mill,INV-3; INV-4,12,2027-01-04\n";
  EXPECT_THAT(failure(servicing("Invoices", two), known).bad_rows,
              ElementsAre(is_bad(2, "only a payback can name several")));
}

TEST(ScopeOfAnswers, ANoForWiresIsNoneForOtherOperations) {
  const ReadOptions known = after({"no"}, servicing("Invoice", kWire));
  const auto sheet = read_sheet(as_bytes(servicing("Invoice", kWire + kRepricing)), known);
  ASSERT_TRUE(sheet);
  EXPECT_FALSE(sheet->details.contains(2));
  EXPECT_THAT(sheet->details.at(3), Contains(::testing::FieldsAre("invoice", "INV-3")));

  const std::string both = servicing("Invoice", kWire + kWriteOff);
  EXPECT_THAT(questions_of(both, known), HasSubstr(R"(has "INV-4" for write-off. Is that)"));
  const auto later = read_sheet(as_bytes(both), after({kYes}, both, known));
  ASSERT_TRUE(later);
  EXPECT_FALSE(later->details.contains(2));
  EXPECT_TRUE(later->details.contains(3));
}

TEST(ScopeOfAnswers, AColumnThatOneOperationIgnoresIsAskedAboutForAnother) {
  for (const char* heading : {"Facility", "Bank Loan"}) {
    const ReadOptions known = after({kIgnore}, servicing(heading, kAcceptance + kWire));
    EXPECT_EQ(questions_of(servicing(heading, kWire), known), "") << heading;
    EXPECT_THAT(questions_of(servicing(heading, kRepricing), known),
                HasSubstr(R"("INV-3" for reprice-loans)"));
  }
}

TEST(ScopeOfAnswers, OldAnswersNameNoOperationAndSoCoverNoServicing) {
  const ReadOptions old = with_old_answers(
      {"reference", "operation", "amount", "counterparty", "invoice", "newrate", "valuedate"},
      {{topic_of("detail", "invoice"), "no"}});
  EXPECT_THAT(questions_of(servicing("Invoice", kWriteOff), old), HasSubstr("booked as"));
}

std::string with_column(const char* heading, const std::string& first, const std::string& second) {
  return fmt::format("Ref,Type,Amount,{}\nA-1,draw,12.5,{}\nA-2,draw,4,{}", heading, first, second);
}

TEST(ScopeOfAnswers, EveryNewCurrencyAsksAfterIgnoreColumn) {
  const std::string usd = "USD - US Dollar";
  const ReadOptions old = with_old_answers({"ref", "type", "amount", "currency"},
                                           {{topic_of("column", "currency"), kIgnore}});
  for (const char* other :
       {"EUR - Euro", "Euro", "Japanese Yen", "Canadian Dollar", "eur", "RMB"}) {
    for (const char* heading : {"Currency", "Währung"}) {
      const ReadOptions known = after({kIgnore}, with_column(heading, usd, usd));
      EXPECT_EQ(questions_of(with_column(heading, usd, usd), known), "");
      EXPECT_THAT(held_back(with_column(heading, usd, other), known), ElementsAre(3)) << other;
    }
    EXPECT_THAT(held_back(with_column("Currency", "USD", other), old), ElementsAre(3)) << other;
  }
  const ReadOptions known = after({kIgnore}, with_column("Status", "Open", "New"));
  EXPECT_EQ(questions_of(with_column("Status", "Sent", "Late"), known), "");
  EXPECT_THAT(held_back(with_column("Status", "Sent", "Euro"), known), ElementsAre(3));
}

TEST(ScopeOfAnswers, AStatedUnitOutranksNoWordsThatWereNotReadInIt) {
  const auto report = [](const std::string& words) { return with_column("Unit", words, words); };
  const ReadOptions known = after({"thousands", kIgnore}, report("USD thousands"));
  EXPECT_EQ(questions_of(report("USD thousands"), stating(Unit::thousands, known)), "");
  for (const char* words : {"USD millions", "USD cents", "EUR thousands", "USD"}) {
    EXPECT_THAT(questions_of(report(words), stating(Unit::thousands, known)),
                HasSubstr("another unit than thousands"))
        << words;
  }

  const std::string table = "\nRef,Type,Amount\nA,draw,5";
  const std::string titled = "Amounts in thousands" + table;
  for (const ReadOptions& first :
       {after({"thousands"}, titled), after({kYes}, titled, stating(Unit::thousands))}) {
    EXPECT_EQ(questions_of(titled, stating(Unit::thousands, first)), "");
    EXPECT_THAT(questions_of(titled, stating(Unit::dollars, first)), HasSubstr("in thousands"));
    EXPECT_THAT(questions_of("Amounts in USD" + table, stating(Unit::thousands, first)),
                HasSubstr("in USD"));
  }
}

TEST(ScopeOfAnswers, AYesThatAnOldReleaseSavedUnaskedCoversNothing) {
  const ReadOptions old = with_old_answers(
      {"ref", "type", "amount", "unit"}, {{topic_of("other unit", ""), "thousands"},
                                          {topic_of("column", "unit"), kIgnore},
                                          {topic_of("unit in a cell", "unit", "usd cents"), kYes}});
  EXPECT_THAT(
      questions_of(with_column("Unit", "USD cents", "USD cents"), stating(Unit::thousands, old)),
      HasSubstr("another unit than thousands"));
}

TEST(ScopeOfAnswers, ABareTotalMakesNoDollarsHoweverTheFirstUnitWasGiven) {
  const std::string file = "Amounts in '000\nRef,Type,Amount\nA,draw,62";
  const ReadOptions known = after({kYes}, file, stating(Unit::thousands));
  EXPECT_FALSE(read_unsettled(as_bytes(file), known, {}, parse_total("62").value()));
  EXPECT_TRUE(read_unsettled(as_bytes(file), known, {}, parse_total("62,000").value()));
}

TEST(ScopeOfAnswers, ARenamedHeadingKeepsTheQuestionOfTheUnit) {
  const ReadOptions known = after({"thousands"}, "In thousands\nRef,Type,Amount\nA,draw,5");
  EXPECT_THAT(questions_of("Reference,Type,Amount\nB,draw,5", known),
              HasSubstr("once in thousands"));
}

TEST(ScopeOfAnswers, ManyNewRemarksAreOneQuestionThatHoldsForItsFileAlone) {
  const auto month = [](const char* heading, char first) {
    std::string file = fmt::format("Ref,Type,Amount,{}\n", heading);
    for (char row = 0; row < 60; ++row) {
      file += fmt::format("A-{},draw,{}.50,bales of x{}{}{}\n", 100 + row, 20 + 3 * row, first,
                          char('a' + row / 20), char('a' + row % 20));
    }
    return file;
  };
  for (const char* heading : {"Remarks", "Info"}) {
    const ReadOptions first = after({}, month(heading, 'q'));
    EXPECT_EQ(questions_of(month(heading, 'q'), first), "");
    EXPECT_THAT(failure(month(heading, 'x'), first).questions.list,
                ElementsAre(::testing::Field(&Question::text, HasSubstr("no earlier file had"))));
    EXPECT_NE(questions_of(month(heading, 'z'), after({kEnter}, month(heading, 'x'), first)), "");
    EXPECT_EQ(questions_of(month(heading, 'z'), after({kIgnore}, month(heading, 'x'), first)), "");
  }
}

TEST(CellsThatDecideMoney, AWiresFurtherInvoicesAreNoRemarks) {
  const std::string file =
      "Reference,Operation,Amount,Counterparty,Invoices\nW-1,pay-wired,30,mill,4103\n,,,,4104\n"
      ",,,,4105\n";
  const ReadError error = failure(file, answering({kYes}, file));
  EXPECT_THAT(error.bad_rows, ElementsAre(is_bad(3, "cell of row 2"), is_bad(4, "cell of row 2")));
  EXPECT_FALSE(error.may_leave_out);
}

TEST(CellsThatDecideMoney, ARowForASecondInvoiceIsNoLineOfTheFirst) {
  const std::string file = servicing("Invoice", kWire + "W-1,pay-wired,12,mill,INV-2,,\n");
  EXPECT_THAT(failure(file, answering({kYes}, file)).bad_rows,
              ElementsAre(is_bad(3, "repeats row 2")));
}

std::string due_on(const std::vector<std::pair<const char*, const char*>>& made_and_due) {
  std::string file = "Reference,Operation,Amount,Counterparty,Invoice Date,Due Date\n";
  for (int row = 1; const auto& [made, due] : made_and_due) {
    file += fmt::format("INV-{0},draw-and-pay,{0}7.50,bank,{1},{2}\n", row++, made, due);
  }
  return file;
}

TEST(CellsThatDecideMoney, OneSlipDoesNotTurnAColumnAgainstTheRestOfItsFile) {
  const std::string file = due_on({{"12/28/2027", "04/08/2028"}, {"12/29/2027", "13/04/2028"}});
  EXPECT_THAT(insisted_on(file), HasSubstr(R"(day-first dates, which "12/28/2027" in row 2)"));
  EXPECT_THAT(failure(file, answering({"month-first"}, file)).bad_rows,
              ElementsAre(is_bad(3, "is no month-first date")));
}

TEST(CellsThatDecideMoney, HeadingsThatHaveHadTwoOrdersOfDatesKeepNeither) {
  const ReadOptions month_first = after({"month-first"}, due_on({{"", "04/08/2028"}}));
  const std::string unclear = due_on({{"", "05/09/2028"}});
  EXPECT_THAT(questions_of(unclear, month_first), IsEmpty());
  ReadOptions known =
      after({"day-first"}, due_on({{"", "04/08/2028"}, {"", "25/08/2028"}}), month_first);
  EXPECT_THAT(questions_of(unclear, known), HasSubstr("two orders of dates"));
  known = after({"day-first"}, unclear, known);
  EXPECT_THAT(questions_of(due_on({{"", "06/09/2028"}}), known), Not(IsEmpty()));
}

}  // namespace
}  // namespace pledger::sheets::scope_of_answers_test
