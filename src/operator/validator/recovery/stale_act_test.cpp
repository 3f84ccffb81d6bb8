#include "validator/recovery/stale_act.h"

#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "validator/testing/recovering.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

TEST(AnActFromTooFewLogs, IsRefusedOnceALogWithAnotherRequestHasReturned) {
  Story story(5);
  Cluster& cluster = story.cluster;
  story.loop.run_for(3s);
  for (const ValidatorId id : {0, 1}) cluster.kill(id);
  ASSERT_TRUE(story.settle());
  const ledger::Transaction transaction = story.transaction(story.newest_anchor(2));
  const protocol::Reply confirmed = story.call(2, transaction);
  ASSERT_TRUE(is_committed(confirmed));
  for (const ValidatorId id : {2, 3, 4}) cluster.kill(id);  // None has saved a certificate of it.

  cluster.start(1);
  const RecoveryAct first = enacted(cluster, draft_at(cluster, 0, {}).value());
  const Result<> installed = install_at(cluster, 0, first, {1, 2});
  ASSERT_FALSE(installed);
  EXPECT_THAT(installed.error().message, ::testing::HasSubstr("validator-2 has logged a request"));

  cluster.start(0);
  const RecoveryAct second = enacted(cluster, draft_at(cluster, 2, {.epoch = 2}).value());
  for (const ValidatorId id : {0, 1}) cluster.kill(id);
  for (const ValidatorId id : {0, 1, 2}) {
    ASSERT_TRUE(install_at(cluster, id, second, {0, 1, 2}));
    cluster.start(id);
  }
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.call(0, transaction).receipt, confirmed.receipt);
}

// No key that the act knows has signed the witness's newest certificate.
TEST(AnActFromBeforeAChangeOfAllValidators, IsRefusedOnTheOldVotersLastCertificate) {
  Story story(3);
  Cluster& cluster = story.cluster;
  story.loop.run_for(3s);
  cluster.kill(0);
  const RecoveryAct act = enacted(cluster, draft_at(cluster, 0, {}).value());
  ASSERT_TRUE(story.settle());
  ledger::ValidatorChange change{.remove = {"validator-0", "validator-1", "validator-2"}};
  for (const ValidatorId id : {3, 4, 5}) {
    const auto [info, secrets] = make_validator(id);
    cluster.add_joiner(secrets);
    change.add.push_back({info, info.name + ":1", info.name + ":2"});
  }
  ledger::Act order{{.sequence = 1, .steps = {script_of(change, {})}}};
  for (const uint32_t bank : {0, 1}) {
    order.endorsements.push_back(
        endorse(cluster.ledger(), order.motion, ledger::sample::governor(bank)));
  }
  ASSERT_TRUE(is_committed(story.call(1, order)));
  story.loop.run_for(1s);
  for (const ValidatorId id : {3, 4, 5}) cluster.start(id);
  story.loop.run_for(10s);
  ASSERT_TRUE(story.fill_seals(3, 20));

  const ledger::SharedSet known =
      check_enacted(cluster.genesis().charter, act, proof::MockVerifier(proof::CpuCost{})).value();
  const Testimony shown{testimony_of(cluster.disk(3), cluster.ledger(), 0).value().certificates};
  EXPECT_FALSE(check_not_stale(*known, act, {{1, shown}}));
}

TEST(AWitnessThatAnswersWithNoTestimony, HoldsUpAnActOnlyUntilItTakesEffect) {
  Story story(3);
  Cluster& cluster = story.cluster;
  story.loop.run_for(3s);
  for (const ValidatorId id : {0, 2}) cluster.kill(id);
  const RecoveryAct act = enacted(cluster, draft_at(cluster, 0, {}).value());
  cluster.kill(1);
  for (const ValidatorId id : {0, 1}) {
    ASSERT_TRUE(install_at(cluster, id, act));
    cluster.start(id);
  }
  ASSERT_TRUE(story.settle());
  const ledger::SharedSet known = story.status(0).validators;

  std::map<ValidatorId, net::HttpResponse> responses{{2, {.status = 403}}};
  const auto refused = testimonies_in(*known, act, responses);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, ::testing::HasSubstr("validator-2 runs but"));
  responses[1] = story.request(1, {.method = "POST", .target = kTestimonyPath});
  EXPECT_TRUE(testimonies_in(*known, act, responses));
}

TEST(AValidatorThatAnActAdds, GetsTheLogsOfThoseThatHaveNotHeardOfTheAct) {
  Story story(3);
  Cluster& cluster = story.cluster;
  story.loop.run_for(3s);
  for (const ValidatorId id : {0, 2}) cluster.kill(id);
  const auto [info, secrets] = make_validator(3);
  const RecoveryAct act =
      enacted(cluster, draft_at(cluster, 0, {.added = {{info, "new:1", "new:2"}}}).value());
  const ledger::SharedSet known =
      check_enacted(cluster.genesis().charter, act, proof::MockVerifier(proof::CpuCost{})).value();
  story.loop.run_for(3s);
  const auto summon = [&](const crypto::Signer& asker, bool shows_updates) {
    return story.request(1, testimony_request(*known, asker, 1, UINT64_MAX, shows_updates));
  };
  const crypto::Signer added(secrets.signer);
  EXPECT_FALSE(testimonies_in(*known, act, {{1, summon(added, false)}}));
  const auto heard = testimonies_in(*known, act, {{1, summon(added, true)}});
  ASSERT_TRUE(heard);
  EXPECT_FALSE(heard->at(1).blank);
  EXPECT_EQ(story.status(1).validators->epoch(), 0U);
  const crypto::Signer stranger(make_validator(4).second.signer);
  EXPECT_EQ(summon(stranger, true).status, kStrangerStatus);
}

TEST(AValidatorThatAnActRemoves, GetsOnlyOldLogsAndOnlyUntilTheActTakesEffect) {
  Story story(3);
  Cluster& cluster = story.cluster;
  story.loop.run_for(3s);
  for (const ValidatorId id : {0, 2}) cluster.kill(id);
  const RecoveryAct act = enacted(cluster, draft_at(cluster, 0, {}).value());
  const auto summon = [&](ValidatorId witness) {
    const crypto::Signer removed(cluster.secrets(2).signer);
    return story.request(witness,
                         testimony_request(*story.status(0).validators, removed, witness, 0));
  };
  ASSERT_TRUE(install_at(cluster, 0, act));
  cluster.start(0);
  story.loop.run_for(3s);
  for (const ValidatorId id : {0, 1}) ASSERT_EQ(summon(id).status, 200);
  EXPECT_TRUE(decode_testimony(summon(0).body).value().blank);
  EXPECT_FALSE(decode_testimony(summon(1).body).value().blank);

  cluster.kill(1);
  ASSERT_TRUE(install_at(cluster, 1, act));
  cluster.start(1);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(summon(0).status, 403);
}

}  // namespace
}  // namespace pledger::validator::testing
