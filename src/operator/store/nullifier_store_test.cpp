#include "store/nullifier_store.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <thread>

#include "store/memory_file_system.h"
#include "store/names.h"
#include "store/sample_entries.h"
#include "testing/seeds.h"

namespace pledger::store {
namespace {

constexpr size_t kRunEntries = 50;

constexpr NullifierSizes kSizes{.run_entries = kRunEntries};

using sample::entries;
using sample::entry;
using sample::expect_holds;
using sample::fill;
using sample::settle;

// Counts the pages that are read, and remembers those that were read ahead.
class CountingDisk final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open(const std::string& name, Open mode) override {
    return inner_.open(name, mode).map([&](std::unique_ptr<File> file) -> std::unique_ptr<File> {
      return std::make_unique<Counted>(*this, name, std::move(file));
    });
  }
  Result<std::vector<std::string>> list(std::string_view prefix) override {
    return inner_.list(prefix);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return inner_.rename(from, to);
  }
  Result<> remove(const std::string& name) override { return inner_.remove(name); }
  Result<> sync_names() override {
    const bool is_full = syncs_until_full == 1;
    if (syncs_until_full > 0) --syncs_until_full;
    return is_full ? fail(kDiskFull, "the disk is full") : inner_.sync_names();
  }
  Result<uint64_t> free_bytes() override { return inner_.free_bytes(); }

  size_t syncs_until_full = 0;  // Of the folder. Only that one fails.
  size_t reads = 0;
  size_t unforeseen_reads = 0;
  std::set<std::pair<std::string, uint64_t>> foreseen;

 private:
  struct Counted final : File {
    Counted(CountingDisk& owner, std::string path, std::unique_ptr<File> opened)
        : disk(owner), name(std::move(path)), file(std::move(opened)) {}
    Result<uint64_t> size() const override { return file->size(); }
    Result<Bytes> read(uint64_t offset, size_t size) const override {
      ++disk.reads;
      disk.unforeseen_reads += !disk.foreseen.contains({name, offset});
      return file->read(offset, size);
    }
    void read_ahead(uint64_t offset, size_t) const override { disk.foreseen.emplace(name, offset); }
    Result<> write(uint64_t offset, ByteView bytes) override { return file->write(offset, bytes); }
    Result<> sync() override { return file->sync(); }

    CountingDisk& disk;
    std::string name;
    std::unique_ptr<File> file;
  };

