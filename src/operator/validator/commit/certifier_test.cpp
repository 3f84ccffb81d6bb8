#include <gtest/gtest.h>

#include "protocol/routes.h"
#include "store/checked_file.h"
#include "store/names.h"
#include "validator/commit/own_chain.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

bool serves_its_head_certified(Story& story, ValidatorId id) {
  const Status status = story.status(id);
  const net::HttpResponse reply =
      story.get(id, protocol::feed_path({.first = status.seal, .with_certificate = true}));
  if (reply.status != 200) return false;
  const auto certificate =
      ledger::decode_certificate(protocol::split_feed_files(reply.body).value().back());
  return certificate && check_certificate(*status.validators, *certificate) &&
         certificate->seal.hash == status.seal_hash;
}

void lose_signatures(Story& story) {
  story.cluster.set_network([](ValidatorId, ValidatorId, ByteView bytes) {
    return is_a<SealSigned>(bytes) ? std::nullopt : std::optional(1ms);
  });
}

TEST(Certifier, NobodySignsASealBeforeItIsSynced) {
  Story story(3);
  const std::array slow{story.follower(), story.follower(1)};
  for (const ValidatorId id : slow) story.cluster.set_hanging(id, Cluster::Thread::archive, true);
  ASSERT_TRUE(story.fill_seals(story.leader(), 1));
  EXPECT_FALSE(serves_its_head_certified(story, story.leader()));
  story.cluster.set_hanging(slow[0], Cluster::Thread::archive, false);
  EXPECT_TRUE(serves_its_head_certified(story, slow[1]));
  story.cluster.set_hanging(slow[1], Cluster::Thread::archive, false);
}

TEST(Certifier, FollowersThatReachOnlyTheirLeaderSign) {
  Story story(5);
  const ValidatorId leader = story.leader();
  story.cluster.unlink(story.follower(), story.follower(1));
  for (const ValidatorId id : {story.follower(2), story.follower(3)}) story.cluster.kill(id);
  story.loop.run_for(5s);
  ASSERT_TRUE(is_committed(story.call(leader, story.transaction())));
  story.loop.run_for(3s);
  EXPECT_TRUE(serves_its_head_certified(story, leader));
}

TEST(Certifier, ASealWaitsForNoBroadcastOnceItHasCommitted) {
  Policy slow = tiny_policy();
  slow.order.pace_per_voter = 10ms;
  Story story(5, 2, slow);
  const ValidatorId leader = story.leader();
  for (ledger::SealNumber seal = story.status(leader).seal + 1; seal < 6; ++seal) {
    ASSERT_TRUE(is_committed(story.call(leader, story.transaction())));
    ASSERT_TRUE(story.loop.run_until([&] { return story.status(leader).seal == seal; }, 1s));
    story.loop.run_for(5ms);
    EXPECT_EQ(story.status(story.follower()).certified, seal);
  }
}

TEST(Certifier, WithNoCertificatesTheLogIsKeptAndStopsGrowing) {
  Story story(3);
  const ValidatorId leader = story.leader();
  const auto checkpoint = [&] {
    return store::read_whole(story.cluster.disk(leader), store::kCheckpointName).value();
  };
  const Bytes first_checkpoint = checkpoint();
  lose_signatures(story);
  for (int seal = 0; seal < 10; ++seal) {
    ASSERT_TRUE(is_committed(story.call(leader, story.transaction())));
    story.loop.run_for(300ms);
  }
  story.loop.run_for(3s);
  for (const ValidatorId id : story.cluster.all()) EXPECT_EQ(story.status(id).order.base, 0);
  EXPECT_EQ(story.call(leader, story.transaction()).answer, protocol::Answer::unavailable);
  EXPECT_TRUE(checkpoint() == first_checkpoint);
  story.cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_FALSE(checkpoint() == first_checkpoint);
  for (const ValidatorId id : story.cluster.all()) EXPECT_GT(story.status(id).order.base, 0);
}

