#include "host/core/tag_keys.h"

#include <gtest/gtest.h>

#include "notes/channel.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"

namespace pledger::host {
namespace {

class SavedTagKeys : public ::testing::Test {
 protected:
  static notes::ViewingKey any_key() {
    return notes::viewing_key(notes::spending_key(notes::random_seed()));
  }
  static BankKey key_of_bank(notes::MemberId bank) { return {bank, public_keys(any_key())}; }

  // As a start does. Returns whether it had to make any key.
  bool meet(const std::vector<BankKey>& banks, notes::MemberId member = 7) {
    TagKeys keys(key, member);
    keys.load(*storage);
    for (const BankKey& bank : banks) {
      EXPECT_EQ(keys.from(bank).value().reveal(),
                notes::Channel::from(bank.bank, bank.keys, key, member)->tag_key().reveal());
    }
    const std::optional<wallet::Row> row = keys.new_row();
    if (row) {
      EXPECT_TRUE(storage->apply_and_sync(
          {.tables = {{std::string(kTagKeysTable), {{row->key, row->value}}}}}));
    }
    return row.has_value();
  }

  const notes::ViewingKey key = any_key();
  const std::shared_ptr<wallet::MemoryStorage> storage = std::make_shared<wallet::MemoryStorage>();
  const BankKey alder = key_of_bank(0);
  const BankKey birch = key_of_bank(1);
};

TEST_F(SavedTagKeys, AStartMakesOnlyThoseOfNewBanksInWhateverOrder) {
  EXPECT_TRUE(meet({alder, birch}));
  EXPECT_FALSE(meet({birch, alder}));
  const BankKey alders_next = key_of_bank(0);
  EXPECT_TRUE(meet({alder, alders_next, birch}));
  EXPECT_FALSE(meet({alder, alders_next, birch}));
}

TEST_F(SavedTagKeys, NoneIsUsedForIdsThatARecoveryHasGivenToOthers) {
  EXPECT_TRUE(meet({alder, birch}));
  EXPECT_TRUE(meet({BankKey(1, alder.keys)}));
  EXPECT_TRUE(meet({alder}, /*member=*/8));
}

TEST_F(SavedTagKeys, TheyGoWithTheirMember) {
  meet({alder});
  meet({birch});
  pledger::testing::VirtualLoop loop;
  wallet::Store store(loop, loop, storage);
  ASSERT_TRUE(TagKeys::erase(store, address_of(key)));
  EXPECT_TRUE(store.list(kTagKeysTable).value().empty());
}

}  // namespace
}  // namespace pledger::host
