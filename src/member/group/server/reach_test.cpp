#include "group/server/reach.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "wallet/testing/fake_network.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// One member's way to the relays. Pings are small, and always pass.
class MembersPath final : public wallet::Transport {
 public:
  MembersPath(Loop& loop, wallet::FakeNetwork& network, const bool& loses_seals)
      : loop_(loop), network_(network), loses_seals_(loses_seals) {}

  uint32_t routes() const override { return network_.routes(); }
  uint32_t sources() const override { return network_.sources(); }
  void ping(uint32_t route, Duration timeout, Callback<wallet::Response> done) override {
    network_.ping(route, timeout, std::move(done));
  }
  void get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
           const net::SharedControl& control, Callback<wallet::Response> done) override {
    if (!loses_seals_) return network_.get(source, range, timeout, control, std::move(done));
    loop_.after(timeout, std::bind_front(std::move(done), wallet::Response{}));
  }
  void post(uint32_t, uint32_t, Bytes, Duration, Callback<wallet::Response>) override {}
  void get_updates(uint32_t, uint64_t, Duration, Callback<wallet::Response>) override {}

 private:
  Loop& loop_;
  wallet::FakeNetwork& network_;
  const bool& loses_seals_;
};

class GroupsReach : public ::testing::Test {
 protected:
  GroupsReach() {
    for (NodeId self = 0; self < kMembers; ++self) {
      members.emplace_back(
          loop, std::make_unique<MembersPath>(loop, network, loses_seals.at(self)), self,
          [this, self](NodeId to, ReachMessage message) {
            loop.after(5ms, [=, this] { members.at(to).receive(self, message); });
          },
          [this, self] { resigned.push_back(self); },
          [this, self](bool is) { is_unfit.at(self) = is; });
    }
    for (Reach& member : members) member.start();
    loop.run_for(1s);
  }

  // Until the leader resigns, it reports the waits that `waits` gives for each age of the trouble.
  void lead(NodeId leader, Duration span, const std::function<LedgerWaits(Duration)>& waits) {
    const size_t before = resigned.size();
    for (Duration age{}; age < span && resigned.size() == before; age += 100ms) {
      members.at(leader).on_waits(waits(age));
      loop.run_for(100ms);
    }
    loop.run_for(500ms);
  }

  std::function<LedgerWaits(Duration)> lacking_the_first_seal = [this](Duration age) {
    return LedgerWaits{.backlog = wallet::Backlog{{.first = 1}, loop.now() - age}};
  };
  static LedgerWaits unheard(Duration age) { return {age, age}; }

  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  wallet::FakeNetwork network{loop, ledger};
  std::array<bool, kMembers> loses_seals{};
  std::array<bool, kMembers> is_unfit{};
  std::deque<Reach> members;
  std::vector<NodeId> resigned;
};

TEST_F(GroupsReach, ALeaderThatCannotReadTheFeedMakesWayAndIsUnfitUntilItCan) {
  loses_seals[0] = true;
  lead(0, 5s, lacking_the_first_seal);
  EXPECT_THAT(resigned, ElementsAre(0));
  loop.run_for(5min);
  EXPECT_TRUE(is_unfit[0]);
  EXPECT_THAT(members[1].cut_off(), ElementsAre(0));

  loses_seals[0] = false;
  loop.run_for(15s);
  EXPECT_FALSE(is_unfit[0]);
  EXPECT_THAT(members[1].cut_off(), IsEmpty());
}

TEST_F(GroupsReach, TheLeadReturnsHomeOnlyAfterAWholeMinuteInWhichHomeCouldLead) {
  members[2].set_is_home(true);
  for (Reach& member : members) member.set_can_open(true);
  loop.run_for(50s);
  members[2].set_can_open(false);
  loop.run_for(1s);
  members[2].set_can_open(true);
  loop.run_for(50s);
  EXPECT_FALSE(members[0].home_to_return_to());
  loop.run_for(11s);
  EXPECT_EQ(members[0].home_to_return_to(), 2U);
  members[0].set_is_home(true);
  EXPECT_FALSE(members[0].home_to_return_to());
  members[1].on_new_leader();
  loop.run_for(50s);
  EXPECT_FALSE(members[1].home_to_return_to());
}

TEST_F(GroupsReach, ALeaderStaysIfNoMemberCanReadTheFeed) {
  loses_seals = {true, true, true};
  lead(0, 1min, lacking_the_first_seal);
  EXPECT_THAT(resigned, IsEmpty());
}

TEST_F(GroupsReach, ALeaderStaysWhileItCatchesUpAsFastAsAnotherWould) {
  lead(0, 1min, [&](Duration age) {
    return LedgerWaits{.backlog =
                           wallet::Backlog{{.first = age < 2500ms ? 1U : 2U}, loop.now() - age}};
  });
  EXPECT_THAT(resigned, IsEmpty());
}

TEST_F(GroupsReach, TheLeadGoesRoundOnlyOnceIfNoMembersRecordsAreHeard) {
  for (NodeId leader = 0; leader < kMembers; ++leader) lead(leader, 15s, unheard);
  EXPECT_THAT(resigned, ElementsAre(0, 1));
  EXPECT_THAT(members[2].cut_off(), ElementsAre(0, 1));
}

TEST_F(GroupsReach, ALeaderStaysWhenAnOutageEndsOrValidatorsAreOnlyBusy) {
  lead(0, 1min, [](Duration age) { return age < 5500ms ? unheard(age) : LedgerWaits{}; });
  lead(0, 1min, [](Duration age) { return LedgerWaits{.longest_call = age}; });
  EXPECT_THAT(resigned, IsEmpty());
}

}  // namespace
}  // namespace pledger::group
