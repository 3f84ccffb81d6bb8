// No saved answer gives a file another unit than dollars.
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets::units_test {
namespace {

const std::string kTable = "\nRef,Type,Amount\nA,draw,1250";
const auto kAsksForUnit = HasSubstr("What do the amounts");

ReadOptions in_unit(Unit unit, ReadOptions options = {}) {
  options.unit = unit;
  return options;
}

TEST(Units, ALayoutThatOnceHadAnotherUnitAsksAtEveryUpload) {
  const std::string first = "Amounts in our unit for March" + kTable;
  for (const char* unit : {"thousands", "millions", "cents"}) {
    ReadOptions known = after({unit}, first);
    for (const std::string& file :
         {first, "Amounts in our unit for April" + kTable, kTable, "In USD" + kTable, first}) {
      EXPECT_THAT(insisted_on(file, known), kAsksForUnit) << file;
      EXPECT_THAT(read(file, answering({"dollars"}, file, known)), ElementsAre("draw A 1250.00"));
      EXPECT_THAT(read(file, answering({"cents"}, file, known)), ElementsAre("draw A 12.50"));
      known = after({"dollars"}, file, known);
    }
  }
}

TEST(Units, NothingThatDropsSavedAnswersEndsTheQuestion) {
  const ReadOptions known = after({"thousands"}, "In thousands\nRef,Amount,Net\nA,5,5", kAllDraws);
  ReadOptions afresh = known;
  afresh.asks_again = true;
  ReadOptions other_amounts = known;
  other_amounts.mapping["amount_column"] = "Net";
  for (ReadOptions options : {known, afresh, other_amounts}) {
    for (const std::string file :
         {"Ref,Amount,Net\nB,5,5", "Net,Amount,Ref\n5,5,B", "Ref,Amount,Net,Buyer\nB,5,5,",
          options.mapping.empty() ? "Ref,Amount\nB,5" : "Ref,Net\nB,5"}) {
      for (const char* operation : {"draw", "repay"}) {
        options.operation = operation;
        EXPECT_THAT(insisted_on(file, options), kAsksForUnit) << file << operation;
        ReadOptions next = after({"dollars"}, file, options);
        next.operation = operation;
        EXPECT_THAT(insisted_on(file, next), kAsksForUnit) << file << operation;
      }
    }
  }
}

TEST(Units, AStatedUnitNeedsNoQuestionAndSaysNothingOfTheNextFile) {
  const ReadOptions known = after({}, kTable, in_unit(Unit::thousands));
  EXPECT_THAT(insisted_on(kTable, known), kAsksForUnit);
  EXPECT_THAT(read(kTable, in_unit(Unit::cents, known)), ElementsAre("draw A 12.50"));
  EXPECT_THAT(insisted_on("In euros" + kTable, in_unit(Unit::dollars, known)), HasSubstr("euros"));
  const std::string titled = "In thousands" + kTable;
  EXPECT_THAT(insisted_on(titled, after({kYes}, titled, in_unit(Unit::dollars))), kAsksForUnit);
}

TEST(Units, AnExpectedTotalInDollarsSettlesIt) {
  const ReadOptions known = after({"thousands"}, "Scaling factor: 3" + kTable);
  const std::string file = "Scaling factor: 0" + kTable;
  const auto with_total = [&](const char* total) {
    return read_unsettled(as_bytes(file), known, {}, parse_total(total).value());
  };
  EXPECT_EQ(with_total("1,250.00").value().unit, Unit::dollars);
  EXPECT_EQ(with_total("1,250,000.00").value().unit, Unit::thousands);
  EXPECT_THAT(with_total("1,251.00").error().error.message, HasSubstr("in no unit"));
  EXPECT_EQ(with_total("0").error().error.code, kAsks);
}

TEST(Units, ATotalThatWasCopiedInThousandsDoesNotMakeThemDollars) {
  for (const std::string title :
       {"Amounts in thousands", "Summat tuhansina", "Scaling factor: 3"}) {
    const ReadOptions known = after({"thousands"}, title + kTable);
    const auto sheet =
        read_unsettled(as_bytes(title + kTable), known, {}, parse_total("1250").value());
    ASSERT_FALSE(sheet) << title;
    EXPECT_THAT(sheet.error().error.message, HasSubstr("may not be in dollars"));
  }
}

TEST(Units, AReplyMayComeAgainWithItsOwnFileAndNoOther) {
  const std::string file = "In thousands" + kTable;
  ReadOptions options;
  for (int upload = 0; upload < 2; ++upload) {
    options = answering({"thousands"}, file, {.profiles = options.profiles});
    options.profiles = {read_sheet(as_bytes(file), options).value().profile};
    EXPECT_THAT(read(file, options), ElementsAre("draw A 1250000.00"));
    EXPECT_THAT(asked(file + "0", options), kAsksForUnit);
  }
}

TEST(Units, AFileWithNoMoneyHasNoUnit) {
  const ReadOptions known = after({"cents"}, "In cents\nRef,Type,Amount,To\nG,grant,500,mill");
  EXPECT_EQ(code_of("Ref,Type,Amount,To\nS,stop,,mill", known), "accepted");
}

TEST(Units, DollarsDoNotOutliveTheFigureThatMayHaveGivenThem) {
  for (const auto& [first, next] : {std::pair{"Scaling factor: 0", "Scaling factor: 3"},
                                    {"10^0 USD", "10^6 USD"},
                                    {"Kerroin 0", "Kerroin 3"}}) {
    const ReadOptions known = after({"dollars"}, first + kTable);
    EXPECT_EQ(code_of(first + kTable, known), "accepted");
    EXPECT_THAT(asked(next + kTable, known), kAsksForUnit) << next;
  }
  EXPECT_EQ(code_of("Batch 18" + kTable, after({"dollars"}, "Batch 17" + kTable)), "accepted");
}

std::string with_column(const char* heading, const char* first, const char* second) {
  return fmt::format("Ref,Type,Amount,{}\nA-1,draw,12.5,{}\nA-2,draw,4,{}", heading, first, second);
}

TEST(Units, AColumnMayGiveIt) {
  for (const char* heading : {"Currency", "Unit", "Einheit", "Remarks"}) {
    for (const char* cell : {"USD thousands", "kUSD", "USD 000", "$'000", "in thousands"}) {
      const std::string file = with_column(heading, cell, cell);
      EXPECT_THAT(asked(file, answering({kEnter}, file)), kAsksForUnit) << file;
      EXPECT_THAT(read(file, answering({"thousands", kEnter}, file)),
                  ElementsAre("draw A-1 12500.00", "draw A-2 4000.00"))
          << file;
      const ReadOptions ignored = after({kIgnore}, with_column(heading, "One", "Two"));
      EXPECT_THAT(insisted_on(file, ignored), kAsksForUnit) << file;
    }
  }
  EXPECT_THAT(insisted_on(with_column("Yksikkö", "tuhansina", "tuhansina")), kAsksForUnit);
  EXPECT_THAT(insisted_on(with_column("All in USD thousands", "", "")), kAsksForUnit);
}

TEST(Units, OnlyStatedDollarsAskAboutSuchACellOnceTheLayoutHasHadAnotherUnit) {
  const std::string file = with_column("Currency", "kUSD", "kUSD");
  ReadOptions known = after({"thousands", kEnter}, file);
  // Release 0.6 saved no answer about the cell's unit.
  ASSERT_EQ(known.profiles[0].answers.erase(topic_of("unit in a cell", "currency", "kusd")), 1);
  EXPECT_TRUE(read_unsettled(as_bytes(file), known, {}, parse_total("16500").value()));
  EXPECT_FALSE(read_unsettled(as_bytes(file), known, {}, parse_total("16.50").value()));
  EXPECT_THAT(insisted_on(file, in_unit(Unit::dollars, known)), HasSubstr("kUSD"));
}

TEST(Units, OrdinaryCellsGiveNone) {
  for (const char* cell :
       {"\"Deposit of $1,000 paid\"", "USD 5k order", "2m USD deal", "Milestone"}) {
    EXPECT_THAT(asked(with_column("Remarks", cell, "Tea")), ::testing::Not(kAsksForUnit)) << cell;
  }
}

TEST(Units, RowsInTwoUnitsAreNotReadInOne) {
  for (const auto& [first, second] : {std::pair{"kUSD", "USD"}, {"", "kUSD"}, {"kUSD", "mUSD"}}) {
    const std::string file = with_column("Currency", first, second);
    EXPECT_EQ(code_of(file, answering({"thousands", kEnter}, file)), "columns_unclear") << file;
  }
  const std::string file = with_column("Currency", "kUSD", "USD");
  EXPECT_THAT(read(file, answering({"thousands", kSkip}, file)), ElementsAre("draw A-2 4.00"));
}

}  // namespace
}  // namespace pledger::sheets::units_test
