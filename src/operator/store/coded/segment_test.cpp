#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "store/coded/catalogue.h"
#include "store/coded/coded_folders.h"
#include "store/coded/segment_coder.h"
#include "store/coded/segment_cutter.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "store/sample_history.h"
#include "testing/seeds.h"

namespace pledger::store {
namespace {

constexpr size_t kSeals = 12;
constexpr uint32_t kTinyBlock = 64;

class SegmentTest : public ::testing::Test {
 protected:
  SegmentTest() {
    for (const ledger::Sealed& sealed : history_.seals) EXPECT_TRUE(archive_->put(sealed.files));
  }

  Result<Segment> code(const SegmentPlan& plan, std::span<MemoryFileSystem> disks) const {
    std::vector<HolderDisk> holders;
    for (MemoryFileSystem& disk : disks)
      holders.push_back({ledger::HolderId(holders.size()), &disk});
    const auto coder = SegmentCoder::start(*archive_, plan, holders);
    PLEDGER_TRY(coder);
    for (Result<bool> is_done = false; is_done != true; is_done = (*coder)->step()) {
      PLEDGER_TRY(is_done);
    }
    return (*coder)->commit().map([&] { return (*coder)->segment(); });
  }

  sample::History history_{kSeals};
  MemoryFileSystem whole_;
  std::unique_ptr<Archive> archive_ = Archive::open(whole_).value();
};

std::vector<FileSystem*> some_of(std::span<MemoryFileSystem> disks, size_t count, uint64_t seed) {
  std::vector<FileSystem*> some;
  for (MemoryFileSystem& disk : disks) some.push_back(&disk);
  std::ranges::shuffle(some, std::mt19937_64(seed));
  some.resize(count);
  return some;
}

TEST(CodedHistory, EveryMajorityOfSixtyHasTwentyShardsOnceFortyNineHold) {
  EXPECT_EQ(ledger::shards_needed(60), 20);
  EXPECT_EQ(ledger::holders_needed(60, 20), 49);
  EXPECT_FALSE(ledger::is_coded_among(6));
  EXPECT_TRUE(ledger::is_coded_among(7));
}

TEST_F(SegmentTest, AnyThirdOfTheShardsGivesEverySealAndFewerGiveNone) {
  for (const size_t validators : {7, 10, 60, 255}) {
    std::vector<MemoryFileSystem> disks(validators);
    const SegmentPlan plan = plan_after({}, kSeals, validators, kTinyBlock);
    ASSERT_TRUE(code(plan, disks));
    for (ledger::SealNumber first = 1; first <= kSeals; first += validators / 60 + 1) {
      const auto seals =
          CodedFolders(some_of(disks, plan.needed, first)).read(first, 10'000).value();
      ASSERT_FALSE(seals.empty());
      for (size_t at = 0; at < seals.size(); ++at) EXPECT_EQ(seals[at], history_.files(first + at));
    }
    EXPECT_EQ(CodedFolders(some_of(disks, plan.needed - 1, 0)).read(1, 0).error().code,
              kTooFewShards);
  }
}

TEST_F(SegmentTest, OneSealsScanFileTakesOnlyItsOwnStripes) {
  std::vector<MemoryFileSystem> disks(7);
  const Segment segment = code(plan_after({}, kSeals, 7, kTinyBlock), disks).value();
  const auto read = [&](const Extent& extent) {
    Chunk chunk{segment.stripes_of(extent), {6, 3}};
    for (const ShardNumber number : chunk.numbers) {
      chunk.blocks.push_back(
          read_shard(disks[number], label_of(segment, number), chunk.stripes).value());
    }
    return decode_extent(segment.plan, std::array{chunk}, extent);
  };
  const auto table = SegmentTable::read(segment, read(SegmentTable::extent_in(segment))).value();
  const Extent extent = table.extent_of(ledger::Part::scan, 5, 1);
  EXPECT_EQ(read(extent), history_.files(5)[index_of(ledger::Part::scan)]);
  EXPECT_LE(segment.stripes_of(extent).count, extent.size / segment.plan.stripe_bytes() + 2);
}

TEST_F(SegmentTest, OneThatWasAgreedWithAHashOfEveryShardCanBeCodedAgain) {
  std::vector<MemoryFileSystem> disks(7);
  Segment agreed = code(plan_after({}, kSeals, 7, kTinyBlock), disks).value();
  ASSERT_EQ(agreed.shards.size(), agreed.plan.needed);
  const Bytes shard = read_shard(disks[6], label_of(agreed, 6), {0, agreed.stripes()}).value();
  agreed.shards.resize(7);

  MemoryFileSystem disk;
  const auto coder =
      SegmentCoder::start(*archive_, agreed.plan, std::array{HolderDisk{6, &disk}}).value();
  while (!coder->step().value()) {
  }
  Segment other = agreed;
  other.shards[1].bytes[0] ^= 1;
  EXPECT_EQ(coder->conform_to(other).error().code, kDamaged);
  ASSERT_TRUE(coder->conform_to(agreed) && coder->commit());
  EXPECT_EQ(load_segment(disk, 0), agreed);
  EXPECT_EQ(read_shard(disk, label_of(agreed, 6), {0, agreed.stripes()}), shard);
}

TEST_F(SegmentTest, ARottedShardIsPassedOver) {
  std::vector<MemoryFileSystem> disks(7);
  ASSERT_TRUE(code(plan_after({}, kSeals, 7, kTinyBlock), disks));
  for (const uint64_t seed : test_seeds(0, 19)) {
    std::vector<MemoryFileSystem> three(disks.begin(), disks.begin() + 3);
    ASSERT_TRUE(three[seed % 3].damage(seed));
    const auto seals = CodedFolders(some_of(three, 3, seed)).read(1, SIZE_MAX).value();
    for (size_t at = 0; at < kSeals; ++at) EXPECT_EQ(seals.at(at), history_.files(1 + at));
  }
}

TEST_F(SegmentTest, ACrashLeavesTheOldShardOrTheNew) {
  std::array<MemoryFileSystem, 1> before;
  const Segment old = code(plan_after({}, 3, 7, kBlockBytes), before).value();
  auto after = before;
  const Segment fresh = code(plan_after({}, kSeals, 7, kBlockBytes), after).value();
  for (uint64_t changes = 0;; ++changes) {
    auto disk = before;
    disk[0].fail_after(changes);
    const bool is_committed = code(fresh.plan, disk).has_value();
    disk[0].cut_power(changes);
    const auto is_whole = [&](const Segment& segment) {
      return read_shard(disk[0], label_of(segment, 0), {0, segment.stripes()}).has_value();
    };
    EXPECT_TRUE(is_whole(fresh) || (!is_committed && is_whole(old))) << changes;
    if (is_committed) break;
  }
}

TEST_F(SegmentTest, TheCutterLeavesTheBudgetWholeAndTheCatalogueFindsEachSeal) {
  const HistorySizes sizes{3 * ledger::size_of(history_.files(3)), 6000, kTinyBlock};
  SegmentCutter cutter(sizes, 0);
  std::array<MemoryFileSystem, 1> disk;
  ledger::CodedHistory coded;
  while (cutter.measure(*archive_, kSeals) && cutter.due()) {
    const Segment segment = code(plan_after(coded, *cutter.due(), 7, kTinyBlock), disk).value();
    coded = {coded.segments + 1, segment.plan.last, hash_of(segment)};
    cutter.advance_to(coded.through);
  }
  ASSERT_GE(coded.segments, 3);
  uint64_t whole_bytes = 0;
  for (ledger::SealNumber number = 1; number <= kSeals; ++number) {
    const auto segment = find_segment(disk[0], coded.segments, number);
    EXPECT_EQ(segment.has_value(), number <= coded.through);
    if (!segment) whole_bytes += ledger::size_of(history_.files(number));
  }
  EXPECT_LE(whole_bytes, sizes.whole_bytes);
  EXPECT_GT(whole_bytes, 0);
}

}  // namespace
}  // namespace pledger::store
