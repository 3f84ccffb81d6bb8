// Copies of many stores, on links that are slow or lead to a member that is away.
#include "group/testing/many_stores.h"

namespace pledger::group {
namespace {

TEST_F(ManyStores, CopiesOnASlowLinkAreSentOnce) {
  const NodeId empty = (leader() + 1) % kMembers;
  cut_the_logs(leader());
  cut_power(empty);
  machines[empty].disk->sides().clear();
  time_for_each_kb = 2ms;  // So the 40 copies of 600 KiB take 48 s.
  start(empty);
  loop.run_for(1s);
  ASSERT_EQ(machines[empty].replica->applier().sides().lacked().size(), kStores);
  EXPECT_TRUE(loop.run_until([&] { return !machines[empty].replica->needs_copy(); }, 60s));
  EXPECT_LT(bytes_of_copies, kStores * (660 << 10));
}

TEST_F(ManyStores, StoresThatNobodyGivesTakeTurnsSoThatAllAreAskedFor) {
  const NodeId holder = leader();
  constexpr StoreId kAll = 200;
  for (StoreId store = kStores + 1; store <= kAll; ++store)
    ASSERT_TRUE(await(holder, store, to_begin(key, store, {})));
  cut_the_logs(holder);
  loses_side_copies = true;
  for (const NodeId id : {(holder + 1) % kMembers, (holder + 2) % kMembers}) {
    cut_power(id);
    std::erase_if(machines[id].disk->sides(), [](const auto& side) { return side.first > 110; });
    start(id);
    loop.run_for(3s);
    ASSERT_TRUE(machines[id].replica->needs_copy());
  }
  machines[holder].is_cut_off = true;
  loses_side_copies = false;
  const std::optional<NodeId> next = leader_within(60s);
  ASSERT_TRUE(next);
  EXPECT_TRUE(append(*next, 1));
}

}  // namespace
}  // namespace pledger::group
