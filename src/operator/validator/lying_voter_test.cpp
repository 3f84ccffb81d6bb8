// One validator that lies in consensus, with its own key.
#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "protocol/routes.h"
#include "validator/commit/notary.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

class ALyingVoter : public ::testing::Test {
 protected:
  explicit ALyingVoter(size_t validators = 7) : story(validators) {}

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

  // Its origin's signature is false.
  BodyCopy spoiled_body(Records records, std::array<ValidatorId, 2> signers) const {
    const BodyRules rules(cluster.genesis().charter);
    const Bytes batch = rules.encode_batch({1, std::move(records)});
    const BatchHash hash = rules.hash_of(batch);
    const crypto::Signer cosigner(cluster.secrets(signers[1]).signer);
    const std::vector<Attestation> both{{signers[0]}, rules.attest(hash, {}, signers[1], cosigner)};
    return {id_of(hash, both), std::make_shared<Body>(batch, both)};
  }

  // As the leader, has `id` commit such a body.
  void log_body(ValidatorId id, Records records, std::array<ValidatorId, 2> signers) {
    const BodyCopy copy = spoiled_body(std::move(records), signers);
    cluster.node(id).receive(liar, *encode_message(copy));
    tell(id, before.term,
         order::Append{
             .serial = UINT64_MAX,
             .previous = {before.last, before.term},
             .entries = {{before.term, order::Command{encode_command(OrderBodies{{copy.id}})}}},
             .commit = {before.last + 1, before.term}});
  }

  // With another down too, so that a cold start could not make up for a lost standing.
  void expect_the_rest_to_go_on() {
    story.loop.run_for(20ms);
    for (const ValidatorId id : {liar, sound.back()}) cluster.kill(id);
    ASSERT_TRUE(story.settle(2s));
    EXPECT_TRUE(story.fill_seals(sound[0], 1));
    EXPECT_LE(story.status(sound[0]).order.term, before.term + 1);
  }

  Story story;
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

TEST_F(ALyingVoter, CannotLeaveACosignerWithABodyThatNobodyTakesFromIt) {
  take_over(story.leader());
  const ValidatorId cosigner = (liar + 1) % cluster.size();
  log_body(cosigner, {story.transaction()}, {liar, cosigner});
  story.loop.run_for(20ms);
  cluster.kill(liar);
  ASSERT_TRUE(story.settle(2s));
  EXPECT_EQ(story.leader(), cosigner);
  EXPECT_TRUE(story.fill_seals(sound[0], 1));
}

TEST_F(ALyingVoter, EndsNoTermWithABodyThatOnlyTheLeaderCanTellIsSpoiled) {
  take_over(story.follower());
  const ledger::Position end = story.status(sound[0]).position;
  const BodyCopy copy = spoiled_body({story.transaction()}, {liar, *before.leader});
  for (const ValidatorId id : sound) cluster.node(id).receive(liar, *encode_message(copy));
  story.loop.run_for(6s);
  EXPECT_EQ(story.status(sound[0]).order.term, before.term);
  EXPECT_EQ(story.status(sound[0]).position, end + 1);
}

TEST_F(ALyingVoter, GetsNoBadProofLoggedAsItsOnlySigner) {
  take_over(story.leader());
  ledger::Transaction unproved = story.transaction();
  unproved.proof = {};
  log_body(sound[0], {unproved}, {sound[1], liar});
  story.loop.run_for(20ms);
  EXPECT_EQ(story.status(sound[0]).order.last, before.last);
}

TEST_F(ALyingVoter, CannotLeaveThemDifferingInWhatNoSealHolds) {
  take_over(story.leader());
  for (const ValidatorId id : sound) log_body(id, {}, {liar, id});
  story.loop.run_for(20ms);
  cluster.kill(liar);
  ASSERT_TRUE(story.settle(2s));
  for (const ValidatorId id : sound) cluster.call(id, protocol::Confirm{}, [](const auto&) {});
  story.loop.run_for(3s);
  EXPECT_TRUE(story.fill_seals(sound[0], 1));
}

TEST(AFollowerWhoseReplayNobodyConfirms, SaysWhyItIsNotReady) {
  Story story(3);
  const ValidatorId follower = story.follower();
  story.cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) {
    return to == follower && is_a<Mark>(bytes) ? std::nullopt : std::optional(1ms);
  });
  story.cluster.call(follower, story.transaction(), [](const protocol::Reply&) {});
  story.loop.run_for(2s);
  EXPECT_FALSE(story.status(follower).ready);
  EXPECT_THAT(story.status(follower).problem.value_or(""),
              ::testing::HasSubstr("no peer's replay"));
  story.cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(follower).problem, std::nullopt);
}

