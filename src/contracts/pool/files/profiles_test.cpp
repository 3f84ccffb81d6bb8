// What the reader cannot account for is asked about once, and the answers hold for the layout.
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets {
namespace {

TEST(Profiles, NoTypeOrStatusIsDrawnUnaskedInAnyLanguage) {
  for (const auto& [heading, usual, other] : {std::tuple{"Transaction Type", "Invoice", "Payment"},
                                              {"Kind", "Invoice", "Receipt"},
                                              {"Doc. type", "RV", "DZ"},
                                              {"Status", "Open", "Paid"},
                                              {"Status", "10", "20"},
                                              {"Tila", "Avoin", "Maksettu"}}) {
    const std::string march =
        fmt::format("Ref,Amount,{0}\nA-1,5.00,{1}\nA-2,6.00,{1}\n", heading, usual);
    const std::string april = fmt::format("{}A-3,8.00,{}\n", march, other);
    EXPECT_EQ(code_of(april, answering({}, april, kAllDraws)), kAsks) << april;
    const ReadOptions known = after({}, march, kAllDraws);
    EXPECT_THAT(read(march, known), ElementsAre("draw A-1 5.00", "draw A-2 6.00"));
    EXPECT_THAT(
        failure(april, known).questions.list,
        ElementsAre(::testing::FieldsAre(HasSubstr(other), ElementsAre(4), ::testing::_, "")));
    EXPECT_EQ(read(april, after({kSkip}, april, known)), read(march, known));
  }
}

TEST(Profiles, OrdinaryFilesAskOnlyAboutUnusedColumns) {
  const std::string table =
      "\nInvoice date,Ref,Type,Amount,Customer,Salesperson,PO,Currency,Due,Remarks\n"
      "2027-03-02,A-1,draw,5.00,Total Oil,Ann,PO-7,USD,3 May 2027,Balance payment\n,,,\n"
      "2027-03-03,A-2,draw,6.00,Mill,Bob,,USD,-,\"Pallets 3, 4\nleft on Friday\"\n,Total,,11.00\n";
  for (const std::string title :
       {"", "Drawdowns March 2027", "Alder Exports Ltd", "Q1 drawdown requests", "sep=,",
        "Open invoices as of 31 March 2027", "Prepared by Ann Smith on 2027-03-31 09:12",
        "Monthly financing schedule,Page 1 of 2"}) {
    EXPECT_THAT(read(title + table), ElementsAre("draw A-1 5.00", "draw A-2 6.00"))
        << asked(title + table);
  }
}

TEST(Profiles, ARemarkOfTwoLinesWithNumbersBetweenCommasIsNoRow) {
  EXPECT_THAT(read("Remark,Reference,Drawdown,Repayment\n"
                   "\"Pallets 3, 4, 7, 8, 12\nleft on Friday\",INV-1,410.00,\n"),
              ElementsAre("draw INV-1 410.00"));
}

TEST(Profiles, AnInvoiceWithAKnownHeadingInItIsNotOfferedAsTheHeadings) {
  EXPECT_THAT(failure("Beleg;Betrag;Whg\n1800000041;12500.00;USD\n", kAllDraws).headings,
              ElementsAre("Beleg", "Betrag", "Whg"));
}

TEST(Profiles, AConfirmationSettlesOnlyTheQuestionsThatWereShown) {
  const std::string top = "Ref,Type,Amount,Status\n";
  ReadOptions options = answering({}, top + "A,draw,5,Open");
  EXPECT_EQ(code_of(top + "A,draw,5,Open", options), "accepted");
  EXPECT_EQ(code_of(top + "A,draw,5,Paid", options), kAsks);
  for (const char* answers : {"1=draw", "2=skip", "0=skip"}) {
    options.confirmation.answers = parse_answers(answers).value();
    EXPECT_EQ(code_of(top + "A,draw,5,Open", options), kAsks) << answers;
  }
}

TEST(Profiles, AnotherReportWithTheSameHeadingsAsksAgain) {
  const auto report = [](const char* title, const char* series = "EXP") {
    return fmt::format("Alder Exports\n{0}\nRef,Pending\n{1}/7,5.00\n{1}/8,6.00", title, series);
  };
  const ReadOptions known = after({}, report("Bills Receivable on Wed 31st March 2027"));
  for (const char* title : {"Bills Receivable on Fri 30th April 2027", "",
                            "Bills Receivable\nPrepared by Ann\nDrawdowns"}) {
    EXPECT_EQ(code_of(report(title), known), "accepted") << title;
  }
  for (const char* title : {"Bills Payable", "Quotation List"}) {
    EXPECT_THAT(insisted_on(report(title), known), HasSubstr(title));
    EXPECT_EQ(code_of(report(title), after({"dollars"}, report(title), known)), "accepted");
  }
  EXPECT_THAT(insisted_on(report("Bills Receivable", "CN"), known), HasSubstr("CN/7"));
}

TEST(Profiles, AnswersForOneOperationDoNotHoldForAnother) {
  const std::string file = "Ref,Amount,Kind\nA-1,5.00,Invoice\n";
  ReadOptions known = after({}, file, kAllDraws);
  known.operation = "repay";
  EXPECT_EQ(code_of(file, known), kAsks);
  known.profiles.push_back(after({}, file, known).profiles[0]);
  known.operation = "";
  EXPECT_EQ(code_of(file, known), kAsks);
}

TEST(Profiles, AGrantIsStatedForEachFile) {
  const std::string file = "Limiten\nRef,Borrower,Amount\nL-1,mill,500\n";
  EXPECT_EQ(code_of(file, after({}, file, {.operation = "grant"})), "columns_unclear");
}

TEST(Profiles, AColumnThatIsIgnoredTakesAnyNameButNoCurrency) {
  const std::string top = "Ref,Type,Amount,Asiakas\n";
  const ReadOptions known = after({kIgnore}, top + "A,draw,5,Koivu\nB,draw,6,Tammi");
  EXPECT_EQ(code_of(top + "C,draw,7,Kuusi", known), "accepted");
  EXPECT_EQ(code_of(top + "C,draw,7,EUR", known), kAsks);
}

TEST(Profiles, AnInheritedOneAnswersNothingThatNoClerkSaw) {
  const ReadOptions inherited{.profiles = {{.headings = {"amount", "beleg", "status", "type"},
                                            .is_inherited = true,
                                            .mapping = {{"reference_column", "Beleg"}}}}};
  const std::string file = "Offene Posten\nBeleg,Type,Amount,Status\nA,draw,5,Frei\n";
  EXPECT_THAT(asked(file, inherited), AllOf(HasSubstr("Offene Posten"), HasSubstr("Frei")));
  EXPECT_THAT(read_if_vouched(file, inherited), ElementsAre("draw A 5.00"));
  EXPECT_EQ(code_of(file + "B,draw,6,Bezahlt", inherited), kAsks);
  EXPECT_EQ(code_of("Amounts in thousands\n" + file, inherited), kAsks);
  const ReadOptions learnt = after({}, file, inherited);
  EXPECT_EQ(code_of(file, learnt), "accepted");
  EXPECT_EQ(code_of("Summat tuhansina\n" + file, learnt), kAsks);
}

TEST(Profiles, LinesOfOneInvoiceCountOnceOnlyIfEachHasTheWholeAmount) {
  const std::string top = "Ref,Type,Amount,Description\nA-1,draw,5,Cloth\n";
  const ReadOptions known = after({}, top + "A-1,draw,5,Freight");
  EXPECT_THAT(read(top + "A-1,draw,5,Tea", known), ElementsAre("draw A-1 5.00"));
  const std::string parts = top + "A-1,draw,6,Freight";
  EXPECT_THAT(failure(parts, answering({kEnter}, parts, known)).bad_rows,
              ElementsAre(is_bad(3, "repeats")));
}

TEST(Profiles, AnEqualInstalmentIsNoLineOfAnInvoice) {
  const std::string top = "Ref,Type,Amount,Description,Due Date\nA-1,draw,5,Cloth,2027-05-01\n";
  const ReadOptions known = after({}, top + "A-1,draw,5,Freight,2027-05-01");
  EXPECT_THAT(insisted_on(top + "A-1,draw,5,Cloth,2027-06-01", known),
              HasSubstr(R"(differ in column "Due Date")"));
}

TEST(Profiles, AllTheLinesOfInvoicesAreOneQuestion) {
  const std::string file =
      "Ref,Type,Amount,Quantity,Price\nA-1,draw,5,1000,1.00\nA-1,draw,5,2000,1.00\n"
      "A-2,draw,6,3000,2.00\nA-2,draw,6,3000,4.00";
  EXPECT_THAT(failure(file).questions.list.at(0).rows, ElementsAre(3, 5));
}

TEST(Profiles, AConfirmationDoesNotLoseToColumnsThatAColleagueStated) {
  const std::string file = "Num,Type,Amount,Part\nA-1,draw,5.00,";
  ReadOptions options = answering({}, file);
  options.profiles = after({}, file, {.mapping = {{"reference_column", "Num"}}}).profiles;
  EXPECT_EQ(code_of(file, options), "reading_changed");
}

TEST(Profiles, AnswersThatRelease05SavedWithoutEvidenceAskOnceMore) {
  const ReadOptions old{
      .profiles = {{.headings = {"amount", "ref"},
                    .operation = "draw",
                    .keeps_operation = true,
                    .answers = {{topic_of("lasting", "", "draw"), kYes},
                                {topic_of("note", "", "thousands"), "thousands"},
                                {topic_of("trait 1 draw", "ref", "5 "), kSkip}}}}};
  const std::string file = "In thousands\nRef,Amount\n70002,5\n70003,6";
  EXPECT_THAT(insisted_on(file, old), AllOf(HasSubstr("once in thousands"), HasSubstr("70002")));
  EXPECT_THAT(read(file, answering({"thousands", kEnter}, file, old)),
              ElementsAre("draw 70002 5000.00", "draw 70003 6000.00"));
}

TEST(Profiles, ANewTitleOfKnownWordsAsksWhereTheOperationIsSaved) {
  for (const std::string table : {"\nNum,Total\nA-1,5.00", "\nRef,Type,Amount\nA-1,Item,5.00"}) {
    for (const auto& [first, next] : {std::pair{"Open Invoices", "Open Bills"},
                                      {"Unpaid Invoices", "Unpaid Bills"},
                                      {"", "Credit Report"}}) {
      EXPECT_THAT(insisted_on(next + table, after({"draw"}, first + table)), HasSubstr(next));
    }
  }
}

TEST(Profiles, EveryFilledColumnThatIsNotUsedIsAskedAboutOnce) {
  const std::string top = "Ref,Type,Amount,Remarks,Shipped\n";
  const auto questions = [&](const std::string& rows, const ReadOptions& options = {}) {
    const auto sheet = read_sheet(as_bytes(top + rows), options);
    return sheet ? std::vector<Question>() : sheet.error().questions.list;
  };
  const auto is_about = [](const char* text) {
    return ElementsAre(::testing::Field(&Question::text, HasSubstr(text)));
  };
  const std::string rows = "A-1,draw,5,Cloth,\nA-2,draw,6,already paid,\nA-3,draw,8,Tea,\n";
  EXPECT_THAT(questions("A-1,draw,5,-,\n"), ElementsAre());
  EXPECT_THAT(questions(rows), is_about("already paid"));
  const ReadOptions known = after({}, top + rows);
  EXPECT_THAT(questions("A-4,draw,5,Tea,\n", known), ElementsAre());
  EXPECT_THAT(questions("A-4,draw,5,Jute,\n", known), is_about("had this remark"));
  EXPECT_THAT(questions("A-4,draw,5,Tea,2027-03-02\n", known), is_about("Shipped"));
}

TEST(Profiles, AnEmptyAmountNeverMakesDocumentNumbersTheAmounts) {
  const auto file = [](const std::string& heading) {
    return "Assignment,Document Number,Date," + heading +
           "\n90001041,1800001041,02.03.2027,12500.50\n"
           "90001042,1800001042,02.03.2027,\n90001043,1800001043,02.03.2027,900\n";
  };
  const std::string known = file("Amount in local currency");
  EXPECT_THAT(failure(known, answering({}, known)).bad_rows,
              ElementsAre(is_bad(3, "amount is empty")));
  EXPECT_EQ(code_of(file("Betrag")), "columns_unclear");
}

TEST(Profiles, AHeadingMaySayMoreThanThatItHoldsAStatus) {
  const auto file = [](const std::string& heading, const std::string& cell) {
    return fmt::format("Ref,Type,Amount,{}\nA-1,draw,5.00,\nA-2,draw,6.00,{}", heading, cell);
  };
  for (const auto& [heading, cell] : {std::pair{"Status text", "Paid"},
                                      {"Type name", "Refund"},
                                      {"Tila", "Maksettu 3.5."},
                                      {"Date paid", "2027-03-04"},
                                      {"Clearing Document", "14000017"},
                                      {"Unit", "1000"}}) {
    EXPECT_THAT(held_back(file(heading, cell)), ElementsAre(3)) << heading;
  }
  EXPECT_THAT(held_back(file("Status date", "2027-03-04")), ElementsAre(2, 3));
  for (const auto& [heading, cell] : {std::pair{"Value in doc. currency", "900"},
                                      {"Currency rate", "1.08"},
                                      {"Subtotal", "4.00"},
                                      {"Prepaid", "4.00"},
                                      {"Units", "40"}}) {
    EXPECT_EQ(code_of(file(heading, cell)), "accepted") << heading;
  }
}

TEST(Profiles, ASectionOfOtherRowsCanBeSkipped) {
  for (const std::string label : {"Payments", "Paid", "Cancelled invoices"}) {
    const std::string file = "Ref,Amount\nMarch\nA-1,5.00\n" + label + "\nA-2,6.00\nA-3,8.00";
    EXPECT_THAT(held_back(file, kAllDraws), ElementsAre(5, 6)) << label;
    EXPECT_THAT(read_skipping(file, kAllDraws), ElementsAre("draw A-1 5.00")) << label;
  }
}

TEST(Profiles, TotalsByCustomerAreOneQuestionHoweverManyAndWhateverTheirNames) {
  const auto month = [](char first, int customers) {
    std::string file = "Ref,Amount\n";
    for (int number = 0; number < customers; ++number) {
      file += fmt::format("A-{0},{0}.25\nYhteensä {1}{2}o,{0}.25\n", 101 + number, first,
                          char('a' + number));
    }
    return file;
  };
  const ReadOptions known = after({kSkip}, month('K', 20), kAllDraws);
  EXPECT_EQ(read(month('K', 20), known).size(), 20);
  EXPECT_EQ(read(month('T', 2), known).size(), 2);
}

TEST(Profiles, ATotalStandsOutAmongReferencesWithAWordToo) {
  EXPECT_THAT(held_back("Ref,Amount\nLasku 101,5\nLasku 102,7\nYhteensä 4417,9", kAllDraws),
              ElementsAre(4));
}

TEST(Profiles, ARequestThatLacksItsReferenceIsNoTotalByChance) {
  EXPECT_THAT(failure(kHeadings + "A-1,draw,100\nA-2,draw,100\n,draw,200").bad_rows,
              ElementsAre(is_bad(4, "reference is empty")));
}

TEST(Profiles, AnExportsTypesMayIncludeAKnownWord) {
  const std::string file = "Ref,Type,Amount\nA-1,Invoice,5\nA-2,Invoice,7\nA-3,Repayment,1";
  EXPECT_THAT(read(file, answering({"draw"}, file)),
              ElementsAre("draw A-1 5.00", "draw A-2 7.00", "repay A-3 1.00"));
}

TEST(Profiles, ReadingStopsOnceThereIsTooMuchToAskAbout) {
  std::string file = "x,Ref,Type,Amount\n,A-1,draw,5\n";
  for (int row = 0; row < 30'000; ++row) {
    for (const char digit : std::to_string(10'001 + row)) file += char(digit - '0' + 'a');
    file += '\n';
  }
  int rows = 0;
  EXPECT_EQ(code_of(file, {.is_abandoned = [&] { return ++rows > 20'000; }}), "columns_unclear");
}

TEST(Profiles, EmptyAmountsNeverMakeAnotherColumnTheAmounts) {
  for (const char* file : {"Beleg,Auftrag,Betrag\nA-1,41041,1200\nA-2,41042,\nA-3,41043,900\n",
                           "Beleg,Steuer,Betrag\nA-1,12.00,120.00\nA-2,13.00,\nA-3,9.00,90.00\n",
                           "Beleg,Tax,Total\nA-1,12.00,120.00\nA-2,13.00,\nA-3,9.00,\n"}) {
    EXPECT_EQ(code_of(file), "columns_unclear") << file;
  }
}

TEST(Profiles, AColumnThatAClerkPassedOverIsAskedAboutIfItHasWords) {
  std::string file = "Doc,Type,Amount,Reference\nD-99,draw,5,disputed\n";
  for (int row = 0; row < 20; ++row) file += fmt::format("D-{},draw,7,Tea {:c}\n", row, 'A' + row);
  const auto sheet = read_sheet(as_bytes(file), {.mapping = {{"reference_column", "Doc"}}});
  ASSERT_FALSE(sheet);
  EXPECT_THAT(sheet.error().questions.list.at(0).text, HasSubstr("disputed"));
}

TEST(Profiles, ASoundFileWithAnUnusedColumnGetsThatOneQuestionOnce) {
  const std::string top = "Reference,Operation,Amount,";
  for (const std::string& file :
       {top + "Days\nD-1,draw,9000,90\nD-2,draw,\"12500\",120\nD-3,draw,4000,60\n",
        top + "Address\nA-1,draw,900.00,\"Unit 4, 12, Harbour Road,\nPort Alder\"\n"
              "A-2,draw,50.00,Mill Lane\n",
        top + "Description\nD-1,draw,5000.00,Advance payment\nD-2,draw,5000.00,Balance payment\n",
        top + "Payment terms\nP-1,draw,900.00,LC\nP-2,draw,700.00,CAD\n",
        std::string(
            "Remark,Reference,Drawdown,Repayment\n"
            "\"Pallets 3, 4, 7, 8, 12\nleft on Friday\",INV-1,410.00,\nrest,INV-2,75.00,\n")}) {
    const auto first = read_sheet(as_bytes(file), {});
    ASSERT_FALSE(first) << file;
    EXPECT_THAT(first.error().questions.list,
                ElementsAre(::testing::Field(&Question::text, HasSubstr("does not read column"))));
    const auto again = read_sheet(as_bytes(file), after({}, file));
    ASSERT_TRUE(again) << file;
    EXPECT_THAT(again->skipped, ::testing::IsEmpty());
  }
}

TEST(Profiles, ARemarkInALaterFileKeepsItsRowOut) {
  const auto file = [](const std::string& remark) {
    return "Ref,Type,Amount,Remarks\nA-1,draw,5,Cloth\nA-2,draw,6," + remark + "\nA-3,draw,8,Tea\n";
  };
  const ReadOptions known = after({}, file("Wool"));
  EXPECT_THAT(held_back(file("already paid"), known), ElementsAre(3));
  const ReadOptions told = after({kSkip}, file("already paid"), known);
  EXPECT_THAT(read("Ref,Type,Amount,Remarks\nA-4,draw,5,Tea\nA-5,draw,6,already paid", told),
              ElementsAre("draw A-4 5.00"));
  EXPECT_EQ(code_of(file("disputed"), after({kIgnore}, file("Jute"), known)), "accepted");
}

TEST(Profiles, ARemarkAmongOthersThatAreAllNewKeepsItsRowOut) {
  const std::string top = "Ref,Type,Amount,Remarks\n";
  const ReadOptions known = after({}, top + "A-1,draw,5,Cloth\nA-2,draw,6,Wool\nA-3,draw,8,Tea");
  EXPECT_THAT(held_back(top + "A-4,draw,5,Jute\nA-5,draw,6,already paid\nA-6,draw,8,Rice", known),
              ::testing::Contains(3));
}

}  // namespace
}  // namespace pledger::sheets
