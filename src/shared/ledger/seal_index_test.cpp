#include "ledger/seal_index.h"

#include <gtest/gtest.h>

#include <map>

#include "crypto/hash.h"

namespace pledger::ledger {
namespace {

SealHash hash_of_seal(SealNumber number) { return crypto::hash<SealHash>("a seal", number); }

// The index of a ledger that switched to format 4 just before seal `first`.
struct GrowingIndex {
  explicit GrowingIndex(SealNumber first) : head(first - 1) {}

  void grow_to(SealNumber last) {
    while (head < last) {
      const auto made = index_changes(fields, head + 1, hash_of_seal(head));
      ++head;
      for (const FieldChange& change : made) fields.apply(change);
      if (!made.empty()) changes[head] = made;
    }
  }

  std::vector<IndexList> lists_of(SealBlock block) const {
    std::vector<IndexList> lists;
    for (const SealNumber seal : seals_with_lists_of(block, head)) {
      const auto found = changes.find(seal);
      if (found == changes.end()) break;
      lists.push_back(index_list_in(found->second, lists.size()).value());
    }
    return lists;
  }

  SealNumber head;
  Fields fields;
  std::map<SealNumber, std::vector<FieldChange>> changes;
};

TEST(SealIndex, HasEveryBlockAtEveryAgeInAFewKilobytes) {
  GrowingIndex index(1);
  for (const SealNumber head : {65, 128, 2048, 2049, 2113, 65'536, 65'537, 140'000}) {
    index.grow_to(head);
    EXPECT_LT(index.fields.bytes(), 4000);
    for (SealBlock block; block.last() < head; ++block.number) {
      const auto lists = index.lists_of(block);
      ASSERT_TRUE(is_in_index(index.fields, block, hash_of_seal(block.last()), lists)) << head;
      ASSERT_FALSE(is_in_index(index.fields, block, hash_of_seal(block.last() + 64), lists));
    }
    const SealBlock open = SealBlock::of(head);
    EXPECT_FALSE(is_in_index(index.fields, open, hash_of_seal(open.last()), index.lists_of(open)));
  }
}

TEST(SealIndex, AReaderThatIsBehindUsesItsOwnLists) {
  GrowingIndex index(1);
  index.grow_to(2000);
  const Fields earlier = index.fields;
  index.grow_to(70'000);
  EXPECT_TRUE(is_in_index(earlier, {3}, hash_of_seal(256), index.lists_of({3})));
}

TEST(SealIndex, TakesNoListThatWasAlteredMovedOrLeftOut) {
  GrowingIndex index(1);
  index.grow_to(70'000);
  const SealBlock block{3};
  const SealHash forged = hash_of_seal(0);
  auto lists = index.lists_of(block);
  ASSERT_EQ(lists.size(), 2);
  EXPECT_FALSE(is_in_index(index.fields, block, hash_of_seal(256), std::span(lists).first(1)));
  EXPECT_FALSE(is_in_index(index.fields, {3 + kEntriesInList}, hash_of_seal(256), lists));
  lists[0].entries[3] = forged;
  EXPECT_FALSE(is_in_index(index.fields, block, forged, lists));
}

TEST(SealIndex, BeginsWithTheBlockOfTheSwitch) {
  GrowingIndex index(2200);
  index.grow_to(70'000);
  const SealBlock first = SealBlock::of(2200);
  const SealBlock before{first.number - 1};
  EXPECT_TRUE(is_in_index(index.fields, first, hash_of_seal(first.last()), index.lists_of(first)));
  EXPECT_FALSE(
      is_in_index(index.fields, before, hash_of_seal(before.last()), index.lists_of(before)));
}

}  // namespace
}  // namespace pledger::ledger
