// An archive calls itself whole or level only on evidence, and gives up no seal without any.
#include <gmock/gmock.h>

#include "archive/survey.h"
#include "archive/test_rig.h"
#include "audit/audit.h"
#include "bucket/test_s3.h"
#include "ledger/sample.h"
#include "net/identity.h"
#include "testing/eventually.h"
#include "validator/recovery/stale_act.h"

namespace pledger::archive::evidence_test {
namespace {

using namespace std::chrono_literals;
using bucket::TestS3;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using validator::RecoveryAct;
using validator::testing::draft_at;

// An archive of a ledger whose voters have changed, with seals from before and after.
class AnArchiveWithAPast : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.grow(0, 1));
    const auto [info, secrets] = validator::testing::make_validator(3);
    story.cluster.add_joiner(secrets);
    const ledger::ValidatorChange change{.add = {{info, "joiner:1", "joiner:2"}}};
    ledger::Act order{{.sequence = 1, .steps = {script_of(change, {})}}};
    for (const uint32_t bank : {0, 1}) {
      order.endorsements.push_back(
          endorse(story.cluster.ledger(), order.motion, ledger::sample::governor(bank)));
    }
    ASSERT_TRUE(validator::testing::is_committed(story.call(1, order)));
    story.loop.run_for(1s);
    story.cluster.start(3);
    story.loop.run_for(10s);
    ASSERT_TRUE(rig.grow(0, 3));
    end = rig.end();
  }

  Result<std::shared_ptr<Contents>> open(std::shared_ptr<bucket::Bucket> storage) const {
    return Contents::open("archive", std::move(storage),
                          ledger::ValidatorSet::of_founders(story.cluster.genesis().charter));
  }

  Result<Checked> check(std::shared_ptr<bucket::Bucket> storage) const {
    return open(std::move(storage)).and_then([this](const std::shared_ptr<Contents>& contents) {
      return check_all(*contents, story.cluster.genesis());
    });
  }

  Result<audit::Report> audit() {
    store::MemoryFileSystem scratch;
    return audit::audit(story.cluster.genesis(), rig.served(), rig.sound_verifier,
                        rig.allow_any_act, scratch);
  }

  RecoveryAct draft_with_every_disk_lost() {
    story.cluster.policy().history.archives = {rig.served()};
    kill_all(story);
    for (const ValidatorId id : story.cluster.all()) story.cluster.disk(id) = {};
    for (const ValidatorId id : {1, 2}) story.cluster.start(id);
    return draft_at(story.cluster, 0).value();
  }

  // It starts again after each failure, and says whether it came to the end in a few steps.
  bool fill(const std::shared_ptr<bucket::Bucket>& storage) {
    const auto feed = rig.feed_of(0);
    const auto contents = open(storage).or_else([&](const Error&) { return open(storage); });
    store::MemoryFileSystem disk;
    Follower follower(contents.value(), disk,
                      {story.cluster.genesis(), rig.sound_verifier, rig.allow_any_act});
    for (int steps = 0; steps < 5 && (*contents)->end().number() < end; ++steps) {
      if (follower.learn(feed->updates().value(), *feed)) std::ignore = follower.advance({feed});
    }
    return (*contents)->end().number() == end;
  }

  Story story{3};
  Rig rig{story};
  std::map<std::string, Bytes>& objects = rig.storage->objects;
  ledger::SealNumber end = 0;
};

TEST_F(AnArchiveWithAPast, FindsItsValidatorsInItsSealsIfTheirListIsDamagedOrGone) {
  const std::string newest = updates_name(rig.contents->validators()->version());
  const auto sound = objects;
  for (const bool is_gone : {false, true}) {
    SCOPED_TRACE(is_gone);
    objects = sound;
    objects.at(newest).end()[-9] ^= 1;
    if (is_gone) std::erase_if(objects, [](auto& one) { return one.first.starts_with("updates"); });
    rig.restart();
    EXPECT_EQ(rig.end(), end);
    EXPECT_THAT(check(rig.storage).value().others, ElementsAre(HasSubstr(newest)));
    EXPECT_EQ(audit().value().certified.number, end);
  }
  EXPECT_EQ(draft_with_every_disk_lost().terms().kept.number, end);
}

