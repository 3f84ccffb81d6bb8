#include "host/firm_list.h"

#include <gmock/gmock.h>

#include "sheets/writer.h"

namespace pledger::host {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST(FirmList, MakesLabelsFromNamesInAnyScript) {
  EXPECT_THAT(read_firms(as_bytes("\uFEFFEmail;NAME;label\r\na@b.example;Müller & Söhne, KG;\r\n"
                                  ";;\r\n;Зерно;\r\n;Loom;weavers\r\n"))
                  .value(),
              ElementsAre(Firm{"Müller & Söhne, KG", "muller-sohne-kg", "a@b.example"},
                          Firm{"Зерно", "zerno", ""}, Firm{"Loom", "weavers", ""}));
}

TEST(FirmList, ReadsAWorkbook) {
  sheets::WorkbookWriter writer(std::vector<sheets::WorkbookWriter::Heading>{{"Name"}});
  writer.add({{"Loom Ltd."}});
  EXPECT_THAT(read_firms(writer.finish().value()).value(),
              ElementsAre(Firm{"Loom Ltd.", "loom-ltd", ""}));
}

TEST(FirmList, ReadsAListAsAnOfficeKeepsIt) {
  for (const char* list :
       {"Suppliers, 2027\nCompany:;Host AG\n\nNo;Company Name;E-mail;Country\n1;Müll KG;a@b;DE",
        "sep=;\nEmail Address;Supplier\na@b;Mu\u0308ll\u00A0 KG\u00A0\n ; ",
        "Name,Label,Email,Link,Expires\nMüll KG,Mull-KG,a@b,,"}) {
    EXPECT_THAT(read_firms(as_bytes(list)).value_or(std::vector<Firm>()),
                ElementsAre(Firm{"Müll KG", "mull-kg", "a@b"}))
        << list;
  }
}

TEST(FirmList, TakesOffOnlyTheApostropheThatAFileOfLinksPutsOn) {
  EXPECT_THAT(read_firms(as_bytes("Name\n'+Plus\n't Hoekje")).value(),
              ElementsAre(Firm{"+Plus", "plus", ""}, Firm{"'t Hoekje", "t-hoekje", ""}));
}

TEST(FirmList, RefusesWhatIsNotClear) {
  const std::map<std::string, std::string> lists{
      {"", "no firm"},
      {"Name\nLoom\n#REF!", "row 3: \"#REF!\" is a spreadsheet's error value"},
      {"Name\nLoom\nTotal", "row 3: it looks like a total"},
      {"Name\nក្រុមហ៊ុន", "give the firm one in a column Label"},
      {"Loom\nMill", "row 1: the headings"},
      {"Name,Status\nLoom,rejected", "row 1: the headings"},
      {"Name\nLoom, Ltd", "row 2: a cell has no heading"},
      {"Name\nLoom Ltd\nLoom (Ltd)", "row 3: an earlier row"},
      {"Name,Label\nLoom,../mill", "row 2: a label"},
      {"Name\n\"Loom\nMill", "row 2"},
      {"Name,Company\nAnn Lee,Loom", "row 1: the headings"},
      {"Name,Email\nLoom, Inc", "row 2"},
      {"Name,City,Phone\nLoom, Inc,Leeds,", "row 2"},
      {"Supplier\nName\nLoom", "row 2"},
      {"Name\nLoom A/S\nMill\nPress\u200B", "row 4"},
      {"Name\nM\xFCller", "row 2: it is not in UTF-8"}};
  for (const auto& [list, why] : lists)
    EXPECT_THAT(read_firms(as_bytes(list)).error().message, HasSubstr(why)) << list;
}

}  // namespace
}  // namespace pledger::host
