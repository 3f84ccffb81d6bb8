#include "contracts/pool/files/sheet.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "contracts/pool/files/reading_test.h"
#include "sheets/csv.h"
#include "sheets/damage.h"

namespace pledger::sheets {
namespace {

TEST(Sheet, ReadsCurrencyFormatsQuotesAndEmptyRowsUnderATitle) {
  EXPECT_THAT(read("\xEF\xBB\xBFQuarter 4,,\r\n\r\nBuyer,Amount (USD),Type,Ref. No,\r\n"
                   "\"A, \"\"B\"\"\",\"$1,200.50 \",Drawdown,00417,\r\n,,,,\r\nchecked,,,,\r\n"
                   "\"two\nlines\",75,REPAY , x-1 ,"),
              ElementsAre("draw 00417 1200.50", "repay X-1 75.00"));
}

TEST(Sheet, OtherHeadingsAreListedUntilTheClerkMapsThem) {
  const std::string file = encoded(
      "Beleg;Art;Summe;Kunde\r\nKÖ-1;Abruf;1.200,5;Müller "
      "Söhne\r\nKÖ-2;Rückführung;4.000;Größe\r\n",
      "windows-1252");
  EXPECT_THAT(failure(file, {.encoding = "windows-1252"}).headings,
              ElementsAre("Beleg", "Art", "Summe", "Kunde"));
  EXPECT_THAT(read(file, {.encoding = "windows-1252",
                          .mapping = {{"reference_column", "beleg"},
                                      {"operation_column", "Art"},
                                      {"amount_column", "Summe"},
                                      {"draw_word", "Abruf"},
                                      {"repay_word", "Rückführung"}}}),
              ElementsAre("draw KÖ-1 1200.50", "repay KÖ-2 4000.00"));
}

TEST(Sheet, ReadsUtf16WithTabsAndFullWidthText) {
  const std::string text = "reference\toperation\tamount\r\nａｂ－７\tdraw\t\"１,０００.２５\"\r\n";
  for (const char* encoding : {"UTF-16LE", "UTF-16BE"}) {
    EXPECT_THAT(read(encoded("\uFEFF" + text, encoding), {.encoding = "UTF-16"}),
                ElementsAre("draw AB-7 1000.25"));
    for (const std::string& each : {"\uFEFF" + text, kHeadings + "A,draw,1"}) {
      EXPECT_THAT(read(encoded(each, encoding)), ElementsAre(HasSubstr("Unicode Text in UTF-16")));
    }
  }
}

TEST(Sheet, AFileThatIsNotUtf8IsReadOnlyOnceItsEncodingIsStated) {
  const std::map<std::string, std::string> refs = {
      {"ŘEČ-1", "windows-1250"}, {"СЧЁТ-1", "windows-1251"}, {"İĞ-1", "windows-1254"},
      {"請求-1", "Shift_JIS"},   {"发票-1", "GB18030"},      {"청구-1", "EUC-KR"},
      {"MÜ-1", "windows-1252"}};
  for (const auto& [ref, encoding] : refs) {
    const std::string rows = "A,draw,1\n" + ref + ",draw,5";
    const std::string file = encoded(kHeadings + rows, encoding.c_str());
    EXPECT_EQ(code_of(file), "unreadable_text") << ref;
    const Sheet stated = read_sheet(as_bytes(file), {.encoding = encoding}).value();
    EXPECT_TRUE(check_encoding_is_sure(stated));
    EXPECT_EQ(stated.rows.at(1).request.ref, ref);
  }
}

TEST(Sheet, AStatedEncodingIsUsedAndChecked) {
  const std::string file = encoded(kHeadings + "Ж-1,draw,5", "windows-1251");
  EXPECT_THAT(read(file, {.encoding = "windows-1251"}), ElementsAre("draw Ж-1 5.00"));
  EXPECT_THAT(read(file, {.encoding = "UTF-8"}), ElementsAre(HasSubstr("is not UTF-8 text")));
  EXPECT_THAT(read(file, {.encoding = "runes"}), ElementsAre(HasSubstr("not a known encoding")));
}

TEST(Sheet, AnUnsettledNumberFormatIsNeverGuessed) {
  const std::string file = "reference;operation;amount\nA;draw;900\nB;draw;2.750\nC;draw;1.125\n";
  EXPECT_THAT(read(file), ElementsAre(HasSubstr(R"(row 3: the amount "2.750")")));
  EXPECT_THAT(failure(file).bad_rows, ElementsAre());
  EXPECT_THAT(read(file, {.number_format = NumberFormat::decimal_comma}),
              ElementsAre("draw A 900.00", "draw B 2750.00", "draw C 1125.00"));
  EXPECT_THAT(failure(file, {.number_format = NumberFormat::decimal_point}).bad_rows,
              ElementsAre(is_bad(4, "more than two decimals")));
}

TEST(Sheet, OneNumberFormatHoldsForTheWholeFile) {
  EXPECT_THAT(failure("ref;type;amount\nA;draw;1,5\nB;draw;2.5\nC;draw;3,25\n").bad_rows,
              ElementsAre(is_bad(3, "decimal comma")));
}

TEST(Sheet, ReadsEachWayOfGroupingDigits) {
  for (const char* amount : {"1,234,567.8", "1.234.567,80", "1 234 567,8", "1\u202F234\u202F567,80",
                             "1’234’567.80", "12,34,567.80", "USD 1234567.8000", "1234567,8 $"}) {
    EXPECT_THAT(read(fmt::format("{}A,draw,\"{}\"", kHeadings, amount)),
                ElementsAre("draw A 1234567.80"))
        << amount;
  }
}

TEST(Sheet, EveryBadRowIsListedAtOnce) {
  const ReadError refused = failure(kHeadings +
                                    "A,draw,1.00\n"
                                    "7.1E+12,draw,1\n"
                                    "12-Oct,draw,1\n"
                                    "#REF!,draw,1\n"
                                    "B,draw,#VALUE!\n"
                                    "C,draw,0.3333\n"
                                    "D,draw,4,100.00\n"
                                    "E,draw,€5\n"
                                    " ａ,draw,1.00\n"
                                    "F,lend,1\n"
                                    "G,draw,\n"
                                    "H,repay,-5\n"
                                    "I,repay,(5.00)\n"
                                    "J,draw,0\n"
                                    "\"K\"L,draw,1\n"
                                    "M,draw,1.2E+15\n"
                                    "N,draw,99999999999999999999\n"
                                    ",,7\n"
                                    "A,repay,1.00\n");
  EXPECT_EQ(refused.error.code, "bad_rows");
  EXPECT_THAT(
      refused.bad_rows,
      ElementsAre(is_bad(3, "rounded"), is_bad(4, "date"), is_bad(5, "error value"),
                  is_bad(6, "not a number"), is_bad(7, "two decimals"), is_bad(8, "split"),
                  is_bad(9, "dollars"), is_bad(10, "repeats row 2"), is_bad(11, "operation"),
                  is_bad(12, "empty"), is_bad(13, "sign"), is_bad(14, "sign"), is_bad(15, "zero"),
                  is_bad(16, "quotation"), is_bad(17, "rounded"), is_bad(18, "too large"),
                  is_bad(19, "reference is empty; the operation is empty")));
}

TEST(Sheet, AnAmountSplitIntoTheNextColumnIsNotReadAsASmallerOne) {
  for (const char* row : {"A,draw,4,100.00,", "A,draw,4,100.00", "A,draw,980,5,"}) {
    EXPECT_THAT(failure(fmt::format("ref,type,amount,buyer\n{}\nB,draw,1.00,Mill", row)).bad_rows,
                ElementsAre(is_bad(2, "split")));
  }
  EXPECT_THAT(read("ref,type,amount,fee\nA,draw,4,100.00\nB,draw,9,2.50"),
              ElementsAre("draw A 4.00", "draw B 9.00"));
}

TEST(Sheet, AnUnclosedQuoteDoesNotSwallowTheRowsAfterIt) {
  EXPECT_THAT(failure("ref,type,amount,buyer\nA,draw,1,\"Mill\nB,draw,2,Forge\n").bad_rows,
              ElementsAre(is_bad(2, "never closed")));
}

TEST(Sheet, RefusesWhatIsNoTableOfRequests) {
  EXPECT_EQ(failure("").error.code, "no_rows");
  EXPECT_EQ(failure(kHeadings).error.code, "no_rows");
  EXPECT_THAT(read("PK\x03\x04..."), ElementsAre(HasSubstr("workbook")));
  EXPECT_NE(code_of("ref,type,amount,Amount\nA,draw,1,2"), "accepted");
  EXPECT_THAT(read("ref,type,amount,amount\nA,draw,1,2"), ElementsAre(HasSubstr("two columns")));
  EXPECT_EQ(failure(std::string(kMaxFileBytes + 1, 'x')).error.code, "too_large");
  std::string tall = kHeadings;
  for (size_t row = 0; row <= kMaxRows; ++row) tall += "x\n";
  EXPECT_EQ(failure(tall).error.code, "too_large");
}

TEST(Sheet, MessagesEscapeTerminalCodes) {
  EXPECT_THAT(asked(kHeadings + "A,\x1b[2J,1"), HasSubstr(R"(\x1b[2J)"));
  EXPECT_THAT(failure(kHeadings + "A,\x1b[2J,1\nB,draw,1").bad_rows,
              ElementsAre(is_bad(2, R"(\x1b[2J)")));
}

TEST(Csv, FormulasAreWrittenAsText) {
  for (const std::string text : {"=1+1", "+1", "-1", "@SUM(A1)", "\t=1", "＝1"}) {
    EXPECT_EQ(as_text_cell(text), "'" + text);
  }
  EXPECT_EQ(as_text_cell("<script>"), "<script>");
}

TEST(Csv, WhatIsWrittenReadsBack) {
  EXPECT_TRUE(rc::check([](std::vector<std::string> cells) {
    cells.emplace_back("last");
    std::string text;
    append_record(text, cells);
    std::vector<std::vector<std::string>> records;
    read_records(text, ',', [&](const Record& record) {
      records.push_back(record.cells);
      return true;
    });
    RC_ASSERT(records == std::vector<std::vector<std::string>>{cells});
  }));
}

}  // namespace
}  // namespace pledger::sheets
