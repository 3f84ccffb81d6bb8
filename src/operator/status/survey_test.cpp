#include "status/survey.h"

#include <gmock/gmock.h>

namespace pledger::status {
namespace {

using ::testing::HasSubstr;

Survey five_healthy() {
  Survey survey{
      ledger::ValidatorSet::of_founders({.validators = std::vector<ledger::ValidatorInfo>(5)})};
  for (uint32_t id = 0; id < 5; ++id) {
    survey.addresses.push_back({"localhost", 1});
    survey.validators.emplace_back(Standing{.id = id,
                                            .role = id == 0 ? "leader" : "follower",
                                            .term = 1,
                                            .trusted = true,
                                            .ready = true,
                                            .serving = true,
                                            .may_fail = 2,
                                            .phase = "voting",
                                            .leader = 0});
  }
  return survey;
}

TEST(Survey, SilentAndRecoveringValidatorsUseUpTheMargin) {
  Survey survey = five_healthy();
  EXPECT_THAT(to_text(survey),
              HasSubstr("can commit. 5 of 5 validators answer, and 2 more may fail"));
  survey.validators[3] = fail("timeout", "no answer");
  EXPECT_EQ(survey.may_fail(), 1);
  survey.validators[4]->trusted = false;
  EXPECT_EQ(to_json(survey)["may_fail"], 0);
  EXPECT_EQ(to_json(survey)["can_commit"], true);
}

Survey five_in(const std::vector<std::vector<uint32_t>>& regions) {
  Survey survey = five_healthy();
  for (const std::vector<uint32_t>& region : regions) {
    for (const uint32_t id : region) survey.validators[id]->region = region;
  }
  return survey;
}

TEST(Survey, WarnsOfARegionWhoseLossWouldStopTheLedger) {
  EXPECT_THAT(to_text(five_in({{0, 1, 2, 3, 4}})), HasSubstr("All validators are in one region"));
  EXPECT_THAT(to_text(five_in({{0, 2}, {1, 3, 4}})),
              HasSubstr("would not survive the loss of the region that has validators 1, 3, 4."));

  Survey spread = five_in({{0, 1}, {2, 3}, {4}});
  EXPECT_THAT(to_text(spread), ::testing::Not(HasSubstr("survive")));
  spread.validators[1]->trusted = false;
  EXPECT_EQ(to_json(spread)["fatal_region"], nlohmann::json({2, 3}));
}

Result<Standing> read_back(const nlohmann::json& status, uint64_t epoch) {
  net::HttpResponse response;
  response.body = to_bytes(as_bytes(status.dump()));
  return read_standing(response, 0, epoch);
}

TEST(Survey, ReadsTheStatusOfAnEarlierRelease) {
  Survey survey = five_healthy();
  nlohmann::json status = to_json(survey)["validators"][0];
  status.erase("growth_limit");
  status.erase("region");
  status["release"] = "0.6.0";
  survey.validators[0] = read_back(status, 0);
  EXPECT_TRUE(survey.can_commit());
  EXPECT_THAT(to_text(survey), ::testing::Not(HasSubstr("outgrown")));
}

TEST(Survey, ALeaderOfAnEarlierEpochDoesNotCount) {
  Survey survey = five_healthy();
  survey.validators[0] = read_back(to_json(survey)["validators"][0], 1);
  EXPECT_FALSE(survey.can_commit());
  EXPECT_THAT(to_text(survey), HasSubstr("has not installed"));
}

TEST(Survey, OneValidatorsClaimToLeadCountsForNothing) {
  Survey survey = five_healthy();
  Standing& liar = *survey.validators[4];
  liar = {.id = 4, .role = "leader", .term = 9, .serving = true, .phase = "voting", .leader = 4};
  EXPECT_EQ(to_json(survey)["leader"], 0);
  for (size_t id = 0; id < 4; ++id) {
    survey.validators[id] = fail("timeout", "no answer");
    EXPECT_FALSE(survey.can_commit()) << id;
  }
}

TEST(Survey, AValidatorWithAProblemAddsNoMargin) {
  Survey survey = five_healthy();
  survey.validators[3]->problem = "its disk is full, hangs or is very slow";
  EXPECT_EQ(survey.may_fail(), 1);
  EXPECT_THAT(to_text(survey), HasSubstr("failing"));
}

TEST(Survey, ALeaderWhoseEntriesNoMajoritySavesCannotCommit) {
  Survey survey = five_healthy();
  survey.validators[0]->commits_are_stuck = true;
  EXPECT_EQ(to_json(survey)["can_commit"], false);
  EXPECT_THAT(to_text(survey), HasSubstr("cannot commit"));
}

TEST(Survey, NamesARecoveryOnlyWhenMostOfThoseThatAnswerNeedOne) {
  Survey survey = five_healthy();
  survey.validators[0]->serving = false;
  for (size_t id = 0; id < 3; ++id) {
    EXPECT_THAT(to_text(survey), ::testing::Not(HasSubstr("pledger recovery draft")));
    survey.validators[id]->needs_recovery = "the ledger has forked";
  }
  EXPECT_THAT(to_text(survey), HasSubstr("pledger recovery draft"));
}

TEST(Survey, SaysWhenTheBoundOnOldDisksIsCapped) {
  Survey survey = five_healthy();
  survey.validators[0]->old_disks = survey.validators[0]->old_disks_wanted = 1;
  EXPECT_THAT(to_text(survey), HasSubstr("is 1, so a start after a power cut needs 4"));
  survey.validators[0]->old_disks_wanted = 2;
  EXPECT_THAT(to_text(survey), HasSubstr("smallest set that has voted caps 2"));
}

TEST(Survey, SaysWhenTheSetHasGrownBeyondItsLimit) {
  Survey survey = five_healthy();
  survey.validators[0]->growth_limit = 6;
  EXPECT_THAT(to_text(survey), ::testing::Not(HasSubstr("outgrown")));
  survey.validators[0]->growth_limit = 4;
  EXPECT_THAT(to_text(survey), HasSubstr("5 validators have outgrown their limit of 4. If 2"));
}

TEST(Survey, NothingCanCommitOnceEveryDiskIsBelowItsReserve) {
  Survey survey = five_healthy();
  for (size_t id = 1; id < 5; ++id) survey.validators[id]->disk_low = true;
  EXPECT_EQ(to_json(survey)["can_commit"], true);
  survey.validators[0]->disk_low = true;
  EXPECT_EQ(to_json(survey)["can_commit"], false);
  EXPECT_EQ(survey.may_fail(), 0);
  EXPECT_THAT(to_text(survey), HasSubstr("all their disks are nearly full"));
}

TEST(Survey, TheLastValidatorWithRoomMayNotFail) {
  Survey survey = five_healthy();
  for (size_t id = 2; id < 5; ++id) survey.validators[id]->disk_low = true;
  EXPECT_EQ(survey.may_fail(), 1);
  survey.validators[1]->disk_low = true;
  EXPECT_EQ(survey.may_fail(), 0);
}

TEST(Survey, AValidatorThatLacksShardsCountsAsALostDiskEvenIfItLeads) {
  Survey survey = five_healthy();
  survey.validators[0]->ready = survey.validators[0]->holds_all_shards = false;
  survey.validators[0]->shards_missing = 7;
  EXPECT_THAT(to_text(survey), HasSubstr("it lacks 7 shards"));
  EXPECT_THAT(to_text(survey), HasSubstr("can commit. 5 of 5 validators answer, and 1 more may"));
}

TEST(Survey, SaysThatHistoryIsLostThoughItTakesNothingFromTheMargin) {
  Survey survey = five_healthy();
  survey.validators[0]->segments_gone = 3;
  EXPECT_THAT(to_text(survey), HasSubstr("3 segments of history are lost"));
  EXPECT_EQ(survey.may_fail(), 2);
}

TEST(Survey, AJoinerAddsNoMarginAndTheLeaderSaysWhatItsChangeWaitsFor) {
  Survey survey = five_healthy();
  survey.validators[4]->phase = "joining";
  survey.validators[0]->change = "mill-1 has yet to catch up";
  EXPECT_EQ(survey.may_fail(), 1);
  EXPECT_THAT(to_text(survey), HasSubstr("joining"));
  EXPECT_THAT(to_text(survey), HasSubstr("changing: mill-1 has yet to catch up."));
}

TEST(Survey, TheLeaderSaysWhoANewFormatWaitsFor) {
  Survey survey = five_healthy();
  survey.validators[0]->format_awaits = {"mill-1", "alder-2"};
  EXPECT_THAT(to_text(survey), HasSubstr("new format waits for mill-1, alder-2 to run"));
}

TEST(Survey, SaysWhoRunsWhichRelease) {
  Survey survey = five_healthy();
  for (auto& one : survey.validators) one->release = "0.3.0";
  EXPECT_THAT(to_text(survey), HasSubstr("Those that answer run release 0.3.0.\n"));
  survey.validators[1]->release = survey.validators[4]->release = "0.2.0";
  EXPECT_THAT(to_text(survey),
              HasSubstr("Release 0.2.0 runs on 1, 4.\nRelease 0.3.0 runs on 0, 2, 3.\n"));
}

TEST(Survey, ADeposedLeaderDoesNotCount) {
  Survey survey = five_healthy();
  survey.validators[2] = Standing{.id = 2, .role = "leader", .term = 2, .waiting_for = {3, 4}};
  for (size_t id = 2; id < 5; ++id) {
    survey.validators[id]->term = 2;
    survey.validators[id]->leader = 2;
  }
  EXPECT_THAT(to_text(survey),
              HasSubstr("cannot commit. 5 of 5 validators answer, and they wait for 3, 4"));
  survey.validators[2]->serving = true;
  EXPECT_EQ(to_json(survey)["leader"], 2);
}

}  // namespace
}  // namespace pledger::status