TEST(Certifier, ABareMajorityMakesAgainWhatOnlyTheDeadHadSeen) {
  Story story(5);
  const ValidatorId leader = story.leader();
  const ValidatorId doomed = story.follower();
  const ValidatorId survivor = story.follower(1);
  story.cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    const auto is_in = [&](ValidatorId id) {
      return id == leader || id == doomed || id == survivor;
    };
    const bool tells = is_a<ledger::Certificate>(bytes) || is_a<SealSigned>(bytes);
    const bool arrives = is_in(from) && is_in(to) && (to != survivor || !tells);
    return arrives ? std::optional(1ms) : std::nullopt;
  });
  ASSERT_TRUE(story.fill_seals(leader, 8));
  const Status last = story.status(leader);
  ASSERT_GT(last.order.base, 0);
  for (const ValidatorId id : {leader, doomed}) story.cluster.kill(id);
  story.cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(survivor).seal_hash, last.seal_hash);
  EXPECT_TRUE(serves_its_head_certified(story, survivor));
}

// No leader can be elected until the blank one has seals, and it takes none without a certificate.
TEST(Certifier, AnIdleHistoryWithNoCertificatesIsCoveredByTheFirst) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, kMaxHeadersInChain + 10) && story.settle());
  const ledger::SealHash head = story.status(0).seal_hash;
  for (const ValidatorId id : story.cluster.all()) {
    story.cluster.kill(id);
    ASSERT_TRUE(store::remove_all(story.cluster.disk(id), store::kCertificateName));
    ASSERT_FALSE(story.saved_certificate(id));
  }
  story.cluster.disk(2) = {};
  for (const ValidatorId id : story.cluster.all()) story.cluster.start(id);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(2).seal_hash, head);
  for (const ValidatorId id : story.cluster.all())
    EXPECT_TRUE(serves_its_head_certified(story, id));
}

TEST(Certifier, OneThatStartsAloneServesWhatWasCertified) {
  Story story(3);
  ASSERT_TRUE(story.fill_seals(0, 2));
  story.loop.run_for(3s);
  for (const ValidatorId id : story.cluster.all()) story.cluster.kill(id);
  story.cluster.disk(0).cut_power(1);
  story.cluster.start(0);
  story.loop.run_for(200ms);
  EXPECT_EQ(story.status(0).seal, 3);
  EXPECT_TRUE(serves_its_head_certified(story, 0));
  EXPECT_EQ(story.get(0, protocol::feed_path({4})).status, 503);
}

TEST(Certifier, AmongManyOnlyThoseWithReadersGetEachCertificate) {
  constexpr size_t kSeals = 8;
  Story story(18);
  const ValidatorId read = story.follower();
  const ValidatorId unread = story.follower(1);
  std::map<ValidatorId, size_t> sent;
  story.cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) {
    sent[to] += is_a<ledger::Certificate>(bytes);
    return std::optional(1ms);
  });
  story.get(read, protocol::feed_path({2}));
  sent.clear();
  while (story.status(read).seal <= kSeals) {
    ASSERT_TRUE(is_committed(story.call(read, story.transaction())));
    story.loop.run_for(100ms);
  }
  story.loop.run_for(1s);
  EXPECT_GE(sent[read], kSeals);
  EXPECT_LE(sent[unread], kSeals / 2 + 1);
  EXPECT_EQ(story.status(unread).certified, story.status(read).seal);
}

TEST(OwnChain, VotersSignUpToTheirSuccessorsWhoWaitForThatCertificate) {
  const ledger::Electorate founders;
  const ledger::Electorate successors{.since = 2};
  OwnChain own({founders, 5});
  own.add({successors, 6});
  own.add({successors, 7});
  EXPECT_EQ(own.vote_for(6).value().electorate, founders);
  EXPECT_FALSE(own.vote_for(7));
  EXPECT_FALSE(own.fits({founders, 7}));

  own.note_certified(6);
  EXPECT_FALSE(own.vote_for(5));
  for (const ledger::SealNumber number : {6, 7}) {
    EXPECT_EQ(own.vote_for(number).value().electorate, successors);
  }
}

}  // namespace
}  // namespace pledger::validator::testing