TEST_F(ALyingVoter, CannotStrandAFollowerByGivingItAnotherRejoin) {
  take_over(story.leader());
  const ValidatorId misled = sound[0];
  const order::RejoinClaim claim{{liar, 7}, nonces.at(liar)};
  for (const ValidatorId id : sound) {
    order::Entry entry{before.term};
    if (id == misled) entry.payload = order::Rejoin{claim.start, claim.replaces, sign(claim)};
    tell(id, before.term,
         order::Append{
             .serial = UINT64_MAX, .previous = {before.last, before.term}, .entries = {entry}});
  }
  story.loop.run_for(20ms);
  cluster.cut_off({misled});
  cluster.kill(liar);
  story.loop.run_for(1s);
  cluster.heal();
  cluster.start(liar);
  story.loop.run_for(1s);
  ASSERT_TRUE(story.fill_seals(story.leader(), 1));
  EXPECT_TRUE(story.settle(3s));
}

TEST_F(ALyingVoter, CannotRecordAnUpdateThatWasSignedInAnotherHistory) {
  take_over(story.leader());
  ledger::SignedUpdate link{{0, {}, cluster.all(), sound}};
  for (const ValidatorId id : cluster.all()) {
    link.signatures.push_back(
        {id,
         crypto::Signer(cluster.secrets(id).signer).sign(hash_of(cluster.ledger(), link.update))});
  }
  const ledger::SealNumber last = story.status(sound[0]).seal;
  tell(sound[0], before.term,
       order::Append{
           .serial = UINT64_MAX,
           .previous = {before.last, before.term},
           .entries = {{before.term, order::Command{encode_command(RecordUpdate{0, link})}}},
           .commit = {before.last + 1, before.term}});
  story.loop.run_for(20ms);
  EXPECT_EQ(story.status(sound[0]).order.commit, before.last + 1);
  EXPECT_EQ(story.status(sound[0]).seal, last);
}

// The leader runs the true program, and the test alters what it sends and gets.
class ACrookedLeader : public ::testing::Test {
 protected:
  void post_date_its_entries(std::chrono::milliseconds lead_per_entry) {
    cluster.set_network(
        [=, this](ValidatorId from, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
          Message message = decode_message(bytes).value();
          if (auto* report = std::get_if<ClockReport>(&message)) report->unix_time_ms = UINT64_MAX;
          auto* sent = std::get_if<order::Message>(&message);
          if (auto* append = sent != nullptr ? std::get_if<order::Append>(&sent->body) : nullptr) {
            order::Index count = append->previous.index - first_index;
            for (order::Entry& entry : append->entries)
              post_date(entry, ++count * lead_per_entry.count());
          }
          if (from != leader) return 1ms;
          story.loop.after(1ms,
                           [=, this] { cluster.node(to).receive(from, *encode_message(message)); });
          return std::nullopt;
        });
  }

  void alter_its_appends(const std::function<void(order::Append&)>& alter) {
    cluster.set_network(
        [=, this](ValidatorId from, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
          Message message = decode_message(bytes).value();
          auto* sent = std::get_if<order::Message>(&message);
          auto* append = sent != nullptr ? std::get_if<order::Append>(&sent->body) : nullptr;
          if (from != leader || append == nullptr) return 1ms;
          alter(*append);
          story.loop.after(1ms,
                           [=, this] { cluster.node(to).receive(from, *encode_message(message)); });
          return std::nullopt;
        });
  }

  void expect_another_to_lead_within_seconds() {
    const ledger::Transaction transaction = story.transaction();
    const ledger::SealNumber before = story.status(origin).seal;
    cluster.call(origin, transaction, [](const protocol::Reply&) {});
    story.loop.run_for(8s);
    ASSERT_THAT(story.status(origin).order.leader, ::testing::Optional(::testing::Ne(leader)));
    EXPECT_TRUE(is_committed(story.call(origin, transaction)));
    story.loop.run_for(1s);
    EXPECT_GT(story.status(origin).seal, before);
  }

