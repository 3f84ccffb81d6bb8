#include <gmock/gmock.h>

#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

constexpr ValidatorId kInRegion = 3;
constexpr ValidatorId kRegions = 4;
constexpr Duration kOneWay = 40ms;
// To the leader, to a follower and back, and to the origin. A fetch would add two more.
constexpr Duration kFourCrossings = 4 * kOneWay + 15ms;

ValidatorId region_of(ValidatorId id) { return id / kInRegion; }

bool has_body(ByteView bytes) { return is_a<BodyCopy>(bytes) || is_a<Parcel>(bytes); }

// Four regions of three. The regions are numbered here from the leader's, and the origin is in the
// second.
class AcrossRegions : public ::testing::Test {
 protected:
  AcrossRegions() {
    story.cluster.set_network([this](ValidatorId from, ValidatorId to, ByteView bytes) {
      const bool crosses = region_of(from) != region_of(to);
      if (crosses && has_body(bytes)) ++crossings[region_of(to)];
      const std::optional<Duration> extra = fault(from, to, bytes);
      return extra ? std::optional(*extra + (crosses ? kOneWay : 1ms)) : std::nullopt;
    });
    story.loop.run_for(8s);
    leader = story.leader();
    origin = in_region(1);
  }

  ValidatorId in_region(ValidatorId from_leaders, ValidatorId which = 0) const {
    return (region_of(leader) + from_leaders) % kRegions * kInRegion + which;
  }

  // Gives how many of the calls took longer than they must.
  int count_slow(int calls) {
    int slow = 0;
    for (int sent = 0; sent < calls; ++sent) {
      const Instant began = story.loop.now();
      EXPECT_TRUE(is_committed(story.call(origin, story.transaction())));
      slow += story.loop.now() - began > kFourCrossings ? 1 : 0;
    }
    story.loop.run_for(200ms);
    return slow;
  }

  double total(const std::string& metric) {
    double sum = 0;
    for (const ValidatorId id : story.cluster.all())
      sum += !silent.contains(id) ? story.metric(id, metric) : 0;
    return sum;
  }

  // The validator of that region which gets the origin's next parcel.
  ValidatorId courier_in(ValidatorId from_leaders) {
    ValidatorId courier = 0;
    fault = [&](ValidatorId, ValidatorId to, ByteView bytes) {
      if (is_a<Parcel>(bytes) && to != leader &&
          region_of(to) == region_of(in_region(from_leaders)))
        courier = to;
      return 0ms;
    };
    count_slow(1);
    fault = no_fault;
    return courier;
  }

  const Cluster::Network no_fault = [](ValidatorId, ValidatorId, ByteView) { return 0ms; };
  Cluster::Network fault = no_fault;  // How much later a message comes, or nothing if it is lost.
  std::map<ValidatorId, int> crossings;  // Of bodies, by the region that they enter.
  std::set<ValidatorId> silent;
  Story story{kRegions * kInRegion};
  ValidatorId leader = 0;
  ValidatorId origin = 0;
};

TEST_F(AcrossRegions, EachBodyCrossesToEachRegionOnceAndNobodyAsksForIt) {
  for (const ValidatorId id : story.cluster.all()) {
    origin = id;
    crossings.clear();
    EXPECT_EQ(count_slow(2), 0);
    EXPECT_EQ(crossings.size(), kRegions - 1);
    EXPECT_THAT(crossings, ::testing::Each(::testing::Pair(::testing::Ne(region_of(id)), 2)));
  }
  EXPECT_EQ(total("bodies_fetched_total"), 0);
  EXPECT_EQ(total("bad_messages_total"), 0);
}

TEST_F(AcrossRegions, EachValidatorKnowsItsRegion) {
  EXPECT_EQ(story.status(4).region, (order::NodeIds{3, 4, 5}));
}

TEST_F(AcrossRegions, ACourierThatKeepsBodiesToItselfDelaysOneOfThem) {
  for (const ValidatorId region : {2, 0}) {
    const ValidatorId liar = courier_in(region);
    const double fetched = total("bodies_fetched_total");
    fault = [&](ValidatorId from, ValidatorId, ByteView bytes) {
      return from == liar && has_body(bytes) ? std::nullopt : std::optional(0ms);
    };
    count_slow(10);
    EXPECT_THAT(total("bodies_fetched_total") - fetched,
                ::testing::AllOf(::testing::Gt(0), ::testing::Le(2 * (kInRegion - 1))));
    crossings.clear();
    EXPECT_EQ(count_slow(5), 0);
    EXPECT_THAT(crossings, ::testing::Each(::testing::Pair(::testing::_, 5)));
  }
}

