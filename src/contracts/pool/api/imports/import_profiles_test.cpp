#include "contracts/pool/api/imports/import_profiles.h"

#include <gmock/gmock.h>

#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::service {
namespace {

using sheets::Profile;

class ImportProfilesTest : public ::testing::Test {
 protected:
  testing::VirtualLoop loop;
  wallet::Store store{loop, loop, std::make_shared<wallet::MemoryStorage>()};
  ImportProfiles profiles{store};
  const Profile draws{
      {"a", "b"}, "draw", true, false, {{"amount_column", "B"}}, {{sheets::Topic{7}, "skip"}}};
};

TEST_F(ImportProfilesTest, AReleasedLayoutIsInheritedAndOutlastsNewProfiles) {
  const std::string none;
  store.put("import_layouts.1", wallet::ordered_key(0),
            encode(std::vector<std::string>{"beleg", "soll", "haben"}, std::string("Beleg"), none,
                   none, none, std::string("Soll"), std::string("Haben"), none, none));
  const Profile inherited{
      .headings = {"beleg", "haben", "soll"},
      .is_inherited = true,
      .mapping = {
          {"reference_column", "Beleg"}, {"draw_column", "Soll"}, {"repay_column", "Haben"}}};
  EXPECT_THAT(profiles.all().value(), ::testing::ElementsAre(inherited));
  ASSERT_TRUE(profiles.remember(draws, false));
  EXPECT_THAT(profiles.all().value(), ::testing::ElementsAre(draws, inherited));
}

TEST_F(ImportProfilesTest, EachOperationHasItsOwnUntilTheClerkIsAskedAgain) {
  Profile repayments = draws;
  repayments.operation = "repay";
  for (const Profile& each : {draws, repayments, draws})
    ASSERT_TRUE(profiles.remember(each, false));
  EXPECT_THAT(profiles.all().value(), ::testing::ElementsAre(draws, repayments));
  ASSERT_TRUE(profiles.remember(draws, true));
  EXPECT_THAT(profiles.all().value(), ::testing::ElementsAre(draws));
}

TEST_F(ImportProfilesTest, OneThatIsTooLargeStillKeepsRowsOut) {
  const sheets::Answers needed{{sheets::Topic{1}, "skip"}, {sheets::Topic{2}, "cents"}};
  Profile large = draws;
  large.answers = needed;
  for (uint64_t topic = 3; topic < 4'000; ++topic) large.answers[sheets::Topic{topic}] = "enter";
  ASSERT_TRUE(profiles.remember(large, false));
  EXPECT_EQ(profiles.all().value().at(0).answers, needed);
}

TEST_F(ImportProfilesTest, AnotherUnitOutlastsBothLimits) {
  const sheets::Answers unit{{sheets::Topic{1}, "cents"}};
  Profile large = draws;
  large.answers = unit;
  for (uint64_t topic = 2; topic < 4'000; ++topic) large.answers[sheets::Topic{topic}] = "skip";
  ASSERT_TRUE(profiles.remember(large, false));
  Profile other = draws;
  for (int number = 0; number < 60; ++number) {
    other.headings = {std::to_string(number)};
    ASSERT_TRUE(profiles.remember(other, false));
  }
  EXPECT_EQ(profiles.all().value().size(), 50);
  EXPECT_EQ(profiles.all().value().back().answers, unit);
}

}  // namespace
}  // namespace pledger::service
