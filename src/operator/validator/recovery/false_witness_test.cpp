// One witness of a recovery lies about what it holds.
#include <gmock/gmock.h>

#include "ledger/sample.h"
#include "validator/recovery/stale_act.h"
#include "validator/testing/recovering.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// All six stop after two commits and before their seal. Validator 0 drafts, and 1 to 3 testify.
class AFalseWitness : public ::testing::Test {
 protected:
  static constexpr ValidatorId kLiar = 3;

  void SetUp() override {
    ASSERT_TRUE(story.fill_seals(0, 1) && story.settle());
    const ledger::SealNumber before = story.status(0).seal;
    ASSERT_TRUE(is_committed(story.call(0, story.transaction())));
    ASSERT_TRUE(story.loop.run_until([&] { return story.status(0).seal > before; }, 1s));
    ASSERT_TRUE(is_committed(story.call(0, story.transaction())));
    ASSERT_TRUE(is_committed(story.call(0, story.transaction())));
    story.loop.run_for(10ms);
    ASSERT_EQ(story.status(0).seal, before + 1);
    for (const ValidatorId id : cluster.all()) cluster.kill(id);
    truth = draft([](Testimony&, bool) {}).value();
    ASSERT_TRUE(has_requests(testimony(kLiar, 0).entries.back()));
  }

  Testimony testimony(ValidatorId id, order::Index sealed) {
    return testimony_of(cluster.disk(id), cluster.ledger(), sealed).value();
  }

  // The drafter asks again for the log that it has chosen, and then wants its bodies.
  Result<RecoveryAct> draft(const std::function<void(Testimony&, bool is_chosen)>& lie) {
    const auto ask = [&](const auto&, const ledger::ValidatorIds& witnesses, order::Index sealed) {
      Testimonies all;
      for (const ValidatorId id : witnesses) {
        if (id <= kLiar) all[id] = testimony(id, sealed);
        if (id == kLiar) lie(all[id], sealed != UINT64_MAX);
      }
      return all;
    };
    return draft_at(cluster, 0, {.ask = ask, .unix_time_ms = story.loop.unix_time_ms()});
  }

  static void outrank(Testimony& log) { log.entries.push_back({99, order::Noop{}}); }

  static order::Command other_command() { return {encode_command(CloseSeal{})}; }

  static ledger::Position end_of(const RecoveryAct& act) {
    return ledger::read_seal(act.tail.back()).value().header.end;
  }

  void expect_all_kept(const Result<RecoveryAct>& act) const {
    ASSERT_TRUE(act) << act.error().message;
    EXPECT_EQ(end_of(*act), end_of(truth));
    EXPECT_FALSE(act->findings.loses_anything());
  }

  static void expect_it_named(const Result<RecoveryAct>& act) {
    ASSERT_FALSE(act);
    EXPECT_THAT(act.error().message, HasSubstr("--without validator-3"));
  }

  Story story{6, 2, Policy{}};
  Cluster& cluster = story.cluster;
  RecoveryAct truth;
};

TEST_F(AFalseWitness, DropsNoCommitByEmptyEntriesOfALaterTerm) {
  expect_all_kept(draft([](Testimony& log, bool) {
    log.entries.pop_back();
    outrank(log);
  }));
}

TEST_F(AFalseWitness, DropsNoCommitByAnotherEntryOfItsTerm) {
  expect_all_kept(draft([](Testimony& log, bool) {
    log.entries.back().payload = other_command();
    outrank(log);
  }));
}

// It could have committed that with the two that are away, and one disk that is now old.
TEST_F(AFalseWitness, IsNamedByTheActIfItsLogCouldBeTheTrueOne) {
  const RecoveryAct act =
      draft([](Testimony& log, bool) { log.entries.back() = {99, other_command()}; }).value();
  EXPECT_TRUE(act.findings.loses_anything());
  const auto founders = ledger::ValidatorSet::of_founders(cluster.genesis().charter);
  EXPECT_THAT(describe(act, *founders), HasSubstr("--without validator-3"));
}

