#include "wallet/store/store.h"

#include <gtest/gtest.h>

#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// Starts each piece of work a little later.
class SlowDisk final : public Workers {
 public:
  explicit SlowDisk(Loop& loop) : loop_(loop) {}
  void run(Task work) override { loop_.after(delay, std::move(work)); }

  Duration delay = 5ms;

 private:
  Loop& loop_;
};

class StoreTest : public ::testing::Test {
 protected:
  testing::VirtualLoop loop;
  SlowDisk disk{loop};
  std::shared_ptr<MemoryStorage> storage = std::make_shared<MemoryStorage>();
  Store store{loop, disk, storage};
};

TEST_F(StoreTest, AWriteThatHangsIsAFailureUntilItEnds) {
  disk.delay = 60s;
  store.put("t", {1}, {1});
  loop.run_for(10s);
  EXPECT_FALSE(store.failure());
  loop.run_for(30s);
  EXPECT_EQ(store.failure().value().code, "storage");
  loop.run_for(30s);
  EXPECT_FALSE(store.failure());
}

TEST_F(StoreTest, ARangeIsFullThoughItsFirstSavedRowsHaveBeenErased) {
  for (uint8_t key = 0; key < 9; ++key) store.put("t", {key}, {0});
  loop.run_for(2s);
  for (const uint8_t key : {1, 2, 7}) store.erase("t", {key});
  loop.run_for(Store::kLinger + 1ms);
  store.erase("t", {3});
  store.put("t", {2}, {1});
  for (int pass = 0; pass < 2; ++pass) {
    using Rows = std::vector<Row>;
    EXPECT_EQ(store.range("t", {{1}, {8}}, 2).value(), (Rows{{{2}, {1}}, {{4}, {0}}}));
    EXPECT_EQ(store.range("t", {{1}, {8}, true}, 2).value(), (Rows{{{6}, {0}}, {{5}, {0}}}));
    loop.run_for(2s);
  }
}

TEST_F(StoreTest, ReadsSeeSavedAndUnsavedWrites) {
  for (const uint8_t key : {1, 2, 3}) store.put("t", {key}, {0});
  loop.run_for(2s);
  store.put("t", {1}, {1});
  store.erase("t", {2});
  store.put("t", {4}, {1});
  loop.run_for(Store::kLinger + 1ms);  // Those three are on their way to the disk.
  store.put("t", {4}, {2});
  store.put("t", {0}, {2});

  const std::vector<Row> expected{{{0}, {2}}, {{1}, {1}}, {{3}, {0}}, {{4}, {2}}};
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(store.list("t").value(), expected);
    EXPECT_EQ(store.list("t", {4}).value(), std::vector{expected.back()});
    EXPECT_EQ(store.get("t", {2}).value(), std::nullopt);
    EXPECT_EQ(store.get("t", {4}).value(), Bytes{2});
    loop.run_for(2s);
  }
}

TEST_F(StoreTest, APowerCutAtAnyWriteKeepsWhatWasDurableAndWholeTasks) {
  for (size_t syncs = 0; syncs < 8; ++syncs) {
    const auto doomed = std::make_shared<MemoryStorage>();
    doomed->cut_power_after(syncs);
    Store writer(loop, disk, doomed);
    uint64_t acknowledged = 0;
    for (uint64_t task = 1; task <= 50; ++task) {
      loop.after(task * 1ms, [&, task] {
        writer.when_durable([&, task] { acknowledged = task; });
        writer.put("t", {}, encode(task));
        writer.append({task});
      });
    }
    loop.run_for(1s);
    ASSERT_FALSE(doomed->has_power());

    const auto survivor = doomed->after_power_cut();
    const uint64_t kept = Store(loop, disk, survivor).get_as<uint64_t>("t", {})->value_or(0);
    EXPECT_EQ(kept, acknowledged);
    EXPECT_EQ(survivor->history({}).value().size(), kept);
  }
}

TEST_F(StoreTest, WritesShareSyncs) {
  for (uint8_t task = 0; task < 100; ++task) {
    loop.after(task * 100us, [&, task] {
      store.put("t", {task}, {});
      store.when_durable([] {});
    });
  }
  loop.run_for(1s);
  EXPECT_EQ(storage->list("t", {}).value().size(), 100U);
  EXPECT_EQ(storage->syncs(), 3U);
}

TEST_F(StoreTest, ASyncWaitsNoLongerThanTheLeastPatientWriter) {
  store.put("t", {1}, {});
  loop.run_for(100ms);
  bool is_durable = false;
  store.when_durable([&] { is_durable = true; }, 300ms);
  loop.run_for(200ms);
  store.put("t", {2}, {});
  EXPECT_EQ(storage->syncs(), 0U);
  loop.run_for(105ms);
  EXPECT_TRUE(is_durable);
  EXPECT_EQ(storage->list("t", {}).value().size(), 2U);

  store.put("t", {3}, {});
  loop.run_for(Store::kLinger + 5ms);
  EXPECT_EQ(storage->syncs(), 2U);
}

TEST_F(StoreTest, AFullDiskAcknowledgesNothingUntilSpaceIsFreed) {
  storage->set_full(true);
  store.append({1});
  bool is_saved = false;
  store.when_durable([&] { is_saved = true; });
  Result<std::vector<HistoryRow>> page;
  store.history({}, [&](auto read) { page = std::move(read); });
  loop.run_for(10s);
  EXPECT_FALSE(is_saved);
  EXPECT_FALSE(page);
  EXPECT_TRUE(store.failure());

  storage->set_full(false);
  loop.run_for(1s);
  EXPECT_TRUE(is_saved);
  store.history({}, [&](auto read) { page = std::move(read); });
  loop.run_for(1s);
  EXPECT_EQ(page.value().size(), 1U);
  EXPECT_FALSE(store.failure());
}

TEST_F(StoreTest, AfterAFailedSyncNothingIsAcknowledgedThoughLaterSyncsWouldSucceed) {
  size_t acknowledged = 0;
  const auto write = [&](uint8_t key) {
    store.put("t", {key}, {0});
    store.when_durable([&] { ++acknowledged; });
    loop.run_for(10s);
  };
  write(1);
  storage->cut_power_after(0);
  write(2);
  storage->cut_power_after(100);
  write(3);
  EXPECT_EQ(acknowledged, 1U);
  EXPECT_TRUE(store.failure());
}

}  // namespace
}  // namespace pledger::wallet
