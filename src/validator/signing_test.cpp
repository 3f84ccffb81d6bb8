#include <gtest/gtest.h>

#include "base/codec.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using protocol::Answer;

ledger::Transaction forged(Story& story) {
  ledger::Transaction transaction = story.transaction();
  transaction.proof.bytes[7] ^= 1;
  return transaction;
}

double total(Story& story, const std::string& metric) {
  double sum = 0;
  for (ValidatorId id = 0; id < story.cluster.size(); ++id) sum += story.metric(id, metric);
  return sum;
}

TEST(Signing, EachProofIsVerifiedAsOftenAsTheCharterSays) {
  for (const uint32_t verifiers : {1U, 2U, 3U, ledger::kEveryValidatorVerifies}) {
    Story story(5, verifiers);
    ASSERT_TRUE(story.fill_seals(0, 4));
    EXPECT_EQ(total(story, "proofs_verified_total"), 4 * (verifiers == 0 ? 5 : verifiers));
  }
}

TEST(Signing, ABadProofIsNamedAndTheRestOfItsBatchGoesOn) {
  for (const uint32_t verifiers : {2U, ledger::kEveryValidatorVerifies}) {
    Story story(3, verifiers);
    std::array<protocol::Reply, 3> replies;
    const std::array transactions{story.transaction(), forged(story), story.transaction()};
    for (size_t at = 0; at < replies.size(); ++at) {
      story.cluster.call(0, transactions[at], [&, at](protocol::Reply got) { replies[at] = got; });
    }
    ASSERT_TRUE(story.settle());

    EXPECT_EQ(story.metric(0, "batches_total"), 1);
    EXPECT_TRUE(is_committed(replies[0]));
    EXPECT_EQ(replies[1].answer, Answer::invalid);
    EXPECT_TRUE(is_committed(replies[2]));
    EXPECT_EQ(replies[2].receipt.position, replies[0].receipt.position + 1);
  }
}

TEST(Signing, OneOperatorAloneCannotAdmitABadProof) {
  const FixedVerdict careless(true);
  Story story(3);
  story.restart_with(0, careless);
  const ledger::Position before = story.status(1).position;

  EXPECT_EQ(story.call(0, forged(story)).answer, Answer::unknown);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(1).position, before);
}

TEST(Signing, WhenEveryoneVerifiesABadProofInASignedBodyWedgesNothing) {
  Story story(3, ledger::kEveryValidatorVerifies);
  const ledger::Position before = story.status(1).position;
  const BodyRules rules(story.cluster.genesis().charter);
  Body body{encode(Batch{1, {forged(story), story.transaction()}})};
  const BatchHash hash = rules.hash_of(body.batch);
  const ValidatorId liar = story.follower();
  body.attestations = {
      rules.attest(hash, {}, liar, crypto::Signer(story.cluster.secrets(liar).signer))};
  const BodyCopy copy{id_of(hash, body.attestations), std::make_shared<Body>(body)};
  story.cluster.node(story.leader()).receive(liar, *encode_message(copy));

  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(1).position, before + 1);
  EXPECT_TRUE(story.fill_seals(liar, 1));
}

TEST(Signing, ABodyNeedsTheSignaturesOfDifferentOperatorsOverItsOwnBytes) {
  Operators operators = make_operators(5);
  operators.charter.validators[1].operator_name = operators.charter.validators[0].operator_name;
  const BodyRules rules(operators.charter);
  const Bytes batch = encode(Batch{1});
  const BatchHash hash = rules.hash_of(batch);
  const auto by = [&](ValidatorId id) {
    return rules.attest(hash, {0}, id, crypto::Signer(operators.secrets[id].signer));
  };
  const auto holds = [&](const Bytes& bytes, const std::vector<Attestation>& attestations) {
    return rules.check(id_of(rules.hash_of(bytes), attestations), {bytes, attestations})
        .has_value();
  };
  Attestation acquitting = by(2);
  acquitting.bad.clear();
  Attestation stranger = by(2);
  stranger.signer = 5;

  EXPECT_TRUE(holds(batch, {by(0), by(2)}));
  EXPECT_FALSE(holds(batch, {by(0)}));
  EXPECT_FALSE(holds(batch, {by(0), by(0)}));
  EXPECT_FALSE(holds(batch, {by(0), by(1)}));
  EXPECT_FALSE(holds(batch, {by(0), acquitting}));
  EXPECT_FALSE(holds(batch, {by(0), stranger}));
  EXPECT_FALSE(holds(encode(Batch{2}), {by(0), by(2)}));
  EXPECT_FALSE(rules.check({}, {batch, {by(0), by(2)}}));
}

TEST(Signing, ASilentCosignerCostsOneShortWaitAndIsThenAvoided) {
  Story story(7);
  const ValidatorId origin = story.leader();
  const std::array silent{story.follower(), story.follower(1)};
  for (const ValidatorId id : silent) story.cluster.pause(id);

  for (int sent = 0; sent < 60; ++sent) {
    const Instant start = story.loop.now();
    ASSERT_TRUE(is_committed(story.call(origin, story.transaction())));
    EXPECT_LT(story.loop.now() - start, 60ms);
  }
  EXPECT_GE(story.metric(origin, "hedges_total"), 1);
  EXPECT_LE(story.metric(origin, "hedges_total"), silent.size());
}

TEST(Signing, NearPeersSignAndShareTheWork) {
  Story story(9);
  story.cluster.set_network(
      [](ValidatorId from, ValidatorId to, ByteView) { return from / 3 == to / 3 ? 1ms : 40ms; });
  for (int sent = 0; sent < 80; ++sent) {
    story.cluster.call(0, story.transaction(), [](protocol::Reply) {});
    story.loop.run_for(100ms);
  }
  EXPECT_GE(story.metric(1, "proofs_verified_total"), 15);
  EXPECT_GE(story.metric(2, "proofs_verified_total"), 15);
  EXPECT_LE(story.metric(0, "hedges_total"), 12);
}

}  // namespace
}  // namespace pledger::validator::testing
