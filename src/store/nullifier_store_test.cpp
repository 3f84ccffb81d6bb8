#include "store/nullifier_store.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "crypto/hash.h"
#include "store/memory_file_system.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr size_t kRunEntries = 50;

// All share their first 24 bytes, which is far more than a client could grind.
ledger::SpentEntry entry(uint64_t serial) {
  ledger::SpentEntry made{.spend = {.position = serial * 0x1234'5678 % (uint64_t{1} << 48)}};
  std::memcpy(made.nullifier.bytes.data() + 24, &serial, sizeof serial);
  if (serial % 6 == 0) made.spend.id = crypto::hash<ledger::RecordId>("test", serial);
  return made;
}

std::vector<ledger::SpentEntry> entries(uint64_t from, uint64_t to) {
  std::vector<ledger::SpentEntry> made;
  for (uint64_t serial = from; serial < to; ++serial) made.push_back(entry(serial));
  return made;
}

// Of the serials from `from` to `to`, exactly those below `held` are found.
void expect_holds(NullifierStore& store, uint64_t held, uint64_t from, uint64_t to) {
  for (uint64_t serial = from; serial < to; ++serial) {
    const auto [nullifier, spend] = entry(serial);
    if (serial % 2 == 0) store.foresee({&nullifier, 1});
    ASSERT_TRUE(store.find(nullifier) == (serial < held ? std::optional(spend) : std::nullopt))
        << serial << " of " << held << " held";
  }
}

void settle(NullifierStore& store) {
  while (store.needs_maintenance()) ASSERT_TRUE(store.maintain());
}

TEST(NullifierStore, IsExactThroughAnyMixOfSavesMergesAndPowerCuts) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    std::mt19937_64 random(seed);
    MemoryFileSystem disk;
    auto store = NullifierStore::open(disk, kRunEntries).value();
    uint64_t held = 0;
    for (int step = 0; step < 400; ++step) {
      const uint64_t more = random() % (step % 50 == 0 ? 1000 : 60);
      store->add(entries(held, held + more));
      held += more;
      if (random() % 2 == 0 && !store->has_frozen()) store->freeze(encode(held));
      if (random() % 4 != 0) {
        ASSERT_TRUE(store->maintain());
      }
      if (random() % 40 == 0) {
        disk.cut_power(random());
        store = NullifierStore::open(disk, kRunEntries).value();
        held = decode<uint64_t>(store->saved_state()).value_or(0);
      }
      const uint64_t from = random() % (held + 1);
      expect_holds(*store, held, from, from + 50);
    }
    EXPECT_GT(held, 100 * kRunEntries);
    expect_holds(*store, held, 0, held + 1000);
  }
}

TEST(NullifierStore, ForgottenEntriesAreNeitherFoundNorSaved) {
  MemoryFileSystem disk;
  const auto store = NullifierStore::open(disk, kRunEntries).value();
  store->add(entries(0, 3000));
  store->forget_from(entry(20).spend.position);
  expect_holds(*store, 20, 0, 3000);
  store->add(entries(20, 40));
  store->freeze({});
  settle(*store);
  expect_holds(*NullifierStore::open(disk, kRunEntries).value(), 40, 0, 3000);
}

TEST(NullifierStore, GroundNullifiersSpreadEvenly) {
  MemoryFileSystem disk;
  const auto store = NullifierStore::open(disk, 1000).value();
  store->add(entries(0, 16'000));
  store->freeze({});
  settle(*store);
  EXPECT_EQ(disk.list(kRunPrefix)->size(), 16);
}

TEST(NullifierStore, ANewNullifierAlmostNeverCostsARead) {
  MemoryFileSystem disk;
  const auto store = NullifierStore::open(disk).value();
  store->add(entries(0, 20'000));
  store->freeze({});
  settle(*store);
  disk = {};  // From here on, each read throws.
  size_t reads = 0;
  for (const auto& fresh : entries(20'000, 40'000)) {
    try {
      store->find(fresh.nullifier);
    } catch (const NullifiersUnreadable&) {
      ++reads;
    }
  }
  EXPECT_LT(reads, 10);
}

TEST(NullifierStore, AFullSizeRunIsLoadedAgain) {
  constexpr uint64_t kHeld = NullifierStore::kRunEntries;
  MemoryFileSystem disk;
  const auto store = NullifierStore::open(disk).value();
  store->add(entries(0, kHeld));
  store->freeze({});
  settle(*store);
  expect_holds(*NullifierStore::open(disk).value(), kHeld, kHeld - 5000, kHeld + 5000);
}

TEST(NullifierStore, AMergeDoesNotPassDamageOn) {
  MemoryFileSystem disk;
  const auto store = NullifierStore::open(disk, kRunEntries).value();
  for (uint64_t lot = 0; lot < RunTree::kRunsPerMerge; ++lot) {
    store->add(entries(lot * kRunEntries, (lot + 1) * kRunEntries));
    store->freeze(encode(lot));
    ASSERT_TRUE(store->maintain());
  }
  const auto file = disk.open(disk.list(kRunPrefix)->front(), Open::update).value();
  ASSERT_TRUE(file->write(10, as_bytes("damage")));
  EXPECT_EQ(store->maintain().error().code, kDamaged);
  EXPECT_TRUE(NullifierStore::open(disk).value()->saved_state().empty());
}

TEST(NullifierStore, AnswersWhileAnotherThreadMaintainsIt) {
  MemoryFileSystem disk;
  const auto store = NullifierStore::open(disk, kRunEntries).value();
  const std::jthread maintainer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) settle(*store);
  });
  for (uint64_t held = 0; held < 10'000; held += 25) {
    expect_holds(*store, held, held / 2, held / 2 + 25);
    store->add(entries(held, held + 25));
    if (!store->has_frozen()) store->freeze({});
    while (store->overloaded()) std::this_thread::yield();
  }
  expect_holds(*store, 10'000, 0, 11'000);
}

}  // namespace
}  // namespace pledger::store
