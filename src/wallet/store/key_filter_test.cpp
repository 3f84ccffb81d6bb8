#include "wallet/store/key_filter.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/temp_dir.h"
#include "crypto/random.h"
#include "wallet/store/database.h"

namespace pledger::wallet {
namespace {

TEST(KeyFilter, RulesOutMostAbsentKeysOnlyOnceItIsFilled) {
  KeyFilter filter;
  std::vector<Bytes> keys(4000);
  for (uint32_t key = 0; key < keys.size(); ++key) keys[key] = encode(key);
  filter.fill(keys, false);
  EXPECT_FALSE(filter.lacks(encode(uint32_t{4000})));
  filter.fill({}, true);
  size_t ruled_out = 0;
  for (uint32_t key = 4000; key < 8000; ++key) ruled_out += filter.lacks(encode(key)) ? 1 : 0;
  EXPECT_GT(ruled_out, 3950U);
}

TEST(KeyFilter, AStoreFindsEveryKeyWhileItsFilterFillsAndGrows) {
  const TempDir folder;
  const crypto::Key secret = crypto::random_key();
  uint32_t written = 0;
  for (int opening = 0; opening < 2; ++opening) {
    const auto storage = open_database(folder.path() / "wallet.db", secret).value();
    for (int write = 0; write < 12; ++write) {
      Batch batch;
      for (int row = 0; row < 1500; ++row) batch.tables["answers"][encode(written++)] = Bytes{1};
      ASSERT_TRUE(storage->apply(batch));
      for (uint32_t key = write; key < written; key += 13) {
        ASSERT_EQ(storage->get("answers", encode(key)).value(), Bytes{1});
      }
      EXPECT_EQ(storage->get("answers", encode(written)).value(), std::nullopt);
    }
  }
}

}  // namespace
}  // namespace pledger::wallet
