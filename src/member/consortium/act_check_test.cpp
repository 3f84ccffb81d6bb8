#include "consortium/act_check.h"

#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/key_control.h"

namespace pledger::consortium {
namespace {

using ledger::Verdict;
using testing::HasSubstr;

class ActCheck : public testing::Test {
 protected:
  // What a reader says of the newest seal.
  std::string verdict(bool knows_proposals = true) {
    const std::span<const ledger::ActNotice> acts = ledger.seals().back().scan.acts;
    const Result<> checked =
        check_acts(ledger.id(), std::exchange(before, ledger.fields()), ledger.fields(),
                   acts.first(knows_proposals ? acts.size() : 0));
    return checked ? "none" : checked.error().message;
  }
  // An act that claims to deploy a contract, and runs one more query.
  void smuggle(const ledger::ContractId& contract, const ledger::Query& query) {
    const Deploy cover{"cover/" + std::to_string(act_count(ledger.fields()))};
    ledger::Motion motion = motion_of(ledger.view(), propose(ledger.view(), cover).value()).value();
    motion.steps.emplace_back(ledger::Script{contract, {query}});
    ASSERT_EQ(ledger.force(motion), Verdict::committed);
  }
  ledger::Act signed_act(const Measure& measure) const {
    const Proposal proposal = propose(ledger.view(), measure).value();
    return act_of(ledger.view(), proposal,
                  {endorse(ledger.view(), proposal, ledger.key(kAlder)).value(),
                   endorse(ledger.view(), proposal, ledger.key(kBirch)).value()})
        .value();
  }
  std::vector<ledger::Query> attacks_on_the_sum() const {
    pool::Terms own_key = ledger.state()->terms();
    own_key.sum_key = crypto::Point::generator_times(crypto::Scalar::of(7)).encode();
    pool::Terms own_field = own_key;
    own_field.sum_field = "fresh";
    return {ledger::Assign{pool::kTermsField, encode_terms(own_key)},
            ledger::Assign{pool::kTermsField, encode_terms(own_field)},
            ledger::Insert{pool::kOpenersField, encode(kCedar), encode(own_key.sum_key)},
            ledger::Clear{pool::kOpenersField},
            ledger::Assign{pool::kDecryptionIntervalField, encode(uint64_t{1})}};
  }

