#include "contracts/pool/files/reading_test.h"
#include "contracts/pool/rules/details_json.h"
#include "sheets/dates.h"

namespace pledger::sheets::detail_columns_test {
namespace {

std::string asking_for(const std::vector<std::string>& dates, const char* heading = "Due Date") {
  std::string file = fmt::format("reference,operation,amount,counterparty,{}\n", heading);
  for (size_t row = 0; row < dates.size(); ++row) {
    file += fmt::format("INV-{},draw-and-pay,{}7.50,bank,\"{}\"\n", row, row + 1, dates[row]);
  }
  return file;
}

// Each request's details, or each bad row's problem.
std::vector<std::string> details_in(const std::string& file, const ReadOptions& options = {},
                                    const std::optional<Members>& members = {}) {
  const auto sheet = read_sheet(as_bytes(file), options, members);
  std::vector<std::string> all;
  for (const Row& row : sheet ? sheet->rows : std::vector<Row>()) {
    const auto details = pool::unpack_details(row.request.details).value();
    if (details.fields() != 0) all.push_back(details_json(details).dump());
  }
  for (const BadRow& row : sheet ? std::vector<BadRow>() : sheet.error().bad_rows)
    all.push_back(row.problem);
  return all;
}

TEST(DueDates, TheWaysOfWritingOneDay) {
  for (const char* text : {"2027-04-08", "2027/4/8", "20270408", "8 Apr 2027", "08-APR-27",
                           "April 8, 2027", "2027-04-08 00:00:00", "2027-04-08T23:59:59.5"}) {
    EXPECT_THAT(readings_of_date(text, false), ::testing::Each("2027-04-08")) << text;
  }
  EXPECT_THAT(readings_of_date("46485.75", true), ::testing::Each("2027-04-08"));
  EXPECT_THAT(readings_of_date("8.4.27", false), ElementsAre("2027-04-08", "2027-08-04"));
  for (const char* text : {"46485", "Net 30", "2027-02-29", "13/13/2027", "8 Abr 2027", "4/8",
                           "2027-04-07T22:00:00Z"}) {
    EXPECT_THAT(readings_of_date(text, false), ::testing::Each("")) << text;
  }
}

TEST(DueDates, AmbiguousOnesAskOnceAndProposeNothing) {
  const std::string file = asking_for({"04/08/2027", "05/05/2027"});
  EXPECT_THAT(insisted_on(file), HasSubstr("2027-08-04 (day-first) or 2027-04-08 (month-first)"));
  const ReadOptions answered = answering({"month-first"}, file);
  EXPECT_THAT(details_in(file, answered), ElementsAre(HasSubstr("04-08"), HasSubstr("05-05")));

  const ReadOptions later{.profiles = {read_sheet(as_bytes(file), answered)->profile}};
  EXPECT_THAT(details_in(asking_for({"01/02/2028"}), later), ElementsAre(HasSubstr("2028-01-02")));
  EXPECT_THAT(details_in(asking_for({"01/02/2028", "25/02/2028"}), later),
              ElementsAre(HasSubstr("2028-02-01"), HasSubstr("2028-02-25")));
}

TEST(DueDates, OneThatCannotBeReadMakesItsRowBad) {
  const auto problems_in = [](const std::string& file) {
    return details_in(file, answering({kEnter}, file));
  };
  EXPECT_THAT(problems_in(asking_for({"2027-04-08", "2027-04-31", ""})),
              ElementsAre(HasSubstr("is not a day")));
  EXPECT_THAT(problems_in(asking_for({"25/02/2028", "02/26/2028"})),
              ElementsAre(HasSubstr("day first and"), HasSubstr("day first and")));
}

TEST(DueDates, TheyAreIgnoredWhereNoRequestTakesThem) {
  const auto draws = read_sheet(as_bytes("ref,type,amount,Due Date\nA,draw,5,04/08/2027\n"), {});
  EXPECT_THAT(draws.value().ignored_columns, ElementsAre("Due Date"));
  const Members before_the_act{false, [](std::string_view) { return Named::another; },
                               [](pool::LedgerRequest&, std::string_view) { return Result<>(); },
                               false};
  EXPECT_THAT(
      read_sheet(as_bytes(asking_for({"04/08/2027"})), {}, before_the_act).value().ignored_columns,
      ElementsAre("Due Date"));
  EXPECT_THAT(read_sheet(as_bytes(asking_for({"2027-04-08"})), {}).value().ignored_columns,
              ElementsAre());
}

TEST(DueDates, AnotherHeadingCanBeStated) {
  const std::string file = asking_for({"28.04.2027"}, "Termin");
  EXPECT_THAT(details_in(file, {.mapping = {{"due_column", "termin"}}}),
              ElementsAre(HasSubstr("2027-04-28")));
  EXPECT_EQ(code_of(file, {.mapping = {{"due_column", "Frist"}}}), "columns_unclear");
}

TEST(Corrections, AnExportsOwnWordsAreNotTakenForThem) {
  for (const char* word : {"Terms", "Extend", "Reverse", "Cancel", "Write-back", "Refund"}) {
    EXPECT_EQ(Words(pool_form(), {}).find(word), nullptr) << word;
  }
}

TEST(Paybacks, OneOfNoPrincipalCanBeBookedAndReversed) {
  const Members bank{true, [](std::string_view) { return Named::another; },
                     [](pool::LedgerRequest&, std::string_view) { return Result<>(); }};
  const auto read = [&](const std::string& row) {
    return details_in("ref,type,to,amount\n" + row, {}, bank);
  };
  EXPECT_THAT(read("W,reverse-payback,mill,0.00\n"), ElementsAre(HasSubstr("payback\":")));
  for (const char* row : {"W,pay,mill,0.00\n", "W,pay-wired,mill,0\n", "W,draw-and-pay,mill,0\n"})
    EXPECT_THAT(read(row), ElementsAre(HasSubstr("is zero"))) << row;
}

TEST(Tenors, OnlyWholeDaysAreRead) {
  const auto read = [](const char* tenor) {
    return details_in(
        fmt::format("ref,type,to,amount,rate,tenor\nT,set-terms,mill,,7,{}\n", tenor));
  };
  for (const char* tenor : {"180", "180.0", "180 Days"})
    EXPECT_THAT(read(tenor), ElementsAre(HasSubstr("\"tenor\":180,"))) << tenor;
  for (const char* tenor : {"180.5", "1.000", "6 months"})
    EXPECT_THAT(read(tenor), ElementsAre(HasSubstr("whole number"))) << tenor;
}

TEST(Rates, ThoseThatMayBeFractionsAsk) {
  const std::string file = "ref,type,to,amount,rate\nT,set-terms,mill,,0.065\n";
  EXPECT_THAT(insisted_on(file), HasSubstr("0.065% (percent) or 6.5% (fraction)"));
  EXPECT_THAT(details_in(file, answering({"fraction"}, file)), ElementsAre(HasSubstr("\"6.5\"")));
  EXPECT_THAT(details_in(file, answering({"percent"}, file)), ElementsAre(HasSubstr("\"0.065\"")));
  EXPECT_THAT(details_in(file + "U,set-terms,loom,,7\n"),
              ElementsAre(HasSubstr("\"0.065\""), HasSubstr("\"7\"")));
}

}  // namespace
}  // namespace pledger::sheets::detail_columns_test
