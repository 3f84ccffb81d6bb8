#include <gmock/gmock.h>

#include "consortium/documents.h"
#include "consortium/measures.h"
#include "consortium/testing/test_ledger.h"
#include "ledger/wanted_format.h"

namespace pledger::consortium {
namespace {

using namespace std::string_literals;
using enum pool::Operation;
using ledger::Verdict;
using notes::Amount;
using notes::MemberId;

class Governance : public testing::Test {
 protected:
  ledger::Transaction prove(MemberId member, const pool::LedgerRequest& request) const {
    return ledger.prove(member, ledger.plan(member, {{request}})).value();
  }
  bool can_prove(MemberId member, const pool::LedgerRequest& request) const {
    return ledger.prove(member, ledger.plan(member, {{request}})).has_value();
  }
  Verdict verdict_of(const ledger::Record& record) { return ledger.submit(record).value().verdict; }
  Enrolment newcomer(const std::string& name, notes::Role role) {
    const notes::Seed seed = notes::random_seed();
    ledger.add_seed(seed);
    return enrolment_of(name, role, notes::spending_key(seed));
  }
  ledger::Endorsement signature(MemberId bank, const Proposal& proposal) const {
    return endorse(ledger.view(), proposal, ledger.key(bank)).value();
  }
  std::string refusal(const Proposal& proposal,
                      const std::vector<ledger::Endorsement>& signatures) const {
    const auto act = act_of(ledger.view(), proposal, signatures);
    return act ? "none" : act.error().code;
  }

