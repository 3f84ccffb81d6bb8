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
  EXPECT_THAT(readings_of_date("8.4.27", false), ElementsAre("2027-04-08", "2027-08-04", ""));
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
}

TEST(DueDates, OneOddCellNeverOverturnsASavedOrder) {
  const ReadOptions known = after({"month-first"}, asking_for({"04/08/2027"}));
  const std::string file = asking_for({"01/02/2028", "25/02/2028"});
  EXPECT_THAT(insisted_on(file, known),
              HasSubstr(R"(month-first dates, which "25/02/2028" in row 3)"));
  EXPECT_THAT(details_in(file, answering({"day-first"}, file, known)),
              ElementsAre(HasSubstr("2028-02-01"), HasSubstr("2028-02-25")));
  ReadOptions as_slip = answering({"month-first"}, file, known);
  EXPECT_THAT(details_in(file, as_slip), ElementsAre(HasSubstr("is no month-first date")));
  // That one cell was a slip says nothing of the next.
  as_slip.leaves_out_bad_rows = true;
  const ReadOptions still{.profiles = {read_sheet(as_bytes(file), as_slip).value().profile}};
  EXPECT_EQ(asked(asking_for({"01/03/2028"}), still), "");
  for (const std::vector<std::string>& dates :
       {std::vector<std::string>{"01/03/2028", "25/03/2028"},
        {"25/03/2028"},
        {"1/3/28", "25/3/28"},
        {"01.03.2028", "25.03.2028"},
        {"01/03/2028", "03/25/2028", "25/03/2028"}}) {
    EXPECT_THAT(insisted_on(asking_for(dates), still), HasSubstr("contradicts")) << dates.back();
  }
}

TEST(DueDates, ADateAnywhereInTheFileMayContradictASavedOrder) {
  const auto file = [](const char* title, const char* remark, const char* other_row, int number) {
    return fmt::format(
        "{}\nRef,Type,Amount,To,Due Date,Remark\nA-{},draw-and-pay,5,bank,03/06/2028,{}\n"
        "B-1,draw,6,,{},Tea\n",
        title, number, remark, other_row);
  };
  const ReadOptions known =
      after({"month-first"}, file("Printed 01/02/2028", "Sent 01/02/2028", "", 1));
  EXPECT_EQ(asked(file("Printed 02/25/2028", "Sent 02/25/2028", "", 2), known), "");
  for (const auto& [title, remark, other] :
       {std::tuple{"Printed 25/02/2028", "Sent 01/02/2028", ""},
        {"Printed 01/02/2028", "Sent 25/02/2028", ""},
        {"Printed 01/02/2028", "Sent 01/02/2028", "25/02/2028"}}) {
    EXPECT_THAT(insisted_on(file(title, remark, other, 2), known), HasSubstr("contradicts"));
    const ReadOptions against = after({"month-first"}, file(title, remark, other, 2), known);
    EXPECT_THAT(insisted_on(file(title, remark, other, 3), against), HasSubstr("contradicts"));
  }
}

TEST(DueDates, WordsThatSpellOutAnotherOrderContradictASavedOne) {
  const std::string table = asking_for({"03/04/2028"});
  const ReadOptions known = after({"month-first"}, table);
  for (const char* words : {"Dates are DD/MM/YYYY", "Format: d.m.yy", "Datum (TT.MM.JJJJ)",
                            "JJ/MM/AAAA", "Due as day/month/year", "Dates: yy-mm-dd"}) {
    EXPECT_THAT(asked(fmt::format("{}\n{}", words, table), known), HasSubstr("contradicts"))
        << words;
    EXPECT_THAT(asked(fmt::format("{}{}\n", table, words), known), HasSubstr("contradicts"))
        << words;
  }
  for (const char* words : {"Dates are MM/DD/YYYY", "Printed as dd-mmm-yyyy", "Add/mm/yyyy"}) {
    EXPECT_THAT(asked(fmt::format("{}\n{}", words, table), known), Not(HasSubstr("contradicts")))
        << words;
  }
}

TEST(DueDates, OneOddCellNeverOverturnsAnOrderThatTheFileSpellsOut) {
  const std::string table = asking_for({"03/04/2028", "04/25/2028"});
  EXPECT_THAT(asked("Dates are DD/MM/YYYY\n" + table),
              HasSubstr(R"("DD/MM/YYYY" in row 1 announces day-first dates, which "04/25/2028")"));
  EXPECT_THAT(asked("Dates are MM/DD/YYYY\n" + table), Not(HasSubstr("contradicts")));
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
  const std::string mixed = file + "U,set-terms,loom,,7\n";
  EXPECT_THAT(details_in(mixed, answering({"fraction"}, mixed)),
              ElementsAre(HasSubstr("\"6.5\""), HasSubstr("\"7\"")));
}

const Members kBank{true, [](std::string_view) { return Named::another; },
                    [](pool::LedgerRequest&, std::string_view) { return Result<>(); }};
const std::string kTop = "ref,type,to,amount,";