  static void post_date(order::Entry& entry, uint64_t lead_ms) {
    if (!std::holds_alternative<order::Command>(entry.payload)) return;
    Command command = command_of(entry.payload);
    std::visit([&](auto& one) { one.unix_time_ms += lead_ms; }, command);
    entry.payload = order::Command{encode_command(command)};
  }

  ledger::Act removal_of(ValidatorId id) const {
    const ledger::ValidatorChange change{.remove = {cluster.genesis().charter.validators[id].name}};
    ledger::Act act{{.sequence = 1, .steps = {script_of(change, {})}}};
    for (const uint32_t bank : {0, 1}) {
      act.endorsements.push_back(
          endorse(cluster.ledger(), act.motion, ledger::sample::governor(bank)));
    }
    return act;
  }

  int64_t ledger_is_ahead_ms() {
    const ledger::SealNumber number = story.status(origin).seal;
    const Bytes body = story.get(origin, protocol::feed_path({number})).body;
    return ledger::read_header(protocol::split_feed_files(body).value().at(0))->unix_time_ms -
           story.loop.unix_time_ms();
  }

  Story story{5};
  Cluster& cluster = story.cluster;
  const ValidatorId leader = story.leader();
  const ValidatorId origin = story.follower(2);
  const order::Index first_index = story.status(leader).order.last;
};

TEST_F(ACrookedLeader, IsLeftIfItDatesAnEntryAhead) {
  post_date_its_entries(24h);
  const ledger::Transaction transaction = story.transaction();
  story.call(origin, transaction);
  story.loop.run_for(3s);
  ASSERT_NE(story.status(origin).order.leader, leader);
  EXPECT_TRUE(is_committed(story.call(origin, transaction)));
  story.loop.run_for(1s);
  EXPECT_LE(ledger_is_ahead_ms(), 0);
}

TEST_F(ACrookedLeader, IsLeftIfItCommitsNothing) {
  alter_its_appends([&](order::Append& append) { append.commit.index = first_index; });
  expect_another_to_lead_within_seconds();
}

TEST_F(ACrookedLeader, IsLeftIfItNeverCommitsASeal) {
  alter_its_appends([&](order::Append& append) {
    append.commit.index = std::min(append.commit.index, first_index + 1);
    append.entries.resize(append.previous.index == first_index && !append.entries.empty() ? 1 : 0);
    append.previous.index = std::min(append.previous.index, first_index + 1);
  });
  expect_another_to_lead_within_seconds();
}

TEST_F(ACrookedLeader, IsLeftIfItClaimsToLackAQuorum) {
  alter_its_appends([&](order::Append& append) { append.contact_age_ms = 60'000; });
  story.loop.run_for(1500ms);
  expect_another_to_lead_within_seconds();
}

TEST(ASoundLeader, IsNotLeftOnAnIdleLedgerOrABusyOne) {
  Story story(5);
  const order::Term term = story.status(story.leader()).order.term;
  story.loop.run_for(30s);
  ASSERT_TRUE(story.fill_seals(story.follower(), 60));
  story.loop.run_for(30s);
  EXPECT_EQ(story.status(story.leader()).order.term, term);
}

TEST_F(ACrookedLeader, CannotMoveTheTimeAheadInSmallSteps) {
  post_date_its_entries(100s);
  for (int seals = 0; seals < 20; ++seals, story.loop.run_for(300ms)) {
    cluster.node(leader).receive(origin,
                                 *encode_message(EmptySealWanted{story.status(leader).seal + 1}));
  }
  EXPECT_GT(story.status(origin).seal, 1);
  EXPECT_LE(ledger_is_ahead_ms(), 120'000);
}

TEST_F(ACrookedLeader, CannotLeaveAFollowerReadyInAHistoryWhereNothingCommits) {
  const ValidatorId misled = story.follower();
  cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) -> std::optional<Duration> {
    Message message = decode_message(bytes).value();
    auto* sent = std::get_if<order::Message>(&message);
    auto* append = sent != nullptr ? std::get_if<order::Append>(&sent->body) : nullptr;
    if (to != misled || append == nullptr) return 1ms;
    for (order::Entry& entry : append->entries)
      entry.payload = order::Command{encode_command(OrderBodies{})};
    story.loop.after(1ms,
                     [=, this] { cluster.node(to).receive(leader, *encode_message(message)); });
    return std::nullopt;
  });
  ASSERT_TRUE(story.fill_seals(origin, 1));
  story.loop.run_for(1200ms);
  EXPECT_LT(story.status(misled).seal, story.status(origin).seal);
  EXPECT_FALSE(story.status(misled).ready);
}

TEST_F(ACrookedLeader, IsLeftIfItOrdersEveryBodyButOne) {
  std::optional<BodyId> censored;
  cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    const Message message = decode_message(bytes).value();
    const auto* copy = std::get_if<BodyCopy>(&message);
    if (copy != nullptr && from == origin && !censored) censored = copy->id;
    return copy != nullptr && copy->id == censored && to == leader ? std::nullopt
                                                                   : std::optional(1ms);
  });
  const ledger::Position before = story.status(origin).position;
  cluster.call(origin, story.transaction(), [](const protocol::Reply&) {});
  const ValidatorId other = story.follower();
  for (int sent = 0; sent < 80; ++sent, story.loop.run_for(50ms)) {
    cluster.call(other, story.transaction(), [](const protocol::Reply&) {});
  }
  EXPECT_NE(story.status(origin).order.leader, leader);
  ASSERT_TRUE(story.settle());
  EXPECT_EQ(story.status(origin).position, before + 81);
}