  TestLedger ledger;
  ledger::Fields before = ledger.fields();
};

TEST_F(ActCheck, PassesEveryMeasureAndALock) {
  const notes::Seed seed = notes::random_seed();
  ledger.add_seed(seed);
  for (const Measure& measure : std::vector<Measure>{
           Admit{{enrolment_of("dogwood", notes::Role::bank, notes::spending_key(seed))}},
           SetSuspended{"mill"}, SetSuspended{"mill", false}, SetFrozen{}, SetFrozen{false},
           Deploy{"auction/1"}, EndPeriod{}, NewFormat{ledger::Format{5}}}) {
    ledger.enact(measure);
    ASSERT_EQ(ledger.seals().back().scan.acts.size(), 1U);
    EXPECT_EQ(verdict(), "none") << describe(measure);
  }

  const auto proved = [&](const Result<pool::Unproved>& built) {
    return pool::prove(ledger.prover(), *ledger.state(), built.value()).value();
  };
  // A lock may change the members earlier in the same seal.
  ledger.submit(proved(build_lock(ledger.state(), ledger.key(kMill), ledger.anchor()))).value();
  ledger.enact(propose(ledger.view(), SetFrozen{}).value());
  EXPECT_EQ(verdict(), "none");

  Proposal raise = propose(ledger.view(), Raise{{9}, {}, {"alder"}}).value();
  std::get<Raise>(raise.measure).openings = {
      proved(take_up(ledger.view(), raise, ledger.key(kAlder), {9}))};
  ledger.enact(raise);
  EXPECT_EQ(verdict(), "none");
}

TEST_F(ActCheck, PassesUnrelatedActsThatWereSignedTogetherAndShareASeal) {
  std::vector<ledger::Act> acts;
  for (const Measure& measure : std::vector<Measure>{SetSuspended{"mill"}, SetFrozen{},
                                                     Deploy{"a/1"}, Deploy{"b/1"}, EndPeriod{}}) {
    acts.push_back(signed_act(measure));
  }
  for (const ledger::Act& act : acts) EXPECT_EQ(ledger.submit(act)->verdict, Verdict::committed);
  ledger.seal();
  ASSERT_EQ(ledger.seals().back().scan.acts.size(), acts.size());
  EXPECT_EQ(verdict(), "none");
}

TEST_F(ActCheck, AKeptReinstatementCannotUndoALaterSuspension) {
  ledger.enact(SetSuspended{"mill"});
  const ledger::Act kept = signed_act(SetSuspended{"mill", false});
  ledger.enact(SetSuspended{"mill", false});
  ledger.enact(SetSuspended{"mill"});
  EXPECT_EQ(ledger.submit(kept)->verdict, Verdict::transcript_failed);
}

TEST_F(ActCheck, StopsOnAnyScriptThatItsProposalDoesNotGive) {
  for (const ledger::Query& query : std::vector<ledger::Query>{
           ledger::Assign{pool::kOutstandingField, encode(crypto::CiphertextBytes{})},
           ledger::Assign{pool::kIntakeField, encode(pool::Intake{.test = true})},
           ledger::Assign{pool::kCapacityField, encode(notes::Amount{1})},
           ledger::Insert{notes::kRegistriesField, encode(notes::RegistryRoot{{1}})}}) {
    smuggle(pool::contract(), query);
    EXPECT_THAT(verdict(), HasSubstr("does not do what it says"));
  }
  smuggle(ledger::kSystem, ledger::Insert{ledger::kGovernorsField, encode(crypto::SignerKey{{1}})});
  EXPECT_THAT(verdict(), HasSubstr("does not do what it says"));
}

TEST_F(ActCheck, StopsOnAnActWithNoProposal) {
  ASSERT_EQ(ledger.force({.title = "Nothing to see"}), Verdict::committed);
  EXPECT_THAT(verdict(), HasSubstr("cannot be made again"));
}

TEST_F(ActCheck, HoldsTheSumsGuardsEvenWhenActsCarryNoProposal) {
  for (const ledger::Query& query : attacks_on_the_sum()) {
    smuggle(pool::contract(), query);
    EXPECT_THAT(verdict(false), HasSubstr("single amounts could be read"));
  }
}

// Every later release must make these acts again, byte for byte and with the same titles.
TEST_F(ActCheck, EachMeasureGivesItsPinnedMotion) {
  const auto key = [](uint8_t byte) {
    return spending_key(notes::Seed(Digest<notes::SeedTag>{{byte}}));
  };
  const Founding founding{
      sample_charter(), {}, 1, {enrolment_of("alder", notes::Role::bank, key(0))}};
  const pool::State::Ptr state = founding_state(founding).value();
  ledger::Fields fields;
  fields.apply({{ledger::kSystem, ledger::kFormatField}, encode(ledger::Format::v2)});
  std::string ids;
  for (const Measure& measure : std::vector<Measure>{
           Admit{{enrolment_of("mill", notes::Role::exporter, key(1))}}, SetSuspended{"alder"},
           SetFrozen{}, Deploy{"auction/1"}, EndPeriod{1'806'537'600'001}}) {
    const auto motion = motion_of({fields, state}, {state->scope().ledger, 0, measure});
    ids += to_hex(ledger::id_of({}, motion.value())).substr(0, 12) + " ";
  }
  EXPECT_EQ(ids, "08196e1dc4c1 83c37b3df9d0 b26580a0fbed 285e6d0afa11 997d2c62aa98 ");
}

}  // namespace
}  // namespace pledger::consortium
