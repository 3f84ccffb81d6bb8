// Files in which a row means something else than its three cells say, and other shapes of table.
#include <nlohmann/json.hpp>

#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets {
namespace {

// Two rows, with `cell` in a fourth column of the second.
std::string with_column(const std::string& heading, const std::string& cell) {
  return fmt::format("ref,type,amount,{}\nA-1,draw,5.00,\nA-2,draw,7.00,{}\n", heading, cell);
}

using Pairs = std::vector<std::pair<std::string, std::string>>;

TEST(Meaning, AColumnThatNamesAnotherCurrencyHoldsTheRowBack) {
  for (const auto& [heading, cell] : Pairs{{"Currency", "JPY"},
                                           {"Ccy", "ALL"},
                                           {"Währung", "Euro"},
                                           {"", "EUR"},
                                           {"Col 4", "£"},
                                           {"In", "C$"}}) {
    EXPECT_THAT(held_back(with_column(heading, cell)), ElementsAre(3)) << cell;
  }
  for (const char* dollars : {"USD", "$", "US$", "US Dollar"}) {
    EXPECT_EQ(read(with_column("Currency", dollars)).size(), 2) << dollars;
  }
}

TEST(Meaning, TwoColumnsOfAmountsAreNeverChosenBetweenInSilence) {
  const std::string file =
      "Ref,Type,Amount,Currency,Amount (USD)\nA-1,draw,80,USD,80\nA-2,draw,64000,JPY,422\n";
  EXPECT_THAT(asked(file),
              HasSubstr(R"x(from "Amount (USD)", as in "80", and not from "Amount")x"));
  EXPECT_THAT(held_back(file), ElementsAre(3));
  EXPECT_THAT(held_back(file, {.mapping = {{"amount_column", "Amount"}}}), ElementsAre(3));
  EXPECT_THAT(read_if_vouched(file, {.mapping = {{"amount_column", "Amount (USD)"}}}),
              ElementsAre("draw A-1 80.00", "draw A-2 422.00"));
}

TEST(Meaning, OnlyAColumnThatCouldBeTheDollarsIsARival) {
  for (const char* rival : {"Amount (EUR)", "Amount due", "Net amount"}) {
    EXPECT_EQ(failure(with_column(rival, "9.00")).error.code, kAsks) << rival;
  }
  EXPECT_EQ(read(with_column("Fee amount", "9.00")).size(), 2);
  EXPECT_THAT(read("ref,type,Amount (EUR),Amount (USD)\nA,draw,9.00,10.00"),
              ElementsAre("draw A 10.00"));
}

TEST(Meaning, ALabelThatCancelsTheRowsUnderItIsNamed) {
  EXPECT_THAT(held_back("group,ref,type,amount\n,A,draw,1\nReversed drawdowns:,,,\n,B,draw,2"),
              ElementsAre(4));
}

TEST(Meaning, ThePreviewListsTheColumnsThatItIgnores) {
  const auto sheet = read_sheet(as_bytes("Date,Ref,Type,Amount,,Buyer\n,A,draw,1,,"), {});
  EXPECT_EQ(preview_json(*sheet)["ignored_columns"], nlohmann::json({"Date", "Buyer"}));
}

TEST(Meaning, AHeadingTitleOrFootnoteThatChangesTheUnitIsAskedAbout) {
  for (const std::string heading : {"Amount (EUR)", "Amount €", "Amount ($000)", "Amount (USD m)",
                                    "Betrag in TEUR", "Amount in thousands", "金額(千円)"}) {
    EXPECT_THAT(asked("ref,type," + heading + "\nA,draw,5",
                      {.encoding = "UTF-8", .mapping = {{"amount_column", heading}}}),
                HasSubstr(heading))
        << heading;
  }
  for (const std::string note : {"All amounts in thousands", "(USD millions)", "$'000",
                                 "Currency: EUR", "Drawdowns in euros", "JPY", "EUR drawdowns"}) {
    const std::string table = "ref,type,amount,remark\nA,draw,5,\n";
    EXPECT_THAT(asked(fmt::format("{}\n{}", note, table)), HasSubstr("Row 1 says")) << note;
    EXPECT_THAT(asked(fmt::format("{},,,{}", table, note)), HasSubstr("Row 3 says")) << note;
  }
  EXPECT_THAT(held_back(with_column("Unit", "thousands")), ElementsAre(3));
  for (const std::string title : {"USD 50 million facility", "Euro Mills Ltd", "Amounts in USD",
                                  "Limit $1,000,000", "Miles & Sons", "Exports to Europe"}) {
    EXPECT_THAT(read_if_vouched(fmt::format("\"{}\"\n{}A,draw,5", title, kHeadings)),
                ElementsAre("draw A 5.00"))
        << title;
  }
}

TEST(Meaning, ARowThatIsCancelledOrReversedIsNamed) {
  for (const auto& [heading, cell] : Pairs{{"Status", "Reverted"},
                                           {"Status", "REVERSED on 3 May"},
                                           {"State", "on hold"},
                                           {"Remarks", "cancelled - see A-9"},
                                           {"Beleg", "Storniert"},
                                           {"", "*VOID*"},
                                           {"Reversed?", "Y"},
                                           {"Document", "Credit note"},
                                           {"状態", "取消済"}}) {
    EXPECT_THAT(held_back(with_column(heading, cell), {.encoding = "UTF-8"}), ElementsAre(3))
        << cell;
  }
  for (const auto& [heading, cell] : Pairs{{"Status", "Approved"},
                                           {"Reversed?", "No"},
                                           {"Buyer", "Void Filling Ltd"},
                                           {"Buyer", "Total"}}) {
    EXPECT_EQ(read_if_vouched(with_column(heading, cell)).size(), 2) << cell;
  }
}

TEST(Meaning, AMarkThatReversesARowIsNamed) {
  EXPECT_THAT(held_back("ref,type,amount,D/C\nA,draw,1.00,D\nB,repay,1.00,C\nC,draw,1.00,C"),
              ElementsAre(2, 3, 4));
  EXPECT_THAT(failure(kHeadings + "A,draw,5.00 CR\nB,draw,1.5m\nC,draw,–5").bad_rows,
              ElementsAre(is_bad(2, "credit mark"), is_bad(3, "abbreviated"), is_bad(4, "sign")));
}

TEST(Meaning, ALetterTypedForADigitIsNotTakenForACurrency) {
  for (const char* amount : {"3O", "1OO", "l50", "I2.50", "5.0o"}) {
    EXPECT_THAT(failure(fmt::format("{}A,draw,{}", kHeadings, amount)).bad_rows,
                ElementsAre(is_bad(2, "not a number")));
  }
  for (const char* amount : {"30 ILS", "NOK 30", "30€"}) {
    EXPECT_THAT(failure(fmt::format("{}A,draw,{}", kHeadings, amount)).bad_rows,
                ElementsAre(is_bad(2, "not in dollars")));
  }
}

TEST(Meaning, ATotalIsNeverDrawn) {
  const std::string rows = "ref,type,amount,buyer\nS-1,draw,40.00,\nS-2,draw,2.50,\n";
  for (const std::string label : {"Subtotal", "Sub-total:", "GRAND TOTAL", "Total drawdowns",
                                  "Zwischensumme", "Sous-total", "小計", "Итого", "Balance b/f"}) {
    EXPECT_THAT(held_back(rows + label + ",draw,9.00,", {.encoding = "UTF-8"}), ElementsAre(4))
        << label;
  }
  // These are known only by their amounts.
  for (const char* row : {"Kokku,draw,42.50,", "Total Q1,draw,42.50,", "S-2 Total,draw,2.50,",
                          "2027-Q1,draw,42.50,Subtotal"}) {
    EXPECT_THAT(held_back(rows + row), ElementsAre(4)) << row;
  }
  EXPECT_EQ(
      read_if_vouched(rows + "S-3,draw,42.50,\nTOTAL-77,draw,85.00,\nTotal 4417,draw,1.00,").size(),
      5);
}

TEST(Meaning, GuardsAndDashesDoNotMakeARowAnotherOne) {
  EXPECT_THAT(
      failure(kHeadings + "007,draw,1\n=\"007\",draw,1\n'007,draw,1\nA-1,repay,1\nA\u20111,repay,1",
              {.encoding = "UTF-8"})
          .bad_rows,
      ElementsAre(is_bad(3, "repeats row 2"), is_bad(4, "repeats row 2"),
                  is_bad(6, "repeats row 5")));
}

TEST(Shapes, HeadingsThatAReportRepeatsAreSkippedButOthersAreNot) {
  EXPECT_THAT(read(kHeadings + "A,draw,1\n" + kHeadings + "B,draw,2"),
              ElementsAre("draw A 1.00", "draw B 2.00"));
  EXPECT_THAT(failure(kHeadings + "A,draw,1\nreference,operation,amount (EUR)\nB,draw,2").bad_rows,
              ElementsAre(is_bad(3, "other headings")));
}

TEST(Shapes, DrawsAndRepaymentsMayHaveAColumnEach) {
  const std::string rows = "A,7400.00,\nB,0.00,12.25\nC,-,3.00\n,,\n";
  const auto expected = ElementsAre("draw A 7400.00", "repay B 12.25", "repay C 3.00");
  EXPECT_THAT(read("Reference,Drawdown,Repayment\n" + rows), expected);
  EXPECT_THAT(read("Ref,Draw,Repay\nA,0,500"), ElementsAre("repay A 500.00"));
  EXPECT_EQ(failure("Reference,Debit,Credit\n" + rows).error.code, "columns_unclear");
  EXPECT_THAT(read("Reference,Debit,Credit\n" + rows,
                   {.mapping = {{"draw_column", "debit"}, {"repay_column", "credit"}}}),
              expected);
  EXPECT_THAT(failure("Ref,Draw,Repay\nA,1.00,2.00\nB,,\nC,-1.00,").bad_rows,
              ElementsAre(is_bad(2, "both"), is_bad(3, "empty"), is_bad(4, "sign")));
}

TEST(Shapes, AStrayQuoteIsTextUnlessItSwallowsCellsOrRows) {
  const std::string headings = "ref,type,goods,amount,buyer\n";
  EXPECT_THAT(read(headings + "A,draw,Pipe 8\" x 40,1.00,\"Mill, Inc.\"\nB,draw,Rod 2\",2.00,"),
              ElementsAre("draw A 1.00", "draw B 2.00"));
  EXPECT_THAT(failure(headings + "A,draw,\"Big\" pipe,1.00,\"Mill\"\n").bad_rows,
              ElementsAre(is_bad(2, "quotation")));
  EXPECT_THAT(failure(headings + "A,draw,Pipe,1.00,\"\nB,draw,Rod,2.00,\"\n").bad_rows,
              ElementsAre(is_bad(2, "quotation")));
}

TEST(Shapes, AKnownLayoutHoldsOnlyForItsOwnHeadings) {
  const Mapping mapping{{"reference_column", "Beleg"}, {"draw_word", "Abruf"}};
  const std::string file = "Beleg;Type;Amount\nA;Abruf;1,5\n";
  const ReadOptions known{.profiles = {read_sheet(as_bytes(file), {.mapping = mapping})->profile}};
  EXPECT_EQ(preview_json(*read_sheet(as_bytes(file), known))["remembered"]["draw_word"], "Abruf");
  EXPECT_EQ(failure("Beleg;Type;Amount;More\nA;Abruf;1,5\n", known).error.code, "columns_unclear");
  EXPECT_EQ(failure("Beleg;Type;Amount\nA;Abruf;1,250\n", known).error.code,
            "number_format_unclear");
}

}  // namespace
}  // namespace pledger::sheets
