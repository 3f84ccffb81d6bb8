#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "contracts/pool/files/reading_test.h"
#include "sheets/xlsx/workbook.h"
#include "sheets/xlsx/zipped_test.h"

namespace pledger::sheets {
namespace {

enum Style : uint8_t { kPlain, kZeros, kDate, kYen, kDollars, kStruck, kUnderTest, kRed };

std::string text(const std::string& value, Style style = kPlain) {
  return fmt::format(R"(<c t="inlineStr" s="{}"><is><t>{}</t></is></c>)", int{style}, value);
}
std::string number(const std::string& value, Style style = kPlain) {
  return fmt::format(R"(<c s="{}"><v>{}</v></c>)", int{style}, value);
}
std::string draw(const std::string& ref, const std::string& amount) {
  return "<row>" + ref + R"(<c t="s"><v>0</v></c>)" + amount + "</row>";
}
const std::string kTop = "<row>" + text("Ref") + text("Type") + text("Amount") + "</row>";

// What a workbook has beside the rows of its first sheet.
struct Extras {
  std::string second_sheet;
  std::string shared = "draw";
  std::string format = "General";  // That of `kUnderTest`.
  std::string before_rows;
  std::string after_rows;
  std::string settings;
};

std::map<std::string, std::string> parts_of(const std::string& rows, const Extras& extras) {
  const auto sheet = [&](const std::string& data) {
    return fmt::format("<worksheet>{}<sheetData>{}</sheetData>{}</worksheet>", extras.before_rows,
                       data, extras.after_rows);
  };
  return {
      {"_rels/.rels", R"(<r><Relationship Id="a" Type="x/officeDocument" Target="xl/w.xml"/></r>)"},
      {"xl/_rels/w.xml.rels", R"(<r><Relationship Id="1" Type="x/worksheet" Target="1.xml"/>
          <Relationship Id="2" Type="x/worksheet" Target="/xl/2.xml"/>
          <Relationship Id="3" Type="x/styles" Target="../xl/styles.xml"/>
          <Relationship Id="4" Type="x/sharedStrings" Target="strings.xml"/></r>)"},
      {"xl/w.xml", R"(<w><sheet name="March" r:id="1"/><sheet name="April" r:id="2"/>)" +
                       extras.settings + "</w>"},
      {"xl/strings.xml",
       "<sst><si><r><t>" + extras.shared + "</t></r><rPh><t>reading</t></rPh></si></sst>"},
      {"xl/styles.xml", R"x(<s><numFmts><numFmt numFmtId="164" formatCode="000000"/>
          <numFmt numFmtId="165" formatCode="[$¥-411]#,##0"/>
          <numFmt numFmtId="166" formatCode='_("$"* #,##0.00_);_("$"* \(#,##0.00\)'/>
          <numFmt numFmtId="167" formatCode=')x" +
                            extras.format + R"('/></numFmts>
          <fonts><mc:AlternateContent><mc:Choice><font/></mc:Choice><mc:Fallback><font/>
          </mc:Fallback></mc:AlternateContent><font><strike/></font>
          <font><color rgb="FFFF0000"/></font></fonts>
          <cellXfs><xf/><xf numFmtId="164"/><xf numFmtId="14"/><xf numFmtId="165"/>
          <xf numFmtId="166"/><xf fontId="1"/><xf numFmtId="167"/><xf fontId="2"/></cellXfs>
          <dxfs><dxf><font><strike/></font></dxf><dxf><font><strike val="0"/>
          <color rgb="FF9C0006"/></font><fill/><border/></dxf></dxfs></s>)"},
      {"xl/1.xml", sheet(rows)},
      {"xl/2.xml", sheet(extras.second_sheet)}};
}

std::string workbook(const std::string& rows, const Extras& extras = {}) {
  return zipped(parts_of(rows, extras));
}

// The requests under the usual headings, or else the problems of the bad rows.
std::string outcome(const std::string& rows, const Extras& extras = {}) {
  const std::string file = workbook(kTop + rows, extras);
  std::vector<std::string> lines;
  const ReadError error = failure(file, answering({kEnter}, file));
  lines.reserve(error.bad_rows.size());
  for (const BadRow& row : error.bad_rows) lines.push_back(row.problem);
  return absl::StrJoin(lines.empty() ? read_if_vouched(file) : lines, "\n");
}

std::string amount_shown(const std::string& value, const std::string& format) {
  return outcome(draw(text("A"), number(value, kUnderTest)), {.format = format});
}

std::string reference_shown(const std::string& value, const std::string& format) {
  return outcome(draw(number(value, kUnderTest), number("1")), {.format = format});
}

TEST(Workbook, ARedAmountAmongBlackOnesIsAskedAbout) {
  const std::string file =
      workbook(kTop + draw(text("A"), number("5")) + draw(text("B"), number("6", kRed)) +
               draw(text("C"), number("8")));
  EXPECT_THAT(read_skipping(file), ElementsAre("draw A 5.00", "draw C 8.00"));
}

TEST(Workbook, CellsAreReadAsTheyAreShown) {
  EXPECT_THAT(read(workbook(kTop + draw(number("4417", kZeros), number("1250.5", kDollars)) +
                            draw(text("B"), "<c><f>0.1+0.2</f><v>0.30000000000000004</v></c>") +
                            draw(number("450001234567"), text("1.250,5")))),
              ElementsAre("draw 004417 1250.50", "draw B 0.30", "draw 450001234567 1250.50"));
}

TEST(Workbook, WhatOnlyItsFormatsSayIsHeeded) {
  const std::string one = number("1");
  EXPECT_THAT(
      failure(workbook(kTop + draw(number("46115", kDate), one) +
                       draw(text("B"), number("9", kYen)) + draw(text("C", kStruck), one) +
                       absl::StrReplaceAll(draw(text("D"), one), {{"<row", R"(<row hidden="1")"}}) +
                       draw(text("E"), "<c><f>A1</f></c>") +
                       draw(number("1234567890123456789"), one)))
          .bad_rows,
      ElementsAre(is_bad(2, "date"), is_bad(3, "dollars"), is_bad(4, "struck out"),
                  is_bad(5, "hidden"), is_bad(6, "C6 is a formula with no saved result"),
                  is_bad(7, "rounded")));
}

TEST(Workbook, TheNoiseOfASubtractionIsNotAFractionOfACent) {
  for (const char* format : {"General", "0.00", "#,##0.0000"}) {
    EXPECT_EQ(amount_shown("320.0500000000029", format), "draw A 320.05");
    EXPECT_EQ(amount_shown("0.04999923706054688", format), "draw A 0.05");
    EXPECT_EQ(amount_shown("999999999999.99", format), "draw A 999999999999.99");
  }
  EXPECT_THAT(amount_shown("320.0501", "General"), HasSubstr("more than two decimals"));
}

TEST(Workbook, AnAmountIsReadOnlyIfItsFormatShowsAllOfItInUsDollars) {
  const std::string indian = R"([>=10000000]##\,##\,##\,##0.00;[>=100000]##\,##\,##0.00;##,##0.00)";
  EXPECT_EQ(amount_shown("125000.5", indian), "draw A 125000.50");
  EXPECT_EQ(amount_shown("1250", "[$$-409]#,##0"), "draw A 1250.00");
  EXPECT_EQ(amount_shown("1250", "[$US$-1009]#,##0"), "draw A 1250.00");
  for (const auto& [format, why] : std::map<std::string, std::string>{
           {"[$$-1009]0.00", "is formatted as another country's dollars"},
           {R"([$-en-AU]"$"0.00)", "is formatted as another country's dollars"},
           {"#,##0", "is shown rounded"},
           {"0.00,", "has a format that is not read"},
           {"0.00;0*-", "has a format that is not read"},
           {"[DBNum1]0.00", "has a format that is not read"},
           {R"("1"0.00)", "has a format that adds digits"},
           {";;;", "is hidden"}}) {
    EXPECT_THAT(amount_shown("1250.5", format), HasSubstr("the cell C2 " + why)) << format;
  }
}

TEST(Workbook, ANumberIsAReferenceOnlyIfEverySpreadsheetShowsItAlike) {
  EXPECT_EQ(reference_shown("4417", R"("INV-"000-000)"), "draw INV-004-417 1.00");
  EXPECT_THAT(reference_shown("2027.1", "0.00"), HasSubstr("A2 is a number whose format adds"));
  EXPECT_THAT(reference_shown("4417", "#,##0"), HasSubstr("A2 is a number whose format adds"));
  EXPECT_THAT(reference_shown("730002000000", "0.00E+00"), HasSubstr("A2 has a format"));
  EXPECT_THAT(outcome(draw("<c><v>4417</v></c>", number("1")),
                      {.before_rows = R"(<cols><col min="1" max="1" style="1"/></cols>)"}),
              HasSubstr("A2 lacks the format of its row or column"));
}

TEST(Workbook, TextIsReadAsItIsShownNotAsItIsStored) {
  const std::string one = number("1");
  EXPECT_EQ(outcome(draw(text("A_x000D_\n"), one) + draw(text("B_x005F_x0041_"), one) +
                    draw(text("C_xD83D__xDE00_"), one) +
                    draw(R"(<c t="inlineStr"><v>6120</v><is><t>006120</t></is></c>)", one)),
            "draw A 1.00\ndraw B_X0041_ 1.00\ndraw C😀 1.00\ndraw 006120 1.00");
  EXPECT_THAT(outcome(draw(text("A"), R"(<c t="inlineStr"><is><r><t>100</t></r><r><rPr>
                  <vertAlign val="superscript"/></rPr><t>1</t></r></is></c>)")),
              HasSubstr("C2 has raised"));
}

TEST(Workbook, AFormulaThatWasNeverRunIsNeitherSkippedNorTakenForZero) {
  const std::string unsaved = R"(<c t="str"><f>A1</f></c>)";
  const std::string empty = R"(<c t="str"><f>""</f><v/></c>)";
  const std::string sound = draw(text("A"), number("1"));
  EXPECT_THAT(outcome(sound + "<row>" + unsaved + "</row>"), HasSubstr("A3 is a formula with no"));
  EXPECT_EQ(outcome(sound + "<row>" + empty + empty + empty + unsaved + "</row>"), "draw A 1.00");
  EXPECT_THAT(outcome(draw("<c><f>D2</f><v>0</v></c>", number("1")),
                      {.settings = R"(<calcPr fullCalcOnLoad="1"/>)"}),
              HasSubstr("A2 is a formula with no"));
  const std::string top = absl::StrReplaceAll(kTop, {{"</row>", text("Status") + "</row>"}});
  EXPECT_THAT(failure(workbook(top + draw(text("A"), number("1") + unsaved))).bad_rows,
              ElementsAre(is_bad(2, "D2 is a formula with no")));
}

TEST(Workbook, AMergedCellSpeaksForItsRowsButIsNeverTwoAmounts) {
  const auto merged = [](const std::string& range) {
    return outcome(
        draw(text("A"), number("1")) + "<row>" + text("B") + text("repay") + number("2") + "</row>",
        {.after_rows = R"(<mergeCells><mergeCell ref=")" + range + R"("/></mergeCells>)"});
  };
  EXPECT_EQ(merged("B2:B3"), "draw A 1.00\ndraw B 2.00");
  EXPECT_EQ(merged("A2:C2"), "the cell B2 is merged with the cell to its left: unmerge them");
  EXPECT_THAT(merged("C2:C3"), HasSubstr("C3 is merged with the cell above"));
  EXPECT_THAT(held_back(workbook(
                  kTop + draw(text("A"), number("1") + text("void")) + draw(text("B"), number("2")),
                  {.after_rows = R"(<mergeCells><mergeCell ref="D2:D3"/></mergeCells>)"})),
              ElementsAre(2, 3));
}

TEST(Workbook, AColumnThatIsReadMustBeInSight) {
  const auto with = [](const std::string& column) {
    return outcome(draw(text("A"), number("1") + text("x")),
                   {.before_rows = "<cols><col " + column + "/></cols>"});
  };
  EXPECT_THAT(with(R"(min="3" max="9" hidden="true")"), HasSubstr("C2 is in a hidden column"));
  EXPECT_THAT(with(R"(min="1" max="1" width="0.1")"), HasSubstr("A2 is in a hidden column"));
  EXPECT_EQ(with(R"(min="4" max="16384" hidden="1")"), "draw A 1.00");
}

TEST(Workbook, ARuleThatMayStrikeOutARowRefusesIt) {
  const std::string rows =
      draw(text("A"), number("1") + text("Paid")) + draw(text("B"), number("2"));
  const auto ruled = [&](int overlay, const std::string& formula) {
    return outcome(rows, {.after_rows = fmt::format(R"(<conditionalFormatting sqref="A2:D9">
        <cfRule type="expression" dxfId="{}"><formula>{}</formula></cfRule>
        </conditionalFormatting>)",
                                                    overlay, formula)});
  };
  const auto only_row_2 =
      testing::AllOf(HasSubstr("A2 may be struck"), testing::Not(HasSubstr("A3")));
  EXPECT_THAT(ruled(0, R"($D2="paid")"), only_row_2);
  EXPECT_THAT(ruled(0, "TODAY()>$E2"), HasSubstr("A3 may be struck"));
  EXPECT_EQ(ruled(0, R"($D2="late")"), "draw A 1.00\ndraw B 2.00");
  EXPECT_EQ(ruled(1, "TODAY()>$E2"), "draw A 1.00\ndraw B 2.00");
  EXPECT_THAT(outcome(rows, {.after_rows = R"(<extLst><ext><x14:conditionalFormattings>
      <x14:conditionalFormatting><x14:cfRule type="expression"><xm:f>$C2=1</xm:f><x14:dxf><font>
      <strike/></font></x14:dxf></x14:cfRule><xm:sqref>A2:C3</xm:sqref></x14:conditionalFormatting>
      </x14:conditionalFormattings></ext></extLst>)"}),
              only_row_2);
}

TEST(Workbook, MarkupThatIsNotKnownIsNeverPassedOver) {
  for (const char* cell :
       {R"(<c t="x"><v>1</v></c>)", R"(<c s="99"><v>1</v></c>)", "<c><v>1</v><v>2</v></c>",
        "<c><value>1</value></c>", "<c><v>nan</v></c>", R"(<c t="s"><v>x</v></c>)",
        R"(<c t="inlineStr"><is><p>1</p></is></c>)"}) {
    EXPECT_THAT(outcome(draw(text("A"), cell)), HasSubstr("C2 is stored in a way")) << cell;
  }
  const std::string row = draw(text("A"), number("1"));
  EXPECT_THAT(outcome(row + "<group>" + row + "</group>"), HasSubstr("A2 is stored in a way"));
  EXPECT_THAT(outcome(row, {.after_rows = "<masks/>"}), HasSubstr("A2 is stored in a way"));
  EXPECT_THAT(outcome(draw(text("A"), R"(<c r="C7"><v>1</v></c>)")),
              HasSubstr("the cell C7 is stored out of its place"));
}

TEST(Workbook, KnownElementsInTheWrongPlacesAreNotRead) {
  auto parts = parts_of("", {});
  parts["xl/1.xml"] = "<c/>";
  EXPECT_EQ(failure(zipped(parts)).error.code, "columns_unclear");
  EXPECT_THAT(outcome(draw(text("A"), number("1")), {.after_rows = R"(<conditionalFormatting
      sqref="A2"><cfRule><dxf><conditionalFormatting/><font/></dxf></cfRule></conditionalFormatting>)"}),
              HasSubstr("A2 may be struck"));
}

TEST(Workbook, NamesAndAddressesAreReadAsOtherProgramsSpellThem) {
  std::map<std::string, std::string> parts;
  const std::string row = draw(text("A"), R"(<c r="c2"><v>5</v></c>)");
  for (const auto& [name, part] : parts_of(kTop + row, {})) {
    parts[absl::StrReplaceAll(name, {{"/", "\\"}, {"xl", "XL"}})] = part;
  }
  EXPECT_THAT(read(zipped(parts)), ElementsAre("draw A 5.00"));
  EXPECT_THAT(outcome(draw(text("A"), R"(<c r="d2"><v>5</v></c>)")), HasSubstr("amount is empty"));
}

// The frame that Excel and Google Sheets put around their rows.
TEST(Workbook, WhatOnlyDecoratesASheetIsAccepted) {
  const Extras frame{
      .before_rows = R"(<sheetPr><outlinePr summaryBelow="0"/></sheetPr><dimension ref="A1:C2"/>
        <sheetViews><sheetView workbookViewId="0"><pane ySplit="1.0"/></sheetView></sheetViews>
        <sheetFormatPr customHeight="1" defaultColWidth="12.63" defaultRowHeight="15.75"/>
        <cols><col customWidth="1" min="1" max="26" width="8.71"/></cols>)",
      .after_rows = R"(<autoFilter ref="$A$1:$C$2"/><conditionalFormatting sqref="C2:C9 A:A">
        <cfRule type="duplicateValues" dxfId="1"/><cfRule type="colorScale"><colorScale>
        <cfvo type="min"/><color rgb="FFFFFFFF"/></colorScale></cfRule></conditionalFormatting>
        <pageMargins/><drawing r:id="1"/><mc:AlternateContent><mc:Choice><controls/></mc:Choice>
        </mc:AlternateContent><tableParts><tablePart r:id="2"/></tableParts>
        <extLst><ext><x14:dataValidations><xm:sqref>B2</xm:sqref></x14:dataValidations></ext></extLst>)"};
  EXPECT_EQ(outcome(draw(number("17.0"), number("1250.0")) + R"(<row ht="15.75"><c s="4"/></row>)",
                    frame),
            "draw 17 1250.00");
}

TEST(Workbook, ANumberDoesNotSettleTheFormatOfText) {
  EXPECT_EQ(
      failure(workbook(kTop + draw(text("A"), number("1.5")) + draw(text("B"), text("1.250"))))
          .error.code,
      "number_format_unclear");
}

TEST(Workbook, TwoSheetsOfRequestsAreNeverChosenBetweenInSilence) {
  const std::string table = kTop + draw(text("A"), number("1"));
  EXPECT_THAT(read(workbook("<row>" + text("Cover") + "</row>", {table})),
              ElementsAre("draw A 1.00"));
  const std::string both = workbook(table, {kTop + draw(text("B"), number("2"))});
  EXPECT_EQ(failure(both).error.code, "sheet_unclear");
  EXPECT_THAT(read(both, {.sheet = "april"}), ElementsAre("draw B 2.00"));
}

TEST(Workbook, ASheetWithAnUnknownHeadingDoesNotLoseToAnExample) {
  const std::string example = kTop + draw(text("A-1"), number("1"));
  const std::string top = absl::StrReplaceAll(kTop, {{"Ref", "Voucher"}});
  const std::string file = workbook(example, {top + draw(text("B-1"), number("2"))});
  EXPECT_THAT(insisted_on(file), HasSubstr("may have requests too"));
  const Profile known = read_sheet(as_bytes(file), answering({kSkip}, file)).value().profile;
  EXPECT_THAT(read(file, {.profiles = {known}}), ElementsAre("draw A-1 1.00"));
  const std::string summary = "<row>" + text("draw") + number("1") + number("1") + "</row>";
  EXPECT_THAT(read(workbook(example, {summary})), ElementsAre("draw A-1 1.00"));
}

TEST(Workbook, ASheetWithNoOperationsIsJudgedByTheOneThatIsRead) {
  const auto row = [](const std::string& cells) { return "<row>" + cells + "</row>"; };
  const std::string march =
      row(text("Ref") + text("Drawdown") + text("Repayment")) + row(text("A-1") + number("10"));
  const std::string more = row(text("X/200") + number("20"));
  for (const std::string& other :
       {more, row(text("Ref") + text("Drawdown")) + row(text("Alpha") + number("20")),
        row(text("Invoice") + text("Drawdown") + text("Repayment")) + more,
        row(text("Mill") + number("20") + text("A-2"))}) {
    EXPECT_THAT(insisted_on(workbook(march, {other})), HasSubstr("may have requests too")) << other;
  }
  const std::string summary = row(text("Month") + text("Drawdown") + text("Repayment")) +
                              row(text("March 2027") + number("10")) +
                              row(text("Limit") + number("5000"));
  EXPECT_THAT(read(workbook(march, {summary})), ElementsAre("draw A-1 10.00"));
}

TEST(Workbook, ASheetsNameMayGiveItsUnit) {
  auto parts = parts_of(kTop + draw(text("A"), number("1")), {});
  absl::StrReplaceAll({{"March", "EUR thousands"}}, &parts["xl/w.xml"]);
  EXPECT_THAT(asked(zipped(parts)), HasSubstr("sheet's name"));
}

TEST(Workbook, ASheetWithAWordAndAOneMayBeAnotherReport) {
  const auto named = [](const char* name) {
    auto parts = parts_of("<row>" + text("Invoice No") + text("Amount") + "</row><row>" +
                              text("A-1") + number("5") + "</row>",
                          {});
    absl::StrReplaceAll({{"March", name}}, &parts["xl/w.xml"]);
    return zipped(parts);
  };
  const std::string first = named("Hoja 1");
  const ReadOptions known{.profiles = {sheet_of(first, answering({}, first)).value().profile}};
  EXPECT_EQ(code_of(first, known), "accepted");
  EXPECT_EQ(code_of(named("Sheet1"), known), "accepted");
  EXPECT_THAT(insisted_on(named("Refunds 1"), known), HasSubstr("Refunds 1"));
}

TEST(Workbook, ARowThatWasPastedIntoOneCellIsNamed) {
  const std::string top = absl::StrReplaceAll(kTop, {{"<row>", "<row>" + text("Date")}});
  EXPECT_THAT(failure(workbook(top + draw(text("") + text("A"), number("1")) + "<row>" +
                               text("3 May,B,draw,2") + "</row>"))
                  .bad_rows,
              ElementsAre(is_bad(3, "not in their columns")));
}

TEST(Workbook, AResultCountsInAWorkbookToBeRecalculatedOnlyIfItIsCurrent) {
  const auto with = [](const std::string& formula, const std::string& settings) {
    return outcome(draw(text("A"), "<c><f>" + formula + "</f><v>800</v></c>" + number("1000")),
                   {.settings = settings});
  };
  const std::string recalculate = R"(<calcPr fullCalcOnLoad="1"/>)";
  for (const char* formula : {"D2*0.8", "$D2-D2/5", "100+700"}) {
    EXPECT_EQ(with(formula, recalculate), "draw A 800.00") << formula;
  }
  for (const char* formula : {"D2*0.9", "D3*0.8", "C2", "ROUND(D2*0.8,2)", "D2*0.8%", ""}) {
    EXPECT_THAT(with(formula, recalculate), HasSubstr("C2 is a formula whose")) << formula;
    EXPECT_EQ(with(formula, ""), "draw A 800.00") << formula;
  }
}

TEST(Workbook, AColourHidesTextHoweverEachIsNamed) {
  const auto on = [](const std::string& colour, const std::string& fill) {
    auto parts = parts_of(kTop + draw(text("A"), number("1", kZeros)), {});
    absl::StrReplaceAll({{"<r>", R"(<r><Relationship Id="9" Type="x/theme" Target="theme.xml"/>)"}},
                        &parts["xl/_rels/w.xml.rels"]);
    parts["xl/theme.xml"] = R"(<t><a:accent1><a:srgbClr val="4472C4"/></a:accent1></t>)";
    parts["xl/styles.xml"] = fmt::format(
        R"(<s><fonts><font/><font><color {}/></font></fonts><fills><fill/><fill>
        <patternFill patternType="solid"><fgColor {}/></patternFill></fill></fills>
        <cellXfs><xf/><xf fontId="1" fillId="1"/></cellXfs></s>)",
        colour, fill);
    return failure(zipped(parts)).bad_rows;
  };
  const auto hidden = ElementsAre(is_bad(2, "C2 is hidden"));
  EXPECT_THAT(on(R"(theme="4")", R"(rgb="FF4472C4")"), hidden);
  EXPECT_THAT(on(R"(rgb="FFB4C6E7")", R"(theme="4" tint="0.6")"), hidden);
  EXPECT_THAT(on(R"(indexed="22")", R"(theme="0" tint="-0.25")"), hidden);
  EXPECT_THAT(on(R"(theme="4")", R"(theme="4" tint="0.6")"), ElementsAre());
}

TEST(Workbook, AFillHidesTextOfTheAutomaticColourHoweverItIsPainted) {
  const auto with = [](const std::string& fill, const std::string& ruled_fill = "") {
    auto parts = parts_of(kTop + draw(text("A"), number("1", kZeros)),
                          {.after_rows = R"(<conditionalFormatting sqref="C2"><cfRule dxfId="0"
                          type="expression"><formula>1</formula></cfRule></conditionalFormatting>)"});
    parts["xl/styles.xml"] = fmt::format(
        R"(<s><fills><fill/><fill>{}</fill></fills><cellXfs><xf/><xf fillId="1"/></cellXfs>
        <dxfs><dxf><fill>{}</fill></dxf></dxfs></s>)",
        fill, ruled_fill);
    return failure(zipped(parts)).bad_rows.size();
  };
  const auto painted = [](const char* colour) {
    return std::array{
        fmt::format(R"(<patternFill patternType="solid"><fgColor rgb="{0}"/><bgColor rgb="{0}"/>
                    </patternFill>)",
                    colour),
        fmt::format(R"(<patternFill patternType="darkGrid"><fgColor rgb="000000"/>
                    <bgColor rgb="{}"/></patternFill>)",
                    colour),
        fmt::format(R"(<gradientFill><stop><color rgb="000000"/></stop><stop><color rgb="{}"/>
                    </stop></gradientFill>)",
                    colour)};
  };
  for (const std::string& black : painted("000000")) {
    EXPECT_EQ(with(black), 1) << black;
    EXPECT_EQ(with("", black), 1) << black;
  }
  for (const std::string& yellow : painted("FFFF00")) EXPECT_EQ(with(yellow, yellow), 0) << yellow;
}

