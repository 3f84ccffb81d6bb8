// Files that a wallet wrote, on their way out and when they come back.
#include "contracts/pool/files/reading_test.h"
#include "sheets/damage.h"
#include "sheets/writer.h"

namespace pledger::sheets {
namespace {

const std::string kResultHeadings = "row,operation,reference,amount,status,reason,receipt\n";

std::vector<uint32_t> marked_in(const std::string& file, const ReadOptions& options = {}) {
  return read_sheet(as_bytes(file), answering({kEnter}, file, options)).value().marked_as_entered;
}

TEST(RoundTrip, TextThatASpreadsheetWouldChangeIsGuardedAndNoOther) {
  for (const std::string text :
       {"007000",  "0",      "123456789012", "1E5",   "12.50", "1,000", "3/4",
        "2027-04", "MAR-27", "3 OKT",        "1 ЯНВ", "12:30", "5 PM",  "10%",
        "$5",      "(5)",    "CHF 5",        "TRUE",  "WAHR",  "#N/A",  "4月3日"}) {
    EXPECT_EQ(as_text_cell(text), "'" + text);
  }
  for (const std::string text : {"7000", "INV-007", "P1042-0", "MAY", "A1", "exporter-0001", ""}) {
    EXPECT_EQ(as_text_cell(text), text);
  }
}

TEST(RoundTrip, AWorkbookReadsBackToTheCent) {
  WorkbookWriter book({{"reference"}, {"operation"}, {"amount"}});
  std::vector<std::string> expected;
  for (const auto& [ref, amount] : std::vector<std::pair<std::string, std::string>>{
           {"007000", "0.07"}, {"=1+1", "9999999999999.99"}, {"<É&>", "1234567890123456.78"}}) {
    book.add({{ref}, {"draw"}, {amount, Cell::Type::amount}});
    expected.push_back(fmt::format("draw {} {}", ref, amount));
  }
  book.add({{"2027-04-03"}, {"draw"}, {"1.00", Cell::Type::amount}});
  expected.emplace_back("draw '2027-04-03 1.00");
  EXPECT_EQ(read(std::string(as_text(book.finish().value()))), expected);
}

TEST(RoundTrip, AWorkbookHoldsCharactersThatXmlCannot) {
  WorkbookWriter book({{"reference"}, {"operation"}, {"amount"}});
  book.add({{"\uFFFEX\uFFFF"}, {"draw"}, {"1.00", Cell::Type::amount}});
  const Result<Bytes> file = book.finish();
  ASSERT_TRUE(file);
  EXPECT_THAT(read(std::string(as_text(*file))), ElementsAre("draw \uFFFEX\uFFFF 1.00"));
}

TEST(RoundTrip, EveryRowOfAResultIsMarkedAndItsRefusalsDoNotBlockIt) {
  EXPECT_THAT(marked_in(kResultHeadings + "2,draw,A,1,committed,,7\n3,draw,B,2,refused,No.,8\n"
                                          "4,,,,left_out,amounts in thousands,\n"
                                          "5,draw,C,3,pending,,\n,draw,NEW,4,,,\n"),
              ElementsAre(2, 3, 5));
  EXPECT_THAT(held_back(kResultHeadings + "2,draw,A,1,cancelled,,"), ElementsAre(2));
}

TEST(RoundTrip, TheWalletsOwnReasonDoesNotCancelARow) {
  EXPECT_THAT(read(kResultHeadings + "2,draw,A,1,rejected,Withdrawn.,7\n"
                                     "3,draw,B,2,rejected,Rejected.,8\n"),
              ElementsAre("draw A 1.00", "draw B 2.00"));
  EXPECT_THAT(held_back(kResultHeadings + ",draw,A,1,,Withdrawn.,"), ElementsAre(2));
}

TEST(RoundTrip, TheTwoLinesOfADrawAndPayInAnOldResultAreOneRowInAnyOrder) {
  const std::string headings =
      "row,operation,reference,counterparty,amount,status,reason,receipt\n";
  const std::string file = headings +
                           "2,pay,A,alder,1,rejected,,8\n3,draw,B,,2,refused,,9\n"
                           "2,draw,A,,1,refused,,7\n4,pay,B,alder,2,refused,,9\n";
  EXPECT_THAT(read(file), ElementsAre("draw B 2.00", "draw A 1.00", "pay A 1.00", "pay B 2.00"));
  const std::vector<Row> rows = read_sheet(as_bytes(file), {}).value().rows;
  EXPECT_TRUE(begins_pair(rows, 1));
  EXPECT_FALSE(begins_pair(rows, 0));
  EXPECT_THAT(failure(headings + "2,draw,A,,1,refused,,7\n2,pay,A,alder,9,rejected,,8\n").bad_rows,
              ElementsAre(is_bad(2, "another amount")));
  EXPECT_THAT(held_back(headings + "2,draw,A,,1,refused,,7\n2,pay,A,alder,1,void,,8\n"),
              ElementsAre(2));
}

TEST(RoundTrip, ARowThatWasEnteredIsNoTotalWhateverItsReference) {
  EXPECT_THAT(marked_in(kResultHeadings + "2,draw,OPENING BALANCE 1,1,committed,,7\n"
                                          "3,draw,TOTAL,1,committed,,8\n"),
              ElementsAre(2, 3));
}

TEST(RoundTrip, InOtherFilesOnlyCommittedOrAStatementsReceiptIsAMark) {
  EXPECT_THAT(marked_in("ref,type,amount,Status,Receipt\nA,draw,1,Committed,\nB,draw,2,Pending,9"),
              ElementsAre(2));
  EXPECT_THAT(marked_in("entry,reference,amount,drawn change,receipt\ndraw,A,1,1,9",
                        {.mapping = {{"operation_column", "entry"}}}),
              ElementsAre(2));
}

}  // namespace
}  // namespace pledger::sheets
