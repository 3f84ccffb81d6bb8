// What an archive writes, whatever the validators, its storage and its own disk do.
#include <gmock/gmock.h>

#include "archive/mending.h"
#include "archive/test_rig.h"
#include "audit/audit.h"
#include "chain/disk_source.h"
#include "crypto/random.h"
#include "ledger/sample.h"

namespace pledger::archive::follower_test {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;
using validator::testing::draft_at;

SealRange range_of(const std::string& name) {
  const auto parsed = parse_seals_name({}, 0, name.substr(name.rfind('/') + 1)).value();
  return {parsed.first, parsed.last};
}

void expect_whole(Rig& rig, ValidatorId id = 0) {
  EXPECT_EQ(rig.end(), rig.story.status(id).seal);
  EXPECT_EQ(rig.read_all(), seals_at(rig, id, rig.end()));
  EXPECT_THAT(rig.check().lost, IsEmpty());
}

TEST(Archive, HoldsWhatTheLedgerPublishesAndPassesTheAudit) {
  Story story(3);
  ASSERT_TRUE(story.restart_aged(300) && story.settle());
  Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 5));
  expect_whole(rig);
  EXPECT_THAT(rig.check().repeated, IsEmpty());
  EXPECT_THAT(check_other_objects(*rig.contents, story.cluster.genesis(), {}).value(), IsEmpty());

  store::MemoryFileSystem scratch;
  const auto report = audit::audit(
      story.cluster.genesis(), rig.served(), rig.sound_verifier,
      [](auto&&...) { return Result<>{}; }, scratch);
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_EQ(report->certified.number, rig.end());
  EXPECT_GE(report->transactions, 15U);
}

TEST(Archive, GoesOnAfterAnyMixOfOutagesPowerCutsAndLostDisksAndChangesNoObject) {
  Story story(3);
  Rig rig(story);
  std::map<std::string, Bytes> written;
  for (uint64_t round = 0; round < 60; ++round) {
    ASSERT_TRUE(story.fill_seals(0, 1 + round % 4));
    const uint8_t lot = crypto::random<uint8_t>();
    rig.storage->is_down = lot % 4 == 0;
    rig.storage->loses_replies = lot % 4 == 1;
    std::ignore = rig.follow(round % 3);
    rig.storage->is_down = rig.storage->loses_replies = false;
    if (lot / 4 % 4 == 0) {
      rig.follower.reset();
      lot / 16 % 3 == 0 ? void(rig.disk = {}) : rig.disk.cut_power(round);
      rig.restart();
    }
    for (const auto& [name, content] : rig.storage->objects)
      ASSERT_EQ(written.try_emplace(name, content).first->second, content);
  }
  ASSERT_TRUE(rig.follow(0));
  expect_whole(rig);
  EXPECT_THAT(rig.check().damaged, IsEmpty());
}

TEST(Archive, WritesNothingIntoStorageThatHasTurnedEmpty) {
  Story story(3);
  Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 2));
  const auto unmounted = std::exchange(rig.storage->objects, {});
  ASSERT_TRUE(story.fill_seals(0, 2));
  EXPECT_THAT(rig.follow(0).error().message, HasSubstr("mounted"));
  EXPECT_THAT(rig.storage->objects, IsEmpty());
  rig.storage->objects = unmounted;
  ASSERT_TRUE(rig.follow(0));
  expect_whole(rig);
}

TEST(Archive, RefusesTheStorageOfAnotherLedger) {
  Story story(3);
  Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 1));
  ledger::Charter other = story.cluster.genesis().charter;
  other.name = "another";
  EXPECT_EQ(
      Contents::open("archive", rig.storage, ledger::ValidatorSet::of_founders(other)).error().code,
      "wrong_ledger");
}