TEST_F(AFalseWitness, CannotChangeItsLogOnceItIsChosen) {
  expect_it_named(draft([](Testimony& log, bool is_chosen) {
    if (is_chosen) log.entries.back().payload = order::Noop{};
    outrank(log);
  }));
}

TEST_F(AFalseWitness, CannotDateTheLedgerAhead) {
  expect_it_named(draft([&](Testimony& log, bool) {
    const CloseSeal ahead{story.loop.unix_time_ms() + 3'600'000};
    log.entries.push_back({log.entries.back().term, order::Command{encode_command(ahead)}});
  }));
}

TEST_F(AFalseWitness, CannotLeaveTheNewEpochWithoutTerms) {
  expect_it_named(
      draft([](Testimony& log, bool) { log.entries.push_back({UINT64_MAX, other_command()}); }));
}

TEST_F(AFalseWitness, CannotMakeUpAStartOrAChangeOfTheVoters) {
  for (const order::Payload& payload :
       {order::Payload{order::Rejoin{{1, 7}}}, order::Payload{order::Membership{{kLiar}}}}) {
    expect_it_named(draft(
        [&](Testimony& log, bool) { log.entries.push_back({log.entries.back().term, payload}); }));
  }
}

// An act that declares such a loss is not checked against the logs when it is installed.
TEST_F(AFalseWitness, CannotPretendThatAFalseProofWasOrdered) {
  const BodyRules rules(cluster.genesis().charter);
  const Bytes batch = rules.encode_batch({1, {ledger::sample::transaction(99, {})}});
  const BatchHash hash = rules.hash_of(batch);
  const crypto::Signer liar(cluster.secrets(kLiar).signer);
  const std::vector<Attestation> both{{1}, rules.attest(hash, {}, kLiar, liar)};
  const BodyId id = id_of(hash, both);
  expect_it_named(draft([&](Testimony& log, bool) {
    log.entries.push_back(
        {log.entries.back().term, order::Command{encode_command(OrderBodies{{id}})}});
    log.bodies.push_back({id, std::make_shared<Body>(batch, both)});
  }));
}

TEST_F(AFalseWitness, HidesNoLaterRequestBehindTheEndOfItsLog) {
  const RecoveryAct act =
      enacted(cluster, draft([](Testimony& log, bool) { outrank(log); }).value());
  const ledger::SharedSet known =
      check_enacted(cluster.genesis().charter, act, proof::MockVerifier(proof::CpuCost{})).value();
  Testimony log = testimony(1, UINT64_MAX);
  EXPECT_TRUE(check_not_stale(*known, act, {{1, log}}));
  log.entries.push_back(log.entries.back());
  EXPECT_FALSE(check_not_stale(*known, act, {{1, log}}));
}

TEST_F(AFalseWitness, CannotGiveOneBodyForAnother) {
  expect_it_named(draft([](Testimony& log, bool is_chosen) {
    if (is_chosen) log.bodies.back().body = log.bodies.front().body;
    outrank(log);
  }));
}

TEST_F(AFalseWitness, CannotPassAMissingBodyOffAsABadProof) {
  expect_it_named(draft([](Testimony& log, bool) {
    log.bodies.clear();
    outrank(log);
  }));
}

TEST_F(AFalseWitness, NeedsAnotherOperatorsSignatureOnACertificateOfUnknownVoters) {
  const RecoveryAct act = enacted(cluster, truth);
  const ledger::SharedSet known =
      check_enacted(cluster.genesis().charter, act, proof::MockVerifier(proof::CpuCost{})).value();
  ledger::SealVote vote{.number = 1'000'000};
  vote.electorate.since = 7;
  for (const auto& signers : {ledger::ValidatorIds{}, {kLiar}, {kLiar, 4}}) {
    const auto show = [&](Testimony& log, bool) {
      log.certificates = {story.certificate(vote, signers)};
    };
    const bool counts = signers.size() == 2;
    EXPECT_EQ(draft(show).value().findings.loses_anything(), counts);
    Testimonies witness{{kLiar, {}}};
    show(witness[kLiar], false);
    EXPECT_NE(check_not_stale(*known, act, witness).has_value(), counts);
  }
}

}  // namespace
}  // namespace pledger::validator::testing
