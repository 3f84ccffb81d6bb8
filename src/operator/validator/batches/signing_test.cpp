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
    const auto [first, last] =
        std::minmax(replies[0].receipt.position, replies[2].receipt.position);
    EXPECT_EQ(last, first + 1);
  }
}

ledger::AddToSum adding(int64_t amount) {
  const auto point = crypto::Point::generator_times(crypto::Scalar::of(amount));
  return {"sum", crypto::Ciphertext{point, point}.encode()};
}

// With a bad proof among them, the batch's sum has one addend too many.
TEST(Signing, ABatchAddsJustTheAmountsThatCommit) {
  for (const bool has_bad_proof : {false, true}) {
    Story story(3);
    std::array transactions{story.transaction({}, {adding(1)}), story.transaction({}, {adding(2)}),
                            story.transaction(ledger::Anchor{}, {adding(4)})};
    if (has_bad_proof) transactions[1].proof.bytes[7] ^= 1;
    for (const auto& one : transactions) story.cluster.call(0, one, [](protocol::Reply) {});
    ASSERT_TRUE(story.settle());
    ASSERT_EQ(story.metric(0, "batches_total"), 1);

    const ledger::Equals total{"sum", encode(adding(has_bad_proof ? 1 : 3).addend)};
    EXPECT_TRUE(is_committed(story.call(1, story.transaction({}, {total}))));
  }
}

TEST(Signing, ASumIsTakenOnlyOnTheWordOfTwoOperators) {
  for (const uint32_t verifiers : {2U, 1U, ledger::kEveryValidatorVerifies}) {
    Story story(3, verifiers);
    const BodyRules rules(story.cluster.genesis().charter);
    const Batch batch{1, {story.transaction({}, {adding(1)}), story.transaction({}, {adding(2)})}};
    const Bytes summed = encode(batch, ledger::sums_of(rules.ledger(), batch.records));
    EXPECT_EQ(rules.encode_batch(batch), verifiers == 2 ? summed : encode(batch));
    EXPECT_EQ(rules.admitted_of({summed}).has_value(), verifiers == 2);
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
  for (const bool has_pinged : {false, true}) {
    Story story(9);
    story.cluster.set_network(
        [](ValidatorId from, ValidatorId to, ByteView) { return from / 3 == to / 3 ? 1ms : 40ms; });
    if (has_pinged) story.loop.run_for(4s);
    for (int sent = 0; sent < 80; ++sent) {
      story.cluster.call(0, story.transaction(), [](protocol::Reply) {});
      story.loop.run_for(100ms);
    }
    EXPECT_GE(story.metric(1, "proofs_verified_total"), 15);
    EXPECT_GE(story.metric(2, "proofs_verified_total"), 15);
    EXPECT_LE(story.metric(0, "hedges_total"), has_pinged ? 0 : 12);
  }
}

TEST(Signing, TheOneOtherValidatorOfASmallRegionSignsUnlessItIsSilent) {
  Story story(20);
  // It leads, and the leader of so many is otherwise spared.
  const ValidatorId neighbour = story.leader();
  const ValidatorId origin = story.follower();
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView) {
    const auto is_here = [&](ValidatorId id) { return id == origin || id == neighbour; };
    return is_here(from) == is_here(to) ? 1ms : 15ms;
  });
  story.loop.run_for(8s);
  for (int sent = 0; sent < 10; ++sent)
    ASSERT_TRUE(is_committed(story.call(origin, story.transaction())));
  EXPECT_EQ(story.metric(neighbour, "proofs_verified_total"), 10);

  story.cluster.pause(neighbour);
  story.loop.run_for(3s);
  for (int sent = 0; sent < 5; ++sent)
    ASSERT_TRUE(is_committed(story.call(origin, story.transaction())));
  EXPECT_LE(story.metric(origin, "hedges_total"), 5);
}

// Batches of validator 0 then stay open for most of 100 ms.
Story story_with_slow_batches() {
  Policy policy = tiny_policy();
  policy.cores_for_overhead = policy.least_cores_for_overhead = 0.006;
  return Story(3, 2, policy);
}

void use_up_burst_of_batches(Story& story) {
  for (int sent = 0; sent < 8; ++sent) {
    story.cluster.call(0, story.transaction(), [](protocol::Reply) {});
    story.loop.run_for(1ms);
  }
  story.loop.run_for(10ms);
}

// A bad proof between good ones, 5 ms apart, all in one batch that is still open.
std::shared_ptr<std::array<Answer, 4>> send_in_parts(Story& story) {
  auto answers = std::make_shared<std::array<Answer, 4>>();
  answers->fill(Answer::unknown);
  for (size_t at = 0; at < answers->size(); ++at) {
    story.cluster.call(0, at == 2 ? forged(story) : story.transaction(),
                       [answers, at](protocol::Reply got) { answers->at(at) = got.answer; });
    story.loop.run_for(5ms);
  }
  return answers;
}