// What a bank gets whose clerk says that each column is to be booked.
std::vector<std::string> booked(const std::string& file) {
  const ReadOptions options = answering({kYes, kEnter, "cents"}, file, {}, kBank);
  const ReadError error = failure(file, options, kBank);
  if (error.error.code != "accepted" && error.bad_rows.empty()) return {error.error.code};
  return details_in(file, options, kBank);
}

ReadOptions having_entered(const std::string& file, const char* answer, ReadOptions known = {}) {
  return {
      .profiles = {sheet_of(file, answering({answer}, file, std::move(known))).value().profile}};
}

TEST(Rates, AnAnswerHoldsOnlyForLikeNumbersUnderLikeHeadings) {
  const ReadOptions known =
      having_entered(kTop + "rate,fee\nT,set-terms,mill,,0.0625,0.005", "fraction");
  EXPECT_THAT(details_in(kTop + "rate,fee\nT,set-terms,mill,,0.11,0.01", known),
              ElementsAre(HasSubstr(R"("fee":"1")")));
  EXPECT_THAT(details_in(kTop + "rate (%),fee (%)\nT,set-terms,mill,,6.5,0.5", known),
              ElementsAre(HasSubstr(R"("fee":"0.5")")));
  for (const char* cells : {"6.5,0.5", "0.9,0.5", "6.5,0.02"}) {
    EXPECT_THAT(insisted_on(kTop + "rate,fee\nT,set-terms,mill,," + cells, known),
                HasSubstr("fraction"));
  }
}

TEST(Rates, OneOddCellNeverOverturnsSavedFractions) {
  const auto file = [](const char* first, const char* second) {
    return fmt::format("{}rate\nT-1,set-terms,mill,,{}\nT-2,set-terms,kiln,,{}", kTop, first,
                       second);
  };
  const ReadOptions known = after({"fraction"}, file("0.95", "0.065"));
  EXPECT_THAT(insisted_on(file("0.95", "6.5"), known), HasSubstr("0.95% (percent) or 95%"));
  EXPECT_THAT(insisted_on(file("7", "6.5"), known), HasSubstr("earlier files had fractions"));
  const ReadOptions mixed = after({"fraction", "percent"}, file("0.07", "6.5"), known);
  EXPECT_THAT(insisted_on(file("0.1", "6.5"), mixed), HasSubstr("0.1% (percent) or 10%"));
}

TEST(Rates, ARowThatIsNoRequestMakesNoSoundRowBad) {
  const std::string file =
      kTop + "rate,tenor\nT-1,set-terms,mill,,6.125,90\nT-2,set-terms,kiln,,11.75,180\n";
  for (const char* last :
       {"Total,,,,17.875,270", "Cancelled,,,,1,2", "ref,amount,type,to,tenor,rate"}) {
    EXPECT_THAT(failure(file + last, {}, kBank).bad_rows, ElementsAre(is_bad(4, ""))) << last;
  }
  EXPECT_TRUE(failure(file + "Total,,,,17.875,270", {}, kBank).may_leave_out);
}

TEST(Rates, ASumOfMoneyIsNoneAndTheReverse) {
  EXPECT_THAT(booked(kTop + "rate,Fee ($)\nT,set-terms,mill,,6.5,3"),
              ElementsAre(HasSubstr("must be a percentage")));
  EXPECT_THAT(booked(kTop + "rate,Fee\nT,set-terms,mill,,6.5,50"), ElementsAre(kAsks));
  EXPECT_THAT(booked(kTop + "Interest %\nW,pay,mill,5.00,6.5"),
              ElementsAre(HasSubstr("must be a sum")));
}

TEST(Paybacks, InterestIsReadAsAnAmountIs) {
  const std::string top = "ref;type;to;amount;interest\nW;pay;mill;5000;";
  EXPECT_THAT(booked(top + "40,625"), ElementsAre("number_format_unclear"));
  EXPECT_THAT(booked(top + "54,17"), ElementsAre(HasSubstr(R"("54.17")")));
  EXPECT_THAT(booked("ref,type,to,Amount in cents,interest\nW-1,pay,mill,500000,54"),
              ElementsAre(HasSubstr("write all in dollars")));
}

TEST(Details, AnUnquotedCommaMovesNone) {
  for (const auto& [rest, outcome] :
       {std::pair{"interest,fees\nW,pay,mill,4.00,1,625.00\nX,pay,mill,5.00,12.00,10.00",
                  "split at a comma"},
        {"interest,note\nW,pay,mill,4.00,1,625.00\nX,pay,mill,5.00,12.00", "split at a comma"},
        {"balance,interest,fees\nW,pay,mill,4.00,1,625.00,12.00,", "more cells"},
        {"interest,fees\nW,pay,mill,4.00,54,17", "needs_confirmation"},
        {"rate,late margin\nT,set-terms,mill,,6,5", "needs_confirmation"}}) {
    EXPECT_THAT(booked(kTop + rest), ElementsAre(HasSubstr(outcome))) << rest;
  }
}

