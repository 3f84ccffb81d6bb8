#include <gtest/gtest.h>

#include "crypto/random.h"
#include "ledger/sample.h"
#include "protocol/envelope.h"
#include "protocol/routes.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using ledger::Verdict;
using protocol::Answer;

class PrecheckTest : public ::testing::Test {
 protected:
  ledger::Act act(uint64_t sequence, uint32_t signers) const {
    ledger::Act act{{.sequence = sequence, .title = "an act"}};
    for (uint32_t index = 0; index < signers; ++index) {
      act.endorsements.push_back(
          ledger::endorse(story.cluster.ledger(), act.motion, ledger::sample::governor(index)));
    }
    return act;
  }

  static ledger::Act with_junk(ledger::Act act) {
    while (act.endorsements.size() < 5000) {
      act.endorsements.push_back(
          {crypto::random<crypto::SignerKey>(), crypto::random<crypto::Signature>()});
    }
    return act;
  }

  // Nothing is verified, stored or replayed unless it is in a batch.
  double batches() {
    double sum = 0;
    for (ValidatorId id = 0; id < 3; ++id) sum += story.metric(id, "batches_total");
    return sum;
  }

  bool is_marked_as_fault(Bytes envelope) {
    const net::HttpResponse response = story.request(
        0, {.method = "POST", .target = protocol::call_path(0), .body = std::move(envelope)});
    return net::find_header(response.headers, protocol::kFaultHeader).has_value();
  }
  bool is_marked_as_fault(const protocol::Call& call) {
    const auto& key = story.cluster.genesis().charter.validators[0].envelope;
    return is_marked_as_fault(protocol::encrypt_call(story.cluster.ledger(), key, call).envelope);
  }

  Story story{3};
};

TEST_F(PrecheckTest, AnActOutOfTurnOrWithoutItsSignersIsAnsweredAndNeverOrdered) {
  EXPECT_EQ(story.call(0, with_junk(act(0, 2))).receipt.verdict, Verdict::out_of_turn);
  EXPECT_EQ(story.call(1, with_junk(act(1, 1))).receipt.verdict, Verdict::under_signed);
  ledger::Act forged = act(1, 2);
  forged.endorsements[1].signature = forged.endorsements[0].signature;
  EXPECT_EQ(story.call(2, forged).answer, Answer::invalid);
  ledger::Act twice = act(1, 1);
  twice.endorsements.push_back(twice.endorsements[0]);
  EXPECT_EQ(story.call(2, twice).receipt.verdict, Verdict::under_signed);
  EXPECT_EQ(batches(), 0);
}

TEST_F(PrecheckTest, ATransactionWhoseRootHasExpiredIsAnsweredAndNeverOrdered) {
  const ledger::Transaction committed = story.transaction();
  const ledger::Transaction just_in_time = story.transaction();
  const ledger::Transaction late = story.transaction();
  const ledger::Receipt receipt = story.call(0, committed).receipt;
  ASSERT_TRUE(story.settle());
  while (story.status(0).seal < ledger::kWindowSeals) {
    ASSERT_TRUE(is_committed(story.call(0, story.transaction(story.newest_anchor(0)))));
    ASSERT_TRUE(story.settle());
  }
  ASSERT_EQ(story.status(0).seal, ledger::kWindowSeals);
  EXPECT_TRUE(is_committed(story.call(1, just_in_time)));
  ASSERT_TRUE(story.settle());

  const double before = batches();
  for (ValidatorId id = 0; id < 3; ++id) {
    EXPECT_EQ(story.call(id, late).receipt,
              ledger::Receipt(Verdict::stale_root, story.status(0).position));
    EXPECT_EQ(story.call(id, committed).receipt, receipt);
    EXPECT_TRUE(is_committed(story.call(id, just_in_time)));
  }
  ledger::Transaction forged = late;
  forged.proof.bytes[7] ^= 1;
  EXPECT_EQ(story.call(0, forged).answer, Answer::invalid);
  EXPECT_EQ(batches(), before);

  // No seal has this commit yet.
  const ledger::Receipt newest = story.call(0, story.transaction(story.newest_anchor(0))).receipt;
  EXPECT_EQ(story.call(1, late).receipt.position, newest.position + 1);
}