TEST(Archive, TakesNoByteThatALyingValidatorHasAltered) {
  Story story(3);
  Rig rig(story);
  const auto liar = chain::open_feed("liar", [&](const std::string& path) {
    net::HttpResponse response = story.get(1, path);
    if (!response.body.empty() && crypto::random<uint8_t>() % 3 == 0)
      response.body[crypto::random<uint32_t>() % response.body.size()] ^= 1;
    return Result<net::HttpResponse>(std::move(response));
  });
  size_t refusals = 0;
  for (int round = 0; round < 40; ++round) {
    ASSERT_TRUE(story.fill_seals(0, 1));
    refusals += !rig.follow({liar});
  }
  EXPECT_GT(refusals, 10U);
  ASSERT_TRUE(rig.follow({liar, rig.feed_of(0)}));
  expect_whole(rig);
}

TEST(Archive, FollowsAChangeOfEveryValidatorAndIsReadWithOnlyTheCharter) {
  Story story(3);
  Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 2));
  ledger::ValidatorChange change{.remove = {"validator-0", "validator-1", "validator-2"}};
  for (const ValidatorId id : {3, 4, 5}) {
    const auto [info, secrets] = validator::testing::make_validator(id);
    story.cluster.add_joiner(secrets);
    change.add.push_back({info, info.name + ":1", info.name + ":2"});
  }
  ledger::Act order{{.sequence = 1, .steps = {script_of(change, {})}}};
  for (const uint32_t bank : {0, 1}) {
    order.endorsements.push_back(
        endorse(story.cluster.ledger(), order.motion, ledger::sample::governor(bank)));
  }
  ASSERT_TRUE(validator::testing::is_committed(story.call(1, order)));
  story.loop.run_for(1s);
  for (const ValidatorId id : {3, 4, 5}) story.cluster.start(id);
  story.loop.run_for(10s);
  ASSERT_TRUE(rig.grow(3, 2));
  rig.restart();
  expect_whole(rig, 3);
}

TEST(Archive, StopsAtAFalseProofUntilARecoveryKeepsItsSeal) {
  Story story(3);
  Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 2));
  const ledger::SealNumber sound = rig.end();
  const validator::testing::FixedVerdict refuses_all(false);
  rig.verifier = &refuses_all;
  rig.restart();
  ASSERT_TRUE(story.fill_seals(0, 1));
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(rig.follow(0).error().code, kUnsoundSeal);
  EXPECT_EQ(rig.end(), sound);

  story.cluster.kill(0);
  story.cluster.kill(2);
  const validator::RecoveryAct act = draft_at(story.cluster, 0).value();
  kill_all(story);
  ASSERT_TRUE(install_and_start(story, act));
  ASSERT_TRUE(rig.follow(0));
  expect_whole(rig);
}

TEST(Archive, GoesOnInANewBranchWhenARecoveryLeavesOutItsSeals) {
  Story story(5);
  Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 2));
  story.loop.run_for(3s);
  for (const ValidatorId id : {0, 1}) story.cluster.kill(id);
  ASSERT_TRUE(story.settle() && rig.grow(2, 8));
  const size_t objects = rig.storage->objects.size();
  kill_all(story);
  story.cluster.start(1);
  const validator::RecoveryAct act = draft_at(story.cluster, 0).value();
  kill_all(story);
  ASSERT_TRUE(install_and_start(story, act));
  ASSERT_TRUE(rig.grow(0, 2));
  for (int starts = 0; starts < 2; ++starts, rig.restart()) {
    expect_whole(rig);
    EXPECT_THAT(rig.check().damaged, IsEmpty());
  }
  ASSERT_TRUE(rig.grow(0, 10));
  expect_whole(rig);
  EXPECT_GT(rig.storage->objects.size(), objects);
}

TEST(Archive, RefusesARivalHistoryUntilARecoveryChoosesIt) {
  Story story(3);
  const ledger::SealNumber first_rival = story.fork(2);
  Rig rig(story);
  const auto apart = chain::open_disk("apart", story.cluster.disk(2)).value();
  ASSERT_TRUE(rig.follow({apart}));
  const ledger::SealNumber end = rig.end();
  ASSERT_GT(end, first_rival);

  story.cluster.disk(2) = story.cluster.disk(1);
  for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
  ASSERT_TRUE(story.settle() && story.fill_seals(0, 3));
  EXPECT_EQ(rig.follow(0).error().code, chain::kOtherHistory);
  EXPECT_EQ(rig.end(), end);

  for (const ValidatorId id : {0, 2}) story.cluster.kill(id);
  const validator::RecoveryAct act = draft_at(story.cluster, 0).value();
  kill_all(story);
  ASSERT_TRUE(install_and_start(story, act));
  ASSERT_TRUE(rig.follow(0));
  expect_whole(rig);
}