TEST(Workbook, AReferenceIsNotRoundedAsAnAmountIs) {
  EXPECT_THAT(reference_shown("2027.000001", "General"), HasSubstr("A2 is a number with decimals"));
  EXPECT_EQ(amount_shown("2027.000001", "General"), "draw A 2027.00");
}

TEST(Workbook, OneThatUnpacksPastTheLimitsIsRefused) {
  EXPECT_EQ(failure(workbook(kTop + draw(text(std::string(2 << 20, 'x')), ""))).error.code,
            "too_large");
  std::string cells;
  for (int cell = 0; cell < 200; ++cell) cells += R"(<c t="s"><v>0</v></c>)";
  EXPECT_EQ(failure(workbook("<row>" + cells + "</row>", {.shared = std::string(30'000, 'x')}))
                .error.code,
            "too_large");
}

TEST(Workbook, MergesCannotMakeUnlimitedWork) {
  std::string rows = kTop + draw(text("A"), number("1") + text(std::string(500'000, '-')));
  for (int row = 0; row < 600; ++row) rows += "<row>" + text("x") + "</row>";
  const auto file =
      workbook(rows, {.after_rows = R"(<mergeCells><mergeCell ref="D2:D999"/></mergeCells>)"});
  const auto tabs = xlsx::open_workbook(as_bytes(file));
  EXPECT_EQ(tabs->front().records([](const Record&) { return true; }).error().code, "too_large");
}

TEST(Workbook, ADamagedOneIsNeverReadAsOtherRows) {
  const std::string file = workbook(kTop + draw(text("A"), number("1250")));
  for (size_t at = 4; at < file.size(); at += 3) {
    std::string damaged = file;
    damaged[at] ^= 0x10;
    if (!read_sheet(as_bytes(damaged), {})) continue;
    EXPECT_THAT(read(damaged), ElementsAre("draw A 1250.00")) << at;
  }
}

TEST(Workbook, AMergedRowMayFollowOneThatWasRefusedUnread) {
  const std::string rows = "<row>" + text("Ref") + text("Type") + text("Amount") + text("Due") +
                           "</row>" + draw(text("A"), text(std::string(300, '1'))) +
                           "<row><c/><c/><c/>" + text("soon") + "</row>";
  const Extras merged{.after_rows = R"(<mergeCells><mergeCell ref="A2:A3"/></mergeCells>)"};
  const std::string file = workbook(rows, merged);
  EXPECT_THAT(failure(file, answering({}, file)).bad_rows, Contains(is_bad(2, "too long")));
}

TEST(Workbook, ALoansCellIsReadOnlyAsTheSheetShowsIt) {
  const auto problems = [](const char* heading, const char* operation, const std::string& cell,
                           const Extras& extras) {
    const auto row = [&](const char* ref) {
      return "<row>" + text(ref) + text(operation) + number(*operation == 'p' ? "5" : "0") +
             text("mill");
    };
    const std::string file = workbook("<row>" + text("Ref") + text("Type") + text("Amount") +
                                          text("To") + text(heading) + "</row>" + row("A") + cell +
                                          "</row>" + row("B") + cell + "</row>",
                                      extras);
    const Members bank{true, [](std::string_view) { return Named::another; },
                       [](pool::LedgerRequest&, std::string_view) { return Result<>(); }};
    return failure(file, answering({kYes}, file, {}, bank), bank).bad_rows;
  };
  const std::string rate = number("0.0749", kUnderTest);
  EXPECT_THAT(problems("Rate", "set-terms", rate, {.format = "0.00%"}), ElementsAre());
  EXPECT_THAT(problems("Rate", "set-terms", rate, {.format = "0%"}),
              Contains(is_bad(2, "rounded")));
  EXPECT_THAT(problems("Rate", "set-terms", R"(<c t="inlineStr"><is><r><t>6.5</t></r><r><rPr>
      <vertAlign val="superscript"/></rPr><t>2</t></r></is></c>)",
                       {}),
              Contains(is_bad(2, "raised")));
  EXPECT_THAT(problems("Interest", "pay", number("162.5"),
                       {.after_rows = R"(<mergeCells><mergeCell ref="E2:E3"/></mergeCells>)"}),
              ElementsAre(is_bad(3, "merged")));
}

}  // namespace
}  // namespace pledger::sheets