TEST_F(AnArchiveWithAPast, TellsTheCheckTheAuditAndTheDraftOfADamagedLastObject) {
  objects.at(rig.storage->names_of_seals().back()).back() ^= 1;
  rig.restart();
  ASSERT_LT(rig.end(), end);
  EXPECT_THAT(check(rig.storage).value().seals.lost, ElementsAre(SealRange{rig.end() + 1, end}));
  EXPECT_FALSE(audit());
  const RecoveryAct act = draft_with_every_disk_lost();
  EXPECT_EQ(act.terms().kept.number, rig.end());
  EXPECT_TRUE(act.findings.is_loss_certain());
}

TEST_F(AnArchiveWithAPast, IsNeverFalselyWholeAfterOneSpoiledReplyToACheck) {
  TestS3 s3;
  const auto storage = s3.open();
  auto damaged = objects;
  damaged.at(rig.storage->names_of_seals().back()).back() ^= 1;
  for (const auto* stored : {&objects, &damaged}) {
    s3.set({.objects = *stored, .names_in_page = 3});
    ASSERT_EQ(check(storage).value().is_whole(), stored == &objects);
    const size_t calls = s3.state().calls;
    for (const TestS3::Fault fault : TestS3::kFaults) {
      // The client sends these again after a pause, so the archive never sees them.
      if (fault == TestS3::Fault::slow_down || fault == TestS3::Fault::reply_dropped ||
          (fault == TestS3::Fault::dropped && stored == &objects)) {
        continue;
      }
      for (size_t call = 0; call < calls; ++call) {
        SCOPED_TRACE(fmt::format("fault {} at call {}", static_cast<int>(fault), call));
        s3.set({.objects = *stored, .names_in_page = 3, .fault_of = TestS3::fault_at(call, fault)});
        const auto checked = check(storage);
        EXPECT_FALSE(checked && checked->is_whole() &&
                     (stored != &objects || checked->last != end));
        EXPECT_LT(s3.state().calls, 2 * calls);
      }
    }
  }
}

TEST_F(AnArchiveWithAPast, IsWrittenWholeThoughAnyOneReplyIsSpoiled) {
  TestS3 s3;
  const auto storage = s3.open();
  ASSERT_TRUE(fill(storage));
  const size_t calls = s3.state().calls;
  for (const TestS3::Fault fault : TestS3::kFaults) {
    if (fault == TestS3::Fault::slow_down || fault == TestS3::Fault::dropped) continue;
    for (size_t call = 0; call < calls; ++call) {
      SCOPED_TRACE(fmt::format("fault {} at call {}", static_cast<int>(fault), call));
      s3.set({.fault_of = TestS3::fault_at(call, fault)});
      ASSERT_TRUE(fill(storage));
      EXPECT_LT(s3.state().calls, 3 * calls);
      objects = s3.state().objects;
      const Checked checked = check(rig.storage).value();
      EXPECT_THAT(checked.others, IsEmpty());
      EXPECT_TRUE(checked.is_whole() && checked.last == end);
    }
  }
}

TEST(AMaintenancePage, EndsTheSearchForASoundCopy) {
  TestS3 s3;
  s3.set({.fault_of = [](size_t call) {
    return call < 100 ? std::optional(TestS3::Fault::page) : std::nullopt;
  }});
  EXPECT_FALSE(has_mark(*s3.open(), {}));
  EXPECT_EQ(s3.state().calls, 2U);
}

// The archive has seals that the only survivor lacks, and was away when that drafted an act. The
// survivor has installed it, and the two blank validators have heard of it.
class AnArchiveThatReturns : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig.grow(0, 1));
    story.loop.run_for(3s);
    cluster.kill(0);
    ASSERT_TRUE(story.settle() && rig.grow(1, 3));
    end = rig.end();
    kill_all(story);
    for (const ValidatorId id : {1, 2}) {
      cluster.disk(id) = {};
      cluster.start(id);
    }
    stale = enacted(cluster, draft_at(cluster, 0).value());
    ASSERT_LT(stale.terms().kept.number, end);
    ASSERT_TRUE(install_at(cluster, 0, stale));
    cluster.start(0);
    story.loop.run_for(5s);
    known = story.status(1).validators;
    ASSERT_EQ(known->epoch(), 1U);
    std::ignore = rig.follow(0);
  }

  Story story{3};
  validator::testing::Cluster& cluster = story.cluster;
  Rig rig{story};
  ledger::SealNumber end = 0;
  RecoveryAct stale;
  ledger::SharedSet known;
};

