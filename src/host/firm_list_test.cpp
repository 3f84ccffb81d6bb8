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

TEST(FirmList, RefusesWhatIsNotClear) {
  const std::map<std::string, std::string> lists{
      {"", "no firm"},
      {"Loom\nMill", "row 1: the headings"},
      {"Name,Status\nLoom,rejected", "row 1: the headings"},
      {"Name\nLoom, Ltd", "row 2: a cell has no heading"},
      {"Name\nLoom Ltd\nLoom (Ltd)", "row 3: an earlier row"},
      {"Name,Label\nLoom,../mill", "row 2: a label"},
      {"Name\n\"Loom\nMill", "row 2"},
      {"Name\nM\xFCller", "row 2"}};
  for (const auto& [list, why] : lists)
    EXPECT_THAT(read_firms(as_bytes(list)).error().message, HasSubstr(why)) << list;
}

}  // namespace
}  // namespace pledger::host
