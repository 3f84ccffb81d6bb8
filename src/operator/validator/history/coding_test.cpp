#include <gmock/gmock.h>

#include "protocol/routes.h"
#include "store/coded/catalogue.h"
#include "store/names.h"
#include "validator/testing/coded_story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

constexpr ledger::SealNumber kEarlySeals = 8;

// Two followers, which is the most that a cluster of seven can code without.
std::array<ValidatorId, 2> stop_two(CodedStory& story) {
  const std::array stopped{story.follower(0), story.follower(1)};
  for (const ValidatorId id : stopped) story.cluster.kill(id);
  return stopped;
}

TEST(Coding, AReaderGetsTheSameBytesOnceTheWholeSealsAreGone) {
  CodedStory story;
  ASSERT_TRUE(story.fill_seals(0, kEarlySeals));
  const auto early = story.read_feed(0, kEarlySeals);
  ASSERT_EQ(early.size(), kEarlySeals);
  ASSERT_TRUE(story.grow_old());

  const ledger::SealNumber last = story.status(0).seal;
  const auto all = story.read_feed(0, last);
  ASSERT_EQ(all.size(), last);
  for (const ledger::SealFiles& files : all) EXPECT_TRUE(ledger::read_seal(files));
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) {
    EXPECT_GT(story.status(id).history.whole_from, kEarlySeals);
    EXPECT_EQ(story.read_feed(id, kEarlySeals), early);
    EXPECT_EQ(story.read_feed(id, last), all);
  }
}

TEST(Coding, SixValidatorsCodeNothing) {
  CodedStory story(6);
  ASSERT_TRUE(story.fill_seals(0, 30));
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.status(0).history.coded_through, 0);
  EXPECT_THAT(story.shards(0), ::testing::IsEmpty());
}

TEST(Coding, WholeCopiesStayUntilEveryMajorityWouldHoldEnoughShards) {
  CodedStory story;
  const ValidatorId third = story.follower(2);
  stop_two(story);
  story.cluster.kill(third);
  ASSERT_TRUE(story.fill_seals(story.leader(), ledger::kWindowSeals + 20));
  EXPECT_EQ(story.shards(story.leader()).size(), 1);
  EXPECT_EQ(story.status(story.leader()).history.coded_through, 0);
  EXPECT_EQ(story.status(story.leader()).history.whole_from, 1);

  story.cluster.start(third);
  ASSERT_TRUE(story.settle_coding());
  EXPECT_GT(story.status(story.leader()).history.whole_from, 1);
}

TEST(Coding, AHoldingDoesNotOutliveTheStartThatReportedIt) {
  CodedStory story;
  const auto [wiped, late] = std::pair(story.follower(2), story.follower(3));
  stop_two(story);
  std::set<ValidatorId> unheard{late};
  story.cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
    return unheard.contains(from) && is_a<HoldingReport>(bytes) ? std::nullopt : std::optional(1ms);
  });
  ASSERT_TRUE(story.fill_seals(story.leader(), 30));
  ASSERT_EQ(story.shards(wiped).size(), 1);

  // The leader has four reports, the wiped one's among them, and now gets a fifth.
  story.wipe(wiped);
  unheard = {wiped, late};
  ASSERT_TRUE(story.loop.run_until([&] { return story.status(wiped).serving; }, 1s));
  unheard = {wiped};
  story.loop.run_for(3s);
  EXPECT_EQ(story.status(story.leader()).history.coded_through, 0);

  unheard = {};
  story.loop.run_for(3s);
  EXPECT_GT(story.status(story.leader()).history.coded_through, 0);
}

TEST(Coding, AValidatorCountsAsALostDiskUntilItHoldsAllItsShards) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  ASSERT_EQ(story.status(story.leader()).may_fail(), 3);
  const ValidatorId wiped = story.follower();
  const auto shards = story.shards(wiped);
  story.cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) {
    return to == wiped && is_a<BlocksCopy>(bytes) ? std::nullopt : std::optional(1ms);
  });
  story.wipe(wiped);
  story.loop.run_for(10s);

  EXPECT_TRUE(story.status(wiped).trusted());
  EXPECT_TRUE(is_committed(story.call(wiped, story.transaction(story.newest_anchor(wiped)))));
  EXPECT_EQ(story.get(wiped, "/readyz").status, 503);
  EXPECT_GT(story.status(wiped).history.shards_missing, 0);
  EXPECT_EQ(story.status(story.leader()).order.may_fail, 3);
  for (ValidatorId id = 0; id < 7; ++id) EXPECT_EQ(story.status(id).may_fail(), 2);

  story.cluster.heal();
  ASSERT_TRUE(story.settle_coding());
  story.loop.run_for(2s);
  EXPECT_EQ(story.get(wiped, "/readyz").status, 200);
  EXPECT_EQ(story.status(story.follower()).may_fail(), 3);
  EXPECT_THAT(story.shards(wiped), ::testing::IsSupersetOf(shards));
}

