#include "base/shared_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace pledger {
namespace {

TEST(SharedMap, EveryCopyKeepsItsOwnEntriesAndKnowsItsChanges) {
  struct Copy {
    SharedMap<int, int> map;
    std::map<int, int> model;
  };
  std::mt19937 dice(1);
  std::vector<Copy> copies(1);
  for (int round = 0; round < 120; ++round) {
    Copy copy = round % 3 == 0 ? copies[dice() % copies.size()] : copies.back();
    const bool is_in_a_row = dice() % 2 == 0;
    const bool erases = dice() % 3 == 0;
    for (int left = dice() % 400, key = dice() % 2000; left > 0; --left) {
      key = is_in_a_row ? key + 1 : dice() % 2000;
      const int value = dice() % 2;
      if (erases) {
        copy.map.erase(key);
        copy.model.erase(key);
      } else {
        ASSERT_EQ(copy.map.put(key, value), copy.model.insert_or_assign(key, value).second);
      }
    }
    copies.push_back(std::move(copy));
  }
  for (const auto& [map, model] : copies) {
    using Entries = std::vector<std::pair<int, int>>;
    ASSERT_EQ(Entries(map.begin(), map.end()), Entries(model.begin(), model.end()));
    ASSERT_EQ(map.size(), model.size());
    for (int key = -1; key < 2500; key += 7)
      ASSERT_EQ(map.find(key) != nullptr, model.contains(key));
    Copy other = copies[dice() % copies.size()];
    map.for_each_change_since(other.map, [&](int key, const int* value) {
      const auto before = other.model.extract(key);
      EXPECT_TRUE(value == nullptr ? !before.empty() : !before || before.mapped() != *value);
      if (value != nullptr) other.model[key] = *value;
    });
    ASSERT_EQ(other.model, model);
  }
}

TEST(SharedMap, AChangeLeavesTheRestShared) {
  SharedMap<int, int> map;
  for (int key = 0; key < 1000; ++key) map.put(key, key);
  SharedMap<int, int> copy = map;
  copy.put(0, 7);
  EXPECT_EQ(*map.find(0), 0);
  EXPECT_EQ(map.find(500), copy.find(500));
}

}  // namespace
}  // namespace pledger