  MemoryFileSystem inner_;
};

TEST(NullifierStore, IsExactThroughAnyMixOfSavesMergesAndPowerCuts) {
  for (const uint64_t seed : test_seeds(0, 7)) {
    // Half of the seeds have room for all their filters, and the rest for few or none.
    const NullifierSizes sizes{kRunEntries,
                               seed < 4 ? kSizes.filter_budget_bytes : (seed - 4) * 4000};
    std::mt19937_64 random(seed);
    MemoryFileSystem disk;
    auto store = NullifierStore::open(disk, sizes).value();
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
        store = NullifierStore::open(disk, sizes).value();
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
  const auto store = NullifierStore::open(disk, kSizes).value();
  store->add(entries(0, 3000));
  store->forget_from(entry(20).spend.position);
  expect_holds(*store, 20, 0, 3000);
  store->add(entries(20, 40));
  store->freeze({});
  settle(*store);
  expect_holds(*NullifierStore::open(disk, kSizes).value(), 40, 0, 3000);
}

TEST(NullifierStore, GroundNullifiersSpreadEvenly) {
  MemoryFileSystem disk;
  const auto store = NullifierStore::open(disk, {.run_entries = 1000}).value();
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

constexpr uint64_t kManyHeld = 200'000;

// For each lookup of a new nullifier. Only a page that overflows needs a read that starts late.
double reads_of(NullifierStore& store, CountingDisk& disk) {
  constexpr uint64_t kLookups = 5000;
  disk.reads = disk.unforeseen_reads = 0;
  for (const auto& fresh : entries(kManyHeld, kManyHeld + kLookups)) {
    disk.foreseen.clear();
    store.read_ahead({&fresh.nullifier, 1});
    EXPECT_EQ(store.find(fresh.nullifier), std::nullopt);
  }
  EXPECT_LT(disk.unforeseen_reads, disk.reads * 6 / 100 + 20);
  return 1.0 * disk.reads / kLookups;
}

TEST(NullifierStore, AThirdOfTheMemoryForFiltersStillSparesMostReadsAndMoreMemoryTheRest) {
  CountingDisk disk;
  auto store = NullifierStore::open(disk, {2000, kManyHeld}).value();
  fill(*store, 0, kManyHeld, 2000);
  EXPECT_TRUE(store->reads_disk());
  EXPECT_LT(reads_of(*store, disk), 0.2);
  expect_holds(*store, kManyHeld, 0, kManyHeld);

  const auto tree = RunTree::load(disk, NullifierCheckpoint::load(disk)->runs, kManyHeld).value();
  size_t bytes = 0;
  for (const auto& run : tree.runs()) bytes += run->filter().size_bytes();
  EXPECT_LE(bytes, kManyHeld);

  store = NullifierStore::open(disk, {2000, 4 * kManyHeld}).value();
  EXPECT_FALSE(store->reads_disk());
  EXPECT_LT(reads_of(*store, disk), 0.003);
}

TEST(NullifierStore, FarBeyondTheBudgetForFiltersALookupIsLittleMoreThanOneRead) {
  CountingDisk disk;
  const auto store = NullifierStore::open(disk, {2000, 15'000}).value();
  fill(*store, 0, kManyHeld, 2000);
  EXPECT_NEAR(reads_of(*store, disk), 1.15, 0.15);
  expect_holds(*store, kManyHeld, 0, kManyHeld);
}

TEST(NullifierStore, OpensUnderALowerBudgetThanItWasWrittenWith) {
  MemoryFileSystem disk;
  fill(*NullifierStore::open(disk, kSizes).value(), 0, 3150, kRunEntries);
  const auto store = NullifierStore::open(disk, {kRunEntries, 0}).value();
  EXPECT_TRUE(store->reads_disk());
  expect_holds(*store, 3150, 0, 3200);
  EXPECT_TRUE(store->needs_maintenance());
  settle(*store);
  expect_holds(*store, 3150, 0, 3200);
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

TEST(NullifierStore, KeepsTheRunsOfACheckpointWhoseNameCouldNotBeSynced) {
  constexpr uint64_t kHeld = RunTree::kRunsPerMerge * kRunEntries;
  for (const bool merges : {false, true}) {
    CountingDisk disk;
    const auto store = NullifierStore::open(disk, kSizes).value();
    for (uint64_t held = 0; held < kHeld; held += kRunEntries) {
      ASSERT_TRUE(held == 0 || store->maintain());
      store->add(entries(held, held + kRunEntries));
      store->freeze(encode(held));
    }
    ASSERT_TRUE(!merges || store->maintain());
    // The first sync comes before the checkpoint's rename, and the second after it.
    for (const size_t failing : {1, 2, 1, 2, 2}) {
      disk.syncs_until_full = failing;
      ASSERT_EQ(store->maintain().error().code, kDiskFull);
      const NullifierCheckpoint saved = NullifierCheckpoint::load(disk).value();
      ASSERT_TRUE(NullifierStore::check(disk, saved)) << merges;
      EXPECT_LE(disk.list(kRunPrefix)->size(), RunTree::kRunsPerMerge + saved.runs.size());
    }
    expect_holds(*NullifierStore::open(disk, kSizes).value(), kHeld, 0, kHeld + 10);
  }
}

TEST(NullifierStore, AMergeDoesNotPassDamageOn) {
  MemoryFileSystem disk;
  const auto store = NullifierStore::open(disk, kSizes).value();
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
  const auto store = NullifierStore::open(disk, kSizes).value();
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