TEST_F(PrecheckTest, AFloodOfExpiredTransactionsHoldsUpNoOther) {
  ASSERT_TRUE(story.fill_seals(0, ledger::kWindowSeals + 1));
  ASSERT_TRUE(story.settle());
  const ledger::Transaction fresh = story.transaction(story.newest_anchor(0));
  story.cluster.set_proof_time(0, [] { return 2ms; });
  std::map<Answer, size_t> answers;
  for (int sent = 0; sent < 1000; ++sent) {
    story.cluster.call(0, story.transaction(),
                       [&](const protocol::Reply& reply) { ++answers[reply.answer]; });
  }
  const Instant began = story.loop.now();
  EXPECT_TRUE(is_committed(story.call(0, fresh)));
  EXPECT_LT(story.loop.now() - began, 30ms);
  story.loop.run_for(1s);
  EXPECT_GT(answers[Answer::judged], 200);
  EXPECT_EQ(answers[Answer::judged] + answers[Answer::busy], 1000);
}

TEST_F(PrecheckTest, SignaturesThatDoNotCountAreNotPassedOn) {
  size_t largest = 0;
  story.cluster.set_network([&](ValidatorId, ValidatorId, ByteView message) {
    largest = std::max(largest, message.size());
    return 1ms;
  });
  EXPECT_TRUE(is_committed(story.call(0, with_junk(act(1, 2)))));
  EXPECT_LT(largest, 4000U);
}

TEST_F(PrecheckTest, ALaggingValidatorTakesTheNextActAtOnce) {
  const ValidatorId lagging = story.follower();
  story.cluster.set_network(
      [&](ValidatorId, ValidatorId to, ByteView) { return to == lagging ? 150ms : 1ms; });
  ASSERT_TRUE(is_committed(story.call(story.leader(), act(1, 2))));
  EXPECT_TRUE(is_committed(story.call(lagging, act(2, 2))));
}

TEST_F(PrecheckTest, ACommittedTransactionSentAgainCostsNoProofCheckAnywhere) {
  const ledger::Transaction transaction = story.transaction();
  const protocol::Reply first = story.call(0, transaction);
  ASSERT_TRUE(is_committed(first) && story.settle());
  story.loop.run_for(1s);
  for (ValidatorId id = 0; id < 3; ++id) {
    EXPECT_EQ(story.call(id, transaction).receipt, first.receipt);
  }
  EXPECT_EQ(batches(), 1);
}

TEST_F(PrecheckTest, ANewTransactionIsOrderedWhileItsOriginsReplayIsBusy) {
  const ValidatorId origin = story.follower();
  const ledger::Position before = story.status(story.leader()).position;
  story.cluster.set_hanging(origin, Cluster::Thread::replay, true);
  story.cluster.call(origin, story.transaction(), [](const protocol::Reply&) {});
  story.loop.run_for(100ms);
  EXPECT_EQ(story.status(story.leader()).position, before + 1);
  story.cluster.set_hanging(origin, Cluster::Thread::replay, false);
}

TEST_F(PrecheckTest, ARefusedTransactionCostsAValidatorOnlyOnce) {
  const ledger::Transaction stale = story.transaction(ledger::Anchor{1});
  for (int copy = 0; copy < 3; ++copy) {
    EXPECT_EQ(story.call(0, stale).receipt.verdict, Verdict::stale_root);
  }
  EXPECT_EQ(batches(), 1);
}

TEST_F(PrecheckTest, OnlyWhatNoHonestWalletSendsIsMarkedForTheRelay) {
  ledger::Transaction transaction = story.transaction();
  EXPECT_FALSE(is_marked_as_fault(transaction));
  EXPECT_FALSE(is_marked_as_fault(transaction));
  EXPECT_FALSE(is_marked_as_fault(story.transaction(ledger::Anchor{1})));
  EXPECT_FALSE(is_marked_as_fault(act(7, 2)));
  EXPECT_FALSE(is_marked_as_fault(protocol::Confirm{}));

  transaction = story.transaction();
  transaction.proof.bytes[0] ^= 1;
  EXPECT_TRUE(is_marked_as_fault(transaction));
  EXPECT_TRUE(is_marked_as_fault(Bytes(2000, 1)));
}

}  // namespace
}  // namespace pledger::validator::testing