TEST(Coding, EveryDiskCanBeReplacedOneMinorityAfterAnother) {
  CodedStory story(9);
  ASSERT_TRUE(story.grow_old());
  const ledger::SealNumber last = story.status(0).seal;
  const auto all = story.read_feed(0, last);
  for (ValidatorId first = 0; first < 12; first += 4) {
    for (ValidatorId id = first; id < first + 4; ++id) story.wipe(id % 9);
    const ValidatorId kept = (first + 4) % 9;
    ASSERT_TRUE(story.loop.run_until([&] { return story.status(kept).may_fail() < 4; }, 5s));
    ASSERT_TRUE(story.loop.run_until([&] { return story.status(kept).may_fail() == 4; }, 60s));
  }
  EXPECT_EQ(story.read_feed(0, last), all);
}

TEST(Coding, ThoseWhoMissedTheCodingMakeTheirShardsLater) {
  for (const size_t missed_seals : {5, 120}) {
    CodedStory story;
    ASSERT_TRUE(story.fill_seals(0, 20));
    const auto stopped = stop_two(story);
    ASSERT_TRUE(story.fill_seals(story.leader(), missed_seals));
    for (const ValidatorId id : stopped) story.cluster.start(id);
    ASSERT_TRUE(story.settle_coding());
    for (const ValidatorId id : stopped) {
      EXPECT_EQ(story.shards(id).size(), story.shards(story.leader()).size());
    }
  }
}

TEST(Coding, ALeaderThatDiesMidwayLeavesNoShardOfItsOwnPlanInUse) {
  CodedStory story;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<HoldingReport>(bytes) ? std::nullopt : std::optional(1ms);
  });
  ASSERT_TRUE(story.fill_seals(0, 30));
  const ValidatorId first_leader = story.leader();
  story.cluster.kill(first_leader);
  // As if it had cut the segment elsewhere.
  store::Segment other = store::load_segment(story.cluster.disk(first_leader), 0).value();
  --other.plan.last;
  ASSERT_TRUE(save_segment(story.cluster.disk(first_leader), other));
  story.cluster.heal();
  ASSERT_TRUE(story.settle_coding());

  story.cluster.start(first_leader);
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(store::load_segment(story.cluster.disk(first_leader), 0).value(),
            store::load_segment(story.cluster.disk(story.leader()), 0).value());
}

// The whole seals of release 0.1 lie in the same files, so this is also how its folders convert.
TEST(Coding, AWholeHistoryIsCodedInPlaceWhereverThePowerIsCut) {
  CodedStory story;
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<HoldingWanted>(bytes) ? std::nullopt : std::optional(1ms);
  });
  ASSERT_TRUE(story.fill_seals(0, ledger::kWindowSeals + 20));
  const ledger::SealNumber last = story.status(0).seal;
  const auto whole = story.read_feed(0, last);
  std::vector<store::MemoryFileSystem> images(7);
  for (ValidatorId id = 0; id < 7; ++id) images[id] = story.cluster.disk(id);
  story.cluster.heal();

  for (uint64_t changes = 0; changes < 600; changes += 1 + changes / 4) {
    for (ValidatorId id = 0; id < 7; ++id) {
      story.cluster.kill(id);
      story.cluster.disk(id) = images[id];
      story.cluster.disk(id).fail_after(changes + id);
    }
    for (ValidatorId id = 0; id < 7; ++id) story.cluster.start(id);
    story.loop.run_for(6s);
    for (ValidatorId id = 0; id < 7; ++id) {
      story.cluster.kill(id);
      story.cluster.disk(id).cut_power(changes + id);
    }
    for (ValidatorId id = 0; id < 7; ++id) story.cluster.start(id);
    ASSERT_TRUE(story.settle_coding()) << changes;
    EXPECT_GT(story.status(0).history.whole_from, 10) << changes;
    EXPECT_EQ(story.read_feed(changes % 7, last), whole) << changes;
  }
}

