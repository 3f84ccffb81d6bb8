// One node that sends whatever it likes, and can sign only as itself.
#include "order/testing/fixture.h"
#include "order/testing/solo.h"
#include "testing/seeds.h"

namespace pledger::order::testing {
namespace {

class ALiar : public ::testing::Test {
 protected:
  void tell_all(Term claimed, const Body& body, const std::optional<Mandate>& mandate = {}) {
    for (const NodeId id : sound) {
      const Nonce to_nonce = cluster.node(id).core->nonce();
      cluster.touch(id).receive(
          liar, {claimed, start.nonce, Standing::trusted, to_nonce, body, mandate}, cluster.now());
    }
    cluster.run_for(20ms);
  }

  void expect_no_change() {
    for (const NodeId id : sound) {
      EXPECT_EQ(cluster.status(id).term, term);
      EXPECT_EQ(cluster.status(id).leader, leader);
    }
    EXPECT_TRUE(cluster.commits_on(sound, 50ms));
  }

  Running cluster{5};
  const NodeId leader = *cluster.leader();
  const Term term = cluster.status(leader).term;
  const NodeId liar = cluster.leader_and_next(1).back();
  const Start start{liar, cluster.node(liar).nonce};
  const Nodes sound = cluster.all_but({liar});
};

TEST_F(ALiar, CannotClaimATermOrTheLead) {
  for (const Term claimed : {term, term + 1, Term{UINT64_MAX}}) {
    Mandate forged = mandate_of(cluster.all(), claimed, start);
    for (Ballot& ballot : forged.ballots) {
      ballot.signature = signature_of(liar, VoteClaim{claimed, start});
    }
    Mandate stolen = *cluster.node(leader).disk.log.hard_state.mandate;
    const Mandate true_one = stolen;
    stolen.leader = start;
    for (const Body& body : std::vector<Body>{Ping{}, Outdated{}, Append{.serial = 1},
                                              RequestVote{Stage::vote, {1000, claimed}}}) {
      tell_all(claimed, body);
      for (const Mandate& mandate :
           {forged, stolen, true_one, mandate_of({liar, liar, liar}, claimed, start)}) {
        tell_all(claimed, body, mandate);
      }
      expect_no_change();
    }
  }
}

TEST_F(ALiar, GetsNoPreVoteByClaimingThatTheLeaderHasResigned) {
  size_t granted = 0;
  cluster.filter = [&](NodeId, const Outgoing& outgoing) {
    const auto* reply = std::get_if<VoteReply>(&outgoing.message.body);
    granted += reply != nullptr && reply->granted;
    return true;
  };
  const auto ask = [&](NodeId signer, Term resigned) {
    tell_all(term, RequestVote{Stage::pre_vote,
                               {1000, term},
                               0,
                               signature_of(signer, AppointmentClaim{resigned, liar})});
  };
  ask(liar, term);
  ask(leader, term - 1);
  EXPECT_EQ(granted, 0);
  ask(leader, term);
  EXPECT_EQ(granted, 3);
}

TEST(Mandates, PreVotesRaiseTheTermAndElectNobody) {
  Solo node(3);
  node.hear_as_it_is(1,
                     {.term = 4, .nonce = 1, .body = Append{}, .mandate = mandate_of({1, 2}, 4)});
  EXPECT_EQ(node.status().term, 4);
  EXPECT_FALSE(node.status().leader);
}

TEST(Mandates, AVoteWithABadSignatureIsNotCounted) {
  Solo node(3);
  node.win_pre_vote({{1}, {2}});
  node.hear({1}, 1, VoteReply{Stage::vote, true});
  node.hear_as_it_is(2, {1, 1, Standing::trusted, Solo::kNonce, VoteReply{Stage::vote, true}});
  EXPECT_EQ(node.status().role, Role::candidate);
  node.hear({2}, 1, VoteReply{Stage::vote, true});
  EXPECT_EQ(node.status().role, Role::leader);
}

TEST(Mandates, OneThatFollowedTheLoserOfADoubleVoteJoinsTheWinner) {
  Solo node(5);
  const Append winners{.entries = {command_in(1, 2)}};
  node.hear({1}, 1, Append{.entries = {command_in(1, 1)}});
  node.hear({2}, 1, winners);
  EXPECT_EQ(node.status().leader, 1);
  node.wait(1s);
  node.hear_as_it_is(2, {.term = 1, .nonce = 1, .body = winners});
  EXPECT_TRUE(node.last<MandateWanted>(2));
  node.hear({2}, 1, winners);
  EXPECT_EQ(node.status().leader, 2);
  EXPECT_EQ(node.disk.entries, winners.entries);
}

TEST(Mandates, ALeaderThatLacksWhatTheLogHasDroppedIsSeenToDiffer) {
  Solo node(5, {.hard_state = {1}, .base = {9, 1}});
  node.hear({1}, 2, Append{.previous = {5, 1}});
  EXPECT_FALSE(node.status().differs_from_leader);
  node.hear({1}, 2, Append{.previous = {6, 2}});
  EXPECT_TRUE(node.status().differs_from_leader);
}

TEST(Mandates, ALeaderThatLacksWhatAFollowerHasDroppedShowsItSo) {
  Solo leader(3, {.hard_state = {1}, .entries = {command_in(1)}});
  leader.win({{1}, {2}});
  leader.hear({1}, 2, Ack{.serial = leader.last<Append>(1)->serial, .resume = Point{90, 1}});
  leader.wait(60ms);
  EXPECT_EQ(leader.last<Append>(1)->previous.term, 2);
}

TEST(Mandates, VotersThatHaveBeenReplacedElectNobodyLater) {
  Solo node(3, {.hard_state = {2}, .base = {9, 2}, .roll = {Membership{{0, 1, 2, 3, 4}}}});
  node.voter_sets.push_back(range(0, 5));
  const auto follows = [&](Term term, const NodeIds& signers) {
    node.hear_as_it_is(1, {.term = term,
                           .nonce = 1,
                           .body = Append{},
                           .mandate = mandate_of(signers, term, {{1, 1}})});
    return node.status().term == term && node.status().leader == 1;
  };
  EXPECT_TRUE(follows(2, {1, 2}));
  EXPECT_FALSE(follows(3, {1, 2}));
  EXPECT_TRUE(follows(3, {1, 2, 3}));
}

TEST(Mandates, NoPreVoteIsGivenForATermFarAhead) {
  const auto grants = [](const HardState& state, Term term) {
    Solo node(3, {.hard_state = state});
    node.hear_as_it_is(1, {.term = term, .nonce = 1, .body = RequestVote{Stage::pre_vote}});
    return node.last<VoteReply>(1).value_or(VoteReply{}).granted;
  };
  const HardState proven{.term = 5, .mandate = mandate_of({1, 2}, 5)};
  EXPECT_TRUE(grants(proven, 5));
  EXPECT_FALSE(grants(proven, 6));
  EXPECT_TRUE(grants({.term = 5}, 600));
  EXPECT_FALSE(grants({.term = 5}, UINT64_MAX - 1));
}

TEST(Mandates, DisksWhoseTermsHaveNoProofElectALeader) {
  for (const NodeId longest : {0, 1}) {
    Cluster cluster({.voters = 3});
    const std::array<Term, 3> terms{98, 100, 0};
    for (const NodeId id : cluster.all()) {
      Saved saved{.hard_state = {terms[id]}};
      if (id == longest) saved.entries = {{90, Noop{}}, {90, UnsignedRejoin{1, 7}}};
      cluster.promises().on_durable(id, {.first = 1, .entries = saved.entries});
      cluster.restart(id, Disk{saved});
    }
    EXPECT_TRUE(cluster.commits_on(cluster.all())) << longest;
    EXPECT_THAT(cluster.promises().broken(), ::testing::IsEmpty());
  }
}

TEST(Mandates, AVoterThatMissedATermIsBroughtIntoTheSameElection) {
  Running cluster(5);
  const Nodes nodes = cluster.leader_and_next(4);
  cluster.isolate({nodes[4]});
  cluster.crash(nodes[0]);
  ASSERT_TRUE(cluster.commits_on({nodes[1], nodes[2], nodes[3]}));
  const NodeId second = *cluster.leader();
  cluster.crash(second);
  cluster.heal();
  const Nodes rest = cluster.all_but({nodes[0], second});
  for (const NodeId id : rest) cluster.touch(id).connection_closed(second, cluster.now());
  EXPECT_TRUE(cluster.commits_on(rest, 60ms));
}

TEST(Mandates, SignaturesCostNothingBetweenElectionsAndLittleInOne) {
  Running cluster(60);
  const auto most_uses_in = [&](const std::function<void()>& work) {
    std::vector<size_t> uses;
    for (const NodeId id : cluster.all()) uses.push_back(cluster.signature_uses(id));
    work();
    for (const NodeId id : cluster.all()) uses[id] = cluster.signature_uses(id) - uses[id];
    return std::ranges::max(uses);
  };
  EXPECT_EQ(most_uses_in([&] { cluster.load(500ms); }), 0);
  const size_t uses = most_uses_in([&] {
    cluster.crash(*cluster.leader());
    EXPECT_TRUE(cluster.commits_on({}));
  });
  EXPECT_GE(uses, 2 * 30);
  EXPECT_LE(uses, 80);
}

// Node 0 follows node 1, and is trusted after its second start.
class ALyingLeader : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(logs(first) && logs(rejoin_of({0, Solo::kNonce}, first.start.nonce)));
    ASSERT_EQ(node.status().standing, Standing::trusted);
  }

