#include "consortium/member_keys.h"

#include <gmock/gmock.h>

#include "consortium/act_check.h"
#include "consortium/testing/test_ledger.h"
#include "notes/earlier_keys.h"

namespace pledger::consortium {
namespace {

using testing::HasSubstr;

class MemberKeys : public testing::Test {
 protected:
  NewKey change_for(notes::MemberId id) const {
    const notes::Member& member = ledger.state()->registry().members()[id];
    return new_key_of(member.name, member.role, fresh, notes::viewing_key(ledger.key(id)));
  }
  NewKey with_consent(NewKey change, notes::MemberId id) const {
    const pool::Unproved built = consent_to(ledger.view(), change, ledger.key(id)).value();
    change.consent = pool::prove(ledger.prover(), *ledger.state(), built).value();
    return change;
  }
  // What a wallet says once every bank has signed the motion, whatever their own wallets said.
  Result<> force(const ledger::Motion& motion) {
    const ledger::Fields before = ledger.fields();
    EXPECT_EQ(ledger.force(motion), ledger::Verdict::committed);
    return check_acts(ledger.id(), before, ledger.fields(), ledger.seals().back().scan.acts);
  }
  Result<ledger::Motion> motion_for(const Measure& measure) const {
    return motion_of(ledger.view(), propose(ledger.view(), measure).value());
  }
  Result<ledger::Endorsement> sign_at(uint64_t unix_time_ms, const Measure& measure) const {
    return endorse({ledger.fields(), ledger.state(), unix_time_ms},
                   propose(ledger.view(), measure).value(), ledger.key(kAlder));
  }