TEST_F(AcrossRegions, ACourierThatDiesOrPausesIsSoonReplaced) {
  const ValidatorId dead = courier_in(2);
  const ValidatorId paused = courier_in(3);
  story.cluster.kill(dead);
  story.cluster.pause(paused);
  silent = {dead, paused};
  EXPECT_LE(count_slow(3), 2);
  const double fetched = total("bodies_fetched_total");
  EXPECT_EQ(count_slow(10), 0);
  EXPECT_EQ(total("bodies_fetched_total"), fetched);
}

TEST_F(AcrossRegions, BodiesGoByTheLeaderTooWhileALinkHoldsThemUp) {
  const ValidatorId troubled = region_of(in_region(2));
  fault = [&](ValidatorId from, ValidatorId to, ByteView bytes) {
    return from == origin && region_of(to) == troubled && has_body(bytes) ? 400ms : 0ms;
  };
  count_slow(6);
  const double fetched = total("bodies_fetched_total");
  EXPECT_GT(fetched, 0);
  count_slow(10);
  EXPECT_EQ(total("bodies_fetched_total"), fetched);

  fault = no_fault;
  story.loop.run_for(11s);
  crossings.clear();
  count_slow(3);
  EXPECT_EQ(crossings[troubled], 3);
}

TEST_F(AcrossRegions, AFarLeaderIsAskedForABodyOnceInARoundTrip) {
  const ValidatorId waiter = in_region(2);
  std::vector<Instant> asks;
  fault = [&](ValidatorId from, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
    if (from == waiter && is_a<BodiesWanted>(bytes)) asks.push_back(story.loop.now());
    if (to != waiter || !has_body(bytes)) return 0ms;
    return from == leader ? std::optional(50ms) : std::nullopt;
  };
  count_slow(1);
  EXPECT_TRUE(story.settle());
  EXPECT_EQ(asks.size(), 1);
}

TEST_F(AcrossRegions, ValidatorsOfTheLastReleaseGetEveryBodyAndCarryNone) {
  std::set<ValidatorId> old{leader, in_region(2, 0), in_region(2, 1)};
  for (ValidatorId which = 0; which < kInRegion; ++which) old.insert(in_region(3, which));
  for (const ValidatorId id : old) story.cluster.set_old_links(id, true);
  fault = [&](ValidatorId, ValidatorId to, ByteView bytes) {
    EXPECT_FALSE(old.contains(to) && is_a<Parcel>(bytes));
    return 0ms;
  };
  count_slow(5);
  EXPECT_EQ(total("bodies_fetched_total"), 0);
  EXPECT_EQ(crossings[region_of(in_region(2))], 5);
}

// Its word counts as one operator's, so a courier that passed these on would help to admit them.
TEST_F(AcrossRegions, ACourierPassesOnNothingUncheckedAndNothingTwice) {
  const ValidatorId courier = in_region(2);
  BodyCopy good;
  int passed_on = 0;
  fault = [&](ValidatorId from, ValidatorId, ByteView bytes) {
    if (from == origin && is_a<BodyCopy>(bytes)) good = std::get<BodyCopy>(*decode_message(bytes));
    passed_on += from == courier && has_body(bytes) ? 1 : 0;
    return 0ms;
  };
  count_slow(1);
  passed_on = 0;

  const BodyRules rules(story.cluster.genesis().charter);
  const Bytes batch = encode(Batch{1, {story.transaction()}});
  const std::vector unsigned_by{Attestation{origin}, Attestation{leader}};
  const BodyCopy forged{id_of(rules.hash_of(batch), unsigned_by),
                        std::make_shared<Body>(batch, unsigned_by)};
  good.tags.clear();
  const ValidatorId peer = in_region(2, 1);
  const std::vector<Parcel> parcels{{forged, {{peer}}},
                                    {good, {{peer, peer}}},
                                    {good, {{peer}}, {{{peer}}}},
                                    {good, {{peer}, PairTags(3)}},
                                    {good, {{9999}}},
                                    {good, {}, {Receivers{}}}};
  for (const Parcel& parcel : parcels)
    story.cluster.node(courier).receive(origin, *encode_message(parcel));
  story.loop.run_for(1s);
  EXPECT_EQ(passed_on, 0);
  EXPECT_EQ(story.metric(courier, "bad_messages_total"), parcels.size());
}

}  // namespace
}  // namespace pledger::validator::testing