  // Each in a term of its own, so that a refusal does not hold up the next.
  bool logs(const Payload& payload) {
    const Point last = node.core.last();
    const Point next{last.index + 1, ++term};
    node.hear({1}, term, Append{.previous = last, .entries = {{term, payload}}, .commit = next});
    return node.core.last() == next;
  }

  Solo node{3};
  Term term = 0;
  const Rejoin first = rejoin_of({0, 5});
};

TEST_F(ALyingLeader, CannotEndAFollowersStart) {
  node.hear({1}, term, Append{.serial = 1, .previous = node.core.last(), .newest_start = 6});
  EXPECT_FALSE(logs(first));
  const RejoinClaim claim{{0, 6}, Solo::kNonce};
  EXPECT_FALSE(logs(Rejoin{claim.start, claim.replaces, signature_of(1, claim)}));
  EXPECT_FALSE(logs(Rejoin{first.start, Solo::kNonce, first.signature}));
  EXPECT_FALSE(logs(Rejoin{{2, 6}, 1, signature_of(1, RejoinClaim{{2, 6}, 1})}));
  EXPECT_TRUE(logs(UnsignedRejoin{0, 6}));
  EXPECT_EQ(node.status().standing, Standing::trusted);
}

TEST_F(ALyingLeader, CannotChooseTheVoters) {
  const NodeIds founders = range(0, 3);
  EXPECT_FALSE(logs(Membership{{1}}));
  EXPECT_FALSE(logs(Membership{}));
  EXPECT_FALSE(logs(Membership{founders, {1, 2}}));
  node.voter_sets = {founders, {1, 2}, founders};
  EXPECT_FALSE(logs(Membership{{1, 2}}));
  EXPECT_TRUE(logs(Membership{founders, {1, 2}}));
  EXPECT_FALSE(logs(Membership{{1}}));
}