class ADamagedArchive : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.grow(0, 6));
    truth = rig.read_all();
    names = rig.storage->names_of_seals();
    ASSERT_GE(names.size(), 6U);
  }

  // A reader gets the true seals before that object and none of it, until it is mended.
  void expect_found_and_mended(const std::string& name) {
    rig.restart();
    SealRange lost = range_of(name);
    EXPECT_THAT(rig.check().lost, ElementsAre(lost));
    EXPECT_EQ(rig.read_all(), std::vector(truth.begin(), truth.begin() + lost.first - 1));
    EXPECT_FALSE(rig.served()->files(ledger::Part::scan, lost.first, 1));
    ASSERT_TRUE(mend_seals(*rig.contents, lost, {rig.feed_of(0)}));
    EXPECT_THAT(rig.check().lost, IsEmpty());
    EXPECT_EQ(rig.read_all(), truth);
  }

  Story story{3};
  Rig rig{story};
  std::map<std::string, Bytes>& objects = rig.storage->objects;
  std::vector<ledger::SealFiles> truth;
  std::vector<std::string> names;
};

TEST_F(ADamagedArchive, FindsALostObject) {
  objects.erase(names[2]);
  expect_found_and_mended(names[2]);
}

TEST_F(ADamagedArchive, FindsAnyAlteredByteEvenUnderANewChecksum) {
  const auto sound = objects;
  for (int round = 0; round < 60; ++round) {
    objects = sound;
    Bytes& object = objects.at(names[2]);
    object[1 + crypto::random<uint32_t>() % (object.size() - 5)] ^= 1 << round % 8;
    if (round % 2 == 1) object = store::with_checksum({object.begin(), object.end() - 4});
    expect_found_and_mended(names[2]);
    EXPECT_THAT(rig.check().damaged, SizeIs(1));
  }
}

TEST_F(ADamagedArchive, FindsAnObjectThatIsCutShortOrIsAnothersCopy) {
  objects.at(names[1]).resize(100);
  expect_found_and_mended(names[1]);
  objects.at(names[3]) = objects.at(names[2]);
  expect_found_and_mended(names[3]);
}

TEST_F(ADamagedArchive, NamesARepeatedObjectAndIsNotMisledByStrayOnes) {
  objects[names[2] + ".7"] = objects.at(names[2]);
  objects[name_of({{}, 9'000'000, 9'000'002})] = objects.at(names[2]);
  objects["seals/notes.txt"] = objects[folder_of({}, 0) + "/1-2"] = to_bytes(as_bytes("stray"));
  rig.restart();
  EXPECT_EQ(rig.read_all(), truth);
  EXPECT_THAT(rig.check().repeated, ElementsAre(names[2]));
  ASSERT_TRUE(rig.grow(0, 1));
}

TEST_F(ADamagedArchive, WritesItsNewestObjectsAgainByItself) {
  objects.erase(names.back());
  objects.at(names[names.size() - 2]).back() ^= 1;
  rig.restart();
  ASSERT_TRUE(rig.follow(0));
  expect_whole(rig);
}

TEST_F(ADamagedArchive, FindsAndMendsItsMarkAndItsGenesis) {
  objects.erase(kMarkName);
  objects.at(kGenesisName).back() ^= 1;
  const ledger::Genesis& genesis = story.cluster.genesis();
  EXPECT_THAT(check_other_objects(*rig.contents, genesis, {}).value(), SizeIs(2));
  ASSERT_TRUE(mend_other_objects(rig.contents, genesis, {}, {}));
  EXPECT_THAT(check_other_objects(*rig.contents, genesis, {}).value(), IsEmpty());
}

}  // namespace
}  // namespace pledger::archive::follower_test