TEST_F(ACrookedLeader, IsLeftIfItDoesNotCarryOutItsOwnRemoval) {
  cluster.set_network([&](ValidatorId, ValidatorId to, ByteView bytes) {
    return to == leader && is_a<ChangeReport>(bytes) ? std::nullopt : std::optional(1ms);
  });
  ASSERT_TRUE(is_committed(story.call(origin, removal_of(leader))));
  story.loop.run_for(15s);
  EXPECT_FALSE(story.status(origin).validators->is_member(leader));
}

TEST_F(ACrookedLeader, CannotStopElectionsByPassingOnAnUpdateThatItNeverLogs) {
  const ValidatorId leaver = story.follower();
  ledger::SignedUpdate link{{0, {}, cluster.all(), cluster.all()}};
  std::erase(link.update.voters, leaver);
  std::map<ValidatorId, crypto::Signature> signatures;
  cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    const Message message = decode_message(bytes).value();
    const auto* report = std::get_if<ChangeReport>(&message);
    if (report != nullptr && report->signature) signatures.emplace(from, *report->signature);
    return report != nullptr && to == leader ? std::nullopt : std::optional(1ms);
  });
  ASSERT_TRUE(is_committed(story.call(origin, removal_of(leaver))));
  story.loop.run_for(2s);
  for (const auto& [signer, signature] : signatures) link.signatures.push_back({signer, signature});
  cluster.node(origin).receive(leader, *encode_message(SetNews{1, {link}}));
  story.loop.run_for(2s);
  for (const ValidatorId id : cluster.all()) ASSERT_EQ(story.status(id).validators->version(), 1);

  cluster.kill(leader);
  story.loop.run_for(5s);
  EXPECT_TRUE(is_committed(story.call(origin, story.transaction())));
  EXPECT_FALSE(story.status(origin).validators->is_member(leaver));
}

TEST_F(ACrookedLeader, IsNotSuspectedInOneThatAnOriginKeepsABodyFrom) {
  cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    return from == origin && to == leader && is_a<BodyCopy>(bytes) ? std::nullopt
                                                                   : std::optional(1ms);
  });
  const Status before = story.status(origin);
  cluster.call(origin, story.transaction(), [](const protocol::Reply&) {});
  story.loop.run_for(8s);
  EXPECT_EQ(story.status(origin).order.term, before.order.term);
  EXPECT_EQ(story.status(origin).position, before.position + 1);
}