TEST_F(AnArchiveThatReturns, ShowsItsSealsUntilTheNewEpochHasACertificate) {
  for (int starts = 0; starts < 2; ++starts, rig.restart()) {
    EXPECT_EQ(rig.read_all().size(), end);
    EXPECT_FALSE(check_archive_is_kept(*known, stale, *rig.served()));
  }
  kill_all(story);
  ASSERT_TRUE(install_and_start(story, stale) && rig.grow(0, 1));
  EXPECT_EQ(rig.read_all(), seals_at(rig, 0, rig.end()));
  EXPECT_TRUE(check_all(*rig.opened(), cluster.genesis()).value().is_whole());
}

TEST_F(AnArchiveThatReturns, StopsAnActThatDeclaresOnlyASmallerLoss) {
  RecoveryAct act = stale;
  act.findings.unkept = end - 1;
  EXPECT_FALSE(check_archive_is_kept(*known, act, *rig.served()));
  act.findings.unkept = end;
  EXPECT_TRUE(check_archive_is_kept(*known, act, *rig.served()));
}

TEST_F(AnArchiveThatReturns, StopsTheActAlsoWhileItCannotReadItsStorage) {
  rig.restart();
  rig.storage->is_down = true;
  EXPECT_FALSE(check_archive_is_kept(*known, stale, *rig.contents));
}

TEST_F(AnArchiveThatReturns, HasItsSealsKeptByANewAct) {
  cluster.policy().history.archives = {rig.served()};
  cluster.keep_known_set(1);
  cluster.kill(1);
  const auto refused = draft_at(cluster, 1);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("`data` away"));
  cluster.disk(1) = {};
  const auto act = draft_at(cluster, 1);
  ASSERT_TRUE(act) << act.error().message;
  EXPECT_EQ(act->terms().epoch, 2U);
  EXPECT_EQ(act->terms().kept.number, end);
  EXPECT_THAT(act->link().update.voters, ElementsAre(0, 1, 2));
  const auto history = rig.read_all();
  kill_all(story);
  ASSERT_TRUE(install_and_start(story, *act) && rig.grow(0, 1));
  EXPECT_EQ(seals_at(rig, 0, end), history);
}

TEST(ARecentSeal, ThatHasRottedOnEveryDiskIsMendedFromAnArchive) {
  Story story(3, 2, validator::Policy{});  // No checkpoint is due.
  Rig rig(story);
  ASSERT_TRUE(rig.grow(0, 6, 10));
  story.loop.run_for(10s);
  story.cluster.policy().history.archives = {rig.served()};
  kill_all(story);
  for (const ValidatorId id : story.cluster.all()) {
    for (const ledger::SealNumber seal : {15, 16, 30}) story.rot_seal(id, seal);
    story.cluster.start(id);
  }
  ASSERT_TRUE(story.settle(1min) && rig.grow(0, 1));
  EXPECT_EQ(seals_at(rig, 1, rig.end()), rig.read_all());
}

TEST(TheSurvey, TakesTheLedgersEndOnlyFromAValidatorInAQuorum) {
  std::atomic<unsigned> status = 503;
  const net::Identity identity = net::issue(net::make_authority("test"), {.name = "test"}).value();
  const auto server =
      net::HttpServer::open(
          {.listen = {"127.0.0.1", 0}, .tls = net::Tls::make({.identity = identity}).value()},
          [&](const net::HttpRequest&, const net::Responder& responder) {
            responder.send(net::make_reply(status, "text/plain", "3"));
          })
          .value();
  const auto set = ledger::ValidatorSet::of_founders(validator::testing::make_operators(2).charter);
  Survey survey({2, {"127.0.0.1", server->port()}}, set);
  ASSERT_TRUE(pledger::testing::eventually([&] { return survey.claims().size() == 2; }));
  EXPECT_EQ(survey.newest(), std::nullopt);
  status = 200;
  EXPECT_TRUE(pledger::testing::eventually([&] { return survey.newest() == 3U; }));
}

}  // namespace
}  // namespace pledger::archive::evidence_test
