#include "regions/world.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace pledger::regions {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kFive = R"({
  "regions": [
    {"name": "frankfurt", "validators": 20, "members": 0.35},
    {"name": "singapore", "validators": 12, "members": 0.20},
    {"name": "hongkong", "validators": 10, "members": 0.25},
    {"name": "dubai", "validators": 6, "members": 0.10},
    {"name": "virginia", "validators": 12, "members": 0.10}],
  "round_trip_ms": [[2, 168, 196, 120, 95], [168, 2, 37, 80, 236], [196, 37, 2, 108, 212],
                    [120, 80, 108, 2, 184], [95, 236, 212, 184, 2]]})";

std::vector<int> counts_of(const std::vector<RegionId>& homes) {
  std::vector<int> counts(5);
  for (const RegionId home : homes) ++counts.at(home);
  return counts;
}

TEST(World, SpreadsValidatorsAndMembersByTheirShares) {
  const World world = parse_world(kFive).value();

  EXPECT_THAT(counts_of(world.place_validators(60)), ElementsAre(20, 12, 10, 6, 12));
  EXPECT_THAT(counts_of(world.place_validators(15)), ElementsAre(5, 3, 2, 2, 3));
  EXPECT_THAT(counts_of(world.place_validators(1)), ElementsAre(1, 0, 0, 0, 0));
  EXPECT_THAT(counts_of(world.place_members(200)), ElementsAre(70, 40, 50, 20, 20));
  EXPECT_THAT(counts_of(world.place_members(20)), ElementsAre(7, 4, 5, 2, 2));
}

TEST(World, ARegionWithNoShareGetsNobody) {
  const World world =
      parse_world(
          absl::StrReplaceAll(kFive, {{"0.35", "0"}, {R"("validators": 6)", R"("validators": 0)"}}))
          .value();

  for (size_t count = 1; count < 100; ++count) {
    EXPECT_EQ(counts_of(world.place_members(count))[0], 0);
    EXPECT_EQ(counts_of(world.place_validators(count))[3], 0);
  }
}

TEST(World, TheFloorIsTheRoundTripToTheNearestMajority) {
  const World world = parse_world(kFive).value();

  for (const size_t validators : {15, 60}) {
    std::vector<Duration> floors(world.size());
    for (RegionId from = 0; from < world.size(); ++from)
      floors[from] = world.round_trip_to_majority(from, world.place_validators(validators));
    EXPECT_THAT(floors, ElementsAre(95ms, 168ms, 196ms, 120ms, 95ms));
  }
  EXPECT_EQ(world.round_trip_to_majority(0, std::vector<RegionId>{0, 0, 1, 1}), 168ms);
}

TEST(World, ABadFileIsRefusedWithItsCause) {
  const auto refusal = [](const char* from, const char* to) {
    const auto world = parse_world(absl::StrReplaceAll(kFive, {{from, to}}));
    return world ? "" : world.error().message;
  };

  EXPECT_THAT(refusal("]]}", "]]"), HasSubstr("not JSON"));
  EXPECT_THAT(refusal("round_trip_ms", "rtt"), HasSubstr("has \"rtt\""));
  EXPECT_THAT(refusal(R"(, "members": 0.25)", ""), HasSubstr("region 3 lacks \"members\""));
  EXPECT_THAT(refusal("dubai", "virginia"), HasSubstr("two regions are called virginia"));
  EXPECT_THAT(refusal("dubai", "du,bai"), HasSubstr("region 4 needs a name"));
  EXPECT_THAT(refusal("0.35", "-1"), HasSubstr("\"members\" of frankfurt"));
  EXPECT_THAT(refusal("0.35", R"("35%")"), HasSubstr("\"members\" of frankfurt"));
  EXPECT_THAT(refusal("184, 2]", "184]"), HasSubstr("5 lists of 5 numbers"));
  EXPECT_THAT(refusal("[2, 168", "[2, null"), HasSubstr("from frankfurt to singapore must be"));
  EXPECT_THAT(refusal("[2, 168", "[2, 186"), HasSubstr("is 168 ms, and the other way 186"));
  EXPECT_THAT(parse_world("[]").error().message, HasSubstr("must be a JSON object"));
  EXPECT_THAT(parse_world(R"({"regions": [{"name": "a", "validators": 0, "members": 1}],
                              "round_trip_ms": [[0]]})")
                  .error()
                  .message,
              HasSubstr("no region has any validators"));
}

}  // namespace
}  // namespace pledger::regions
