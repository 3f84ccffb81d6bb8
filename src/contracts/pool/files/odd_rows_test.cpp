// Rows that only their difference from the others gives away.
#include "contracts/pool/files/reading_test.h"

namespace pledger::sheets {
namespace {

using Strings = std::vector<std::string>;

std::string with_references(const Strings& references) {
  std::string file = "Ref,Amount\n";
  for (const std::string& reference : references) file += reference + ",5.25\n";
  return file;
}

// A heading, and then its values.
std::string with_cells(const Strings& cells) {
  std::string file = "Ref,Amount," + cells[0];
  for (size_t row = 1; row < cells.size(); ++row) {
    file += fmt::format("\nINV-{},5.25,{}", row, cells[row]);
  }
  return file;
}

ReadOptions having_said(const std::string& answers, const std::string& file) {
  ReadOptions options = answering({}, file, kAllDraws);
  options.confirmation.answers = parse_answers(answers).value();
  return {.profiles = {read_sheet(as_bytes(file), options).value().profile}};
}

TEST(OddRows, AReferenceOfAnotherSeriesNeedsAnAnswer) {
  for (const Strings& references :
       std::vector<Strings>{{"INV-1", "INV-2", "CN-17"},
                            {"INV-1", "CN-17"},
                            {"RE1", "RE2", "GS1", "GS2"},
                            {"1041", "1044", "1044C"},
                            {"売1", "売2", "返3"},
                            {"1800000041", "1800000044", "1600000007"}}) {
    const std::string file = with_references(references);
    EXPECT_TRUE(held_back(file, answering({}, file, kAllDraws)).contains(references.size() + 1))
        << file;
  }
  EXPECT_THAT(read_skipping(kHeadings + "INV-1,draw,5\nCN-17,draw,6\nINV-2,draw,8"),
              ElementsAre("draw INV-1 5.00", "draw INV-2 8.00"));
  EXPECT_EQ(code_of(kHeadings + "INV-1,draw,5\nINV-2,draw,6\nCN-1,draw,8\nCN-2,draw,9"), kAsks);
}

TEST(OddRows, OneSeriesForEachOperationAsksNothing) {
  for (const Strings& references :
       std::vector<Strings>{{"INV-9", "inv10", "INV/2027/11"},
                            {"7", "998", "999", "1000", "1000-2"},
                            {"MAR-A1", "MAR-A2", "APR-A1"},
                            {"9f1c2e-77ab", "0b4d1a-e3c9", "5a6b7c-8d"}}) {
    EXPECT_EQ(code_of(with_references(references), kAllDraws), "accepted") << references[0];
  }
  EXPECT_EQ(code_of(kHeadings + "INV-1,draw,5\nINV-2,draw,6\nPMT-1,repay,8"), "accepted");
}

TEST(OddRows, AnAnswerHoldsForItsSeriesAndANewOneAsksAgain) {
  const ReadOptions known = having_said("2=skip", with_references({"INV-1", "INV-2", "CN-17"}));
  EXPECT_THAT(read(with_references({"CN-18", "CN-19", "INV-3"}), known),
              ElementsAre("draw INV-3 5.25"));
  EXPECT_EQ(code_of(with_references({"CN-20"}), known), "no_rows");
  EXPECT_THAT(held_back(with_references({"INV-3", "PMT-1"}), known), ElementsAre(3));
  EXPECT_THAT(insisted_on(with_references({"PMT-1", "PMT-2"}), known), HasSubstr("PMT-1"));
}

TEST(OddRows, AnAnswerHoldsForItsRangeInAFileTooShortToShowRanges) {
  for (const std::string credit : {"16", "19"}) {
    const std::string first = with_references({"1800000041", "1800000044", credit + "00000007"});
    EXPECT_THAT(
        read(with_references({"1800000050", credit + "00000009"}), having_said("2=skip", first)),
        ElementsAre("draw 1800000050 5.25"));
  }
}

TEST(OddRows, NothingIsAskedWhereOnlySkippedRowsStandOut) {
  const std::string top =
      "Ref,Amount,Status,Shipped\nINV-1,5.25,Open,2027-03-02\n"
      "INV-2,6.50,Open,2027-03-02\n";
  const std::string first = top + "INV-3,75.00,Void,2027-03-02";
  const ReadOptions known{
      .profiles = {read_sheet(as_bytes(first), answering({kSkip}, first, kAllDraws))->profile}};
  for (const char* row : {"CN-17,75.00,Void,2027-03-02", "INV-3,75.00,Void,"}) {
    EXPECT_THAT(read(top + row, known), ElementsAre("draw INV-1 5.25", "draw INV-2 6.50"));
  }
}

TEST(OddRows, ASavedSkipHoldsOnlyNearItsNumbers) {
  for (const auto& [first, next] : std::vector<std::pair<Strings, Strings>>{
           {{"9995", "9996", "70001"}, {"9999", "10000", "70002"}},
           {{"99995", "99996", "109001"}, {"99999", "100000", "109002"}},
           {{"INV-1", "INV-2", "70001"}, {"INV-3", "4", "70002"}}}) {
    const ReadOptions known = having_said("2=skip", with_references(first));
    EXPECT_THAT(read_if_vouched(with_references(next), known),
                ElementsAre(HasSubstr(next[0]), HasSubstr(next[1])));
  }
}

TEST(OddRows, ANewCodeAsksAgainEvenAmongAsManyOthers) {
  const ReadOptions known = having_said("2=skip", with_cells({"BS", "01", "01", "15"}));
  EXPECT_THAT(held_back(with_cells({"BS", "01", "15", "11"}), known), ElementsAre(4));
}

TEST(OddRows, ACodeFigureOrRemarkThatMostRowsLackNeedsAnAnswer) {
  for (const Strings& cells :
       std::vector<Strings>{{"Notes", "", "", "Refund"},
                            {"Remarks", "-", "-", "on jo maksettu"},
                            {"Text", "Lieferung 1", "Lieferung 2", "Rückgabe"},
                            {"Memo", "Tuch", "Reis", "Nachlass zu INV-1"},
                            {"Memo", "Tuch", "Reis", "Tee in EUR"},
                            {"Belegart", "R1", "R1", "G2"},
                            {"Beleg", "RE 4417", "RE 4418", "ZA 901"},
                            {"Währung", "840", "840", "978"},
                            {"Offen", "1", "1", "0"},
                            {"Kurs", "1", "1", "17.25"},
                            {"Saldo", "50.00", "60.00", "-80.00"},
                            {"Maksettu", "0.00", "0.00", "5.25"},
                            {"Bezahlt am", "", "", "03.05.2027"}}) {
    EXPECT_THAT(read_skipping(with_cells(cells), kAllDraws),
                ElementsAre("draw INV-1 5.25", "draw INV-2 5.25"))
        << cells[0];
  }
  EXPECT_EQ(code_of(with_cells({"BS", "01", "15", "01", "15"}), kAllDraws), kAsks);
}

TEST(OddRows, AnAnswerAboutADateHoldsWhereAllRowsHaveItOrNoneHas) {
  const std::string first = with_cells({"Freigabe", "03.05.2027", "", "20270504"});
  const ReadOptions known = having_said("1=enter,2=skip", first);
  EXPECT_THAT(read(first, known), ElementsAre("draw INV-1 5.25", "draw INV-3 5.25"));
  EXPECT_EQ(code_of(with_cells({"Freigabe", "", "-"}), known), "no_rows");
  EXPECT_EQ(read(with_cells({"Freigabe", "1 June 2027", "2027-06-02"}), known).size(), 2);
}

TEST(OddRows, WhatAConfirmedFileShowedToBeCommonIsNoExceptionLater) {
  for (const auto& [first, next] : std::vector<std::pair<Strings, Strings>>{
           {{"Age", "29", "22", "20"}, {"Age", "7", "7", "3"}},
           {{"PO", "PO-7", "PO-8", ""}, {"PO", "", "", "PO-9"}},
           {{"Memo", "Cloth", "Rice", "Tea"}, {"Memo", "Rice", "Rice", "Tea"}}}) {
    EXPECT_EQ(code_of(with_cells(next), having_said("", "Avoimet laskut\n" + with_cells(first))),
              "accepted")
        << first[0];
  }
}

TEST(OddRows, ASavedSkipHoldsAmongAnyNumberOfOtherRemarks) {
  Strings cells{"Notes"};
  for (int row = 0; row < 1'500; ++row) {
    cells.push_back(
        fmt::format("x{:c}{:c}{:c}", 'a' + (row % 26), 'a' + (row / 26 % 26), 'a' + (row / 676)));
  }
  cells.emplace_back("Refund");
  const ReadOptions known = having_said("1=skip", with_cells({"Notes", "", "", "Refund"}));
  const std::string file = with_cells(cells);
  EXPECT_THAT(failure(file, known).questions.list,
              ElementsAre(::testing::Field(&Question::text, HasSubstr("no earlier file had"))));
  EXPECT_EQ(read(file, answering({kEnter}, file, known)).size(), 1'500);
}

TEST(OddRows, ManyDifferentExceptionsAreOneQuestion) {
  Strings references;
  for (int row = 0; row < 600; ++row) {
    references.push_back(row % 4 > 0
                             ? fmt::format("INV-{}", row)
                             : fmt::format("X{:c}{:c}-1", 'A' + (row % 26), 'A' + (row / 26)));
  }
  const std::string file = with_references(references);
  EXPECT_THAT(insisted_on(file, kAllDraws), HasSubstr("Too many"));
  EXPECT_EQ(read(file, answering({kIgnore}, file, kAllDraws)).size(), 600);
}

// So many plain numbers of six digits, of which no two are near each other.
Strings scattered(int first, int count) {
  Strings references;
  for (int row = 0; row < count; ++row) references.push_back(std::to_string(first + (2'003 * row)));
  return references;
}

TEST(OddRows, AProfileDoesNotGrowWithTheNumbersOfItsFile) {
  const auto answers_for = [](int count) {
    Strings references = scattered(100'000, count);
    references.emplace_back("CN-1");
    return having_said("2=skip", with_references(references)).profiles.at(0).answers.size();
  };
  EXPECT_EQ(answers_for(400), answers_for(40) + 7);  // One for each further first digit.
}

std::string beside_invoices(Strings references) {
  for (int row = 0; row < 400; ++row) {
    references.insert(references.begin(), fmt::format("INV-{}", row));
  }
  return with_references(references);
}

TEST(OddRows, ASkipOfScatteredNumbersHoldsForTheirRegions) {
  const std::string next = beside_invoices(scattered(101'000, 150));
  const ReadOptions many = having_said("2=skip", beside_invoices(scattered(100'000, 150)));
  EXPECT_EQ(read(next, many).size(), 400);
  const ReadOptions one = having_said("2=skip", beside_invoices({"100000"}));
  EXPECT_EQ(failure(next, one).questions.list.size(), 3);
}

TEST(OddRows, ASkipOfScatteredNumbersSparesOtherLengthsRegionsAndRuns) {
  const ReadOptions known = having_said("2=skip", beside_invoices(scattered(100'000, 150)));
  for (const Strings& invoices : std::vector<Strings>{
           {"20270001", "20270002"}, {"10000"}, {"700001"}, {"201001", "201002"}}) {
    EXPECT_EQ(held_back(beside_invoices(invoices), known).size(), invoices.size()) << invoices[0];
    EXPECT_FALSE(read_sheet(as_bytes(beside_invoices(invoices)), known)) << invoices[0];
  }
}

std::string amid_cheques(const Strings& others) {
  Strings references = scattered(100'000, 150);
  references.insert(references.end(), others.begin(), others.end());
  return beside_invoices(references);
}

TEST(OddRows, NumbersThatAreEnteredAmidScatteredOnesAnswerOnlyForTheirLike) {
  for (const auto& [invoices, later] :
       std::vector<std::pair<Strings, Strings>>{{{"201001", "201002"}, {"289120", "289121"}},
                                                {{"201001", "201002"}, {"201003"}},
                                                {{"700001"}, {"797345"}}}) {
    const std::string file = amid_cheques(invoices);
    const auto sheet = read_sheet(
        as_bytes(file), answering({kEnter}, file, having_said("2=skip", amid_cheques({}))));
    const ReadOptions known{.profiles = {sheet.value().profile}};
    EXPECT_EQ(read(file, known).size(), 400 + invoices.size());
    EXPECT_EQ(code_of(amid_cheques(later), known), "needs_confirmation") << later[0];
    EXPECT_EQ(code_of(beside_invoices(later), known), "needs_confirmation") << later[0];
  }
}

TEST(OddRows, ASkippedRunAmidScatteredNumbersAnswersForNoOtherRun) {
  const std::string file = amid_cheques({"280402", "280403"});
  const ReadOptions known = having_said("2=skip", file);
  EXPECT_EQ(read(file, known).size(), 400);
  EXPECT_EQ(code_of(beside_invoices({"201001", "201002"}), known), "needs_confirmation");
}

TEST(OddRows, ARunAndAScatteredNumberBesideItKeepTheirOwnAnswers) {
  const std::string file = amid_cheques({"200701", "200702"});  // One cheque is 200150.
  ReadOptions options = answering({}, file, having_said("2=skip", amid_cheques({})));
  options.confirmation.answers = parse_answers("1=skip,2=enter").value();
  const ReadOptions known{.profiles = {read_sheet(as_bytes(file), options).value().profile}};
  EXPECT_EQ(read(file, known).size(), 402);
}

}  // namespace
}  // namespace pledger::sheets