  TestLedger ledger;
  const notes::SpendingKey fresh = notes::spending_key(notes::random_seed());
};

TEST_F(MemberKeys, ANewKeyWithConsentReadsTheOldOneAndShutsItOut) {
  const pool::Plan plan = ledger.plan(kMill, {{{pool::Operation::draw, "THEFT", {1}}}});
  const ledger::Transaction in_flight = ledger.prove(kMill, plan).value();
  ASSERT_TRUE(force(motion_for(with_consent(change_for(kMill), kMill)).value()));

  EXPECT_EQ(ledger.submit(in_flight)->verdict, ledger::Verdict::transcript_failed);
  EXPECT_FALSE(ledger.prove(kMill, plan));
  const auto earlier =
      earlier_keys_of(ledger.fields(), ledger.state()->registry(), notes::viewing_key(fresh));
  EXPECT_EQ(address_of(earlier.value().at(0)), address_of(notes::viewing_key(ledger.key(kMill))));
}

TEST_F(MemberKeys, ConsentHoldsOnlyForItsKeyAndItsMember) {
  NewKey other = new_key_of("mill", notes::Role::exporter, spending_key(notes::random_seed()),
                            notes::viewing_key(ledger.key(kMill)));
  other.consent = with_consent(change_for(kMill), kMill).consent;
  EXPECT_EQ(motion_for(other).error().code, "bad_consent");
  EXPECT_EQ(consent_to(ledger.view(), other, ledger.key(kAlder)).error().code, "not_allowed");
  other.member.name = "press";
  EXPECT_EQ(check_change(ledger.view(), other).error().code, "bad_key");
}

// A key of the majority's own in the next sum would leave no honest bank in it, with no notice.
TEST_F(MemberKeys, ConsentCoversABanksOtherKeysAndTheWrappedOne) {
  const NewKey agreed = with_consent(change_for(kCedar), kCedar);
  ASSERT_TRUE(motion_for(agreed));

  NewKey altered = agreed;
  const crypto::Scalar secret = opener_secret(spending_key(notes::random_seed()));
  BankKeys& bank = altered.member.bank.value();
  bank.opener = crypto::Point::generator_times(secret).encode();
  bank.possession = prove_equal_logs(
      secret, crypto::Point(),
      encode(as_bytes("possession"), altered.member.name, altered.member.keys, bank.governor));
  ASSERT_TRUE(check_change(ledger.view(), altered));
  EXPECT_EQ(motion_for(altered).error().code, "bad_consent");

  altered = agreed;
  altered.wrapped_key.back() ^= 1;
  EXPECT_EQ(motion_for(altered).error().code, "bad_consent");
}

TEST_F(MemberKeys, WithoutConsentANewKeyWaitsForSevenDaysOfPublicLock) {
  EXPECT_EQ(motion_for(change_for(kMill)).error().code, "needs_consent");
  ledger.set_time(100 * kDayMs);
  ASSERT_TRUE(force(motion_for(Lock{"mill"}).value()));
  EXPECT_FALSE(ledger.prove(kMill, ledger.plan(kMill, {{{pool::Operation::draw, "A", {1}}}})));

  EXPECT_EQ(sign_at(107 * kDayMs - 1, change_for(kMill)).error().code, "needs_consent");
  EXPECT_TRUE(sign_at(107 * kDayMs, change_for(kMill)));
  ledger.set_time(107 * kDayMs);
  EXPECT_TRUE(force(motion_for(change_for(kMill)).value()));
  EXPECT_FALSE(ledger.state()->registry().find("mill")->locked);
}

TEST_F(MemberKeys, AMajorityThatDoesNotWaitStopsEveryWallet) {
  ledger.set_time(100 * kDayMs);
  ASSERT_TRUE(force(motion_for(Lock{"mill"}).value()));
  ledger.set_time(107 * kDayMs - 1);
  EXPECT_THAT(force(motion_for(change_for(kMill)).value()).error().message,
              HasSubstr("can get no new key until"));
}

TEST_F(MemberKeys, ALockedBankLosesItsVoteUntilItHasANewKey) {
  const auto votes = [&](const notes::SpendingKey& key) {
    return ledger.fields().contains(ledger::kSystem, ledger::kGovernorsField,
                                    governor_of(key).key());
  };
  ASSERT_TRUE(force(motion_for(Lock{"cedar"}).value()));
  EXPECT_FALSE(votes(ledger.key(kCedar)));
  ASSERT_TRUE(force(motion_for(with_consent(change_for(kCedar), kCedar)).value()));
  EXPECT_FALSE(votes(ledger.key(kCedar)));
  EXPECT_TRUE(votes(fresh));
  EXPECT_EQ(governors_of(ledger.fields()).size(), 3U);
}

TEST_F(MemberKeys, TheLastVoterLosesItsLockedVoteOnceAnotherBankHasOne) {
  for (const char* bank : {"cedar", "birch", "alder"})
    ASSERT_TRUE(force(motion_for(Lock{bank}).value()));
  ASSERT_TRUE(force(motion_for(with_consent(change_for(kCedar), kCedar)).value()));
  ASSERT_EQ(governors_of(ledger.fields()).size(), 1U);
  EXPECT_EQ(governors_of(ledger.fields())[0].name, "cedar");
}

TEST_F(MemberKeys, AnEarlierReleasesActThatLeftALockedVoteStandsAndASecondLockEndsTheVote) {
  for (const char* bank : {"cedar", "birch", "alder"})
    ASSERT_TRUE(force(motion_for(Lock{bank}).value()));
  ledger::Motion earlier = motion_for(with_consent(change_for(kCedar), kCedar)).value();
  earlier.steps.pop_back();
  ASSERT_TRUE(force(earlier));
  ASSERT_EQ(governors_of(ledger.fields()).size(), 2U);
  ledger::Act act{motion_for(Lock{"alder"}).value()};
  for (const notes::SpendingKey& key : {fresh, ledger.key(kAlder)})
    act.endorsements.push_back(ledger::endorse(ledger.id(), act.motion, governor_of(key)));
  ASSERT_EQ(ledger.submit(act).value().verdict, ledger::Verdict::committed);
  ledger.seal();
  EXPECT_EQ(governors_of(ledger.fields()).size(), 1U);
}

}  // namespace
}  // namespace pledger::consortium