TEST_F(ALyingLeader, CannotReplaceWhatHasCommittedThoughSealsCan) {
  const std::vector<Entry> before = node.disk.entries;
  ++term;
  node.hear({1}, term, Append{.entries = {command_in(term)}});
  EXPECT_EQ(node.disk.entries, before);
  EXPECT_TRUE(node.status().differs_from_leader);
  EXPECT_FALSE(node.core.available(node.now));

  Roll roll = node.roll();
  roll.add(rejoin_of({0, Solo::kNonce}));
  node.core.restore({9, term}, roll);
  node.hear({1}, term, Append{.serial = 1, .previous = {9, term}, .entries = {command_in(term)}});
  EXPECT_EQ(node.status().last, 10);
}

TEST(Rejoins, ANonceReplacesOnlyOneOtherAndTheNextCannotBeForeseen) {
  Solo node(3);
  node.hear({1}, 1, Append{.serial = 1, .newest_start = Solo::kNonce + 1});
  EXPECT_EQ(node.last<Ack>(1)->rejoin, rejoin_of({0, Solo::kNonce}, Solo::kNonce + 1));
  node.hear({1}, 1, Append{.serial = 2});
  EXPECT_EQ(node.last<Ack>(1)->rejoin, rejoin_of({0, node.core.nonce()}));
  EXPECT_THAT(node.core.nonce(), ::testing::Not(::testing::AnyOf(Solo::kNonce, Solo::kNonce + 1)));
}

