#include "validator/commit/logged_bodies.h"

#include <gtest/gtest.h>

#include <random>

#include "crypto/hash.h"
#include "store/checked_file.h"
#include "store/identity.h"
#include "store/memory_file_system.h"
#include "testing/seeds.h"

namespace pledger::validator {
namespace {

constexpr ledger::LedgerId kLedger{};
constexpr uint64_t kSegmentBytes = 600;

// Appends, truncates, compacts or skips ahead, as the core does.
store::LogChange random_change(std::mt19937& random, const order::Saved& saved, uint64_t serial) {
  const order::Index last = saved.base.index + saved.entries.size();
  order::Write write{.sequence = serial, .first = last + 1};
  std::vector<LoggedBody> bodies;
  const auto within_log = [&] { return saved.base.index + random() % (saved.entries.size() + 1); };
  switch (random() % 8) {
    case 0:
      write.first = within_log() + 1;
      break;
    case 1:
    case 2:
      write.base = {within_log(), serial};
      break;
    case 3:
      write.base = {within_log() + 3, serial};
      write.first = write.base->index + 1;
      break;
    case 4:
      write.hard_state = {.term = serial, .mandate = order::Mandate{{{1, serial}}, {{2}}}};
      break;
    default:
      break;
  }
  for (order::NodeId node = 0; write.base && node < serial % 3; ++node) {
    write.roll.starts.push_back({node, serial});
    write.roll.old_disks = node;
  }
  for (uint32_t left = random() % 3; left > 0; --left) {
    const auto id = crypto::hash<BodyId>("test", serial, left);
    bodies.push_back({id, std::make_shared<Body>(to_bytes(id))});
    write.entries.push_back({serial, order::Command{encode_command(OrderBodies{{id}})}});
  }
  return with_bodies(std::move(write), std::move(bodies));
}

TEST(OrderLog, ReopensAsTheCoreLeftItWithEveryBody) {
  for (const uint32_t seed : test_seeds(0, 39)) {
    std::mt19937 random(seed);
    store::MemoryFileSystem disk;
    ASSERT_TRUE(store::init_disk(disk, kLedger));
    order::Saved expected;
    for (uint64_t serial = 1; serial < 200; disk.cut_power(random())) {
      LogContents contents;
      store::OrderLog log = open_log(disk, kLedger, kSegmentBytes, contents).value();
      ASSERT_EQ(contents.saved, expected) << seed;
      for (const order::Entry& entry : contents.saved.entries) {
        const BodyId id = bodies_of(command_of(entry.payload)).at(0);
        ASSERT_EQ(contents.bodies.at(id)->batch, to_bytes(id));
      }
      for (uint32_t left = random() % 20; left > 0; --left) {
        const store::LogChange change = random_change(random, expected, serial++);
        ASSERT_TRUE(log.write({&change, 1}));
        order::apply(change.write, expected);
      }
    }
  }
}

TEST(OrderLog, AWriteThatChangesNothingReachesTheDiskAndTakesNoRoom) {
  store::MemoryFileSystem disk;
  ASSERT_TRUE(store::init_disk(disk, kLedger));
  LogContents contents;
  const store::LogChange entry{.write = {.first = 1, .entries = {{1, order::Noop{}}}}};
  const store::LogChange nothing{.write = {.first = 2}};
  ASSERT_TRUE(open_log(disk, kLedger, kSegmentBytes, contents).value().write({&entry, 1}));
  store::OrderLog log = open_log(disk, kLedger, kSegmentBytes, contents).value();
  disk.set_capacity(disk.used_bytes());
  for (int repeat = 0; repeat < 1000; ++repeat) ASSERT_TRUE(log.write({&nothing, 1}));
  disk.fail_after(0);
  EXPECT_FALSE(log.write({&nothing, 1}));
  disk.cut_power(1);
  ASSERT_TRUE(open_log(disk, kLedger, kSegmentBytes, contents));
  EXPECT_EQ(contents.saved, (order::Saved{.entries = entry.write.entries}));
}

TEST(OrderLog, ADamagedLogStaysBlankUntilTheCoreSaysOtherwise) {
  store::MemoryFileSystem disk;
  ASSERT_TRUE(store::init_disk(disk, kLedger));
  LogContents contents;
  const auto reopen_and_write = [&](const order::HardState& hard_state) {
    store::OrderLog log = open_log(disk, kLedger, kSegmentBytes, contents).value();
    const store::LogChange change{.write = {.hard_state = hard_state, .first = 1}};
    for (int repeat = 0; repeat < 3; ++repeat) ASSERT_TRUE(log.write({&change, 1}));
  };
  reopen_and_write({.term = 1});
  EXPECT_FALSE(contents.saved.hard_state.blank);
  const std::string segment = disk.list("log").value().at(0);
  ASSERT_TRUE(disk.open(segment, store::Open::update).value()->write(0, Bytes(64, 0xee)));

  reopen_and_write({.term = 2, .blank = true});
  EXPECT_EQ(contents.saved.hard_state, (order::HardState{.blank = true}));
  reopen_and_write({.term = 3});
  EXPECT_EQ(contents.saved.hard_state, (order::HardState{.term = 2, .blank = true}));
  reopen_and_write({.term = 3});
  EXPECT_EQ(contents.saved.hard_state, (order::HardState{.term = 3}));
}

// An entry in the first of three segments, and only terms in the others.
store::MemoryFileSystem disk_with_three_segments() {
  store::MemoryFileSystem disk;
  EXPECT_TRUE(store::init_disk(disk, kLedger));
  LogContents contents;
  store::OrderLog log = open_log(disk, kLedger, 1, contents).value();
  for (const order::Write& write : {order::Write{.first = 1, .entries = {{1, order::Noop{}}}},
                                    order::Write{.hard_state = {{.term = 2}}, .first = 2},
                                    order::Write{.hard_state = {{.term = 3}}, .first = 2}}) {
    const store::LogChange change{write};
    EXPECT_TRUE(log.write({&change, 1}));
  }
  return disk;
}

TEST(OrderLog, LosingAnySegmentMakesTheDiskBlankAndTheOthersAreSetAside) {
  store::MemoryFileSystem sound = disk_with_three_segments();
  const std::vector<std::string> segments = sound.list("log-").value();
  ASSERT_EQ(segments.size(), 3);
  for (const std::string& lost : segments) {
    store::MemoryFileSystem disk = sound;
    ASSERT_TRUE(disk.remove(lost));
    LogContents contents;
    ASSERT_TRUE(open_log(disk, kLedger, 1, contents));
    EXPECT_EQ(contents.saved, (order::Saved{.hard_state = {.blank = true}})) << lost;
    for (const std::string& name : segments) {
      if (name == lost) continue;
      EXPECT_EQ(store::read_whole(disk, "damaged-000000000001-" + name),
                store::read_whole(sound, name).value());
    }
  }
}

}  // namespace
}  // namespace pledger::validator