TEST(AnOldBody, ThatIsSentToFollowersAgainEndsNoTerm) {
  Story story(5);
  Cluster& cluster = story.cluster;
  const ValidatorId leader = story.leader();
  const ValidatorId liar = story.follower();
  Bytes old_body;
  // With no certificate the leader drops nothing of its log, while the others do.
  cluster.set_network([&](ValidatorId from, ValidatorId to, ByteView bytes) {
    if (from == liar && old_body.empty() && is_a<BodyCopy>(bytes)) old_body = to_bytes(bytes);
    const bool certifies = is_a<SealSigned>(bytes) || is_a<ledger::Certificate>(bytes);
    return to == leader && certifies ? std::nullopt : std::optional(1ms);
  });
  ASSERT_TRUE(story.fill_seals(liar, 12));
  story.loop.run_for(3s);
  const Status before = story.status(liar);
  for (const ValidatorId id : cluster.all()) {
    if (id != liar) cluster.node(id).receive(liar, old_body);
  }
  story.loop.run_for(6s);
  EXPECT_EQ(story.status(liar).order.term, before.order.term);
  EXPECT_GT(story.status(liar).order.commit, before.order.commit);
  EXPECT_EQ(story.status(liar).position, before.position);
}

TEST(ASlowClock, KeepsNoFollowerFromEntriesThatAMajorityHasDated) {
  Story story(5);
  const ValidatorId slow = story.follower();
  for (const ValidatorId id : story.cluster.all()) {
    if (id != slow) story.cluster.set_calendar_error(id, 24h);
  }
  story.loop.run_for(200ms);
  EXPECT_TRUE(story.fill_seals(slow, 2));
}

TEST(ASlowClock, HoldsUpNothingIfItIsAMinuteBehindAMajorityThatHasLostAMember) {
  Story story(3);
  const ValidatorId leader = story.leader();
  const ValidatorId lost = story.follower();
  for (const ValidatorId id : {leader, lost}) story.cluster.set_calendar_error(id, 1min);
  story.loop.run_for(200ms);
  story.cluster.kill(lost);
  EXPECT_TRUE(story.fill_seals(leader, 2));
}

TEST(ASlowClock, LearnsTheDateFromACertifiedSealOnceTheMajorityHasLostAMember) {
  Story story(3, 2, Policy{});
  const ValidatorId leader = story.leader();
  const ValidatorId lost = story.follower();
  story.cluster.cut_off({story.follower(1)});
  for (const ValidatorId id : {leader, lost}) story.cluster.set_calendar_error(id, 20min);
  story.loop.run_for(1s);
  ASSERT_TRUE(story.fill_seals(leader, 1));
  story.cluster.kill(lost);
  story.cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(story.fill_seals(leader, 2));
}

TEST(ASlowClock, HoldsUpNothingIfTheMajorityLostAMemberBeforeItsSealWasCertified) {
  Story story(3, 2, Policy{});
  const ValidatorId leader = story.leader();
  const ValidatorId lost = story.follower();
  story.cluster.cut_off({story.follower(1)});
  for (const ValidatorId id : {leader, lost}) story.cluster.set_calendar_error(id, 20min);
  story.loop.run_for(1s);
  ASSERT_TRUE(is_committed(story.call(leader, story.transaction())));
  story.cluster.kill(lost);
  story.cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(story.fill_seals(leader, 2));
}

// All but the slow one are an hour ahead of the last seal, and date an entry without it. One of
// them is lost a moment later.
void expect_commits_after_a_loss(ValidatorId size, bool loses_leader, Duration delay,
                                 bool is_power_cut) {
  SCOPED_TRACE(::testing::Message() << size << " " << loses_leader << " " << delay.count());
  Story story(size, 2, Policy{});
  Cluster& cluster = story.cluster;
  const ValidatorId leader = story.leader();
  const ValidatorId slow = story.follower(1);
  const ValidatorId lost = loses_leader ? leader : story.follower();
  cluster.cut_off({slow});
  for (const ValidatorId id : cluster.all()) cluster.set_calendar_error(id, id == slow ? 0h : 1h);
  story.loop.run_for(1s);
  ASSERT_TRUE(is_committed(story.call(leader, story.transaction())));
  story.loop.run_for(delay);
  cluster.kill(lost);
  for (const ValidatorId id : cluster.all()) {
    if (id == lost || !is_power_cut) continue;
    cluster.kill(id);
    cluster.disk(id).cut_power(id);
    cluster.start(id);
    cluster.set_calendar_error(id, id == slow ? 0h : 1h);
  }
  cluster.heal();
  ASSERT_TRUE(story.settle());
  EXPECT_TRUE(story.fill_seals(slow, 2));
}

