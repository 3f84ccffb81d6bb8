// Validators that are very far apart.
#include <gtest/gtest.h>

#include <random>

#include "protocol/routes.h"
#include "protocol/site_headers.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

bool elects_a_lasting_leader_at(Duration round_trip) {
  Story story(3);
  const ValidatorId first = story.leader();
  story.cluster.set_network([=](ValidatorId, ValidatorId, ByteView) { return round_trip / 2; });
  story.cluster.kill(first);
  story.loop.run_for(30s);
  const ValidatorId witness = (first + 1) % 3;
  const order::Term term = story.status(witness).order.term;
  story.loop.run_for(10s);
  return story.status(witness).serving && story.status(witness).order.term == term;
}

TEST(FarValidators, ElectALeaderAcrossTheWorld) { EXPECT_TRUE(elects_a_lasting_leader_at(300ms)); }

TEST(FarValidators, ElectALeaderOverASatellite) { EXPECT_TRUE(elects_a_lasting_leader_at(650ms)); }

TEST(FarValidators, AnswerEveryKindOfCallOverASatellite) {
  Story story(5);
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView) { return 325ms; });
  story.loop.run_for(20s);
  const ledger::Anchor anchor = story.newest_anchor(story.leader());
  for (const ValidatorId id : {story.leader(), story.follower()}) {
    EXPECT_TRUE(is_committed(story.call(id, story.transaction(anchor))));
    EXPECT_EQ(story.call(id, protocol::Confirm{}).answer, protocol::Answer::confirmed);
  }
}

// More are under way than at one site, and none of them is in a queue.
TEST(FarValidators, AnOriginTakesASuddenStreamThatItWouldTakeAtOneSite) {
  Story story(9);
  story.cluster.set_network(
      [](ValidatorId from, ValidatorId to, ByteView) { return from / 3 == to / 3 ? 1ms : 150ms; });
  story.loop.run_for(10s);
  const ValidatorId origin = story.follower(3);
  size_t committed = 0;
  for (int sent = 0; sent < 400; ++sent, story.loop.run_for(500us)) {
    story.cluster.call(origin, story.transaction(),
                       [&](const protocol::Reply& reply) { committed += is_committed(reply); });
  }
  story.loop.run_for(2s);
  EXPECT_EQ(committed, 400);
}

TEST(FarValidators, OneWithNoNeighbourTellsRelaysHowLongItsRecordsAreAbroad) {
  Story story(5);
  story.cluster.set_network([](ValidatorId from, ValidatorId to, ByteView) {
    return from == 0 || to == 0 ? 100ms : 1ms;
  });
  story.loop.run_for(10s);
  for (const ValidatorId id : {0, 1}) {
    const net::HttpResponse probe = story.get(id, protocol::kNewestSealPath);
    EXPECT_EQ(net::find_header(probe.headers, protocol::kTimeAbroadHeader).value_or("nothing"),
              id == 0 ? "300" : "nothing");
  }
}

// Only pings are held up, so that no trial and no late heartbeat moves the lead.
TEST(FarValidators, QueuesAtWhoeverLeadsAreNotTakenForDistance) {
  Story story(5);
  const order::Term term = story.status(story.leader()).order.term;
  std::minstd_rand dice(1);
  ValidatorId leader = story.leader();
  story.cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
    const bool is_queued = from == leader && (is_a<Ping>(bytes) || is_a<Pong>(bytes));
    return is_queued ? 30ms + Duration(dice() % 40000) : Duration(1ms);
  });
  for (int look = 0; look < 600; ++look, story.loop.run_for(100ms))
    leader = story.cluster.newest_leader().value_or(leader);
  EXPECT_EQ(story.status(leader).order.term, term);
}

enum Region : uint8_t { frankfurt, singapore, hong_kong, dubai, virginia };

// Fifteen validators in the regions of bench/regions.json.
class FiveRegions : public ::testing::Test {
 protected:
  std::array<Region, 15> homes{frankfurt, frankfurt, frankfurt, frankfurt, frankfurt,
                               singapore, singapore, singapore, hong_kong, hong_kong,
                               dubai,     dubai,     virginia,  virginia,  virginia};

  // The lead is in that region when the distances begin.
  void begin_under(Region first) {
    while (homes[story.leader()] != first) std::ranges::rotate(homes, homes.begin() + 1);
    story.cluster.set_network([this](ValidatorId from, ValidatorId to, ByteView bytes) {
      const Region here = homes[from];
      const Region there = homes[to];
      const bool is_lost = is_cut(here) != is_cut(there) || loses(bytes);
      return is_lost ? std::nullopt : std::optional<Duration>(round_trips[here][there] * 500us);
    });
  }

  // Every 50 ms, at each validator in turn. It gives the longest wait in each region.
  std::array<Duration, 5> load(Duration span) {
    const auto longest = std::make_shared<std::array<Duration, 5>>();
    // The last of them is never cut off.
    if (story.loop.now() > anchored_until_) {
      anchor_ = story.newest_anchor(homes.size() - 1);
      anchored_until_ = story.loop.now() + 4s;
    }
    for (const Instant end = story.loop.now() + span; story.loop.now() < end;) {
      const ValidatorId origin = turn_++ * 7 % homes.size();
      if (story.status(origin).serving) {
        story.cluster.call(origin, story.transaction(anchor_),
                           [=, this, sent = story.loop.now()](const protocol::Reply& reply) {
                             Duration& wait = (*longest)[homes[origin]];
                             wait = std::max<Duration>(
                                 wait, is_committed(reply) ? story.loop.now() - sent : 1h);
                           });
      }
      story.loop.run_for(50ms);
    }
    return *longest;
  }

