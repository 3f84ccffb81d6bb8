// No row passes for a note, and no guess decides what is entered. Each test also has the ordinary
// files that are most like its doubtful ones.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <random>

#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets {
namespace {

const ReadOptions kLeavingOut{.leaves_out_bad_rows = true};

TEST(Columns, TwoThatCouldHoldTheReferencesAreAskedAboutIfTheyDiffer) {
  const std::string top = "Invoice No,Ref,Type,Amount\n";
  EXPECT_THAT(asked(top + "I-1,PO-7,draw,5"), HasSubstr(R"("I-1", and not from "Ref")"));
  EXPECT_THAT(read(top + "I-1,PO-7,draw,5", {.mapping = {{"reference_column", "Invoice No"}}}),
              ElementsAre("draw I-1 5.00"));
  EXPECT_EQ(read(top + "I-1,I-1,draw,5\n,I-2,draw,6").size(), 2);
  EXPECT_EQ(code_of("Ref,Drawdown,Drawdown amount,Repayment\nA,1,900,"), kAsks);
}

TEST(Columns, AStatedOneOutlastsAnotherStatementAndAnotherHeading) {
  const std::string top = "Document,Reference,Type,Amount";
  ReadOptions options{.mapping = {{"reference_column", "Document"}}};
  options = {.profiles = {read_sheet(as_bytes(top + "\nD-1,P-1,draw,5"), options)->profile}};
  EXPECT_EQ(code_of(top + ",Notes\nD-2,P-2,draw,5,", options), kAsks);
  options.mapping["draw_word"] = "Advance";
  EXPECT_THAT(read(top + "\nD-2,P-2,Advance,5", options), ElementsAre("draw D-2 5.00"));
}

TEST(References, DatesAndTimesAreKnownInEachFormThatSpreadsheetsSave) {
  for (const std::string ref : {"11/04/27", "4/3/27", "24.03.27", "3/4/2027 0:00", "12:30:00 PM",
                                "05.янв", "05/fev", "2027年3月", "03월 04일"}) {
    EXPECT_THAT(failure(kHeadings + ref + ",draw,1").bad_rows, ElementsAre(is_bad(2, "a date")))
        << ref;
  }
  for (const std::string ref : {"1.2.10", "45/17/27", "11/4", "12:30", "'11/04/27"}) {
    EXPECT_EQ(code_of(kHeadings + ref + ",draw,1"), "accepted") << ref;
  }
}

TEST(Strays, ARowOutsideItsColumnsIsNamed) {
  for (const std::string row :
       {"3 May;B-2;draw;700", "3 May\tB\trepay\t7", R"("3 May,B-2,draw,""1,250.00""")",
        "3 May|B|stop||mill", "3 May;B;draw;-700"}) {
    EXPECT_THAT(failure("date,ref,type,amount\n,A,draw,1\n" + row).bad_rows,
                ElementsAre(is_bad(3, "not in their columns")))
        << row;
  }
  EXPECT_THAT(failure("date,ref,draw,repay\n,A-1,1,\n3 May;B-2;;700").bad_rows,
              ElementsAre(is_bad(3, "not in their columns")));
}

TEST(Strays, ARowAboveTheHeadingsIsNamed) {
  for (const std::string& file :
       {"A-1,draw,1\n" + kHeadings + "S-1,draw,2", "5,draw,417\n" + kHeadings + "S-1,draw,2",
        "A-1,Advance,1\n" + kHeadings + "S-1,draw,2",
        std::string("A-1,,1\nref,draw,repay\nS-1,2,")}) {
    EXPECT_THAT(failure(file).bad_rows, ElementsAre(is_bad(1, "above the headings"))) << file;
  }
  EXPECT_THAT(asked("Alpha,1,\nref,draw,repay\nSigma,2,"), HasSubstr("Alpha"));
}

TEST(Strays, TitlesAndNotesAreCounted) {
  const std::string titles =
      "Drawdown report,March 2027\n\"Limit $1,250,000\"\nCredit limit,500000\nAccount 7:,12\n"
      "draw,3,1250.00\nCurrency:,USD\n\n";
  for (const std::string table :
       {"ref,type,amount,note\nA-1,draw,5,\n", "ref,draw,repay,note\nA-1,5,,\n"}) {
    const std::string file = titles + table + ",,,Checked 3 May\n,,,\n";
    const auto sheet = read_sheet(as_bytes(file), answering({"dollars"}, file));
    ASSERT_TRUE(sheet) << table;
    EXPECT_EQ(preview_json(*sheet)["skipped_rows"], 7);
  }
}

TEST(Strays, QuotesMayHoldLinesButNotRows) {
  for (const char* file : {"ref,type,amount,goods,notes\nA,draw,1,\"\nB,draw,2,\"\n",
                           "ref,type,amount,goods,notes\nA,draw,1,\"Pipe\nB,draw,2,Rod 8\"\n",
                           "ref,goods,draw,repay,notes\nA,\",1,\nB,\",2,\n",
                           "ref,goods,draw,repay,notes\nA-1,\"Pipe,1,\nB-1,Rod 8\",2,\n"}) {
    EXPECT_THAT(failure(file, kLeavingOut).bad_rows, ElementsAre(is_bad(2, "quotation"))) << file;
  }
  EXPECT_THAT(read("ref,type,amount,address\nA-1,draw,1,\"Unit 4, 12, Mill Road,\nPort Alder\""),
              ElementsAre("draw A-1 1.00"));
}

TEST(Strays, FilesThatWereJoinedAreOneList) {
  const std::string top = "\uFEFF\"Ref\",\"Type\",\"Amount\"\r\n";
  EXPECT_EQ(read(top + "A,draw,1\r\n\x1A" + top + "B,draw,2\r\n\x1A").size(), 2);
}

TEST(Amounts, NoOneCellChangesTheOthersAThousandfold) {
  const std::string list = "ref;type;amount\nA;draw;12,500\nB;draw;48,000\n";
  for (const std::string rest :
       {"C;draw;1250,000", "Rate;;4,25", "C;draw;4,25\nD;draw;1,50", "C;draw;4.25",
        "Rate;;4.25\nFee;;1,000.50", "Total;draw;60,500.00"}) {
    EXPECT_EQ(code_of(list + rest, answering({kSkip}, list + rest, kLeavingOut)),
              "number_format_unclear")
        << rest;
  }
  EXPECT_EQ(code_of("ref;type;amount\nA;draw;900\nB;draw;1250,000"), "number_format_unclear");
  for (const std::string rest :
       {"C;draw;1,250,000", "C;draw;1,250.50", "C;draw;4.25\nD;draw;1.5"}) {
    EXPECT_THAT(read(list + rest), testing::Contains("draw A 12500.00")) << rest;
  }
}

TEST(Amounts, ATailIsExplainedOnlyByNumbersLikeItInItsColumn) {
  for (const std::string table :
       {"memo\nA,draw,900,order 4471\nB,draw,12,500.00", "order\nA,draw,900,4471\nB,draw,12,500.00",
        "fee\nA,draw,900.00,4.50\nB,draw,12,500.00", "days\nA,draw,900,60\nB,draw,12,000",
        "memo\nA,draw,900,\nB,draw,12,50"}) {
    EXPECT_THAT(failure("ref,type,amount," + table).bad_rows, ElementsAre(is_bad(3, "split")))
        << table;
  }
  EXPECT_EQ(read("ref,type,amount,days\nA,draw,9000,90\nB,draw,12500,120\nC,draw,400,180").size(),
            3);
}

TEST(Amounts, SmallCodesBesideWholeAmountsAreNoCents) {
  for (const std::string table :
       {"status\nA,draw,900,10\nB,draw,12,20", "memo\nA,draw,900,rush\nB,draw,12,5",
        "order\nA,draw,900,X-12\nB,draw,80,4471\nC,draw,12,50"}) {
    EXPECT_EQ(code_if_vouched("ref,type,amount," + table), "accepted") << table;
  }
}

TEST(Amounts, OtherHeadingsPutTheRowsUnderThemInDoubt) {
  const std::string first = "ref,type,amount,fee\nA,draw,9000.00,45.00\n";
  for (const std::string top : {"ref,type,fee,amount", "Beleg,Art,Gebühr,Betrag",
                                "ref,type,,amount", "ref,type,fee 2027,amount"}) {
    EXPECT_EQ(code_of(first + top + "\nB,draw,60.00,12000.00", kLeavingOut), "bad_rows") << top;
  }
  EXPECT_EQ(code_if_vouched(first + "April,,,\nB,draw,tbd,USD\nC,draw,6.00,", kLeavingOut),
            "accepted");
}

TEST(Encodings, ValidUtf8IsUtf8) {
  std::string file = "Amounts in €\nref,type,amount,description\n";
  for (int row = 0; row < 12; ++row) {
    file += fmt::format("A{},draw,1,Spare parts and the cost of sending them to the port\n", row);
  }
  EXPECT_THAT(asked(file), HasSubstr("Amounts in €"));
}

TEST(Encodings, NoneHidesAWordThatWouldKeepARowOut) {
  const auto status = [](const std::string& heading, const std::string& cell) {
    return fmt::format("ref,type,amount,{}\nA,draw,1,\nB,draw,2,{}\n", heading, cell);
  };
  const std::string row = "\n" + kHeadings + "A,draw,1";
  for (const auto& [text, encoding] : std::vector<std::pair<std::string, const char*>>{
           {status("Status", "取消"), "Shift_JIS"},
           {"単位：千円" + row, "Shift_JIS"},
           {status("状态", "已作废"), "GB18030"},
           {status("Status", "취소"), "EUC-KR"},
           {status("Status", "отменено"), "windows-1251"},
           {"тыс. руб." + row, "windows-1251"},
           {status("Status", "annulée"), "macintosh"},
           {status("Währung", "Mark"), "IBM850"}}) {
    const std::string file = encoded(text, encoding);
    EXPECT_NE(code_of(file), "accepted") << text;
    EXPECT_EQ(code_of(file, {.encoding = encoding}), kAsks) << text;
  }
  EXPECT_EQ(code_if_vouched(
                encoded("Müller & Söhne, März\n" + status("Käufer", "Café Größe"), "windows-1252"),
                {.encoding = "windows-1252"}),
            "accepted");
}

TEST(Encodings, ChineseThatHappensToBeValidUtf8IsNotEnteredUnasked) {
  const auto is_sure = [](const std::string& file) {
    return check_encoding_is_sure(read_sheet(as_bytes(file), {}).value()).has_value();
  };
  for (const std::string ref : {"支票-1", "鲁A-1", "豫B-1"}) {
    EXPECT_FALSE(is_sure(encoded(kHeadings + ref + ",draw,1", "GB18030"))) << ref;
  }
  for (const std::string ref : {"支票-1", "N°1", "Счёт-1", "ŘEČ-1", "ΤΙΜ-1", "HĐ-1"}) {
    EXPECT_TRUE(is_sure(kHeadings + ref + ",draw,1")) << ref;
  }
}

TEST(Currencies, ATitleMayNameAnyOfThem) {
  const std::string table = "\n" + kHeadings + "A,draw,1";
  for (const std::string title : {"All amounts in Canadian dollars",
                                  "Hong Kong Dollar facility",
                                  "Amounts in Mexican pesos",
                                  "Amounts in pounds",
                                  "Amounts in South African rand",
                                  "Currency: TRY",
                                  "Currency:,COP",
                                  "Currency,MAD",
                                  "AUD drawdowns March",
                                  "Drawdowns 2027 CAD",
                                  "Drawdowns (XOF)",
                                  "Currency: shillings",
                                  "Montants en dollars canadiens",
                                  "Beträge in Schweizer Franken",
                                  "Amounts in MX$",
                                  "amounts in nzd",
                                  "Figures in naira",
                                  "Drawdowns in CAD 1 March 2027",
                                  "Week 12 AUD drawdowns",
                                  "Amounts in NZ dollars",
                                  "Canadian $",
                                  "In dollars (Canadian)",
                                  "Amounts in Taiwan dollars",
                                  "AUD 01/03/2027 drawdowns"}) {
    EXPECT_THAT(insisted_on(title + table), HasSubstr("Row 1 says")) << title;
  }
  for (const std::string title :
       {"ALL DRAWDOWNS", "Branch:,ALL", "MILL SDN BHD DRAWDOWNS", "Drawdowns in real time",
        "Amounts in US dollars", "Amounts in dollars", "Currency: United States Dollar",
        "Currency: USD - Page 1", "Prepared by,Bob", "Rate: 1.35 Canadian dollars", "Rand Mills",
        "Beträge in US-Dollar", "单位：美元", "Prepared by KMF", "Amounts in US$", "EUR/USD 1.08",
        "Amounts in $", "Fee of EUR 25 waived", "Drawdowns in Singapore"}) {
    EXPECT_EQ(code_if_vouched(title + table), "accepted") << title;
  }
}

TEST(Currencies, AHeadingOfAmountsMayNameAnyOfThem) {
  const auto under = [](const std::string& heading) {
    return code_of("ref,type," + heading + "\nA,draw,1", {.mapping = {{"amount_column", heading}}});
  };
  for (const char* heading : {"Amount (COP)", "Amount in rand", "Amount Canadian $", "amount_ngn",
                              "Som", "Betrag US-Dollar", "Top up"}) {
    EXPECT_EQ(under(heading), kAsks) << heading;
  }
  for (const char* heading : {"Sum", "Amount in dollars", "Amount (US$)"}) {
    EXPECT_EQ(under(heading), "accepted") << heading;
  }
}

TEST(Currencies, ACodeCountsUnlessItsColumnIsOfOtherWords) {
  const auto column = [](const char* heading, const char* first, const char* second) {
    return code_of(
        fmt::format("ref,type,amount,{}\nA,draw,1,{}\nB,draw,2,{}", heading, first, second));
  };
  EXPECT_EQ(column("In", "USD", "COP"), kAsks);
  EXPECT_EQ(column("Notes", "urgent", "CAD"), kAsks);
  EXPECT_EQ(column("Paid by", "LC", "CAD"), kAsks);
  EXPECT_EQ(column("Payment terms", "CAD", "CAD"), "accepted");
  EXPECT_EQ(column("Clerk", "Bob", "Ron"), "accepted");
}

TEST(Currencies, OneOnAGroupsFirstRowHoldsForTheGroup) {
  EXPECT_THAT(
      read_skipping("currency,ref,type,amount\nEUR,A,draw,1\n,B,draw,2\nUSD,C,draw,3\n,D,draw,4",
                    kLeavingOut),
      ElementsAre("draw C 3.00", "draw D 4.00"));
}

TEST(Balances, OneThatIsBroughtForwardIsNamedInAnyCell) {
  const std::string top = "ref,description,draw,repay\n";
  for (const std::string row : {"Balance b/f 28 Feb,", "JV-1,Balance brought forward", "0,B/F",
                                "JV-1,March opening balance", "1,Saldovortrag", "1,前月繰越"}) {
    EXPECT_THAT(held_back(top + row + ",520.00,\nA-1,,9.00,"), ElementsAre(2)) << row;
  }
  EXPECT_THAT(held_back(top + "A-1,,9.00,\nA-2,,5.00,\n2,Total for 1 March,14.00,"),
              ElementsAre(4));
  for (const std::string words : {"Balance payment", "Balance", "Total 40 cartons", "C/F Hamburg",
                                  "Shipment brought forward", "Repayment of opening balance"}) {
    EXPECT_EQ(code_if_vouched(fmt::format("{}A-1,,5.00,\nA-2,{},5.00,", top, words)), "accepted")
        << words;
  }
}

const std::string kApart = "ref,draw,repay,status\n";

TEST(Totals, OneIsNotDrawnWhereverItStandsAndWhateverItSums) {
  const std::string rows = "A-1,33.33,,\nA-2,33.33,,\nA-3,33.33,,\n";
  const std::string one_bad = rows + "A-4,50.00,,cancelled\n";
  for (const std::string& table :
       {one_bad + "Total March 2027,149.99,,", one_bad + "Total 4417,149.99,,",
        one_bad + "4 items,149.99,,", one_bad + "3,99.99,,", "Total Q1,7.00,,\n" + rows,
        "4417 Total,99.99,,\n" + rows, "March 2027,100.00,,\n" + rows, rows + "3 items,100.00,,",
        rows + "Q1,99.99,,", rows + "Total-Q1,7,,", rows + "Total(3),7,,",
        rows + "A-4,-5.00,,\nTotal 4417,94.99,,", "Balance 01/03/2027,5000.00,,\n" + rows}) {
    EXPECT_THAT(read_skipping(kApart + table, kLeavingOut),
                ElementsAre("draw A-1 33.33", "draw A-2 33.33", "draw A-3 33.33"))
        << table;
  }
  for (const std::string row :
       {"A-4,99.99", "PO4,66.66", "1003 A,66.66", "A-3 balance,7.00", "Total 4417,500"}) {
    EXPECT_EQ(read_if_vouched(fmt::format("{}{}{}", kApart, rows, row)).size(), 4) << row;
  }
  EXPECT_THAT(held_back(kApart + rows + "P-1,,9.99,\nNet 2027,90.00,,"), ElementsAre(6));
  EXPECT_EQ(read(kApart + rows + "Total 17,5.00", {.different_rows = {{5, 5}}}).size(), 4);
}

TEST(Totals, ANumberInItsLabelDoesNotMakeOneAnInvoice) {
  const std::string rows = "A-101,100.00,,\nA-102,250.00,,\nA-103,75.50,,\n";
  for (const std::string row : {"Total account 40001,426", "Total 40001,426", "Total C-1001,175.50",
                                "Batch 4711,425.50", "PO4,425.50"}) {
    EXPECT_THAT(held_back(fmt::format("{}{}{}", kApart, rows, row)), ElementsAre(5)) << row;
  }
  EXPECT_EQ(read(kApart + "7f3a,1.00,,\nc41-9,1.00,,\n90b7e2,1.00,,\ne5d11c8,3.00,,").size(), 4);
  EXPECT_EQ(read(kApart + "Total Oil 417,5.00,,\nTotal Oil 418,7.00,,").size(), 2);
}

TEST(Totals, TheirWordMayStandAnywhereAndBatchesVouchForEachOther) {
  const std::string rows = "A-101,100.00,,\nA-102,250.00,,\nA-103,75.50,,\n";
  for (const std::string label : {"C-1001 Total", "Sub Total C-1001", "Total - C-1001",
                                  "Customer total C-1001", "Summe Kunde 1001"}) {
    EXPECT_THAT(held_back(fmt::format("{}{}{},175.50", kApart, rows, label)), ElementsAre(5))
        << label;
  }
  const std::string two = "A-99,10.00,,\nA-100,20.00,,\nBatch 4710,30.00,,\n";
  const std::string three = rows + "Batch 4711,425.50,,\n";
  EXPECT_EQ(read_skipping(kApart + two + three, kLeavingOut).size(), 5);
  EXPECT_EQ(read_skipping(kApart + three + two, kLeavingOut).size(), 5);
}

TEST(Totals, LongExportsHaveNoneByChance) {
  std::mt19937 random(1);
  constexpr std::string_view kLetters = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";
  std::string codes = kHeadings;
  std::string small = kHeadings;
  std::string equal = kHeadings;
  for (int row = 0; row < 5'000; ++row) {
    for (int place = 0; place < 8; ++place) codes += kLetters[random() % kLetters.size()];
    codes += fmt::format("X,draw,{}.00\n", 500 * (1 + random() % 6));
    small += fmt::format("INV-{},draw,{}.{:02}\n", 10'000 + row, 1 + random() % 9, random() % 100);
    equal += fmt::format("INV-{},draw,500.00\n", 10'000 + row);
  }
  EXPECT_EQ(read(codes).size(), 5'000);
  EXPECT_EQ(read_if_vouched(small + "PO/2027/88,draw,15000.00").size(), 5'001);
  EXPECT_EQ(read_if_vouched(equal + "INV-1100A,draw,20000.00").size(), 5'001);
}

TEST(Totals, APeriodStandsOutAmongReferencesOfTheSameShape) {
  const std::string rows = "A-1,33.33,,\nA-2,33.33,,\nA-3,33.33,,\n";
  for (const std::string period : {"Mar-2027", "March-27", "Q1-2027"}) {
    EXPECT_THAT(held_back(fmt::format("{}{}{},99.99,,", kApart, rows, period)), ElementsAre(5))
        << period;
  }
  EXPECT_THAT(held_back(kApart + "417-1,5.00,,\n417-2,5.00,,\n2027-03,10.00,,"), ElementsAre(4));
  EXPECT_EQ(read_if_vouched(kApart + rows + "Mar-2027,50.00,,").size(), 4);
  EXPECT_EQ(read(kApart + "Jan-2027,5.00,,\nFeb-2027,5.00,,\nMar-2027,10.00,,").size(), 3);
  EXPECT_EQ(read(kApart + "2025,5.00,,\n2026,5.00,,\n2027,10.00,,").size(), 3);
  EXPECT_EQ(read(kApart + "1998,5.00,,\n1999,5.00,,\n2000,10.00,,").size(), 3);
  EXPECT_EQ(read(kApart + "202699,5.00,,\n202700,5.00,,\n202701,10.00,,").size(), 3);
}

TEST(Balances, OneIsKnownByItsDateOrByStandingFirst) {
  const auto first = [](const std::string& words, const std::string& rest = "") {
    return code_of("ref,description,draw,repay\nB-1," + words + ",500,\nB-2," + rest + ",7,");
  };
  for (const std::string words : {"Balance", "Carry forward", "Balance from February",
                                  "Outstanding at 1 March", "Saldo per 01.03.2027", "Old balance",
                                  "Balance on 1 March", "Balance 2026", "Outstanding"}) {
    EXPECT_EQ(first(words), kAsks) << words;
  }
  for (const std::string words : {"Balance payment", "Balance due 3 May"}) {
    EXPECT_EQ(first(words), "accepted") << words;
  }
  EXPECT_EQ(first("Balance", "Balance"), kAsks);
}

TEST(Amounts, AnUnquotedCommaMovesNoOtherValueIntoTheirPlace) {
  const std::string totals = "ref,type,invoice total,amount,note\n";
  for (const std::string& file : std::vector<std::string>{
           "ref,draw,repay\nA,700.00,\nB,12,000.00,", "ref,draw,repay\nA,700.00\nB,12,000.00",
           "ref,repay,draw\nA,700.00,\nB,$1,000", totals + "A,draw,900,720,\nB,draw,1,100.00,880,",
           totals + "A,draw,900,720\nB,draw,1,100.00,880", totals + "\nB,draw,1,100.00,880,",
           "ref,buyer,note,draw,repay\nA,Mill,,5,\nB,Forge, Inc.,,500,",
           "type,amount,buyer,ref,note\ndraw,5,Mill,A,\ndraw,6,Forge, Inc.,B,"}) {
    EXPECT_THAT(failure(file).bad_rows, ElementsAre(is_bad(3, "quotes"))) << file;
  }
  for (const std::string& file : std::vector<std::string>{
           "ref,draw,repay\nA,12,0.00\nB,12,0000000.00", "ref,draw,repay\nA,12,,\nB,,500,",
           totals + "A,draw,900,720,\nB,draw,110,88,rush,,",
           "ref,type,qty,amount,fee\nA,draw,1,100.00,4.50\nB,draw,2,200.00,4.50",
           "ref,type,amount,count\nA,draw,1250.55,90\nB,draw,900,120",
           "ref,type,amount,terms\nA,draw,8000,30\nB,draw,4000,At sight"}) {
    EXPECT_EQ(read_if_vouched(file).size(), 2) << file;
  }
}

TEST(Amounts, WhereRowsOmitTheirLastCellsAFullRowMayHideAnUnquotedComma) {
  const std::string fees = "ref,type,amount,fee\nA,draw,900,15.00\nB,draw,12,500.00\n";
  const std::string days = "ref,type,amount,days\nA,draw,900,90\nB,draw,12,120\n";
  for (const std::string& file : {fees, days}) {
    EXPECT_THAT(failure(file + "C,draw,700").bad_rows, ElementsAre(is_bad(3, "quotes"))) << file;
    EXPECT_EQ(read(file + "C,draw,700,").size(), 3) << file;
  }
  EXPECT_EQ(read("ref,type,amount,days\nA,draw,12.00,120\nB,draw,4000,120\nC,draw,7").size(), 3);
  // Its last cell is there, so the cells before it are where they belong.
  EXPECT_EQ(read("ref,type,amount,days,by\nA,draw,900,120,Ann\nB,draw,7,30").size(), 2);
}

TEST(Amounts, ARowWhoseWordsAndNumbersHaveMovedDoesNotDrawItsNeighbour) {
  const std::string totals = "ref,type,customer,invoice total,amount,note\n";
  const std::string fees = "ref,type,customer,amount,fee\nA,draw,Acme,900.00,9.00\n";
  for (const std::string& file :
       {totals + "A,draw,Acme,1000.00,900.00\nB,draw,Birch, Inc,600.00,500.00",
        totals + "\nB,draw,Birch, Inc,600.00,500.00,", totals + "\nB,draw,Birch,Inc,600.00,500.00",
        fees + "B,draw,600.00,6.00"}) {
    EXPECT_THAT(failure(file).bad_rows, ElementsAre(is_bad(3, "cells"))) << file;
  }
  const std::string orders = "ref,type,customer,order,amount,fee\nA,draw,Acme,4417,900.00,9.00\n";
  for (const std::string& file :
       {totals + "A,draw,Acme,1000.00,900.00\nB,draw,\"Birch, Inc\",600.00,500.00",
        totals + "A,draw,Acme,1000.00,900.00\nB,draw,Birch,n/a,500.00,30",
        orders + "B,draw,Birch,Verbal,500.00,5.00", orders + "B,draw,Birch,4418,500.00",
        fees + "B,draw,Birch,600.00", fees + "B,draw,1492,600.00,6.00"}) {
    EXPECT_EQ(read_if_vouched(file).size(), 2) << file;
  }
}

TEST(Amounts, AShiftShowsInAnyColumnAndOddWordsAloneAreNone) {
  const std::string dated = "ref,type,customer,date,invoice total,amount,note\n";
  const std::string totals = "ref,type,customer,invoice total,amount,note\n";
  for (const std::string& file : std::vector<std::string>{
           totals + "A,draw,Acme,1000.00,900.00\nB,draw,Citibank, N.A.,600.00,500.00",
           totals + "A,draw,Acme,1000.00,900.00,urgent\nB,draw,Birch, Inc,600.00,500.00",
           dated + "A,draw,Acme,2027-03-01,10.00,9.00\nB,draw,Birch, Inc,2027-03-02,6.00,5.00",
           "ref,type,date,invoice total,amount,note\n\nB,draw,March 1, 2027,600.00,500.00,",
           "ref,type,buyer,invoice total (USD),amount,x\n\nB,draw,Birch, Inc,600.00,500.00",
           "ref,type,date,amount,balance\nA,draw,2027-03-01,9.00,9.00\nB,draw,5.00,14.00"}) {
    EXPECT_THAT(failure(file).bad_rows, ElementsAre(is_bad(3, "cells"))) << file;
  }
  for (const std::string column : {"VAT", "Fee", "Gross/Net", "Currency of amount"}) {
    for (const std::string other : {"Exempt", "0.00"}) {
      const std::string file = fmt::format(
          "ref,type,customer,{},amount,balance\nA,draw,Acme,{},9.00,9.00\n"
          "B,draw,Birch,{},5.00,14.00",
          column, column.ends_with("amount") ? "USD" : other,
          column.ends_with("amount") ? "USD" : "Exempt");
      EXPECT_EQ(read_if_vouched(file).size(), 2) << file;
    }
  }
  EXPECT_EQ(read_if_vouched(
                "ref,type,buyer,VAT,amount,fee\nA,draw,Acme,1.00,9.00,\nB,draw,Birch,Exempt,5,2")
                .size(),
            2);
  EXPECT_EQ(read("ref,type,customer,date,amount,x\nA,draw,1001,20270301,9\nB,draw,1002,20270302,5")
                .size(),
            2);
}

TEST(Amounts, HeadingsThatGiveOnlyTheChangedOnesPutRowsInDoubt) {
  for (const std::string top :
       {",,Fee,Amount", ",,Fee,", ",,Gebühr,Betrag", "April,,Cost,Amount"}) {
    EXPECT_EQ(code_of("ref,type,amount,fee\nA,draw,1.00,0.10\n" + top + "\nB,draw,0.20,2.00",
                      kLeavingOut),
              "bad_rows")
        << top;
  }
}

TEST(Strays, ACellWithAReferenceAndAnAmountIsNoRemark) {
  const std::string table = "date,ref,draw,repay\n2027-03-01,A-1,1.00,\n";
  for (const std::string cell :
       {"2027-03-02 draw B-2 700.00", "2027-03-02 A-2 draw USD 700.00", "2027-03-02 C-2 700.00",
        "2 March C-2 $700", "02.03.2027 4417 50", "C-2 700", "3 May B-2 draw 700",
        "2 March 2027 C-2 700", "700 repay 4417 Mill"}) {
    EXPECT_THAT(asked(table + cell + ",,,"), HasSubstr("Row 3 says")) << cell;
  }
  for (const std::string cell :
       {"Page 1 of 2", "2027-03-02 Drawdown report page 1", "Printed 2027-03-02 10:15 by clerk 7",
        "Call 020 7946 0958", "Rate 1.08 on 3 May 2027", "IBAN DE89 3704 0044", "2027-03-02 10:15",
        "Form F-12 of 2027"}) {
    EXPECT_EQ(code_if_vouched(table + cell + ",,,"), "accepted") << cell;
  }
  EXPECT_EQ(code_of("2027-03-02 B-2 draw 700.00\n" + table), kAsks);
  EXPECT_EQ(code_of("\"Drawdown\",March,2027\n" + kHeadings + "A-1,draw,1"), "accepted");
}

TEST(Currencies, AUnitNeedNotBeKnownToRefuseAFile) {
  const std::string table = "\n" + kHeadings + "A,draw,1";
  for (const std::string title : {"Amounts in USD k",
                                  "Amounts in USD m",
                                  "Amounts in MUSD",
                                  "Drawdowns (USD m)",
                                  "Drawdowns 2027 kUSD",
                                  "All amounts are euros",
                                  "Euro account",
                                  "Sterling facility",
                                  "Drawdowns March €",
                                  "Drawdowns March 2027 - £",
                                  "Amounts in Rs.",
                                  "Amounts in RM",
                                  "Amounts in zł",
                                  "Figures are stated in local currency",
                                  "Amounts in hundreds of dollars",
                                  "All amounts in k USD",
                                  "Drawdowns USD mn March",
                                  "Drawdowns in zł",
                                  "Drawdowns (RM)",
                                  "Amounts in RM unless stated"}) {
    EXPECT_THAT(insisted_on(title + table), HasSubstr("Row 1 says")) << title;
  }
  for (const std::string title :
       {"Currency: All", "Currency:,All", "Currency: in USD", "Amounts in USD (converted from EUR)",
        "Office in Sterling Heights", "Warehouse in Thousand Oaks", "Cancelled invoices excluded",
        "Amounts in red are overdue", "Amounts in whole dollars", "Amounts in March 2027",
        "Euro Mills Ltd drawdowns", "Report by Li Yuan", "Facility of 5 MUSD", "Invoice fee 25 €",
        "Sterling Bank statement", "Amounts in U.S.D.", "Total amount in file",
        "Drawdowns in UK"}) {
    EXPECT_EQ(code_if_vouched(title + table), "accepted") << title;
  }
}

TEST(Currencies, AWordForDollarsDoesNotExcuseTheRestOfAUnit) {
  const std::string table = "\nref,type,amount\nA,draw,1250";
  for (const std::string title :
       {"Amounts in US cents", "Amounts in minor units", "Amounts in local currency units",
        "Amounts in Aus dollars", "Amounts in Can. dollars", "Amounts x1000", "In USD hundreds",
        "Amounts in USD cents", "Figures in tens of dollars", "Values (x 1 000)"}) {
    EXPECT_THAT(insisted_on(title + table), HasSubstr("Row 1 says")) << title;
  }
  for (const std::string title :
       {"Amounts in United States dollars", "Amounts in dollars and cents", "Amounts in USD net",
        "Amounts in full US dollars", "Amounts in units", "Amounts in US Dollars ($)",
        "Amounts in green are paid", "Amounts in the table below", "Importes en dólares",
        "Montants en dollars US", "Amounts in actual USD", "Amounts in $ US"}) {
    EXPECT_EQ(code_if_vouched(title + table), "accepted") << title;
  }
}

TEST(Currencies, NoPunctuationHidesAUnitOrMakesOneOfDollars) {
  const std::string table = "\nref,type,amount\nA,draw,1250";
  for (const std::string title :
       {"Amounts in minor currency units.", "Amounts in units of 1000",
        "Amounts in USD (minor units)", "Amounts in the local currency", "Amounts in USD thous.",
        "Amounts in minor units - March 2027", "All amounts are in local currency units.",
        "Amounts in the smallest currency unit", "Amounts in USD mil", "Amounts in dollars Cdn",
        "Amounts x100", "Amount in minor units", "Amounts reported in minor units",
        "(Amounts in RM)"}) {
    EXPECT_THAT(insisted_on(title + table), HasSubstr("Row 1 says")) << title;
  }
  for (const std::string title :
       {"(Amounts in USD)", "Drawdowns March 2027 (amounts in USD)", "(All amounts in US dollars)",
        "Amounts in USD:", "All amounts in US funds", "Amounts in USD*", "[Amounts in USD]",
        "Amounts in US currency", "Amounts in $USD", "Amounts in USD$",
        "Amounts in base currency (USD)", "Amounts in USD (unaudited)",
        "Amounts in USD for all business units", "Amounts in USD. Prepared by the trade unit",
        "Amounts in USD - Business unit North", "Amounts in red are in dispute.",
        "(amounts in brackets)"}) {
    EXPECT_EQ(code_if_vouched(title + table), "accepted") << title;
  }
}

TEST(Currencies, OnlyWhatStandsNextToTheDollarsQualifiesThem) {
  const std::string table = "\"\nref,type,amount\nA,draw,1250";
  for (const std::string ending :
       {", thousands", " - thousands", ", 000s", ": cents", " - minor units"}) {
    EXPECT_EQ(code_of(fmt::format("\"Amounts in USD{}{}", ending, table)), kAsks) << ending;
  }
  for (const std::string title :
       {"Amounts in U.S. dollars unless otherwise stated", "Amounts in U.S. dollars as of 31 March",
        "Drawdown amounts in March 2027 (USD)", "Amounts in reporting currency: USD",
        "Amounts in account currency (USD)", "Amounts in USD | Business unit: Exports",
        "Amounts in USD (Acme Paper Mill)"}) {
    EXPECT_EQ(code_if_vouched(fmt::format("\"{}{}", title, table)), "accepted") << title;
  }
}

TEST(Amounts, HeadingsAloneDoNotMakeWholeRowsShifted) {
  for (const std::string top : {"ref,type,description,customer,country,amount,VAT",
                                "ref,type,branch,customer,country,amount,fee"}) {
    EXPECT_EQ(
        read(top + "\nA,draw,Steel,10023,DE,9.00,4.50\nB,draw,Parts,10024,FR,5.00,2.50").size(), 2)
        << top;
  }
  EXPECT_EQ(read("ref,type,customer,price terms,amount,fee\nA,draw,Acme,FOB,9.00,5.00").at(0),
            "draw A 9.00");
}

TEST(Totals, TheLengthOfALabelAndAWordAfterAnInvoicesNumberDecideNothing) {
  const std::string rows =
      "INV-101,100.10,,\nINV-102,250.25,,\nINV-102A,10.00,,\nINV-103,333.33,,\n";
  for (const std::string label : {"Siemens", "Overall"}) {
    EXPECT_THAT(asked(fmt::format("{}{}{},693.68", kApart, rows, label)),
                HasSubstr(label + "\" is not written like the others, and has the sum"));
  }
  for (const std::string words : {"lump sum", "Soma Ltd", "C/F"}) {
    EXPECT_EQ(read_if_vouched(fmt::format("{}{}INV-104 {},77.00", kApart, rows, words)).size(), 5)
        << words;
  }
}

TEST(Cells, AStopOrAResumptionMayHaveTheZeroThatAResultGivesIt) {
  const std::string headings = "reference,operation,amount,counterparty\n";
  EXPECT_THAT(read(headings + "A,stop,0.00,mill\nB,resume,0,mill\nC,draw,5.00,"),
              ElementsAre("stop A 0.00", "resume B 0.00", "draw C 5.00"));
  EXPECT_THAT(read_if_vouched(headings + "ST-7,stop,0.00,mill\nG-3 balance,grant,5,mill"),
              ElementsAre("stop ST-7 0.00", "grant G-3 BALANCE 5.00"));
  EXPECT_THAT(failure(headings + "C,draw,0.00,").bad_rows, ElementsAre(is_bad(2, "zero")));
}

TEST(Cells, TheGuardOfAResultDoesNotMakeTheLongestReferenceTooLong) {
  const std::string longest = std::string(60, '0') + "4417";
  EXPECT_THAT(read(kHeadings + "'" + longest + ",draw,1"),
              ElementsAre("draw " + longest + " 1.00"));
  EXPECT_THAT(failure(kHeadings + "'0" + longest + ",draw,1").bad_rows,
              ElementsAre(is_bad(2, "64")));
}

TEST(Cells, ALongOneIsRefusedBeforeItIsRead) {
  EXPECT_THAT(failure(kHeadings + "A,draw," + std::string(300, '1')).bad_rows,
              ElementsAre(is_bad(2, "too long")));
  EXPECT_EQ(code_of(kHeadings + "A,draw,\"" + std::string(300, ' ') + "1\""), "accepted");
}

TEST(Cells, ReadingStopsWhenTheCallerLeaves) {
  int rows = 0;
  EXPECT_EQ(code_of(kHeadings + "A,draw,1\nB,draw,2\nC,draw,3",
                    {.is_abandoned = [&] { return ++rows >= 2; }}),
            "busy");
  EXPECT_EQ(rows, 2);
}

}  // namespace
}  // namespace pledger::sheets
