// Wordings that are close to each other, where one must be refused and the other read.
#include "sheets/reading_test.h"

namespace pledger::sheets {
namespace {

std::string verdict_under(std::string_view title) {
  return code_of(fmt::format("\"{}\"\nref,type,amount\nA,draw,1250", title));
}

TEST(Wording, DollarsNameACurrencyOnlyIfNothingElseIsSaidOfThem) {
  for (const std::string_view title :
       {"Amounts in local currency (USD rate 1.08)", "Amounts in local currency (USD = 1.08)",
        "Amounts in local currency (USD at 1.08)",
        "Amounts in foreign currency; USD equivalent in the last column",
        "Amounts in transaction currency; USD equivalent in the last column",
        "Amounts in local currency - USD/MXN 17.2", "Amounts in Canadian currency ($)",
        "Amounts in Australian currency (dollars)", "Amounts in Canadian currency dollars"}) {
    EXPECT_EQ(verdict_under(title), "bad_rows") << title;
  }
  for (const std::string_view title :
       {"Amounts in local currency (USD)", "Amounts in account currency ($)",
        "Amounts in reporting currency: US dollars", "Amounts in the base currency, USD.",
        "Amounts in functional currency USD unless stated", "Amounts in currency USD",
        "Amounts in reporting currency (U.S. dollars) as of 31 March"}) {
    EXPECT_EQ(verdict_under(title), "accepted") << title;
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
    EXPECT_EQ(verdict_under(title), "bad_rows") << title;
  }
  for (const std::string_view title :
       {"Amounts in USD. Minor differences are due to rounding", "Amounts in USD, cents included",
        "Amounts in USD; cents omitted", "Amounts in USD - Mill Road branch",
        "Amounts in USD, Thousand Oaks branch", "Amounts in USD, can include VAT",
        "Amounts in USD including cents", "Amounts in USD. A fee of 25 cents applies",
        "Amounts in USD, rounded to whole cents", "Thousands Trading Ltd"}) {
    EXPECT_EQ(verdict_under(title), "accepted") << title;
  }
}

TEST(Wording, ACustomersTotalIsRefusedInAnyLanguage) {
  const std::string rows =
      "ref,type,amount\nD-100,draw,100.10\nD-101,draw,250.25\nD-102,draw,333.33\nD-103,draw,41\n";
  for (const std::string_view label :
       {"Total C-1001", "Sum C-1001", "C-1001 Sum", "Gesamt C-1001", "C-1001 Ergebnis",
        "C-1001 Acme Ergebnis", "Summa C-1001", "Celkem C-1001", "Итог C-1001", "C-1001 集計",
        "Toplam C-1001", "Somme C-1001"}) {
    EXPECT_EQ(code_of(fmt::format("{}{},draw,433.43", rows, label)), "bad_rows") << label;
  }
  for (const std::string_view invoice :
       {"D-104 lump sum", "D-104 Soma Ltd", "D-104 C/F", "D-104 balance (summer)"}) {
    EXPECT_EQ(code_of(fmt::format("{}{},draw,77", rows, invoice)), "accepted") << invoice;
  }
}

TEST(Wording, ALabelIsNoRandomCodeAmongReferencesOfOtherLengths) {
  EXPECT_EQ(code_of("ref,type,amount\nINV-101,draw,100.10\nINV-102A,draw,250.25\n4417,draw,10.00\n"
                    "INV-103,draw,333.33\nOverall,draw,693.68"),
            "bad_rows");
}

TEST(Wording, AHeadingOfMoneyShowsAShiftWhereverItsWordStands) {
  ReadOptions stated;
  stated.mapping.amount_column = "Amount";
  for (const std::string_view heading :
       {"Invoice Total", "Total incl. VAT", "Balance Due", "Total Invoiced"}) {
    EXPECT_EQ(code_of(fmt::format("Reference,Operation,Customer,{},Amount,Fee\n"
                                  "A-1,draw,Birch, Inc,800.00,700.00\n"
                                  "A-2,draw,Birch, Inc,600.00,500.00",
                                  heading),
                      stated),
              "bad_rows")
        << heading;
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

}  // namespace
}  // namespace pledger::sheets