TEST(Details, NoneIsDroppedOrChosenByAProposal) {
  for (const char* rest : {"Invoice Due Date\nA,draw-and-pay,bank,5,2027-04-08",
                           "Interest (USD)\nW,pay,mill,4.00,162.50",
                           "rate,Expiration Date\nT,set-terms,mill,,6.5,2027-04-08",
                           "Due\nA,draw-and-pay,bank,5.00,46485",
                           "Due Date,Maturity\nA,draw-and-pay,bank,5,2027-04-08,2027-05-08"}) {
    EXPECT_EQ(failure(kTop + rest, answering({}, kTop + rest, {}, kBank), kBank).error.code, kAsks)
        << rest;
  }
  for (const auto& [rest, outcome] :
       {std::pair{"Due\nA,draw-and-pay,bank,5,2027-04-08T00:00:00Z", "is not a day"},
        {"Due Date,Due Date\nA,draw-and-pay,bank,5,2027-04-08,2027-05-08", "two columns"},
        {"Due Date,New Due Date\nA,draw-and-pay,bank,5,2027-04-08,", "2027-04-08"}}) {
    EXPECT_THAT(booked(kTop + rest), ElementsAre(HasSubstr(outcome))) << rest;
  }
}

TEST(Paybacks, AnInvoicesNumberIsTheReferenceOnlyIfAClerkSaysSoAndNamesItsLoan) {
  const std::string file = "Wire Ref,type,to,amount,Invoice No\nW-88,pay,mill,5.00,INV-8\n";
  EXPECT_THAT(booked(file), ElementsAre(kAsks));
  EXPECT_THAT(details_in(file, answering({kYes, "only-one"}, file, {}, kBank), kBank),
              ElementsAre(HasSubstr("loan")));
}

TEST(DueDates, ABankMayBorrowFromAnother) {
  Members bank = kBank;
  bank.is_a_bank = [](std::string_view) { return true; };
  EXPECT_THAT(details_in(kTop + "due\nA,pay,bank,5,2027-04-08", {}, bank),
              ElementsAre(HasSubstr("2027-04-08")));
}

TEST(DueDates, AShortYearMayComeFirst) {
  for (const char* date : {"28-04-08", "28/04/08", "28-Apr-08"}) {
    const std::string file = asking_for({date});
    EXPECT_THAT(insisted_on(file), HasSubstr("2028-04-08 (year-first)"));
    EXPECT_THAT(details_in(file, answering({"year-first"}, file)),
                ElementsAre(HasSubstr("2028-04-08")));
  }
}

TEST(DueDates, ASavedOrderEndsOnceAFileContradictsIt) {
  const auto file = [](const char* dated, const char* due) {
    return fmt::format("{}Date,Due Date\nA,draw-and-pay,bank,5,{}/2028,{}/2028", kTop, dated, due);
  };
  const ReadOptions known = having_entered(file("01/05", "02/04"), "month-first");
  EXPECT_EQ(asked(file("03/25", "06/03"), known), "");
  EXPECT_THAT(insisted_on(file("25/03", "03/06"), known), HasSubstr("day-first"));
  EXPECT_THAT(insisted_on(file("21/02", "23/03"), known), HasSubstr("day-first"));
  const ReadOptions turned = having_entered(file("25/03", "03/06"), "day-first", known);
  EXPECT_EQ(asked(file("01/03", "26/08"), turned), "");
  EXPECT_THAT(insisted_on(file("01/03", "08/26"), turned), HasSubstr("month-first"));
  const std::string unclear = file("01/03", "03/06");
  EXPECT_THAT(insisted_on(unclear, turned), HasSubstr("two orders of dates"));
  EXPECT_THAT(details_in(unclear, answering({"day-first"}, unclear, turned)),
              ElementsAre(HasSubstr("2028-06-03")));
}

TEST(DueDates, ASavedOrderHoldsNeitherForAShorterYearNorForADayLongPast) {
  const ReadOptions in_full = having_entered(asking_for({"08-04-2028"}), "day-first");
  EXPECT_THAT(insisted_on(asking_for({"27-04-30"}), in_full), HasSubstr("year-first"));
  const ReadOptions in_short = having_entered(asking_for({"08-04-28"}), "day-first");
  EXPECT_EQ(asked(asking_for({"25-04-28"}), in_short), "");
  EXPECT_THAT(insisted_on(asking_for({"28-04-08"}), in_short), HasSubstr("year-first"));
}

TEST(DueDates, ARowWithNoOperationAndNoBankKeepsItsDateForTheResult) {
  const std::string file = asking_for({"2028-04-08"}) + "INV-9,,16.00,,2028-04-09\n";
  const Sheet sheet = sheet_of(file, {.leaves_out_bad_rows = true}).value();
  EXPECT_THAT(sheet.left_out.at(0).cells.details,
              ElementsAre(::testing::FieldsAre("due", "2028-04-09")));
  const std::string paybacks = kTop + "interest\nW-1,pay,mill,5.00,\nW-2,,,6.00,1.50\n";
  EXPECT_EQ(failure(paybacks, {}, kBank).bad_rows.at(0).cells.operation, "see-source");
}

}  // namespace
}  // namespace pledger::sheets::detail_columns_test