TEST(ASlowClock, HoldsUpNothingWhoeverIsLostAndWhenever) {
  for (const Duration delay : {0ms, 1ms, 2ms, 3ms, 5ms, 10ms}) {
    for (const bool loses_leader : {false, true})
      expect_commits_after_a_loss(3, loses_leader, delay, false);
  }
}

TEST(ASlowClock, HoldsUpNothingAfterAPowerCutFromWhichOneDoesNotReturn) {
  for (const Duration delay : {0ms, 2ms, 10ms}) expect_commits_after_a_loss(4, false, delay, true);
}

// The leader of three dates an entry a day ahead, and shows clocks to bear that out.
class AForgedDate : public ALyingVoter {
 protected:
  AForgedDate() : ALyingVoter(3) {}

  bool is_taken_with(const std::vector<SignedClock>& clocks) {
    take_over(story.leader());
    cluster.node(sound[0]).receive(liar, *encode_message(SignedClocks{clocks}));
    const CloseSeal ahead{story.loop.unix_time_ms() + 86'400'000, true};
    tell(sound[0], before.term,
         order::Append{.serial = UINT64_MAX,
                       .previous = {before.last, before.term},
                       .entries = {{before.term, order::Command{encode_command(ahead)}}}});
    story.loop.run_for(20ms);
    return story.status(sound[0]).order.last > before.last;
  }

  // The leader's and a follower's, which are wrong one after the other and then set right.
  std::vector<SignedClock> clocks_of_two_that_were_fast() {
    std::map<ValidatorId, SignedClock> heard;
    cluster.set_network([&](ValidatorId from, ValidatorId, ByteView bytes) {
      const Message message = decode_message(bytes).value();
      const auto* clocks = std::get_if<SignedClocks>(&message);
      if (clocks != nullptr) heard[from] = clocks->all.at(0);
      return clocks != nullptr ? std::nullopt : std::optional<Duration>(1ms);
    });
    for (const ValidatorId id : {story.leader(), story.follower()}) {
      cluster.set_calendar_error(id, 25h);
      story.loop.run_for(200ms);
      cluster.set_calendar_error(id, 0h);
      story.loop.run_for(200ms);
    }
    cluster.heal();
    EXPECT_EQ(heard.size(), 2U);
    return {heard.begin()->second, heard.rbegin()->second};
  }
};

TEST_F(AForgedDate, IsTakenIfAMajorityHasSignedItSinceTheLastSeal) {
  EXPECT_TRUE(is_taken_with(clocks_of_two_that_were_fast()));
}

TEST_F(AForgedDate, IsRefusedOnClocksThatWereSignedBeforeTheLastSeal) {
  const std::vector<SignedClock> clocks = clocks_of_two_that_were_fast();
  ASSERT_TRUE(story.fill_seals(0, 1) && story.settle());
  EXPECT_FALSE(is_taken_with(clocks));
}

TEST_F(AForgedDate, IsRefusedOnClocksThatNameAnotherSealThanTheirSignersDid) {
  std::vector<SignedClock> clocks = clocks_of_two_that_were_fast();
  ASSERT_TRUE(story.fill_seals(0, 1) && story.settle());
  for (SignedClock& clock : clocks) ++clock.seal;
  EXPECT_FALSE(is_taken_with(clocks));
}

TEST_F(AForgedDate, IsRefusedByThoseWhoseClocksWereFastAndHaveBeenSetRight) {
  for (const ValidatorId id : {story.follower(), story.follower(1)}) {
    cluster.set_calendar_error(id, 25h);
    ASSERT_TRUE(story.fill_seals(0, 1));
    cluster.set_calendar_error(id, 0h);
    story.loop.run_for(200ms);
    ASSERT_TRUE(story.fill_seals(0, 1) && story.settle());
  }
  EXPECT_FALSE(is_taken_with({}));
}

TEST(AClockThatIsSetBack, HoldsUpNoBareMajority) {
  for (const bool leads : {false, true}) {
    Story story(3);
    const ValidatorId wrong = leads ? story.leader() : story.follower();
    story.cluster.kill(story.follower(1));
    ASSERT_TRUE(story.fill_seals(wrong, 1));
    story.cluster.set_calendar_error(wrong, -1h);
    EXPECT_TRUE(story.fill_seals(wrong, 3));
  }
}

}  // namespace
}  // namespace pledger::validator::testing
