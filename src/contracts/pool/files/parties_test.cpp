// Whose request a row is, what it asks for, and which bad rows may be left out.
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets {
namespace {

Members at(const std::string& self) {
  const auto look_up = [=](std::string_view name) {
    if (name == self) return Named::self;
    return name == "alder" || name == "mill" || name == "forge" ? Named::another : Named::nobody;
  };
  return {self == "alder", look_up,
          [](pool::LedgerRequest&, std::string_view) { return Result<>(); }};
}

std::string row_with(const std::string& heading, const std::string& cell) {
  return fmt::format("Reference,Operation,{},Amount\nA,Drawdown,{},5", heading, cell);
}

using Pairs = std::vector<std::pair<std::string, std::string>>;

TEST(Parties, ABankNeverDrawsARowThatNamesSomeoneElse) {
  for (const auto& [heading, cell] : Pairs{{"Borrower", "mill"},
                                           {"Borrower", "Mill Ltd"},
                                           {"Client name", "Mill Ltd"},
                                           {"Firma", "mill"}}) {
    EXPECT_THAT(failure(row_with(heading, cell), {}, at("alder")).bad_rows,
                ElementsAre(is_bad(2, "would be dropped")))
        << heading;
  }
  for (const auto& [heading, cell] :
       Pairs{{"Borrower", "alder"}, {"Borrower", "-"}, {"Remark", "FX"}}) {
    EXPECT_THAT(read(row_with(heading, cell), {}, at("alder")), ElementsAre("draw A 5.00")) << cell;
  }
  EXPECT_THAT(failure(row_with("Borrower", "mill")).bad_rows, ElementsAre(is_bad(2, "dropped")));
}

TEST(Parties, AnExportersDrawMayNameItselfItsBuyerOrItsBankButNoCounterparty) {
  for (const auto& [heading, cell] :
       Pairs{{"Borrower", "mill"}, {"Customer", "Acme"}, {"Bank", "alder"}}) {
    EXPECT_THAT(read(row_with(heading, cell), {}, at("mill")), ElementsAre("draw A 5.00"))
        << heading;
  }
  for (const auto& [heading, cell] : Pairs{{"Counterparty", "alder"}, {"Exporter", "forge"}}) {
    EXPECT_THAT(failure(row_with(heading, cell), {}, at("mill")).bad_rows,
                ElementsAre(is_bad(2, "draw-and-pay")));
  }
}

TEST(Parties, ASecondColumnThatDisagreesRefusesTheRow) {
  EXPECT_THAT(failure("ref,type,amount,to,borrower\nA,grant,1,mill,mill\nB,grant,1,mill,forge", {},
                      at("alder"))
                  .bad_rows,
              ElementsAre(is_bad(3, "another member")));
  const std::string two = "ref,action,type,amount\nA,draw,Revolving,1\nB,draw,Repayment,1";
  EXPECT_THAT(failure(two, answering({}, two)).bad_rows,
              ElementsAre(is_bad(3, "another operation")));
  EXPECT_THAT(
      failure("ref,type,value\nA,Drawdown,1\nB,Release,1", {.mapping = {{"draw_column", "value"}}})
          .bad_rows,
      ElementsAre(is_bad(3, "another operation")));
}

TEST(Parties, AListOfLimitsIsReadAsGrantsAndNeverAsDraws) {
  const std::string list = "Reference,Borrower,Limit\nL-1,mill,500\n";
  EXPECT_THAT(read(list), ElementsAre(::testing::AllOf(HasSubstr("operation is grant"),
                                                       ::testing::Not(HasSubstr("draws")))));
  EXPECT_THAT(failure(list, {.mapping = {{"draw_column", "Limit"}}}).bad_rows,
              ElementsAre(is_bad(2, "dropped")));
  EXPECT_THAT(read(list, {.operation = "grant"}), ElementsAre("grant L-1 500.00"));
  EXPECT_EQ(failure(list, {.operation = "cut"}).error.code, kAsks);
  EXPECT_THAT(read(list, {.operation = "lend"}), ElementsAre(HasSubstr("not an operation")));
  EXPECT_THAT(read("Borrower,Limit\nmill,500",
                   {.operation = "grant", .mapping = {{"reference_column", "Borrower"}}}),
              ElementsAre("grant MILL 500.00"));
}

TEST(Parties, ADrawAndPayIsBothRequestsAndTakesBothReferences) {
  const std::string file = "ref,type,amount,to\nA,Draw and pay,5,alder\n";
  EXPECT_THAT(read(file), ElementsAre("draw A 5.00", "pay A 5.00"));
  EXPECT_THAT(failure(file + "A,draw,5,\nA,pay,5,alder\nB,draw-and-pay,1,").bad_rows,
              ElementsAre(is_bad(3, "repeats"), is_bad(4, "repeats"), is_bad(5, "name")));
}

TEST(LeavingOut, ABadRowMayGoUnlessItPutsOthersInDoubt) {
  const ReadOptions leave_out{.leaves_out_bad_rows = true};
  const std::string good = kHeadings + "A,draw,1.25\n";
  EXPECT_TRUE(failure(good + "B,draw,x").may_leave_out);
  const Sheet sheet = read_sheet(as_bytes(good + "B,draw,x\nC,draw,2"), leave_out).value();
  EXPECT_THAT(sheet.left_out, ElementsAre(is_bad(3, "amount")));
  EXPECT_EQ(to_string(sheet.sums.at(0).total), "3.25");
  for (const std::string& file :
       {"Amounts in thousands\n" + good, good + "Cancelled drawdowns,,\nC,draw,2",
        good + "reference,operation,amount (EUR)\nC,draw,2", good + "B,draw,\"2\nC,draw,3",
        good + "B,draw,\"2,50\"\nC,draw,1.250", kHeadings + "B,draw,x"}) {
    EXPECT_NE(failure(file, leave_out).error.code, "accepted") << file;
  }
}

}  // namespace
}  // namespace pledger::sheets
