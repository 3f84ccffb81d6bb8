#include "wallet/store/undo_log.h"

#include <gtest/gtest.h>

#include <random>

#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::wallet {
namespace {

class Undoing : public ::testing::Test {
 protected:
  Undoing() { restart(); }

  void restart(uint64_t seal = 0) {
    log.reset();
    store.emplace(loop, loop, storage);
    log.emplace(
        *store, [](std::string_view table) { return table == "logged"; }, [this] { return label; });
    ASSERT_TRUE(log->load(seal));
  }
  void save_as(uint64_t seal, uint64_t hour = 0) {
    label = {seal, hour * 3'600'000};
    loop.run_for(2 * Store::kLinger);
  }
  // The table as it was, if the log reaches back so far.
  std::optional<std::vector<Row>> table_at(uint64_t seal) {
    const std::optional<UndoLog::Point> point = log->last_point_at(seal).value();
    if (!point) return std::nullopt;
    Store then(loop, loop, storage);
    for (auto way = log->way_back_to(*point).value(); auto& [key, value] : way["logged"])
      value ? then.put("logged", key, *value) : then.erase("logged", key);
    return then.list("logged").value();
  }

  testing::VirtualLoop loop;
  std::shared_ptr<MemoryStorage> storage = std::make_shared<MemoryStorage>();
  std::optional<Store> store;
  std::optional<UndoLog> log;
  std::optional<UndoLog::Label> label;
};

TEST_F(Undoing, EachEarlierStateComesBackAcrossRestarts) {
  std::mt19937_64 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<std::vector<Row>> states;
  for (uint8_t seal = 0; seal < 100; ++seal) {
    store->erase("logged", {uint8_t(dice() % 8)});
    store->put("logged", {uint8_t(dice() % 8)}, {seal});
    save_as(seal);
    states.push_back(store->list("logged").value());
    if (dice() % 10 == 0) restart(seal);
  }
  store->put("logged", {9}, {9});
  for (size_t seal = 0; seal < states.size(); ++seal) EXPECT_EQ(table_at(seal), states[seal]);
}

TEST_F(Undoing, ItReachesBackADayAndNoFurther) {
  for (uint8_t hour = 0; hour <= 100; ++hour) {
    store->put("logged", {}, {hour});
    save_as(hour, hour);
    if (hour == 50) restart(hour);
  }
  EXPECT_EQ(table_at(76), (std::vector<Row>{{{}, {76}}}));
  EXPECT_EQ(table_at(74), std::nullopt);
}

TEST_F(Undoing, ItsSizeIsBounded) {
  constexpr size_t kRowBytes = 1 << 20;
  for (uint8_t seal = 0; seal < 100; ++seal) {
    store->put("logged", {}, Bytes(kRowBytes, seal));
    save_as(seal);
  }
  EXPECT_LT(storage->size_bytes(), UndoLog::kMostBytes + 5 * kRowBytes);
  EXPECT_TRUE(log->last_point_at(40).value());
}

TEST_F(Undoing, ALogThatHasMissedWritesIsNotUsed) {
  for (const bool has_read_on_elsewhere : {false, true}) {
    store->put("logged", {}, {1});
    save_as(1);
    ASSERT_TRUE(table_at(1));
    if (has_read_on_elsewhere) restart(2);
    label = has_read_on_elsewhere ? std::optional(UndoLog::Label{2}) : std::nullopt;
    store->put("logged", {}, {2});
    loop.run_for(2 * Store::kLinger);
    EXPECT_EQ(table_at(1), std::nullopt);
  }
}

}  // namespace
}  // namespace pledger::wallet