  TestLedger ledger;
};

TEST_F(Governance, AdmittingMakesNobodyProveAgain) {
  const ledger::Transaction in_flight = prove(kMill, {draw, "D", {5}});
  ledger.enact(
      Admit{{newcomer("loom", notes::Role::exporter), newcomer("dogwood", notes::Role::bank)}});
  EXPECT_EQ(verdict_of(in_flight), Verdict::committed);

  const MemberId loom = 5;
  ledger.commit(kAlder, {grant, "G", {700}, loom});
  ledger.commit(loom, {draw, "D", {200}});
  EXPECT_EQ(ledger.restore(loom).balances, (pool::Balances{{500}, {200}, {200}}));

  const Proposal freeze = propose(ledger.view(), SetFrozen{}).value();
  EXPECT_EQ(refusal(freeze, {signature(kAlder, freeze), signature(6, freeze)}), "under_signed");
}

TEST_F(Governance, ANewFormatIsOnlyNamedAndCanBeCalledOff) {
  using ledger::Format;
  EXPECT_EQ(propose(ledger.view(), NewFormat{Format::v3}).error().code, "bad_proposal");
  EXPECT_EQ(propose(ledger.view(), NewFormat{Format::v4}).error().code, "no_change");
  ledger.enact(NewFormat{Format{5}});
  EXPECT_EQ(ledger::wanted_format_of(ledger.fields()), Format{5});
  EXPECT_EQ(verdict_of(prove(kMill, {draw, "D", {5}})), Verdict::committed);
  ledger.enact(NewFormat{Format::v4});
  EXPECT_EQ(ledger::wanted_format_of(ledger.fields()), Format::v4);
}

TEST_F(Governance, AdmissionNeedsNewNamesAndKeysThatTheMemberHolds) {
  Enrolment rogue = newcomer("dogwood", notes::Role::bank);
  rogue.bank->opener = enrolment_of("alder", notes::Role::bank, ledger.key(kAlder)).bank->opener;
  Enrolment deaf = newcomer("loom", notes::Role::exporter);
  deaf.keys.exchange = {};
  for (const Enrolment& unfit :
       {rogue, deaf, newcomer("mill", notes::Role::exporter),
        enrolment_of("mill-2", notes::Role::exporter, ledger.key(kMill))}) {
    EXPECT_FALSE(propose(ledger.view(), Admit{{unfit}})) << unfit.name;
  }
}

TEST_F(Governance, ANameThatLooksLikeAnotherIsNeitherProposedNorSigned) {
  for (const char* name : {"Mill", "MILL", "mi\u200bll", "miIl", "mi11", "rnill", "m\u0456ll",
                           "\uff4dill", "new\u00a0name"}) {
    const Admit admit{{newcomer(name, notes::Role::exporter)}};
    EXPECT_EQ(propose(ledger.view(), admit).error().code, "bad_name") << name;
    const Proposal by_hand{ledger.id(), 1, admit};
    EXPECT_EQ(endorse(ledger.view(), by_hand, ledger.key(kAlder)).error().code, "bad_name") << name;
  }
  const auto admits = [&](const char* one, const char* other) {
    return propose(ledger.view(), Admit{{newcomer(one, notes::Role::exporter),
                                         newcomer(other, notes::Role::exporter)}})
        .has_value();
  };
  EXPECT_FALSE(admits("loom works", "Loom  Works"));
  EXPECT_TRUE(admits("mill 2", "M\u00fchle"));
}

TEST_F(Governance, NamesOnTheLedgerAreNotJudgedAgain) {
  const Proposal earlier{ledger.id(), 1,
                         Admit{{newcomer("Mi\u200bll", notes::Role::exporter),
                                newcomer("\u200b", notes::Role::exporter)}}};
  ASSERT_EQ(ledger.force(motion_of(ledger.view(), earlier).value()), Verdict::committed);
  ledger.enact(Admit{{newcomer("loom", notes::Role::exporter)}});
  EXPECT_EQ(ledger.state()->registry().members().size(), 8U);
}

TEST_F(Governance, AFingerprintCoversEveryKey) {
  const Enrolment bank = newcomer("dogwood", notes::Role::bank);
  std::vector<Enrolment> swapped(4, bank);
  swapped[0].keys.address = {};
  swapped[1].keys.exchange = {};
  swapped[2].bank->governor = {};
  swapped[3].bank->opener = {};
  for (const Enrolment& other : swapped) EXPECT_NE(fingerprint_of(other), fingerprint_of(bank));
}

TEST_F(Governance, TheBankThatGathersARaiseCannotSwapInOpeningsOfItsOwn) {
  Proposal proposal = propose(ledger.view(), Raise{{900}}).value();
  Raise& raise = std::get<Raise>(proposal.measure);
  const auto alders = [&](int64_t cents) {
    return build_and_prove(ledger.prover(), ledger.state(), ledger.key(kAlder),
                           pool::Opening{intake_of(raise), {{{.room = {cents}}}}})
        .value();
  };
  raise.openings = {alders(300), alders(300), alders(300)};
  EXPECT_THAT(endorse(ledger.view(), proposal, ledger.key(kBirch)).error().message,
              testing::HasSubstr("3 of those given are by alder"));

  // Writing the others' ids in them gets past the count, but not past the banks that they name.
  for (const MemberId victim : {kBirch, kCedar}) {
    for (ledger::Query& query : raise.openings[victim].statement.transcript) {
      if (auto* maker = std::get_if<ledger::Assign>(&query)) maker->value = encode(victim);
    }
  }
  EXPECT_THAT(endorse(ledger.view(), proposal, ledger.key(kBirch)).error().message,
              testing::HasSubstr("is not its own"));
  EXPECT_FALSE(ledger.submit(ledger::Act{motion_of(ledger.view(), proposal).value()}));
}

TEST_F(Governance, TwoNewBanksCannotShareAVotingKey) {
  const notes::SpendingKey key = notes::spending_key(notes::random_seed());
  const Enrolment first = enrolment_of("dogwood", notes::Role::bank, key);
  const Enrolment second = enrolment_of("elm", notes::Role::bank, key);
  const auto proposal = propose(ledger.view(), Admit{{first, second}});
  ASSERT_FALSE(proposal);
  EXPECT_EQ(proposal.error().message, "elm has another bank's voting key");
}

TEST_F(Governance, FreezingAndSuspendingBarOnlyDrawsAndGrantsFromTheirOwnCommit) {
  ledger.commit(kAlder, {draw, "DEBT", {100}});
  const std::array<std::pair<Measure, Measure>, 2> bars{
      {{SetFrozen{true}, SetFrozen{false}},
       {SetSuspended{"alder", true}, SetSuspended{"alder", false}}}};
  for (const auto& [bar, lift] : bars) {
    const std::string ref = std::to_string(bar.index());
    const ledger::Transaction in_flight = prove(kAlder, {draw, ref, {5}});
    ledger.enact(bar);
    EXPECT_EQ(verdict_of(in_flight), Verdict::transcript_failed);
    EXPECT_FALSE(can_prove(kAlder, {draw, ref, {5}}));
    EXPECT_FALSE(can_prove(kAlder, {grant, ref, {5}, kMill}));
    ledger.commit(kAlder, {repay, ref, {5}});
    ledger.commit(kAlder, {release, ref, {5}, kBirch});
    ledger.commit(kAlder, {pay, ref, {5}, kMill});
    ledger.enact(lift);
    ledger.commit(kAlder, {draw, ref, {5}});
  }
}

TEST_F(Governance, ARaiseGivesEachBankItsHiddenShare) {
  Proposal proposal = propose(ledger.view(), Raise{{1'000}}).value();
  EXPECT_EQ(motion_of(ledger.view(), proposal).error().code, "bad_opening");
  EXPECT_EQ(take_up(ledger.view(), proposal, ledger.key(kMill), {1}).error().code, "not_allowed");
  for (const auto& [bank, cents] : {std::pair{kAlder, 0}, {kBirch, 999}, {kCedar, 1}}) {
    const pool::Unproved built =
        take_up(ledger.view(), proposal, ledger.key(bank), {cents}).value();
    std::get<Raise>(proposal.measure)
        .openings.push_back(pool::prove(ledger.prover(), *ledger.state(), built).value());
  }
  EXPECT_EQ(review(ledger.view(), proposal, viewing_key(ledger.key(kBirch)))->own_share,
            Amount{999});
  EXPECT_EQ(review(ledger.view(), proposal, viewing_key(ledger.key(kMill)))->own_share,
            std::nullopt);
  const ledger::Transaction in_flight = prove(kMill, {draw, "D", {5}});
  ledger.enact(read_proposal(to_document(proposal)).value());

  EXPECT_EQ(verdict_of(in_flight), Verdict::committed);
  EXPECT_EQ(ledger.state()->capacity(), Amount{1'751'000});
  EXPECT_EQ(ledger.restore(kBirch).balances.room, Amount{450'999});
}

TEST_F(Governance, ForgedReplayedAndUnderSignedActsAreRefusedByTheToolAndTheLedger) {
  const Proposal freeze = propose(ledger.view(), SetFrozen{}).value();
  const Proposal other = propose(ledger.view(), SetSuspended{"mill"}).value();
  const ledger::Motion motion = motion_of(ledger.view(), freeze).value();
  const ledger::Endorsement alder = signature(kAlder, freeze);
  const ledger::Endorsement stranger =
      ledger::endorse(ledger.id(), motion, governor_of(ledger.key(kMill)));
  const std::vector<std::pair<std::vector<ledger::Endorsement>, std::string>> cases{
      {{}, "under_signed"},
      {{alder, alder}, "under_signed"},
      {{alder, stranger}, "bad_signature"},
      {{alder, signature(kBirch, other)}, "bad_signature"}};
  for (const auto& [signatures, code] : cases) {
    EXPECT_EQ(refusal(freeze, signatures), code);
    const auto receipt = ledger.submit(ledger::Act{motion, signatures});
    EXPECT_TRUE(!receipt || receipt->verdict == Verdict::under_signed);
  }
  EXPECT_EQ(endorse(ledger.view(), freeze, ledger.key(kMill)).error().code, "not_allowed");

  const ledger::Act act = act_of(ledger.view(), freeze, {alder, signature(kBirch, freeze)}).value();
  ASSERT_EQ(verdict_of(act), Verdict::committed);
  ledger.seal();
  EXPECT_TRUE(is_enacted(ledger.view(), motion));
  ledger.enact(SetFrozen{false});
  EXPECT_EQ(refusal(freeze, act.endorsements), "out_of_turn");
  EXPECT_EQ(verdict_of(act), Verdict::out_of_turn);

  Proposal foreign = propose(ledger.view(), SetFrozen{}).value();
  foreign.ledger = {};
  EXPECT_EQ(refusal(foreign, {}), "wrong_ledger");
}

TEST_F(Governance, EveryProposalSurvivesItsFileAndNoDamagedFileIsRead) {
  for (const Measure& measure : std::vector<Measure>{
           Admit{{newcomer("dogwood", notes::Role::bank)}}, SetSuspended{"mill", false},
           SetFrozen{}, Raise{{5}, {}, {"alder"}}, NewFormat{ledger::Format{3}},
           Deploy{"auction/1"}, EndPeriod{}, EndPeriod{1'806'537'600'001}}) {
    const Proposal proposal{ledger.id(), 1, measure};
    const Json document = to_document(proposal);
    EXPECT_EQ(encode(read_proposal(Json::parse(document.dump())).value()), encode(proposal));
    for (const auto& [key, value] : document.items()) {
      Json damaged = document;
      damaged[key] = -1;
      EXPECT_EQ(read_proposal(damaged).error().code, "bad_document") << key;
    }
  }
  EXPECT_FALSE(read_proposal(Json::array()));
}

TEST(UntrustedJson, HasNoNameTwiceInOneObjectAndIsNotDeep) {
  const char* plain = R"({"a":[{"a":1},{"a":{"b":2}}],"b":{"a":3}})";
  EXPECT_EQ(document::parse_untrusted(plain), Json::parse(plain));
  for (const std::string& text : {R"({"a":1,"b":{},"a":2})"s, R"({"a":[{"b":1,"b":1}]})"s, "{"s,
                                  std::string(20, '[') + std::string(20, ']')}) {
    EXPECT_TRUE(document::parse_untrusted(text).is_null()) << text;
  }
}

TEST(Measure, AChangeOfValidatorsMayLeaveOutEitherList) {
  const auto removal = read_measure({{"action", "validators"}, {"remove", {"alder-1"}}});
  EXPECT_EQ(std::get<ledger::ValidatorChange>(removal.value()).remove.size(), 1);
  EXPECT_TRUE(read_measure({{"action", "validators"}, {"add", Json::array()}}));
}

}  // namespace
}  // namespace pledger::consortium
