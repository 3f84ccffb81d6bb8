#include "contracts/pool/rules/opening.h"

#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/cut.h"

namespace pledger::pool {
namespace {

using namespace consortium;
using ledger::Verdict;

class Openings : public testing::Test {
 protected:
  Result<ledger::Transaction> open(MemberId member, const Balances& balances) const {
    const Unproved built =
        build(ledger.state(), ledger.key(member), Opening{intake, {{balances}}}, ledger.anchor())
            .value();
    return prove(ledger.prover(), *ledger.state(), built);
  }

  Verdict enact(const std::array<int64_t, 3>& shares) {
    std::vector<ledger::Transaction> openings;
    for (const MemberId bank : {kAlder, kBirch, kCedar}) {
      const auto built = build_share(ledger.state(), ledger.key(bank), intake,
                                     std::array{kAlder, kBirch, kCedar}, {shares.at(bank)});
      openings.push_back(prove(ledger.prover(), *ledger.state(), built.value()).value());
    }
    ledger::Act act{{1, "raise", intake_steps(intake, openings).value()}};
    for (const MemberId bank : {kAlder, kBirch}) {
      act.endorsements.push_back(endorse(ledger.id(), act.motion, governor_of(ledger.key(bank))));
    }
    return ledger.submit(act).value().verdict;
  }

  TestLedger ledger;
  Intake intake{.amount = {600}};
};

TEST_F(Openings, CommitOnlyIfTheHiddenSharesAddUp) {
  EXPECT_EQ(enact({100, 200, 301}), Verdict::transcript_failed);
  EXPECT_EQ(enact({100, 200, 299}), Verdict::transcript_failed);
  EXPECT_EQ(enact({0, 200, 400}), Verdict::committed);
  ledger.seal();
  EXPECT_EQ(ledger.restore(kCedar).balances.room, Amount{250'400});
}

TEST_F(Openings, NeverHoldOutsideAnAct) {
  EXPECT_EQ(ledger.submit(open(kAlder, {{600}}).value()).value().verdict,
            Verdict::transcript_failed);

  // Nor with the genesis's own intake, which let anyone open anything.
  const auto& first_intake_step =
      std::get<ledger::Script>(ledger.genesis().genesis.founding.steps[2]);
  intake = decode<Intake>(std::get<ledger::Assign>(first_intake_step.transcript[0]).value).value();
  EXPECT_EQ(ledger.submit(open(kMill, as_debt({5})).value()).value().verdict,
            Verdict::transcript_failed);
}

TEST_F(Openings, AreAllThatAnIntakeCarries) {
  EXPECT_FALSE(intake_steps(intake, {ledger.prove(kAlder, ledger.plan(kAlder, {})).value()}));
}

TEST_F(Openings, GiveOnlyBanksOnlyRoomInRange) {
  EXPECT_FALSE(open(kMill, {.room = {600}}));
  EXPECT_FALSE(open(kAlder, {.cash = {600}}));
  EXPECT_FALSE(open(kAlder, as_debt({600})));
  EXPECT_FALSE(build(ledger.state(), ledger.key(kAlder), Opening{intake, {{as_room({-1})}}}));
}

}  // namespace
}  // namespace pledger::pool
