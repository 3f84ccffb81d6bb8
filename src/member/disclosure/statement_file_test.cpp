#include "disclosure/statement_file.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

namespace pledger::disclosure {
namespace {

using ::testing::HasSubstr;

// Long enough to be kept in several parts.
FullStatement long_statement(std::optional<int> changed_entry = {}) {
  FullStatement statement{document::new_document("statement", {{"ledger", "00"},
                                                               {"member", "mill"},
                                                               {"closing", {{"drawn", "1.00"}}},
                                                               {"seal", 7U},
                                                               {"seal_hash", "11"},
                                                               {"time", "2027-01-01T00:00:00Z"}})};
  for (int number = 1; number <= 3'000; ++number) {
    statement.add_entry({{"ref", std::string(1'000, ',') + "\n"},
                         {"balances", {{"drawn", number == changed_entry ? 0 : number}}}});
  }
  return statement;
}

std::string text_of(FullStatement statement) {
  return absl::StrJoin(std::move(statement).into_text(), "");
}

TEST(FullStatement, ReadsBackInAnyLayoutWithItsEntriesAsText) {
  const std::string indented = Json::parse(text_of(long_statement())).dump(2);
  for (const FullStatement& read :
       {read_statement(indented).value(),
        read_statement_answer(R"({"later_entries":0,"statement":)" + indented + "}").value()}) {
    EXPECT_TRUE(compare_statements(read, long_statement()));
    EXPECT_EQ(read.entry_count, 3'000);
    EXPECT_GT(read.entries.size(), 1);
  }
}

TEST(FullStatement, AChangedOrSmuggledEntryIsFound) {
  const FullStatement changed = read_statement(text_of(long_statement(2'500))).value();
  EXPECT_THAT(compare_statements(changed, long_statement()).error().message,
              HasSubstr("entry 2500"));
  Json smuggled = Json::parse(text_of(long_statement()));
  smuggled["entries"].push_back("paid in full");
  EXPECT_FALSE(read_statement(smuggled.dump()));
}

TEST(FullStatement, MayLackTheDetailsOfAllThatWasReceivedButNotOfSome) {
  const auto with_details_in = [](int entries) {
    FullStatement statement{long_statement().head};
    for (int number = 0; number < 2; ++number) {
      Json entry{{"from", "alder"}};
      if (number < entries) entry["details"] = {{"interest", "1.00"}};
      statement.add_entry(entry);
    }
    return statement;
  };
  EXPECT_EQ(compare_statements(with_details_in(2), with_details_in(2)).value(), Match::whole);
  EXPECT_EQ(compare_statements(with_details_in(0), with_details_in(2)).value(),
            Match::lacks_details);
  EXPECT_FALSE(compare_statements(with_details_in(1), with_details_in(2)));
}

TEST(FullStatement, PaddingBesideTheEntriesOrInOneIsRefused) {
  const std::string padding = absl::StrJoin(std::vector<std::string>(20'000, "[]"), ",");
  const std::string whole = text_of(long_statement());
  EXPECT_FALSE(read_statement(R"({"pad":[)" + padding + "]," + whole.substr(1)));
  const size_t first = whole.find("[\n") + 2;
  EXPECT_FALSE(read_statement(std::string(whole).insert(first, R"({"pad":[)" + padding + "]},")));
  EXPECT_FALSE(read_statement(std::string(whole).insert(first, padding + ",")));
}

}  // namespace
}  // namespace pledger::disclosure
