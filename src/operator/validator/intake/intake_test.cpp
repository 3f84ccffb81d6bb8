#include <gtest/gtest.h>

#include <set>

#include "protocol/envelope.h"
#include "protocol/pace.h"
#include "protocol/routes.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using protocol::Answer;

TEST(Intake, EveryValidatorTakesTransactions) {
  Story story(5);
  const ledger::Position start = story.status(0).position;
  for (ValidatorId id = 0; id < 5; ++id) {
    const protocol::Reply reply = story.call(id, story.transaction());
    ASSERT_TRUE(is_committed(reply));
    EXPECT_EQ(reply.receipt.position, start + id);
  }
  EXPECT_TRUE(story.settle());
}

TEST(Intake, OneValidatorIsACluster) {
  Story story(1, 1);
  EXPECT_TRUE(story.fill_seals(0, 5));
}

TEST(Intake, AResentTransactionGetsItsFirstReceiptAnywhereAndAfterItsRootHasGone) {
  Story story(3);
  const ledger::Transaction transaction = story.transaction();
  const protocol::Reply first = story.call(0, transaction);
  ASSERT_TRUE(is_committed(first));
  EXPECT_EQ(story.call(0, transaction).receipt, first.receipt);
  ASSERT_TRUE(story.fill_seals(1, ledger::kWindowSeals + 1));

  const protocol::Reply late = story.call(2, transaction);
  EXPECT_EQ(late.answer, Answer::judged);
  EXPECT_EQ(late.receipt, first.receipt);
  EXPECT_EQ(story.call(2, story.transaction()).receipt.verdict, ledger::Verdict::stale_root);
}

TEST(Intake, CopiesOfAPendingRecordShareItsOutcome) {
  Story story(3);
  const ledger::Transaction transaction = story.transaction();
  std::vector<protocol::Reply> replies;
  for (int copy = 0; copy < 3; ++copy) {
    story.cluster.call(0, transaction, [&](protocol::Reply reply) { replies.push_back(reply); });
  }
  story.loop.run_for(1s);

  ASSERT_EQ(replies.size(), 3);
  for (const protocol::Reply& reply : replies) EXPECT_TRUE(is_committed(reply));
  EXPECT_EQ(story.metric(0, "proofs_verified_total"), 1);
}

TEST(Intake, AForgedCopyDoesNotSpoilTheRealOne) {
  Story story(3);
  const ledger::Transaction real = story.transaction();
  ledger::Transaction forged = real;
  forged.proof.bytes[0] ^= 1;
  std::optional<Answer> forgers_answer;
  story.cluster.call(0, forged, [&](protocol::Reply reply) { forgers_answer = reply.answer; });

  EXPECT_TRUE(is_committed(story.call(0, real)));
  EXPECT_EQ(forgers_answer, Answer::invalid);
}

TEST(Intake, MalformedInputGetsAClearErrorAndChangesNothing) {
  Story story(3);
  const ledger::Position before = story.status(0).position;
  const auto post = [&](const std::string& path, Bytes body) {
    return story.request(0, {.method = "POST", .target = path, .body = std::move(body)}).status;
  };
  const auto& others_key = story.cluster.genesis().charter.validators[1].envelope;
  const auto misdirected =
      protocol::encrypt_call(story.cluster.ledger(), others_key, story.transaction());
  EXPECT_EQ(post(protocol::call_path(0), {}), 400);
  EXPECT_EQ(post(protocol::call_path(0), Bytes(2000, 1)), 400);
  EXPECT_EQ(post(protocol::call_path(0), misdirected.envelope), 400);
  EXPECT_EQ(post(protocol::call_path(1), misdirected.envelope), 404);
  EXPECT_EQ(post(protocol::call_path(0), Bytes(protocol::kMaxEnvelopeBytes + 1)), 413);
  EXPECT_EQ(story.get(0, "/v1/seals/x/1/scan").status, 404);

  ledger::Transaction repeats = story.transaction();
  repeats.statement.nullifiers[1] = repeats.statement.nullifiers[0];
  EXPECT_EQ(story.call(0, repeats).answer, Answer::invalid);
  story.cluster.node(0).receive(1, Bytes{1, 200, 3});

  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(0).position, before);
  EXPECT_EQ(story.metric(0, "bad_messages_total"), 1);
}

TEST(Intake, WaitsForASealThatItHasNotReached) {
  Story story(3);
  const ValidatorId leader = story.leader();
  const ValidatorId lagging = story.follower();
  story.loop.run_for(1s);
  story.cluster.set_network(
      [&](ValidatorId, ValidatorId to, ByteView) { return to == lagging ? 150ms : 1ms; });
  ASSERT_TRUE(is_committed(story.call(leader, story.transaction())));
  story.loop.run_for(20ms);
  const ledger::Anchor newest = story.newest_anchor(leader);
  ASSERT_GT(newest.seal, story.status(lagging).seal);

  EXPECT_TRUE(is_committed(story.call(lagging, story.transaction(newest))));
  EXPECT_EQ(story.call(leader, story.transaction({{1000}})).answer, Answer::unavailable);
}

