#include "sheets/table.h"

#include <gmock/gmock.h>

namespace pledger::sheets {
namespace {

TEST(Table, AContractDescribesItsOwnColumns) {
  const Form firms{
      .columns = {{.name = "firm", .noun = "firm", .holds = Holds::reference, .headings = {"firm"}},
                  {.name = "mail", .noun = "address", .holds = Holds::text, .headings = {"email"}}},
      .verbs = {{.name = "invite", .has_amount = false}}};
  Rules rules;
  const std::string file = "Post;Firm\nann@mill.example;Mill\nbo@forge.example;Forge\n";
  EXPECT_THAT(read_table(as_bytes(file), firms, {}, rules).error.value().message,
              ::testing::HasSubstr("no column is headed address"));
  const Table table =
      read_table(as_bytes(file), firms, {.mapping = {{"mail_column", "Post"}}}, rules);
  ASSERT_EQ(table.lines.size(), 2);
  EXPECT_EQ(table.lines[1].flaw, "");
  EXPECT_EQ(table.lines[1].ref, "FORGE");
  EXPECT_EQ(table.lines[1].verb->name, "invite");
  EXPECT_THAT(table.lines[1].texts, ::testing::ElementsAre("bo@forge.example"));
}

}  // namespace
}  // namespace pledger::sheets
