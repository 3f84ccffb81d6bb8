// What nobody was asked about is not saved as an answer, and a sound file is not kept out.
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets::unasked_test {
namespace {

using ::testing::IsEmpty;

std::string remarks(const std::string& rows) {
  return "Reference,Operation,Amount,Status,Remarks\n" + rows;
}
ReadOptions skipping_paid_rows() {
  const std::string file =
      remarks("S-1,draw,5,Open,Cloth\nS-2,draw,6,Open,Wool\nS-3,draw,8,Open,Tea\n");
  return after({kSkip}, file + "S-4,draw,9,Paid,Tea\n", after({kEnter}, file));
}
const std::string kAlreadyPaid =
    remarks("S-8,draw,25,Open,Cloth\nS-9,draw,26,Open,already paid\nS-10,draw,28,Open,Tea\n");

TEST(UnaskedRemarks, OneOnASkippedRowIsStillNew) {
  const ReadOptions known =
      after({kEnter},
            remarks("S-5,draw,15,Open,Jute\nS-6,draw,16,Paid,already paid\nS-7,draw,18,Open,Tea\n"),
            skipping_paid_rows());
  EXPECT_THAT(held_back(kAlreadyPaid, known), ElementsAre(3));
  EXPECT_EQ(asked(remarks("S-8,draw,25,Open,Cloth\nS-9,draw,26,Open,Jute\n"), known), "");
}

TEST(UnaskedRemarks, OfAnOldReleasesAnswersOnlyASkipHolds) {
  ReadOptions old = skipping_paid_rows();
  std::string& answer = old.profiles[0].answers[topic_of("remark", "remarks", "already paid")];
  answer = kEnter;
  EXPECT_THAT(asked(kAlreadyPaid, old), HasSubstr("already paid"));
  answer = kSkip;
  EXPECT_THAT(read(kAlreadyPaid, old), ElementsAre("draw S-8 25.00", "draw S-10 28.00"));
}

std::string one_draw(const char* heading, const char* amount) {
  return fmt::format("Reference,Operation,{}\nU-1,draw,{}\n", heading, amount);
}

TEST(StatedUnits, DoNotOutrankDollarsInTheAmountsOrTheirHeading) {
  const ReadOptions thousands{.unit = Unit::thousands};
  for (const std::string& file :
       {one_draw("Amount (USD)", "112.50"), one_draw("Amount ($)", "112.50"),
        one_draw("Amount_USD", "112.50"), one_draw("Amount", "USD 112.50"),
        one_draw("Amount", "112.50 usd"), one_draw("Amount", "$112.50")}) {
    EXPECT_THAT(insisted_on(file, thousands), HasSubstr("another unit than thousands")) << file;
    EXPECT_THAT(read(file, {.unit = Unit::dollars}), ElementsAre("draw U-1 112.50")) << file;
    ReadOptions known = after({kYes}, file, thousands);
    known.unit = Unit::thousands;
    EXPECT_THAT(read(file, known), ElementsAre("draw U-1 112500.00")) << file;
  }
  EXPECT_EQ(asked(one_draw("Amount", "112.50"), thousands), "");
}

std::string wire_over(const char* footer) {
  return fmt::format(
      "Invoice,Reference,Operation,Amount,Counterparty\nINV-1,W-1,pay-wired,100,mill\n{},,,,\n",
      footer);
}

TEST(FootersUnderInvoices, KeepNoWireOut) {
  for (const char* footer :
       {"Page 1 of 1", "Printed 10 Jan 2027", "1 row", "Treasury desk on floor 4"}) {
    const std::string file = wire_over(footer);
    EXPECT_THAT(read(file, answering({kYes, "dollars"}, file)),
                ElementsAre(HasSubstr("W-1 100.00")))
        << footer;
  }
  EXPECT_THAT(failure(wire_over("Page 1 of 1")).questions.list,
              ElementsAre(::testing::Field(&Question::text, HasSubstr("booked as"))));
}

TEST(FootersUnderInvoices, WordsThatMayNameALoanAreNotTakenForOne) {
  for (const char* loans : {"Invoice 4104", "Invoices 12 and 13"}) {
    EXPECT_THAT(asked(wire_over(loans)), HasSubstr("cell of row 2")) << loans;
  }
  for (const char* loan : {"INV-2", "INV 2", "Invoice-2"}) {
    EXPECT_THAT(failure(wire_over(loan)).bad_rows, ElementsAre(is_bad(3, "cell of row 2")));
  }
}

std::string plain(int number) {
  return fmt::format("Reference,Operation,Amount,Counterparty\nA-{},draw-and-pay,5,bank\n", number);
}
ReadOptions beside_an_export_in_thousands() {
  return after({"thousands", kEnter},
               "Reference,Operation,Amount,Unit\nB-1,draw,1.5,USD thousands\n");
}
ReadOptions also_after(const char* answer, const std::string& file, ReadOptions known) {
  known.profiles.push_back(after({answer}, file, known).profiles.at(0));
  return known;
}

TEST(AnotherExportsUnit, IsAskedAboutUntilAClerkAnswersDollars) {
  const ReadOptions before = beside_an_export_in_thousands();
  EXPECT_THAT(asked(plain(1), before), HasSubstr("nearly these headings was once in thousands"));
  const ReadOptions known = also_after("dollars", plain(1), before);
  EXPECT_THAT(asked(plain(2), known), IsEmpty());
  EXPECT_THAT(asked("Reference,Operation,Amount,Unit\nB-2,draw,1.5,\n", known),
              HasSubstr("with these headings was once in thousands"));
}

TEST(AnotherExportsUnit, StaysInQuestionAfterAnyOtherAnswerOrAStatedUnit) {
  ReadOptions known = beside_an_export_in_thousands();
  EXPECT_THAT(asked(plain(2), also_after("cents", plain(1), known)),
              HasSubstr("with these headings was once in cents"));
  known.unit = Unit::dollars;
  known = also_after(kYes, plain(1), known);
  known.unit.reset();
  EXPECT_THAT(asked(plain(2), known), HasSubstr("once in thousands"));
}

}  // namespace
}  // namespace pledger::sheets::unasked_test