TEST(Intake, AMinoritySaysUnknownOfWhatItTookAndUnavailableOfTheRest) {
  Story story(5);
  const ValidatorId old_leader = story.leader();
  const ValidatorId other = story.follower(2);
  const ledger::Position before = story.status(other).position;
  story.cluster.cut_off({old_leader, story.follower()});
  const Instant cut_at = story.loop.now();

  EXPECT_EQ(story.call(old_leader, story.transaction()).answer, Answer::unknown);
  EXPECT_EQ(story.call(old_leader, story.transaction()).answer, Answer::unavailable);
  EXPECT_EQ(story.call(old_leader, protocol::Confirm{}).answer, Answer::unavailable);
  EXPECT_EQ(story.get(old_leader, "/readyz").status, 503);
  EXPECT_LT(story.loop.now() - cut_at, 2s);
  EXPECT_TRUE(is_committed(story.call(other, story.transaction())));

  story.cluster.heal();
  story.loop.run_for(2s);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(other).position, before + 2);
}

TEST(Intake, AFloodGetsBusyAndWhatGotBusyNeverCommits) {
  Story story(3);
  const ledger::Position before = story.status(0).position;
  std::multiset<Answer> answers;
  for (int sent = 0; sent < 900; ++sent) {
    story.cluster.call(0, story.transaction(),
                       [&](protocol::Reply reply) { answers.insert(reply.answer); });
  }
  ASSERT_TRUE(story.settle());

  EXPECT_GT(answers.count(Answer::busy), 0);
  EXPECT_EQ(answers.count(Answer::busy) + answers.count(Answer::judged), 900);
  EXPECT_EQ(story.status(0).position - before, answers.count(Answer::judged));
}

TEST(Intake, AValidatorWhoseVerifiersAreBehindSaysBusyUntilTheyCatchUp) {
  Story story(3);
  story.cluster.set_proof_time(0, [] { return 200ms; });
  for (int sent = 0; sent < 20; ++sent) {
    story.cluster.call(0, story.transaction(), [](protocol::Reply) {});
  }
  story.loop.run_for(100ms);
  const ledger::Transaction transaction = story.transaction();
  EXPECT_EQ(story.call(0, transaction).answer, Answer::busy);
  EXPECT_TRUE(is_committed(story.call(1, transaction)));
  story.loop.run_for(100ms);
  EXPECT_TRUE(is_committed(story.call(0, story.transaction())));
}

TEST(Intake, AValidatorPublishesAPaceOnlyWhileItsVerifiersAreBusy) {
  Story story(3);
  const auto pace_after = [&](Duration span, bool sends_transactions) {
    Duration pace{};
    for (int count = 0; count < span / 25ms; ++count) {
      if (sends_transactions) story.cluster.call(0, story.transaction(), [](protocol::Reply) {});
      auto [envelope, key] = protocol::encrypt_call(
          story.cluster.ledger(), crypto::exchange_key(story.cluster.secrets(0).envelope), {});
      story.cluster.request(
          0, {.method = "POST", .target = protocol::call_path(0), .body = envelope},
          [&pace, key](const net::HttpResponse& response) {
            // The body stays as release 0.2 reads it.
            EXPECT_TRUE(protocol::open_reply(key, response.body));
            pace = protocol::open_pace(
                key, net::find_header(response.headers, protocol::kPaceHeader).value_or(""));
          });
      story.loop.run_for(25ms);
    }
    story.loop.run_for(300ms);
    return pace;
  };
  EXPECT_EQ(pace_after(1s, true), 0s);
  story.cluster.set_proof_time(0, [] { return 100ms; });
  EXPECT_GT(pace_after(2s, true), 300ms);
  EXPECT_EQ(pace_after(3s, false), 0s);
}

TEST(Intake, BelowTheDiskReserveItSaysBusyAndStaysUp) {
  Policy policy = tiny_policy();
  policy.disk_reserve_bytes = 1 << 20;
  Story story(3, 2, policy);
  story.cluster.disk(0).set_capacity(1 << 20);
  story.loop.run_for(1s);

  EXPECT_EQ(story.call(0, story.transaction()).answer, Answer::busy);
  EXPECT_EQ(story.call(0, protocol::Confirm{}).answer, Answer::confirmed);
  EXPECT_EQ(story.call(0, protocol::kConfirmWithRoom).answer, Answer::busy);
  story.cluster.disk(0).set_capacity(1 << 30);
  story.loop.run_for(1s);
  EXPECT_EQ(story.call(0, protocol::kConfirmWithRoom).answer, Answer::confirmed);
  EXPECT_TRUE(is_committed(story.call(0, story.transaction())));
}

TEST(Confirm, CoversEverythingCommittedBeforeItEvenOnALaggingValidator) {
  Story story(3);
  const ValidatorId lagging = story.follower();
  story.cluster.set_network(
      [&](ValidatorId, ValidatorId to, ByteView) { return to == lagging ? 150ms : 1ms; });
  const protocol::Reply write = story.call(story.leader(), story.transaction());
  ASSERT_LE(story.status(lagging).position, write.receipt.position);

  const protocol::Reply read = story.call(lagging, protocol::Confirm{});
  EXPECT_EQ(read.answer, Answer::confirmed);
  EXPECT_EQ(read.receipt.position, write.receipt.position + 1);
}

}  // namespace
}  // namespace pledger::validator::testing