constexpr std::array kAnswersToParts{Answer::judged, Answer::judged, Answer::invalid,
                                     Answer::judged};

TEST(Signing, ProofsAreVerifiedWhileTheirBatchIsOpen) {
  Story story = story_with_slow_batches();
  use_up_burst_of_batches(story);
  const auto answers = send_in_parts(story);
  EXPECT_EQ(story.metric(0, "batches_total"), 8);
  EXPECT_EQ(total(story, "proofs_verified_total"), 2 * 12);

  ASSERT_TRUE(story.settle());
  EXPECT_EQ(*answers, kAnswersToParts);
  EXPECT_EQ(story.metric(0, "batches_total"), 9);
  EXPECT_EQ(total(story, "proofs_verified_total"), 2 * 12);
}

TEST(Signing, ACosignerNamesABadProofInALaterPart) {
  const FixedVerdict careless(true);
  Story story = story_with_slow_batches();
  story.restart_with(0, careless);
  use_up_burst_of_batches(story);
  const auto answers = send_in_parts(story);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(*answers,
            (std::array{Answer::judged, Answer::judged, Answer::unknown, Answer::judged}));
}

TEST(Signing, ALostPartCostsOneMoreRequest) {
  for (int lost = 0; lost < 5; ++lost) {
    Story story = story_with_slow_batches();
    use_up_burst_of_batches(story);
    int parts = 0;
    story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView bytes) {
      return is_a<CheckRequest>(bytes) && parts++ == lost ? std::nullopt : std::optional(1ms);
    });
    const auto answers = send_in_parts(story);
    ASSERT_TRUE(story.settle());
    EXPECT_EQ(*answers, kAnswersToParts);
    EXPECT_EQ(story.metric(0, "hedges_total"), 1);
    EXPECT_EQ(story.metric(0, "bad_messages_total"), 0);
  }
}

TEST(Signing, PartsCannotAddUpToMoreThanABatch) {
  Story story(3);
  const Records most(kMaxBatchRecords, story.transaction());
  story.cluster.node(1).receive(0, *encode_message(CheckRequest{7, 0, most}));
  story.cluster.node(1).receive(
      0, *encode_message(CheckRequest{7, kMaxBatchRecords, {story.transaction()}, true}));
  story.loop.run_for(10ms);
  EXPECT_EQ(story.metric(1, "bad_messages_total"), 1);
  EXPECT_EQ(story.metric(1, "proofs_verified_total"), kMaxBatchRecords);
}

TEST(Signing, APeerWithABacklogDeclinesAndNoProofIsWasted) {
  Story story(4);
  story.cluster.set_proof_time(1, [] { return 1s; });
  story.cluster.call(1, story.transaction(), [](protocol::Reply) {});
  story.loop.run_for(20ms);
  for (int sent = 0; sent < 30; ++sent) {
    ASSERT_TRUE(is_committed(story.call(0, story.transaction())));
  }
  // Once its backlog is gone it is asked again, and a slow check would then be hedged.
  story.cluster.set_proof_time(1, [] { return 0s; });
  ASSERT_TRUE(story.fill_seals(0, 4));
  EXPECT_GT(story.metric(1, "checks_declined_total"), 0);
  EXPECT_EQ(story.metric(0, "hedges_total"), 0);
  EXPECT_EQ(total(story, "proofs_verified_total"), 2 * 35);
}

TEST(Signing, WhenEveryPeerHasABacklogOneMustStillSign) {
  Story story(7);
  for (ValidatorId id = 1; id < 7; ++id) {
    story.cluster.set_proof_time(id, [] { return 300ms; });
    story.cluster.call(id, story.transaction(), [](protocol::Reply) {});
  }
  story.loop.run_for(100ms);
  EXPECT_TRUE(is_committed(story.call(0, story.transaction())));
  EXPECT_GE(total(story, "checks_declined_total"), 3);
}

TEST(Signing, APeerThatWasAvoidedIsUsedAgainOnceItAnswersAPing) {
  Story story(3);
  const ValidatorId origin = story.leader();
  const ValidatorId sleeper = story.follower();
  story.cluster.pause(sleeper);
  ASSERT_TRUE(story.fill_seals(origin, 10));
  story.cluster.resume(sleeper);
  story.loop.run_for(4s);
  const double before = story.metric(sleeper, "proofs_verified_total");
  ASSERT_TRUE(story.fill_seals(origin, 10));
  EXPECT_GT(story.metric(sleeper, "proofs_verified_total"), before);
}

}  // namespace
}  // namespace pledger::validator::testing