  Region lead() { return homes[story.cluster.newest_leader().value()]; }
  order::Term term() { return story.status(story.cluster.newest_leader().value()).order.term; }

  Story story{homes.size(), 2, Policy{}};
  std::array<std::array<int, 5>, 5> round_trips{{{2, 168, 196, 120, 95},
                                                 {168, 2, 37, 80, 236},
                                                 {196, 37, 2, 108, 212},
                                                 {120, 80, 108, 2, 184},
                                                 {95, 236, 212, 184, 2}}};
  std::function<bool(Region)> is_cut = [](Region) { return false; };
  std::function<bool(ByteView)> loses = [](ByteView) { return false; };

 private:
  size_t turn_ = 0;
  ledger::Anchor anchor_;
  Instant anchored_until_;
};

// Dubai's quickest majority is Frankfurt and Singapore, by way of the leader.
TEST_F(FiveRegions, ACommitCrossesTwice) {
  begin_under(frankfurt);
  story.loop.run_for(5s);
  const auto longest = load(4s);
  const std::array<Duration, 5> least{95ms, 168ms, 200ms, 184ms, 95ms};
  for (size_t region = 0; region < least.size(); ++region) {
    EXPECT_GE(longest[region], least[region]) << region;
    EXPECT_LE(longest[region], least[region] + 15ms) << region;
  }
}

TEST_F(FiveRegions, TheLeadersNoticeServesWhereNoAcknowledgementIsShared) {
  begin_under(frankfurt);
  loses = [](ByteView bytes) {
    const Message message = decode_message(bytes).value();
    const auto* inner = std::get_if<order::Message>(&message);
    return inner != nullptr && std::holds_alternative<order::Held>(inner->body);
  };
  story.loop.run_for(5s);
  EXPECT_LT(load(3s)[hong_kong], 196ms + 95ms + 25ms);
}

TEST_F(FiveRegions, ValidatorsOfTheLastReleaseAreSentNothingNew) {
  for (const ValidatorId id : {1, 6, 13}) story.cluster.set_old_links(id, true);
  begin_under(frankfurt);
  story.loop.run_for(5s);
  EXPECT_LT(std::ranges::max(load(3s)), 196ms + 95ms + 25ms);
}

TEST_F(FiveRegions, SealsKeepTheirIntervalAndAreCertifiedWithinARoundTrip) {
  begin_under(frankfurt);
  story.loop.run_for(5s);
  load(1s);
  const ValidatorId leader = story.leader();
  const ledger::SealNumber before = story.status(leader).seal;
  size_t looks_uncertified = 0;
  for (int look = 0; look < 100; ++look) {
    load(50ms);
    looks_uncertified += story.status(leader).certified < story.status(leader).seal;
  }
  EXPECT_NEAR(story.status(leader).seal - before, 20, 1);
  EXPECT_LE(looks_uncertified, 20);
}

class FromAnyRegion : public FiveRegions, public ::testing::WithParamInterface<Region> {};

TEST_P(FromAnyRegion, TheLeadMovesToFrankfurtAndStays) {
  begin_under(GetParam());
  ASSERT_TRUE(
      story.loop.run_until([&] { return story.cluster.leader() && lead() == frankfurt; }, 10s));
  const order::Term settled = term();
  story.loop.run_for(6s);
  EXPECT_EQ(term(), settled);
}

INSTANTIATE_TEST_SUITE_P(Far, FromAnyRegion,
                         ::testing::Values(singapore, hong_kong, dubai, virginia));

TEST_F(FiveRegions, DoubledRoundTripsCostOneElection) {
  begin_under(frankfurt);
  story.loop.run_for(12s);
  const order::Term before = term();
  for (const Region far : {singapore, hong_kong, dubai})
    round_trips[far][frankfurt] = round_trips[frankfurt][far] *= 2;
  load(10s);
  EXPECT_EQ(lead(), virginia);
  story.loop.run_for(10s);  // Until batches no longer take the distance for a queue.
  EXPECT_LT(std::ranges::max(load(3s)), 270ms);
  story.loop.run_for(10s);
  EXPECT_EQ(term(), before + 1);
}

TEST_F(FiveRegions, TheLeadReturnsToALostRegionOnlyOnceThatHasCaughtUp) {
  begin_under(frankfurt);
  story.loop.run_for(12s);
  is_cut = [](Region region) { return region == frankfurt; };
  load(2s);
  EXPECT_LT(std::ranges::max(load(10s)), 280ms);
  is_cut = [](Region) { return false; };
  loses = [](ByteView bytes) { return is_a<SealCopies>(bytes) || is_a<Fragment>(bytes); };
  EXPECT_LT(std::ranges::max(load(8s)), 280ms);
  EXPECT_NE(lead(), frankfurt);
  loses = [](ByteView) { return false; };
  story.loop.run_for(20s);
  EXPECT_EQ(lead(), frankfurt);
}

TEST_F(FiveRegions, TheSmallerSideOfASplitRefusesAndTheOtherGoesOn) {
  begin_under(frankfurt);
  story.loop.run_for(12s);
  const order::Term before = term();
  is_cut = [](Region region) { return region == frankfurt || region == virginia; };
  load(2s);
  for (const ValidatorId id : story.cluster.all())
    EXPECT_EQ(story.status(id).serving, is_cut(homes[id])) << id;
  EXPECT_LT(std::ranges::max(load(3s)), 115ms);
  EXPECT_EQ(term(), before);
}

}  // namespace
}  // namespace pledger::validator::testing