TEST(Leaving, AQuorumElectsAnotherLeaderAndFewerChangeNothing) {
  for (const NodeId leavers : {1, 4}) {
    Running cluster(5);
    const Nodes nodes = cluster.leader_and_next(leavers);
    for (const NodeId id : nodes) cluster.touch(id).leave_leader(cluster.now());
    cluster.load(100ms);
    EXPECT_TRUE(cluster.commits_on(cluster.all(), 2s));
    EXPECT_EQ(cluster.leader() == nodes[0], leavers == 1);
  }
}

// Messages whose numbers are near those of the receiver's log, or at the ends of their ranges.
class Inventor {
 public:
  explicit Inventor(uint64_t seed) : random_(seed) {}

  Body body_for(const Solo& node) {
    last_ = node.core.last();
    term_ = node.core.term();
    switch (below(8)) {
      case 0:
        return RequestVote{Stage(below(3)), point(), NodeId(near(0))};
      case 1:
        return VoteReply{Stage(below(3)), true, point()};
      case 2:
      case 3:
        return Ack{near(1),
                   near(last_.index),
                   below(2) == 0 ? std::optional(point()) : std::nullopt,
                   near(0),
                   near(0),
                   below(2) == 0,
                   rejoin_of({1, near(1)}, near(1))};
      case 4:
        return std::array<Body, 5>{Trial{near(1)}, Ping{}, Pong{near(1)}, Score{near(1)},
                                   MandateWanted{}}[below(5)];
      default:
        return append();
    }
  }

  uint64_t below(uint64_t end) { return random_() % end; }
  uint64_t near(uint64_t value) {
    if (below(12) == 0) return below(2) == 0 ? 0 : UINT64_MAX;
    return below(3) > 0 ? value : value + below(7) - 4;
  }

 private:
  Point point() { return {near(last_.index), near(last_.term)}; }

  Append append() {
    Append append{.serial = near(1), .previous = point(), .commit = point(), .base = point()};
    for (uint64_t count = below(4); count > 0; --count) {
      const std::array<Payload, 6> payloads{Command{{0}},
                                            Bound{NodeId(near(1))},
                                            rejoin_of({1, near(1)}, near(1)),
                                            Membership{{0, 1, 2}, {0, 1, 2}},
                                            Membership{{0, 1, 2}},
                                            Membership{{NodeId(near(1))}}};
      append.entries.push_back({near(term_), payloads[below(payloads.size())]});
    }
    if (below(10) == 0) append.appointment.emplace();
    append.newest_start = near(0);
    append.read = {near(1), near(last_.index)};
    return append;
  }

  std::mt19937_64 random_;
  Point last_;
  Term term_ = 0;
};

// A broken invariant would end the program.
TEST(AnyMessages, BreakNoInvariantAndNeverUndoACommit) {
  size_t commits = 0;
  for (const uint64_t seed : test_seeds(1, 300)) {
    Inventor inventor(seed);
    Solo node(3);
    for (int step = 0; step < 200; ++step) {
      const Index commit = node.status().commit;
      if (inventor.below(40) == 0) node.win({{1}, {2}});
      if (inventor.below(20) == 0) node.core.compact(commit);
      const Peer liar{1, Standing(inventor.below(3)), inventor.near(1)};
      const Term term = node.core.term() + (inventor.below(15) == 0 ? 1 : 0);
      node.hear(liar, term, inventor.body_for(node), node.core.nonce());
      node.wait(inventor.below(60) * 1ms);
      ASSERT_GE(node.status().commit, commit) << seed;
      ASSERT_GE(node.status().last, node.status().commit) << seed;
    }
    commits += node.status().commit;
  }
  EXPECT_GT(commits, 0);
}

}  // namespace
}  // namespace pledger::order::testing