TEST(Scrub, RottedMissingAndRolledBackShardsAreRebuiltWithNoReaderAsking) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  const ValidatorId victim = story.follower();
  store::MemoryFileSystem& disk = story.cluster.disk(victim);
  const auto shards = story.shards(victim);
  const auto name = [](store::SegmentIndex index) {
    return store::numbered_name(store::kShardPrefix, index);
  };
  const Bytes description =
      read_whole(disk, store::numbered_name(store::kSegmentPrefix, 4)).value();

  ASSERT_TRUE(disk.damage(1, name(0)));
  ASSERT_TRUE(disk.remove(name(1)));
  ASSERT_TRUE(replace_whole(disk, name(2), shards.at(name(1))));
  // Wrong blocks under the right label and checksums, which only the hash can tell.
  const store::Segment segment = store::load_segment(disk, 3).value();
  auto writer = store::ShardWriter::create(disk, segment.plan).value();
  ASSERT_TRUE(writer.append(Bytes(segment.stripes() * segment.plan.block_bytes)));
  ASSERT_TRUE(writer.commit(label_of(segment, victim)));
  ASSERT_TRUE(disk.damage(1, store::numbered_name(store::kSegmentPrefix, 4)));

  story.loop.run_for(30s);
  EXPECT_EQ(story.shards(victim), shards);
  EXPECT_EQ(read_whole(disk, store::numbered_name(store::kSegmentPrefix, 4)), description);
  EXPECT_GT(story.metric(victim, "shards_rebuilt_total"), 0);
}

TEST(Scrub, ARottedWholeSealIsRepairedWithNoReaderAsking) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 20));
  ASSERT_TRUE(story.cluster.disk(1).damage(1, store::numbered_name(store::kSealsPrefix, 2)));
  story.loop.run_for(20s);
  EXPECT_EQ(story.cluster.disk(1).list(store::kRepairPrefix).value().size(), 1);
}

TEST(Coding, AResetKeepsEveryShardThatMatchesItsHash) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  const ValidatorId reset = story.follower();
  const auto shards = story.shards(reset);
  story.cluster.kill(reset);
  store::MemoryFileSystem& disk = story.cluster.disk(reset);
  const std::vector<std::string> names = disk.list("").value();
  for (const std::string& name : names) {
    if (name.starts_with(store::kShardPrefix) || name.starts_with(store::kSegmentPrefix)) continue;
    ASSERT_TRUE(disk.remove(name));
  }
  story.cluster.start(reset);
  ASSERT_TRUE(story.settle_coding());
  EXPECT_EQ(story.shards(reset), shards);
  EXPECT_EQ(story.metric(reset, "shards_rebuilt_total"), 0);
}

TEST(Coding, AHolderThatSpoilsItsBlocksIsSoonLeftOut) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  const auto early = story.read_feed(0, kEarlySeals);
  const ValidatorId liar = story.follower();
  const ValidatorId reader = story.follower(1);
  size_t lies = 0;
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    if (from != liar || !is_a<BlocksCopy>(bytes)) return std::optional<Duration>(1ms);
    auto copy = std::get<BlocksCopy>(decode_message(bytes).value());
    for (uint8_t& byte : copy.blocks) ++byte;
    ++lies;
    story.loop.after(
        1ms, [&, to, copy] { story.cluster.node(to).receive(liar, *encode_message(copy)); });
    return std::optional<Duration>();
  });
  for (int tries = 0; tries < 20; ++tries) story.read_feed(reader, kEarlySeals);
  ASSERT_GT(lies, 0);
  for (int tries = 0; tries < 20; ++tries)
    EXPECT_TRUE(story.read_feed(reader, kEarlySeals) == early);
}

TEST(Coding, AReaderIsServedWhileAMinorityIsSilent) {
  CodedStory story;
  ASSERT_TRUE(story.grow_old());
  const auto early = story.read_feed(0, kEarlySeals);
  const ValidatorId reader = story.follower(3);
  for (size_t which = 0; which < 3; ++which) story.cluster.pause(story.follower(which));
  // A reply ends early if it has waited for several silent holders, and a reader then asks on.
  for (int tries = 0; tries < 5; ++tries) {
    for (const ledger::Part part : ledger::kParts) {
      for (uint32_t read = 0; read < kEarlySeals;) {
        const auto reply =
            story.get(reader, protocol::feed_path({read + 1, uint32_t(kEarlySeals - read), part}));
        ASSERT_EQ(reply.status, 200);
        const std::vector<ByteView> files = protocol::split_feed_files(reply.body).value();
        ASSERT_FALSE(files.empty());
        for (const ByteView file : files)
          EXPECT_EQ(to_bytes(file), early.at(read++)[index_of(part)]);
      }
    }
  }
}

}  // namespace
}  // namespace pledger::validator::testing
