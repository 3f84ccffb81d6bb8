// One validator that lies in consensus, with its own key.
#include <gmock/gmock.h>

#include "validator/commit/notary.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

class ALyingVoter : public ::testing::Test {
 protected:
  // The test speaks for it from now on, under its nonce, and its peers hear nothing else of it.
  void take_over(ValidatorId id) {
    liar = id;
    cluster.set_network([this](ValidatorId from, ValidatorId, ByteView bytes) {
      const Message message = decode_message(bytes).value();
      if (const auto* sent = std::get_if<order::Message>(&message)) nonces[from] = sent->nonce;
      return 1ms;
    });
    story.loop.run_for(200ms);
    cluster.cut_off({liar});
    std::erase(sound, liar);
    before = story.status(sound[0]).order;
  }

  order::Signature sign(const order::Claim& claim) {
    return sign_claim(*story.status(sound[0]).validators,
                      crypto::Signer(cluster.secrets(liar).signer), claim);
  }

  void tell(ValidatorId id, order::Term term, order::Body body,
            std::optional<order::Mandate> mandate = {}) {
    const order::Message message{term,       nonces[liar],    order::Standing::trusted,
                                 nonces[id], std::move(body), std::move(mandate)};
    cluster.node(id).receive(liar, *encode_message(message));
  }

  // With another down too, so that a cold start could not make up for a lost standing.
  void expect_the_rest_to_go_on() {
    story.loop.run_for(20ms);
    for (const ValidatorId id : {liar, sound.back()}) cluster.kill(id);
    ASSERT_TRUE(story.settle(2s));
    EXPECT_TRUE(story.fill_seals(sound[0], 1));
    EXPECT_LE(story.status(sound[0]).order.term, before.term + 1);
  }

  Story story{7};
  Cluster& cluster = story.cluster;
  std::vector<ValidatorId> sound = cluster.all();
  ValidatorId liar = 0;
  std::map<ValidatorId, order::Nonce> nonces;
  order::Status before;
};

TEST_F(ALyingVoter, CannotStopTheLedgerWithTheLargestTerm) {
  take_over(story.follower());
  const order::Mandate own_word{
      .ballots = std::vector(4, order::Ballot{liar, sign(order::PreVoteClaim{UINT64_MAX})})};
  for (const ValidatorId id : sound) {
    tell(id, UINT64_MAX, order::Ping{});
    tell(id, UINT64_MAX, order::Ping{}, own_word);
  }
  expect_the_rest_to_go_on();
}

TEST_F(ALyingVoter, IsNotFollowedUnlessItWasElected) {
  take_over(story.follower());
  const order::Point base{before.last + 1000, before.term + 1};
  order::Mandate forged{{{liar, nonces[liar]}}};
  for (const ValidatorId id : cluster.all()) {
    forged.ballots.push_back({id, sign(order::VoteClaim{base.term, *forged.leader})});
  }
  for (const ValidatorId id : sound) {
    tell(id, base.term, order::Append{.serial = 1, .previous = base, .commit = base, .base = base},
         forged);
    EXPECT_EQ(story.status(id).order.leader, before.leader);
  }
  expect_the_rest_to_go_on();
}

TEST_F(ALyingVoter, TakesNobodysStandingEvenAsTheLeader) {
  take_over(story.leader());
  for (const ValidatorId id : sound) {
    const order::RejoinClaim claim{{id, 7}, nonces.at(id)};
    tell(id, before.term,
         order::Append{
             .serial = UINT64_MAX,
             .previous = {before.last, before.term},
             .entries = {{before.term, order::Rejoin{claim.start, claim.replaces, sign(claim)}}},
             .commit = {before.last + 1, before.term},
             .newest_start = claim.start.nonce});
  }
  expect_the_rest_to_go_on();
}

}  // namespace
}  // namespace pledger::validator::testing
