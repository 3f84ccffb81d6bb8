// What firms and clerks put around a table, each beside what looks like it and changes the rows.
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets {
namespace {

std::string under(std::string_view title) {
  return fmt::format("{}\nRef,Amount\nA-1,5.00\nA-2,6.00\n", title);
}

using Extra = std::array<const char*, 4>;  // A heading and its three values.
std::string beside(const Extra& cells) {
  return fmt::format("Ref,Amount,{}\nA-1,5.00,{}\nA-2,6.00,{}\nA-3,8.00,{}\n", cells[0], cells[1],
                     cells[2], cells[3]);
}

ReadOptions once_confirmed(const std::string& file) {
  const ReadOptions answers = answering({"dollars"}, file, kAllDraws);
  return {.operation = "draw", .profiles = {read_sheet(as_bytes(file), answers).value().profile}};
}

TEST(Ordinary, TheNameOfAFirmOrAnAuthorAsksNothing) {
  for (const char* title :
       {"Hanseatic Timber AG", "Müller & Söhne KG", "Textiles del Sur S.A.", "ACME CORPORATION",
        "\"Ningbo Hengda Trading Co., Ltd.\"", "Euro Mills Ltd", "Prepared by: Miller",
        "For the month ended 31 March 2027"}) {
    EXPECT_EQ(code_of(under(title), kAllDraws), "accepted") << title;
  }
}

TEST(Ordinary, ThePartysOwnNameAsksNothingInAnyForm) {
  const auto code_for = [](const char* name, const char* title) {
    const Members members{.look_up = [](auto) { return Named::nobody; }, .own_name = name};
    return failure(under(title), kAllDraws, members).error.code;
  };
  EXPECT_EQ(code_for("Birch & Sons Ltd", "BIRCH & SONS - open invoices"), "accepted");
  EXPECT_EQ(code_for("宁波恒达贸易有限公司", "宁波恒达贸易有限公司"), "accepted");
  EXPECT_EQ(code_for("Euro Mills", "Euro Mills"), "accepted");
  EXPECT_EQ(code_for("Alder Exports Ltd", "Alder report"), "accepted");
  EXPECT_EQ(code_for("Alder Exports Ltd", "Company: Alder"), "accepted");
  EXPECT_EQ(code_for("Alder Exports Ltd", "Quotation report"), kAsks);
  EXPECT_EQ(code_for("Euro Exports", "Amounts in euro"), kAsks);
  for (const char* title : {"Euro Mills - amounts in euro", "Euro invoices", "Birch & Sons"}) {
    EXPECT_EQ(code_for("Euro Mills", title), kAsks) << title;
  }
}

TEST(Ordinary, AnUnknownReportsNameIsAskedAboutOnceWithItsAnswerProposed) {
  for (const char* title :
       {"Offene Posten", "A/R Aging Detail", "Customer Ledger Entries", "Debitoren März 2027"}) {
    EXPECT_THAT(asked(under(title), kAllDraws), HasSubstr(title));
    EXPECT_EQ(insisted_on(under(title), kAllDraws), "");
    EXPECT_EQ(code_of(under(title), once_confirmed(under(title))), "accepted");
  }
}

TEST(Ordinary, NorDoesATitleThatSaysDollars) {
  for (const char* title :
       {"(Amounts in USD)", "Drawdowns March 2027 (amounts in USD)", "(All amounts in US dollars)",
        "Amounts in US$", "Amounts in $", "Amounts in U.S. dollars as of 31 March",
        "Amounts in,USD", "Currency: USD - Page 1", "Currency: United States Dollar",
        "ALL DRAWDOWNS", "Prepared by,Bob"}) {
    EXPECT_EQ(code_of(under(title), kAllDraws), "accepted") << title;
  }
}

TEST(Ordinary, NoCapitalMakesANameOfAUnitOrAKindOfRows) {
  for (const char* title :
       {"Sales Report Tuhansina", "Report - Angaben Tausend", "Statement Dalam Ribuan",
        "Receivables Report TSEK", "Alder Ltd - Lacs", "Report: RMB", "Report Tkr", "Report Thous.",
        "Rupees Statement", "EUR,Alder Ltd", "IN THOUSANDS AS AT 31 MARCH", "Paid Invoices Report",
        "Proforma Invoice List", "Credit notes", "Gutschriften", "Refunds Report", "Moneda Local",
        "Svenska Kronor", "Türk Lirası"}) {
    EXPECT_EQ(code_of(under(title), kAllDraws), kAsks) << title;
  }
  EXPECT_EQ(code_of(under("") + "Refunds Report\nA-3,8.00", kAllDraws), kAsks);
}

TEST(Ordinary, OneUnknownWordInATitleMayDecideWhatTheRowsAre) {
  const std::string types = "\nRef,Type,Amount\nA-1,Invoice,5";
  const auto profile = read_sheet(as_bytes(types), answering({"draw"}, types)).value().profile;
  EXPECT_EQ(code_of("Invoices already settled" + types, {.profiles = {profile}}), kAsks);
  for (const char* title :
       {"Draft invoices", "Drawdown list - pence", "Drawdowns quoted as pence", "Drawdowns TSEK",
        "Report of rejected requests", "Already financed", "Weekly refund request"}) {
    EXPECT_EQ(code_of(fmt::format("{}\n{}A-1,draw,5", title, kHeadings)), kAsks) << title;
  }
}

TEST(Ordinary, DollarsAreNeitherProposedNorInheritedUnderAnyLanguagesThousands) {
  const ReadOptions inherited{.operation = "draw",
                              .profiles = {{.headings = {"amount", "ref"}, .is_inherited = true}}};
  for (const char* title : {"Summat tuhansina", "Belopp i tusental", "Kwoty w tysiącach",
                            "Tutarlar bin", "Valores em milhares", "Суммы в тысячах"}) {
    const std::string file = under(title);
    EXPECT_EQ(code_of(file, answering({}, file, kAllDraws)), kAsks) << title;
    EXPECT_EQ(code_of(file, inherited), kAsks) << title;
  }
}

TEST(Ordinary, ATitleIsNotAskedAboutAgainForItsMonthOrItsFigures) {
  for (const auto& [first, next] : {std::pair{"Laskut maaliskuuta 2027", "Laskut huhtikuuta 2027"},
                                    {"Laskut maaliskuu 2027", "Laskut huhtikuu 2027"},
                                    {"Batch 4711 with 2 items", "Batch 4790 with 31 items"}}) {
    EXPECT_EQ(code_of(under(next), once_confirmed(under(first))), "accepted") << next;
  }
}

TEST(Ordinary, NoSingleNameDateOrRemarkIsAskedAbout) {
  for (const Extra& cells : std::vector<Extra>{
           {"Sales Rep", "Ann Lee", "Bob Ray", "Ann Lee"},
           {"Klant", "Birch BV", "Cedar", "Elm AG"},
           {"Due date", "2027-05-03", "", "2027-05-09"},
           {"Memo", "real leather", "to Hong Kong", "in dollars"},
           {"Name 1", "Birch", "Cedar", "Elm"},
           {"Customer Code", "BIRCH", "CEDAR", "ELM"},
           {"Modified By", "jsmith", "alee", "jsmith"},
           {"Comments", "ok", "new buyer", "pending"},
           {"Bemerkungen", "eilig", "", "per Luftfracht"},
           {"Narration", "Being goods sold", "Being rice sold", ""},
           {"Month", "March", "March", "April"},
           {"Customer", "Cancellara", "Storni Hermanos", "Voide"},
           {"Description", "Reversible jackets", "Annular cutters", "Noise cancelling sets"}}) {
    EXPECT_EQ(code_of(beside(cells), kAllDraws), "accepted") << beside(cells);
  }
}

TEST(Ordinary, FewWordsUnderAnUnknownHeadingAskOnceHoweverTheyVary) {
  const std::string march = beside({"Uwagi", "drugi kontener", "wysyłka w piątek", "nowy klient"});
  const auto confirmed = read_sheet(as_bytes(march), answering({kIgnore}, march, kAllDraws));
  EXPECT_EQ(code_of(march, kAllDraws), kAsks);
  EXPECT_EQ(code_of(beside({"Uwagi", "pilne", "", "dwie palety"}),
                    {.profiles = {confirmed.value().profile}}),
            "accepted");
}

TEST(Ordinary, ATypeOrAStatusIsNoticedUnderAHeadingOfFreeTextOrBehindANumber) {
  for (const Extra& cells :
       std::vector<Extra>{{"Details", "Invoice", "Invoice", "Payment"},
                          {"Description", "Invoice 17", "Invoice 18", "Cheque received"},
                          {"Voucher Name", "Sales", "Sales", "Receipt"},
                          {"State name", "Open", "Open", "Closed"},
                          {"Stage", "1-Open", "1-Open", "3-Closed"},
                          {"Remarks", "", "", "PAID"},
                          {"Remarks", "", "", "Cancelled by Birch Ltd"},
                          {"Type", "", "", "Payment from Birch Ltd"}}) {
    EXPECT_TRUE(held_back(beside(cells), kAllDraws).contains(4)) << beside(cells);
  }
}

TEST(Ordinary, NamesStayNamesInAMonthWithFewOfThem) {
  std::string busy = "Avoimet laskut\nRef,Amount,Asiakas\n";
  for (char name = 'a'; name < 'p'; ++name) busy += fmt::format("A-{0:d},5.00,Koivu{0}\n", name);
  const ReadOptions known = once_confirmed(busy);
  EXPECT_EQ(code_of(beside({"Asiakas", "Koivua", "Koivub", "Koivua"}), known), "accepted");
  // Under a heading that the wallet does not know, new names may as well be remarks.
  const std::string few = beside({"Asiakas", "Tammi", "Kuusi", "Tammi"});
  EXPECT_THAT(failure(few, known).questions.list,
              ElementsAre(::testing::Field(&Question::text, HasSubstr("had this remark")),
                          ::testing::Field(&Question::text, HasSubstr("had this remark"))));
}

TEST(Ordinary, AGuessPassesOverRowNumbersAndNamesTheOtherAmounts) {
  EXPECT_THAT(asked("N°;Facture;HT;TTC\n1;FA41;5,00;6,00\n2;FA44;10,00;12,00\n"),
              AllOf(HasSubstr(R"(reference from "Facture")"), HasSubstr(R"(not from "TTC")")));
}

TEST(Ordinary, AnInvoiceIsNotDrawnInFullUnaskedBesideWhatIsLeftOfIt) {
  for (const char* heading : {"Balance due", "Outstanding", "Open Balance", "Paid amount"}) {
    EXPECT_THAT(asked(beside({heading, "5.00", "1.00", "0.00"}), kAllDraws), HasSubstr(heading));
  }
}

TEST(Ordinary, APrintedRuleAndACountOfRowsAreNoBadRows) {
  EXPECT_THAT(read("Ref,Amount\n---,------\nA-1,5.00\nA-2,6.00\n===,======\n2 rows,\n", kAllDraws),
              ElementsAre("draw A-1 5.00", "draw A-2 6.00"));
}

}  // namespace
}  // namespace pledger::sheets
