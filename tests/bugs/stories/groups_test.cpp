// Open bugs of a host's group.
#include "group/testing/many_stores.h"
#include "testing/known_bug.h"

namespace pledger::group::open_bugs_of_groups {
namespace {

using OpenBugOfGroups = ManyStores;

TEST_F(OpenBugOfGroups, AMachineDoesNotCountAsHoldingAnIdleStoreThatIsDamaged) {
  constexpr StoreId kStore = 9;
  const NodeId harmed = (leader() + 1) % kMembers;
  const auto counts = [&] { return machines[harmed].replica->holds_all(); };
  loop.run_for(5s);
  ASSERT_TRUE(counts());
  loses_side_copies = true;  // So the damage stays, once it is found.
  machines[harmed].disk->sides().at(kStore)->damage_table("t");
  loop.run_for(std::chrono::minutes(10));
  const bool counts_while_idle = counts();

  damage(harmed, kStore);  // This reads the damaged table.
  ASSERT_TRUE(append(leader(), kStore));
  loop.run_for(20s);
  ASSERT_FALSE(counts());
  const testing::KnownBug mark("GROUP-2");
  EXPECT_FALSE(counts_while_idle);
}

}  // namespace
}  // namespace pledger::group::open_bugs_of_groups
