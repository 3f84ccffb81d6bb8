#include <absl/strings/str_replace.h>
#include <zip.h>

#include "sheets/reading_test.h"

namespace pledger::sheets {
namespace {

std::string zipped(const std::map<std::string, std::string>& parts) {
  zip_source_t* file = zip_source_buffer_create(nullptr, 0, 0, nullptr);
  zip_source_keep(file);
  zip_t* archive = zip_open_from_source(file, ZIP_TRUNCATE, nullptr);
  for (const auto& [name, text] : parts) {
    zip_file_add(archive, name.c_str(), zip_source_buffer(archive, text.data(), text.size(), 0), 0);
  }
  zip_close(archive);
  std::string bytes(1 << 20, '\0');
  zip_source_open(file);
  bytes.resize(zip_source_read(file, bytes.data(), bytes.size()));
  zip_source_close(file);
  zip_source_free(file);
  return bytes;
}

enum Style : uint8_t { kPlain, kZeros, kDate, kYen, kDollars, kStruck };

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

std::string workbook(const std::string& first, const std::string& second = "",
                     const std::string& shared = "draw") {
  const auto sheet = [](const std::string& rows) {
    return "<worksheet><sheetData>" + rows + "</sheetData></worksheet>";
  };
  return zipped(
      {{"_rels/.rels",
        R"(<r><Relationship Id="a" Type="x/officeDocument" Target="xl/w.xml"/></r>)"},
       {"xl/_rels/w.xml.rels", R"(<r><Relationship Id="1" Type="x/worksheet" Target="1.xml"/>
          <Relationship Id="2" Type="x/worksheet" Target="/xl/2.xml"/>
          <Relationship Id="3" Type="x/styles" Target="styles.xml"/>
          <Relationship Id="4" Type="x/sharedStrings" Target="strings.xml"/></r>)"},
       {"xl/w.xml", R"(<w><sheet name="March" r:id="1"/><sheet name="April" r:id="2"/></w>)"},
       {"xl/strings.xml",
        "<sst><si><r><t>" + shared + "</t></r><rPh><t>reading</t></rPh></si></sst>"},
       {"xl/styles.xml", R"x(<s><numFmts><numFmt numFmtId="164" formatCode="000000"/>
          <numFmt numFmtId="165" formatCode="[$¥-411]#,##0"/>
          <numFmt numFmtId="166" formatCode='_("$"* #,##0.00_);_("$"* \(#,##0.00\)'/></numFmts>
          <fonts><font/><font><strike/></font></fonts><cellXfs><xf/><xf numFmtId="164"/>
          <xf numFmtId="14"/><xf numFmtId="165"/><xf numFmtId="166"/><xf fontId="1"/></cellXfs></s>)x"},
       {"xl/1.xml", sheet(first)},
       {"xl/2.xml", sheet(second)}});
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
                  is_bad(5, "hidden"), is_bad(6, "not a number"), is_bad(7, "rounded")));
}

TEST(Workbook, ANumberDoesNotSettleTheFormatOfText) {
  EXPECT_EQ(
      failure(workbook(kTop + draw(text("A"), number("1.5")) + draw(text("B"), text("1.250"))))
          .error.code,
      "number_format_unclear");
}

TEST(Workbook, TwoSheetsOfRequestsAreNeverChosenBetweenInSilence) {
  const std::string table = kTop + draw(text("A"), number("1"));
  EXPECT_THAT(read(workbook("<row>" + text("Cover") + "</row>", table)),
              ElementsAre("draw A 1.00"));
  const std::string both = workbook(table, kTop + draw(text("B"), number("2")));
  EXPECT_EQ(failure(both).error.code, "sheet_unclear");
  EXPECT_THAT(read(both, {.sheet = "april"}), ElementsAre("draw B 2.00"));
}

TEST(Workbook, OneThatUnpacksPastTheLimitsIsRefused) {
  EXPECT_EQ(failure(workbook(kTop + draw(text(std::string(2 << 20, 'x')), ""))).error.code,
            "too_large");
  std::string cells;
  for (int cell = 0; cell < 200; ++cell) cells += R"(<c t="s"><v>0</v></c>)";
  EXPECT_EQ(failure(workbook("<row>" + cells + "</row>", "", std::string(30'000, 'x'))).error.code,
            "too_large");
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

}  // namespace
}  // namespace pledger::sheets
