// The open bug of a ledger that outgrew its founders before release 0.7.
//
// No leader lets that happen now. So the linker sends the leader's check of growth through this
// file (see CMakeLists.txt), which leaves it out while the ledger grows, as release 0.6 did.
#include <gtest/gtest.h>

#include "ledger/sample.h"
#include "testing/known_bug.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing::open_bugs_of_growth {

Result<> check_growth(size_t voters_before, size_t voters,
                      size_t limit) asm("__real_" PLEDGER_CHECK_OF_GROWTH);
Result<> check_growth_unless_old(size_t voters_before, size_t voters,
                                 size_t limit) asm("__wrap_" PLEDGER_CHECK_OF_GROWTH);

namespace {

using namespace std::chrono_literals;

bool is_release_0_6 = false;

bool grow_as_in_0_6(Story& story, size_t voters) {
  Cluster& cluster = story.cluster;
  ledger::ValidatorChange change;
  std::vector<ValidatorId> joiners;
  while (cluster.size() < voters) {
    const auto [info, secrets] = make_validator(cluster.size());
    joiners.push_back(cluster.add_joiner(secrets));
    change.add.push_back({info, info.name + ":1", info.name + ":2"});
  }
  ledger::Act act{{.sequence = 1, .steps = {script_of(change, ledger::Fields{})}}};
  for (const uint32_t id : {0, 1})
    act.endorsements.push_back(endorse(cluster.ledger(), act.motion, ledger::sample::governor(id)));
  if (!is_committed(story.call(story.leader(), act))) return false;
  is_release_0_6 = true;
  story.loop.run_for(1s);
  for (const ValidatorId id : joiners) cluster.start(id);
  story.loop.run_for(30s);
  is_release_0_6 = false;
  return story.status(story.leader()).order.membership == order::Membership::of_founders(voters);
}

TEST(OpenBugOfGrowth, OldDisksOfThreeFoundersReverseNoCommitOfSeven) {
  Story story(3);
  Cluster& cluster = story.cluster;
  const std::array images{cluster.disk(0), cluster.disk(1), cluster.disk(2)};
  ASSERT_TRUE(grow_as_in_0_6(story, 7));
  const ledger::Transaction spend = story.transaction();
  ASSERT_TRUE(is_committed(story.call(story.leader(), spend)));
  story.loop.run_for(30s);
  const Status upgraded = story.status(story.leader());
  ASSERT_EQ(upgraded.growth_limit, 6);

  for (const ValidatorId id : cluster.all()) cluster.kill(id);
  for (const ValidatorId id : {0, 1, 2}) cluster.disk(id) = images.at(id);
  for (const ValidatorId id : {0, 1, 2}) cluster.start(id);
  story.loop.run_for(5s);
  ledger::Transaction rival = story.transaction();
  rival.statement.nullifiers = spend.statement.nullifiers;
  const bool is_spent_twice = is_committed(story.call(0, story.proved(rival)));
  // The promise is only for a minority, so leading the set back within its limit would be a fix.
  const bool are_a_minority = upgraded.order.membership.voters.size() > 2 * images.size();
  const pledger::testing::KnownBug mark("PEER-4");
  EXPECT_FALSE(is_spent_twice && are_a_minority);
}

}  // namespace

Result<> check_growth_unless_old(size_t voters_before, size_t voters, size_t limit) {
  return is_release_0_6 ? Result<>() : check_growth(voters_before, voters, limit);
}

}  // namespace pledger::validator::testing::open_bugs_of_growth
