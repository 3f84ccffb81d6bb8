// Wordings that are close to each other, where one must not pass unasked, and the other is read
// rightly after one confirmation at most.
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets {
namespace {

std::string titled(std::string_view title) {
  return fmt::format("\"{}\"\nref,type,amount\nA,draw,1250", title);
}

TEST(Wording, DollarsNameACurrencyOnlyIfNothingElseIsSaidOfThem) {
  for (const std::string_view title :
       {"Amounts in local currency (USD rate 1.08)", "Amounts in local currency (USD = 1.08)",
        "Amounts in local currency (USD at 1.08)",
        "Amounts in foreign currency; USD equivalent in the last column",
        "Amounts in transaction currency; USD equivalent in the last column",
        "Amounts in local currency - USD/MXN 17.2", "Amounts in Canadian currency ($)",
        "Amounts in Australian currency (dollars)", "Amounts in Canadian currency dollars"}) {
    EXPECT_THAT(insisted_on(titled(title)), HasSubstr("Row 1 says")) << title;
  }
  for (const std::string_view title :
       {"Amounts in local currency (USD)", "Amounts in account currency ($)",
        "Amounts in reporting currency: US dollars", "Amounts in the base currency, USD.",
        "Amounts in functional currency USD unless stated", "Amounts in currency USD",
        "Amounts in reporting currency (U.S. dollars) as of 31 March"}) {
    EXPECT_EQ(code_if_vouched(titled(title)), "accepted") << title;
  }
}

TEST(Wording, AMultipleCountsAnywhereInANoteAboutAmounts) {
  for (const std::string_view title :
       {"Amounts in USD rounded to thousands", "Amounts in USD expressed in minor units",
        "Amounts in USD (integer cents)", "Amounts in USD (smallest unit)",
        "Amounts in USD (whole thousands)", "Amounts in 10,000 USD", "Amounts in 100 $",
        "All amounts rounded to millions", "USD. Shown as thousands", "Amounts in USD, thousand",
        "Amounts in USD - mil", "Amounts in USD mil rounded", "Amounts in USD, minor",
        "Values divided by 1,000", "Figures to the nearest thousand",
        "Amounts in USD, cents included, shown as millions"}) {
    EXPECT_THAT(insisted_on(titled(title)), HasSubstr("Row 1 says")) << title;
  }
  for (const std::string_view title :
       {"Amounts in USD. Minor differences are due to rounding", "Amounts in USD, cents included",
        "Amounts in USD; cents omitted", "Amounts in USD - Mill Road branch",
        "Amounts in USD, Thousand Oaks branch", "Amounts in USD, can include VAT",
        "Amounts in USD including cents", "Amounts in USD. A fee of 25 cents applies",
        "Amounts in USD, rounded to whole cents", "Thousands Trading Ltd"}) {
    EXPECT_EQ(code_if_vouched(titled(title)), "accepted") << title;
  }
}

TEST(Wording, NoLaterWordHidesAUnit) {
  for (const std::string_view title :
       {"Amounts in USD, 000s omitted", "Amounts in USD - 000 omitted",
        "Amounts in dollars, Cdn funds", "Amounts in $ - Cdn funds",
        "Beträge in USD - Mio gerundet", "Amounts in USD, in million rounded"}) {
    EXPECT_THAT(insisted_on(titled(title)), HasSubstr("Row 1 says")) << title;
  }
}

TEST(Wording, AUnitIsKnownAsReportsGiveIt) {
  for (const std::string_view title : {"Amounts are displayed in local currency",
                                       "Amounts presented in local currency",
                                       "Amounts are denominated in foreign currency",
                                       "Amounts in $NZ",
                                       "Canadian funds",
                                       "Cifras en M.N.",
                                       "Amounts in $A",
                                       "Amounts in $ (NZ)",
                                       "Amounts in dollars (Canadian)",
                                       "Amounts in USD (K)",
                                       "Amounts in USD (M)",
                                       "US$m",
                                       "Scale: Thousands",
                                       "Rounding factor: 1000",
                                       "Rounded to thousands",
                                       "Amounts in USD / 1,000",
                                       "Amounts in USD with 2 implied decimals",
                                       "Amounts in USD including cents, no decimal point",
                                       "Amounts in local currency, USD, and group currency",
                                       "All prices in local currency",
                                       "Amounts (local currency)",
                                       "Amounts are converted to local currency",
                                       "Divide all amounts by 100",
                                       "Multiplier: 1000"}) {
    EXPECT_THAT(insisted_on(titled(title)), HasSubstr("Row 1 says")) << title;
  }
}

TEST(Wording, AUnitMayStandInTheCellAfterItsLabel) {
  const std::string table = "\nref,type,amount\nA,draw,1250";
  for (const std::string title : {"Amounts in,local currency", "Scaling,1000"}) {
    EXPECT_THAT(insisted_on(title + table), HasSubstr("Row 1 says")) << title;
  }
  for (const std::string title :
       {"Amounts in,USD", "Amounts in:,US dollars", "Scaling,1", "Rounding,None"}) {
    EXPECT_EQ(code_if_vouched(title + table), "accepted") << title;
  }
}

TEST(Wording, AUnitInWordsThatTheReaderDoesNotKnowIsAskedAbout) {
  EXPECT_EQ(code_of(titled("Summat tuhansina")), kAsks);
}

TEST(Wording, ARemarkOnHowDollarsAreWrittenIsNoUnit) {
  for (const std::string_view title :
       {"Amount: numbers only, no $ sign or thousands separator",
        "Amounts may differ by a few cents due to rounding",
        "Amounts in dollars, not cents",
        "Amounts in USD, not in thousands",
        "Amounts in USD (cents shown)",
        "Amount in words: One thousand two hundred fifty dollars and fifty cents",
        "Amounts in USD, prices in cents per lb",
        "Amounts in base currency: USD - US Dollar",
        "Amounts in base currency (United States Dollar)",
        "Amounts in reporting currency USD excluding VAT",
        "Amounts in home currency ($)",
        "Amounts in U.S. currency",
        "Amounts in company code currency (USD)",
        "Amounts in your base currency (USD)",
        "Amounts in reporting currency: USD - March 2027",
        "USD One Thousand and Fifty Cents Only",
        "Amount must use a point for cents",
        "Amounts in USD. Fees rise by 1,000.00 in March",
        "Amounts in USD (M. Smith)",
        "Amounts received in advance"}) {
    EXPECT_EQ(code_if_vouched(titled(title)), "accepted") << title;
  }
}

TEST(Wording, ACustomersTotalIsAskedAboutInAnyLanguage) {
  const std::string rows =
      "ref,type,amount\nD-100,draw,100.10\nD-101,draw,250.25\nD-102,draw,333.33\nD-103,draw,41\n";
  for (const std::string_view label :
       {"Total C-1001", "Sum C-1001", "C-1001 Sum", "Gesamt C-1001", "C-1001 Ergebnis",
        "C-1001 Acme Ergebnis", "Summa C-1001", "Celkem C-1001", "Итог C-1001", "C-1001 集計",
        "Toplam C-1001", "Somme C-1001", "10001 Suma total"}) {
    EXPECT_EQ(code_of(fmt::format("{}{},draw,433.43", rows, label)), kAsks) << label;
  }
  for (const std::string_view invoice :
       {"D-104 lump sum", "D-104 Soma Ltd", "D-104 C/F", "D-104 balance (summer)", "D-104 設計",
        "D-104 温度计", "D-104 Tổng công ty May 10", "Gesamtrechnung 2027-505",
        "D-104 contract sum"}) {
    EXPECT_EQ(code_if_vouched(fmt::format("{}{},draw,77", rows, invoice)), "accepted") << invoice;
  }
}

TEST(Wording, RowsThatAddUpToAllTheOthersAreTotalsHoweverTheyAreNamed) {
  const std::string rows =
      "ref,type,amount\nD-100,draw,100.10\nD-101,draw,250.25\nD-102,draw,333.33\nD-103,draw,41\n";
  for (const std::string_view word : {"Total ", "Subtotal ", "Balance C-"}) {
    EXPECT_THAT(held_back(fmt::format("{0}{1}1001,draw,433.43\n{1}1002,draw,291.25", rows, word)),
                ElementsAre(6, 7))
        << word;
  }
  EXPECT_EQ(code_if_vouched(rows + "Balance C-1001,draw,433.43\nBalance C-1002,draw,290"),
            "accepted");
}

// They may be net of a repayment, or be given only for some customers.
TEST(Wording, SeveralTotalsThatCloseAFileNeedNotAddUp) {
  const std::string rows =
      "ref,type,amount\nD-100,draw,100.10\nD-101,draw,250.25\nD-102,draw,333.33\nD-103,draw,41\n";
  for (const std::string_view word : {"Total", "Subtotal"}) {
    const std::string file = fmt::format("{0}{1} 1001,draw,433.43\n{1} 1002,draw,290", rows, word);
    EXPECT_THAT(held_back(file), ElementsAre(6, 7)) << word;
    EXPECT_EQ(read(file, {.different_rows = {{6, 7}}}).size(), 6) << word;
  }
  EXPECT_EQ(code_if_vouched("ref,type,amount\nTotal 1001,draw,433.43\nTotal 1002,draw,290"),
            "accepted");
  EXPECT_EQ(code_if_vouched(rows + "Total 1001,draw,7\nTotal 1002,draw,9\nD-104,draw,5"),
            "accepted");
}

TEST(Wording, ClosingTotalsAreKnownByOtherWordsAndAboveTheirOwnSum) {
  const std::string rows =
      "ref,type,amount\nD-100,draw,100.10\nD-101,draw,250.25\nD-102,draw,333.33\nD-103,draw,41\n";
  for (const std::string_view word : {"Total", "Totals", "Sum", "Summe"}) {
    const std::string file = fmt::format("{0}{1} 1001,draw,433.43\n{1} 1002,draw,290", rows, word);
    EXPECT_EQ(code_of(file), kAsks) << word;
    EXPECT_EQ(read(file, {.different_rows = {{6, 7}}}).size(), 6) << word;
    EXPECT_THAT(held_back(file + "\nNet,draw,723.43"), ElementsAre(6, 7, 8)) << word;
  }
  EXPECT_EQ(code_of(rows + "Sum 7,draw,9\nD-104,draw,5\nTotal 1001,draw,433\nTotal 1002,draw,290"),
            kAsks);
}

TEST(Wording, ALoneClosingTotalThatAddsUpToNothingIsAskedAbout) {
  const std::string code = code_of(
      "ref,type,amount\nD-100,draw,100.10\nD-101,draw,250.25\nD-102,draw,333.33\nD-103,draw,41\n"
      "Total 17001,draw,433.43");
  EXPECT_EQ(code, kAsks);
}

TEST(Wording, ACustomersBalanceThatAddsUpToNothingIsAskedAbout) {
  const std::string code = code_of(
      "ref,type,amount\nD-100,draw,100.10\nD-101,draw,250.25\nD-102,draw,333.33\nD-103,draw,41\n"
      "D-104,draw,7\nBalance C-1001,draw,433.43\nBalance C-1002,draw,291.25");
  EXPECT_EQ(code, kAsks);
}

TEST(Wording, ALabelIsNoRandomCodeAmongReferencesOfOtherLengths) {
  EXPECT_THAT(
      held_back("ref,type,amount\nINV-101,draw,100.10\nINV-102-1,draw,250.25\nINV-4,draw,10.00\n"
                "INV-103,draw,333.33\nOverall,draw,693.68"),
      ElementsAre(6));
}

TEST(Wording, AHeadingOfMoneyShowsAShiftWhereverItsWordStands) {
  ReadOptions stated;
  stated.mapping["amount_column"] = "Amount";
  for (const std::string_view heading :
       {"Invoice Total", "Total incl. VAT", "Balance Due", "Total Invoiced", "Unit Price",
        "List Price", "Price per Unit", "Total Due (USD)", "Total incl. 20% VAT", "Price FOB",
        "Total Invoice Value", "Invoice Value", "Total to be paid"}) {
    EXPECT_EQ(code_of(fmt::format("Reference,Operation,Customer,{},Amount,Fee\n"
                                  "A-1,draw,Birch, Inc,800.00,700.00\n"
                                  "A-2,draw,Birch, Inc,600.00,500.00",
                                  heading),
                      stated),
              "bad_rows")
        << heading;
  }
}

TEST(Wording, WordsUnderAHeadingThatOnlyMentionsMoneyAreNoShift) {
  for (const std::string_view heading :
       {"Price Level", "Price Book", "Total Weight", "Price Includes Tax", "Balance Sheet Account",
        "Price per"}) {
    EXPECT_EQ(code_if_vouched(
                  fmt::format("Reference,Operation,Customer,{},Amount,Fee\n"
                              "A-1,draw,Birch,Words,700.00,5.00\nA-2,draw,Acme,Words,500.00,4.00",
                              heading)),
              "accepted")
        << heading;
  }
}

// Every row has an unquoted comma and no fee, so only the heading shows that its cells have moved.
std::string verdict_on_shift_under(std::string_view heading) {
  ReadOptions stated;
  stated.mapping["amount_column"] = "Amount";
  return code_of(fmt::format("Reference,Operation,Customer,{},Amount,Fee\n"
                             "A-1,draw,Birch, Inc,800.00,700.00\n"
                             "A-2,draw,Birch, Inc,600.00,500.00",
                             heading),
                 stated);
}

std::string sound_file_with(std::string_view heading, std::string_view cell) {
  return fmt::format(
      "Reference,Operation,Customer,{0},Amount,Fee\n"
      "A-1,draw,Birch,{1},700.00,5.00\nA-2,draw,Acme,{1},500.00,4.00",
      heading, cell);
}

TEST(Wording, AWordBeforeThatOfMoneyHidesNoShift) {
  for (const std::string_view heading :
       {"Account Balance", "Approved Amount", "Book Balance", "Group Total", "Price List Total",
        "Total Account Balance (USD)", "Price per Volume", "Total Approved", "Subtotal",
        "Net Value", "Total Qty", "Total Discount", "Balance Aging"}) {
    EXPECT_EQ(verdict_on_shift_under(heading), "bad_rows") << heading;
  }
}

TEST(Wording, ACellThatSuitsItsHeadingIsNoShift) {
  for (const auto& [heading, cell] : {std::pair{"Price UOM", "kg"},
                                      {"Price Incoterms", "FOB"},
                                      {"Terms of Price", "FOB"},
                                      {"Reason for Price Change", "Freight"}}) {
    EXPECT_EQ(code_if_vouched(sound_file_with(heading, cell)), "accepted") << heading;
  }
}

TEST(Wording, AMeasureUnderAHeadingThatMentionsMoneyIsNoShift) {
  for (const auto& [heading, cell] : {std::pair{"Total Qty", "500 kg"},
                                      {"Total Packages", "12 cartons"},
                                      {"Total Discount", "2%"},
                                      {"Advance % of Invoice Value", "80%"},
                                      {"Unit Price", "$4.50 each"},
                                      {"Invoice Value", "US$ 800.00"}}) {
    const std::string code = code_of(sound_file_with(heading, cell));
    EXPECT_EQ(code, "accepted");
  }
}

TEST(Wording, TheEndOfANameIsNotTakenForAMeasure) {
  EXPECT_EQ(code_of("Reference,Operation,Customer,Total Qty,Amount,Fee\n"
                    "A-1,draw,Acme,12001,1101.00\nA-2,draw,Cedar,12002,1111.00\n"
                    "A-3,draw,Birch, 2nd Branch,12003,1121.00\nA-4,draw,Elm,12004,1131.00"),
            "bad_rows");
}

TEST(Wording, TheEndOfADescriptionIsNotTakenForAMeasure) {
  EXPECT_EQ(code_of("Reference,Operation,Goods,Total Qty,Amount,Fee\n"
                    "A-1,draw,Bolts, 12 cartons,80,70.00\nA-2,draw,Nuts, 4 cartons,60,50.00"),
            "bad_rows");
}

TEST(Wording, ASoundRowThatSeemsShiftedIsReadOnceConfirmed) {
  EXPECT_THAT(read_if_vouched(sound_file_with("Invoice Total", "see contract")),
              ElementsAre("draw A-1 700.00", "draw A-2 500.00"));
}

TEST(Wording, AShiftIsRefusedUnderAHeadingWithNoWordOfMoney) {
  const std::string code = verdict_on_shift_under("Outstanding");
  EXPECT_EQ(code, "bad_rows");
}

TEST(Wording, WordsUnderAnUnknownHeadingThatMentionsMoneyAreNoShift) {
  const std::string code = code_if_vouched(sound_file_with("Price Zone", "East"));
  EXPECT_EQ(code, "accepted");
}

TEST(Wording, APriceWithItsUnitIsNoShift) {
  for (const std::string_view price : {"$4.50/lb", "USD 4.50 per kg"}) {
    EXPECT_EQ(code_of(fmt::format("Reference,Operation,Customer,Unit Price,Amount,Fee\n"
                                  "A-1,draw,Birch,{0},700.00,5.00\nA-2,draw,Acme,{0},500.00,4.00",
                                  price)),
              "accepted")
        << price;
  }
}

TEST(Wording, ARowThatLacksItsCustomerDoesNotDrawItsFee) {
  const std::string top = "Reference,Operation,Customer,Amount,Fee\nC-1,draw,Acme,900.00\n";
  EXPECT_THAT(failure(top + "C-2,draw,700.00,5.00").bad_rows, ElementsAre(is_bad(3, "")));
  for (const std::string row :
       {"C-2,draw,10023,700.00,5.00", "C-2,draw,,700.00", "C-2,draw,3M,7"}) {
    EXPECT_EQ(code_of(top + row), "accepted") << row;
  }
}

TEST(Wording, ARejectedStopThatIsBadMayBeLeftOut) {
  const auto may_leave_out = [](const std::string& operation_and_amount) {
    return failure("reference,operation,amount,counterparty,status,reason,receipt\nA," +
                   operation_and_amount + ",,rejected,,\nB,draw,5.00,,,,")
        .may_leave_out;
  };
  EXPECT_TRUE(may_leave_out("cut,20.00"));
  EXPECT_TRUE(may_leave_out("stop,0.00"));
  EXPECT_THAT(read_skipping("reference,operation,amount,counterparty,status\n"
                            "A,stop,0.00,nobody,rejected\nB,draw,5.00,,"),
              ElementsAre("draw B 5.00"));
}

}  // namespace
}  // namespace pledger::sheets
