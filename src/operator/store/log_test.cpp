#include "store/log.h"

#include <gtest/gtest.h>

#include <random>

#include "store/checked_file.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "testing/seeds.h"

namespace pledger::store {
namespace {

using Records = std::vector<std::string>;

struct Opened {
  Records records;
  Result<Log> log;

  explicit Opened(FileSystem& disk)
      : log(Log::open(disk,
                      [&](SegmentNumber, ByteView one) { records.emplace_back(as_text(one)); })) {}
};

// Several sectors long, so that it can tear.
Records group(size_t number) {
  return {std::to_string(number), std::string(700 + 90 * number, 'a' + number)};
}

Records groups(size_t from, size_t to) {
  Records all;
  for (size_t number = from; number < to; ++number) {
    std::ranges::copy(group(number), std::back_inserter(all));
  }
  return all;
}

constexpr size_t kGroups = 14;
constexpr size_t kGroupsPerSegment = 3;

Result<> write_group(Log& log, size_t number) {
  const Records records = group(number);
  const std::array views{as_bytes(records[0]), as_bytes(records[1])};
  return number % kGroupsPerSegment == 0 ? log.write_in_new_segment(views) : log.write(views);
}

// Keeps two segments, so that files are reused. Returns how many groups were acknowledged.
size_t write_until_failure(Log& log, size_t from) {
  for (size_t number = from; number < kGroups; ++number) {
    if (!write_group(log, number)) return number;
    if (!log.drop_before(log.segment() - 1)) return number + 1;
  }
  return kGroups;
}

// The groups that a reopened log holds, which must be whole and consecutive.
std::pair<size_t, size_t> held_groups(const Opened& opened) {
  const size_t first = opened.records.empty() ? 0 : std::stoul(opened.records.front());
  const size_t end = first + opened.records.size() / 2;
  EXPECT_EQ(opened.records, groups(first, end));
  return {first, end};
}

TEST(Log, APowerCutAtAnyWriteLosesNoAcknowledgedGroup) {
  size_t acknowledged = 0;
  for (uint64_t changes = 0; acknowledged < kGroups; ++changes) {
    for (const uint64_t seed : test_seeds(1, 20)) {
      SCOPED_TRACE(::testing::Message() << changes << " changes, seed " << seed);
      MemoryFileSystem disk;
      Opened before(disk);
      disk.fail_after(changes);
      acknowledged = write_until_failure(before.log.value(), 0);
      disk.cut_power(seed);

      Opened after(disk);
      ASSERT_TRUE(after.log) << after.log.error().message;
      const auto [first, end] = held_groups(after);
      EXPECT_TRUE(end == acknowledged || end == acknowledged + 1);
      EXPECT_TRUE(first == 0 || first + kGroupsPerSegment < acknowledged);

      ASSERT_EQ(write_until_failure(*after.log, end), kGroups);
      disk.cut_power(seed);
      EXPECT_EQ(held_groups(Opened(disk)), std::pair(size_t{9}, kGroups));
    }
  }
}

TEST(Log, GoesOnAfterAnyFailedWrite) {
  size_t acknowledged = 0;
  for (uint64_t changes = 0; acknowledged < kGroups; ++changes) {
    MemoryFileSystem disk;
    Opened opened(disk);
    disk.fail_after(changes);
    acknowledged = write_until_failure(opened.log.value(), 0);
    disk.fail_after(UINT64_MAX);
    ASSERT_EQ(write_until_failure(*opened.log, acknowledged), kGroups);
    disk.cut_power(changes);
    EXPECT_EQ(held_groups(Opened(disk)).second, kGroups);
  }
}

TEST(Log, AFullDiskAcknowledgesNothingAndFreeingSpaceIsEnough) {
  for (uint64_t capacity = 0; capacity < 8000; capacity += 131) {
    MemoryFileSystem disk;
    Opened opened(disk);
    disk.set_capacity(capacity);
    const size_t acknowledged = write_until_failure(opened.log.value(), 0);
    ASSERT_LT(acknowledged, kGroups);
    EXPECT_EQ(write_group(*opened.log, acknowledged).error().code, kDiskFull);

    MemoryFileSystem restarted = disk;
    restarted.cut_power(capacity);
    EXPECT_EQ(held_groups(Opened(restarted)).second, acknowledged);

    disk.set_capacity(1 << 20);
    ASSERT_EQ(write_until_failure(*opened.log, acknowledged), kGroups);
    EXPECT_EQ(held_groups(Opened(disk)).second, kGroups);
  }
}

TEST(Log, ABadBitIsReportedEvenInTheLastGroup) {
  MemoryFileSystem sound;
  Opened written(sound);
  for (size_t number = 0; number < 9; ++number) ASSERT_TRUE(write_group(*written.log, number));
  for (const uint64_t seed : test_seeds(0, 499)) {
    MemoryFileSystem disk = sound;
    ASSERT_TRUE(disk.damage(seed, kLogPrefix));
    const Opened opened(disk);
    ASSERT_FALSE(opened.log) << seed;
    EXPECT_EQ(opened.log.error().code, kDamaged);
    ASSERT_TRUE(Log::set_aside(disk));
    EXPECT_EQ(Opened(disk).log.value().segment(), 0);
  }
}

TEST(Log, AMissingSegmentIsDamage) {
  MemoryFileSystem disk;
  Opened written(disk);
  for (size_t number = 0; number < 9; ++number) ASSERT_TRUE(write_group(*written.log, number));
  ASSERT_TRUE(disk.remove(disk.list(kLogPrefix)->at(1)));
  EXPECT_EQ(Opened(disk).log.error().code, kDamaged);
}

TEST(Log, ARestartAfterAFailedSyncBuildsOnNothingThatIsOnlyInMemory) {
  for (const uint64_t seed : test_seeds(0, 19)) {
    for (size_t failing = 0; failing < kGroups - 1; ++failing) {
      MemoryFileSystem disk;
      Opened before(disk);
      for (size_t number = 0; number < failing; ++number)
        ASSERT_TRUE(write_group(*before.log, number));
      disk.fail_syncs(seed);
      ASSERT_FALSE(write_group(*before.log, failing));
      disk.fail_syncs({});

      Opened restarted(disk);
      const size_t next = held_groups(restarted).second;
      ASSERT_TRUE(write_group(restarted.log.value(), next));
      disk.cut_power(seed);
      const Opened after(disk);
      ASSERT_TRUE(after.log) << after.log.error().message;
      EXPECT_EQ(held_groups(after).second, next + 1);
    }
  }
}

TEST(Log, AGroupThatIsWrittenAgainAfterAFailedSyncIsDurable) {
  for (const uint64_t seed : test_seeds(0, 9)) {
    for (size_t failing = 0; failing < kGroups; ++failing) {
      MemoryFileSystem disk;
      Opened opened(disk);
      for (size_t number = 0; number < failing; ++number) {
        ASSERT_TRUE(write_group(*opened.log, number));
      }
      disk.fail_syncs(seed);
      for (int tries = 0; tries < 3; ++tries) ASSERT_FALSE(write_group(*opened.log, failing));
      disk.fail_syncs({});

      ASSERT_TRUE(write_group(*opened.log, failing));
      disk.cut_power(seed);
      ASSERT_EQ(Opened(disk).records, groups(0, failing + 1));
    }
  }
}

TEST(Log, ASegmentThatCanNoLongerBeWrittenIsLeftBehind) {
  MemoryFileSystem disk;
  Opened before(disk);
  ASSERT_TRUE(write_group(before.log.value(), 0));
  disk.refuse_writes(disk.list(kLogPrefix)->back());
  Opened opened(disk);
  ASSERT_TRUE(opened.log);
  EXPECT_FALSE(write_group(*opened.log, 1));
  EXPECT_TRUE(write_group(*opened.log, 1));
  EXPECT_EQ(Opened(disk).records, groups(0, 2));
}

TEST(Log, LosingTheNewestSegmentsOrAllIsDamage) {
  MemoryFileSystem disk;
  Opened written(disk);
  ASSERT_EQ(write_until_failure(written.log.value(), 0), kGroups);
  while (!disk.list(kLogPrefix)->empty()) {
    ASSERT_TRUE(disk.remove(disk.list(kLogPrefix)->back()));
    const Opened opened(disk);
    ASSERT_FALSE(opened.log);
    EXPECT_EQ(opened.log.error().code, kDamaged);
  }
}

// Whether the log is called damaged once its newest segment has only so many bytes.
bool is_damaged_if_cut(MemoryFileSystem disk, uint64_t size) {
  const std::string name = disk.list(kLogPrefix)->back();
  EXPECT_TRUE(replace_whole(disk, name, read_range(disk, name, 0, size).value()));
  const Opened opened(disk);
  return !opened.log && opened.log.error().code == kDamaged;
}

TEST(Log, ANewestSegmentThatIsCutShortIsDamage) {
  MemoryFileSystem disk;
  Opened written(disk);
  for (size_t number = 0; number < kGroups; ++number) {
    ASSERT_TRUE(write_group(*written.log, number));
    ASSERT_TRUE(written.log->drop_before(written.log->segment() - 1));
    MemoryFileSystem rebooted = disk;
    rebooted.cut_power(number);
    const uint64_t end = written.log->segment_bytes();
    for (uint64_t size = 0; size < end; size += 97) ASSERT_TRUE(is_damaged_if_cut(rebooted, size));
    EXPECT_TRUE(is_damaged_if_cut(rebooted, end - 1));
    EXPECT_FALSE(is_damaged_if_cut(rebooted, end));
  }
}

// The node may acknowledge it, though the process that wrote it did not live to.
TEST(Log, AGroupThatARestartFindsIsGuardedToo) {
  for (uint64_t changes = 0; changes < 60; ++changes) {
    MemoryFileSystem disk;
    Opened before(disk);
    ASSERT_TRUE(write_group(before.log.value(), 0));
    disk.fail_after(changes);
    write_until_failure(*before.log, 1);
    disk.cut_power(changes);
    const uint64_t end = Opened(disk).log.value().segment_bytes();
    disk.cut_power(changes);
    EXPECT_TRUE(is_damaged_if_cut(disk, end - 1)) << changes;
  }
}

TEST(Log, ABadMarkIsNoFaultAndIsMadeAgain) {
  const std::vector<std::function<void(MemoryFileSystem&, const std::string&)>> harms{
      [](auto& disk, const auto& mark) { disk.damage(1, mark); },
      [](auto& disk, const auto& mark) { EXPECT_TRUE(disk.open(mark, Open::create)); },
      &MemoryFileSystem::ruin_first_sector, &MemoryFileSystem::refuse_writes};
  for (const auto& harm : harms) {
    MemoryFileSystem disk;
    Opened before(disk);
    for (size_t number = 0; number < 2; ++number) ASSERT_TRUE(write_group(*before.log, number));
    harm(disk, disk.list(kNewestLogPrefix)->back());
    Opened opened(disk);
    ASSERT_EQ(opened.records, groups(0, 2));
    ASSERT_TRUE(write_group(opened.log.value(), 2));
    EXPECT_TRUE(is_damaged_if_cut(disk, opened.log->segment_bytes() - 1));
  }
}

// An earlier release leaves the mark alone, even when it begins the log afresh.
TEST(Log, TheMarkOfAnotherLogSaysNothingOfThisOnesEnd) {
  MemoryFileSystem earlier;
  Opened longer(earlier);
  for (size_t number = 0; number < 3; ++number) ASSERT_TRUE(write_group(*longer.log, number));
  MemoryFileSystem disk;
  Opened shorter(disk);
  ASSERT_TRUE(write_group(*shorter.log, 0));
  const std::string mark = earlier.list(kNewestLogPrefix)->back();
  ASSERT_TRUE(replace_whole(disk, mark, read_whole(earlier, mark).value()));
  EXPECT_TRUE(Opened(disk).log);
}

TEST(Log, NoRunOfKillsPowerCutsAndFailedSyncsIsTakenForDamage) {
  for (const uint64_t seed : test_seeds(1, 1000)) {
    std::mt19937_64 random(seed);
    MemoryFileSystem disk;
    for (size_t acknowledged = 0; acknowledged < kGroups;) {
      disk.fail_after(random() % 3 == 0 ? random() % 8 : UINT64_MAX);
      Opened opened(disk);
      ASSERT_TRUE(opened.log || opened.log.error().code != kDamaged) << seed;
      if (opened.log) {
        const size_t held = held_groups(opened).second;
        ASSERT_GE(held, acknowledged) << seed;
        acknowledged = held;
      }
      for (uint64_t tries = random() % 4; opened.log && tries > 0; --tries) {
        disk.fail_after(random() % 12);
        disk.fail_syncs(random() % 4 == 0 ? std::optional(random()) : std::nullopt);
        acknowledged = write_until_failure(*opened.log, acknowledged);
      }
      if (random() % 2 == 0) disk.fail_syncs({});
      if (random() % 2 == 0) disk.cut_power(random());
    }
  }
}

TEST(Log, OneWhoseDamagedInodeFsckHasClearedCanBeSetAside) {
  MemoryFileSystem disk;
  Opened written(disk);
  ASSERT_TRUE(write_group(*written.log, 0));
  disk.ruin_inode(disk.list(kLogPrefix)->back());
  ASSERT_FALSE(Opened(disk).log);
  disk.run_fsck();
  EXPECT_EQ(Opened(disk).log.error().code, kDamaged);
  EXPECT_TRUE(Log::set_aside(disk));
  EXPECT_TRUE(Opened(disk).log);
}

// An earlier release keeps no mark, and leaves alone one that it finds.
TEST(Log, AnEarlierReleasesLogOpensWholeAndIsGuardedFromThenOn) {
  for (const bool has_old_mark : {false, true}) {
    MemoryFileSystem disk;
    Opened written(disk);
    ASSERT_EQ(write_until_failure(written.log.value(), 0), kGroups);
    ASSERT_TRUE(remove_all(disk, kNewestLogPrefix));
    if (has_old_mark) {
      ASSERT_TRUE(disk.open(numbered_name(kNewestLogPrefix, 1), Open::create));
    }
    EXPECT_EQ(held_groups(Opened(disk)).second, kGroups);
    ASSERT_TRUE(disk.remove(disk.list(kLogPrefix)->back()));
    EXPECT_FALSE(Opened(disk).log);
  }
}

TEST(Log, AFailedWriteAndThenARestartIsNeverTakenForDamage) {
  for (uint64_t first = 0; first < 40; ++first) {
    for (uint64_t second = 0; second < 12; ++second) {
      MemoryFileSystem disk;
      Opened opened(disk);
      disk.fail_after(first);
      size_t acknowledged = write_until_failure(opened.log.value(), 0);
      disk.fail_after(second);
      acknowledged = write_until_failure(*opened.log, acknowledged);
      disk.cut_power(first + second);
      const Opened after(disk);
      ASSERT_TRUE(after.log) << first << " and " << second << ": " << after.log.error().message;
      EXPECT_GE(held_groups(after).second, acknowledged);
    }
  }
}

TEST(Log, ASpareWithABadSectorIsGivenUp) {
  MemoryFileSystem disk;
  Opened opened(disk);
  for (size_t number = 0; number < 6; ++number) ASSERT_TRUE(write_group(*opened.log, number));
  ASSERT_TRUE(opened.log->drop_before(2));
  disk.ruin_first_sector(disk.list(kSparePrefix)->at(0));
  EXPECT_FALSE(write_group(*opened.log, 6));
  EXPECT_EQ(write_until_failure(*opened.log, 6), kGroups);
}

TEST(Log, AnOperatorsFilesAreNeitherReusedNorSetAsideNorRemoved) {
  MemoryFileSystem disk;
  const std::vector<std::string> names{"log-2027.txt", "log-202701071200", "newest-log-notes",
                                       "spare-parts.txt"};
  for (const std::string& name : names) ASSERT_TRUE(replace_whole(disk, name, as_bytes("mine")));
  Opened opened(disk);
  ASSERT_EQ(write_until_failure(opened.log.value(), 0), kGroups);
  ASSERT_TRUE(Opened(disk).log);
  ASSERT_TRUE(Log::set_aside(disk));
  ASSERT_TRUE(remove_all(disk, kLogPrefix));
  for (const std::string& name : names) {
    EXPECT_EQ(read_whole(disk, name), to_bytes(as_bytes("mine"))) << name;
  }
}

}  // namespace
}  // namespace pledger::store
