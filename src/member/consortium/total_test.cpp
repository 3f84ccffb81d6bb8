#include "consortium/total.h"

#include <gmock/gmock.h>

#include "consortium/act_check.h"
#include "consortium/discrete_log.h"
#include "consortium/sums.h"
#include "consortium/testing/test_ledger.h"

namespace pledger::consortium {
namespace {

using enum pool::Operation;
using notes::Amount;

class Total : public testing::Test {
 protected:
  void observe() {
    if (auto end = period_ended_by(ledger.seals().back().header, ledger.fields(), ends))
      ends.push_back(*end);
  }
  void end_period_on(uint64_t day) {
    ledger.set_time(day * kDayMs);
    ledger.enact(EndPeriod{});
    observe();
  }
  Result<Share> share_of(notes::MemberId bank, uint64_t today = 1000) const {
    return give_share(ledger.view(), ends.back(), ledger.key(bank), today * kDayMs);
  }
  std::vector<Share> all_shares() const {
    return {share_of(kAlder).value(), share_of(kBirch).value(), share_of(kCedar).value()};
  }
  Result<Amount> open(const std::vector<Share>& shares) const {
    return combine_shares(ledger.view(), ends.back(), shares)
        .and_then([&](const Combined& combined) {
          return find_amount(combined.point, ledger.state()->capacity(), 1);
        });
  }

  // What a wallet says once every bank has signed it, whatever their own wallets said.
  Result<> force_on(uint64_t day, const Proposal& proposal) {
    const ledger::Fields before = ledger.fields();
    ledger.set_time(day * kDayMs);
    EXPECT_EQ(ledger.force(motion_of(ledger.view(), proposal).value()), ledger::Verdict::committed);
    observe();
    return check_acts(ledger.id(), before, ledger.fields(), ledger.seals().back().scan.acts);
  }
  Proposal proposed(const Measure& measure) const {
    return propose(ledger.view(), measure).value();
  }

  TestLedger ledger;
  std::vector<PeriodEnd> ends;
};

TEST_F(Total, ALaterEndIsRefusedUntilTheEnactedOneHasCome) {
  ledger.enact(EndPeriod{90 * kDayMs});
  const Proposal later = proposed(EndPeriod{180 * kDayMs});
  const std::vector signatures{endorse(ledger.view(), later, ledger.key(kAlder)).value(),
                               endorse(ledger.view(), later, ledger.key(kBirch)).value()};
  EXPECT_FALSE(act_of(ledger.present_view(), later, signatures));
  ledger.set_time(90 * kDayMs);
  ledger.seal(/*even_if_empty=*/true);
  EXPECT_TRUE(act_of(ledger.present_view(), later, signatures));
}

TEST_F(Total, AnEndCannotBeEnactedOnceItsTimeHasPassed) {
  const Proposal proposal = proposed(EndPeriod{5 * kDayMs});
  const ledger::Motion signed_in_time = motion_of(ledger.view(), proposal).value();
  Proposal longer_lived = proposal;
  longer_lived.expires_unix_ms = 6 * kDayMs;
  EXPECT_FALSE(endorse(ledger.view(), longer_lived, ledger.key(kAlder)));

  ledger.set_time(5 * kDayMs);
  ledger.seal(/*even_if_empty=*/true);
  EXPECT_FALSE(propose(ledger.present_view(), EndPeriod{5 * kDayMs}));
  EXPECT_EQ(ledger.force(signed_in_time), ledger::Verdict::out_of_turn);
}

TEST_F(Total, IsTheSumOfAllDrawnAtTheNamedSeal) {
  ledger.enact(EndPeriod{5 * kDayMs});
  ledger.commit(kPress, {draw, "A", {12'345}});
  observe();
  EXPECT_TRUE(ends.empty());
  ledger.set_time(5 * kDayMs);
  ledger.commit(kMill, {repay, "B", {45}});
  observe();
  ledger.commit(kMill, {draw, "LATER", {1}});
  observe();

  ASSERT_EQ(ends.size(), 1U);
  EXPECT_EQ(open(all_shares()), Amount{30'000 + 12'345 - 45});
}

TEST_F(Total, StaysClosedWithOneShareMissingOrFalse) {
  end_period_on(1);
  std::vector<Share> shares = all_shares();
  shares[2].point = shares[1].point;
  EXPECT_THAT(open(shares).error().message, testing::HasSubstr("share of cedar is false"));
  shares[2] = shares[1];
  EXPECT_THAT(open(shares).error().message, testing::HasSubstr("without the share of cedar"));

  // Not only by that check: the other two shares leave a point that is no possible total.
  crypto::Point rest = crypto::Point::decode(ends[0].outstanding.masked).value();
  for (const size_t bank : {0, 1}) rest = rest - crypto::Point::decode(shares[bank].point).value();
  EXPECT_FALSE(find_amount(rest, ledger.state()->capacity(), 1));
  EXPECT_EQ(share_of(kMill).error().code, "not_allowed");
}

TEST_F(Total, IsNotOpenedTwiceWithinTheInterval) {
  end_period_on(1);
  const std::vector<Share> first = all_shares();
  end_period_on(28);
  EXPECT_EQ(share_of(kAlder).error().code, "too_soon");
  ledger.commit(kPress, {draw, "A", {1}});
  end_period_on(29);
  EXPECT_EQ(share_of(kAlder, 28).error().code, "too_soon");  // The leader's clock is ahead.
  EXPECT_EQ(open(first).error().code, "bad_share");
  EXPECT_EQ(open(all_shares()), Amount{30'001});
}

TEST_F(Total, OpensAfterABankRetiresWithItsConsent) {
  Proposal retiring = proposed(Retire{"cedar"});
  Retire& retire = std::get<Retire>(retiring.measure);
  EXPECT_FALSE(consent_to(ledger.view(), retire, retiring.id, ledger.key(kAlder)));
  retire.consent = consent_to(ledger.view(), retire, retiring.id, ledger.key(kCedar)).value();
  EXPECT_EQ(propose(ledger.view(), retire).error().code, "bad_consent");
  ASSERT_TRUE(force_on(1, retiring));
  ASSERT_TRUE(force_on(2, proposed(NewSum{})));
  std::vector<Share> shares = all_shares();

  ledger.commit(kMill, {repay, "B", {45}});
  end_period_on(30);
  EXPECT_EQ(share_of(kCedar).error().code, "not_allowed");
  const std::vector<Share> later{share_of(kAlder).value(), share_of(kBirch).value()};
  const Combined change = combine_shares(ledger.view(), ends.back(), later).value();
  EXPECT_EQ(change.since_unix_ms, 2 * kDayMs);
  EXPECT_EQ(change.point, crypto::Point::generator_times(crypto::Scalar::of(-45)));
  shares.insert(shares.end(), later.begin(), later.end());
  EXPECT_EQ(open(shares), Amount{30'000 - 45});
}

TEST_F(Total, KeepsAKeyForAnIntervalAfterNoticeUnlessItsBankConsents) {
  ASSERT_TRUE(force_on(1, proposed(Retire{"cedar"})));
  EXPECT_TRUE(check_departures(ledger.view(), 29 * kDayMs));
  EXPECT_THAT(force_on(28, proposed(NewSum{})).error().message,
              testing::HasSubstr("the key of cedar stays in the sum"));
}

// Otherwise a sum that was closed too soon to be opened could be followed at once by an end that
// may be, which would show the few deals between them.
TEST_F(Total, IsNotOpenedWithinTheIntervalOfANewSumsStart) {
  ASSERT_TRUE(force_on(1, proposed(Retire{"cedar"})));
  end_period_on(3);
  EXPECT_FALSE(check_period_may_end({ledger.fields(), ledger.state(), 30 * kDayMs}, ends));
  ASSERT_TRUE(force_on(30, proposed(NewSum{})));
  EXPECT_TRUE(ends.back().too_soon);
  end_period_on(31);
  EXPECT_EQ(share_of(kAlder).error().code, "too_soon");
}

TEST(FindAmount, FindsEveryAmountAroundTheEdgesOfItsTables) {
  for (const int64_t cents :
       {0, 1, 255, 256, 65'535, 65'536, 65'537, 262'143, 262'144, 20'000'001}) {
    const crypto::Point point = crypto::Point::generator_times(crypto::Scalar::of(cents));
    EXPECT_EQ(find_amount(point, {cents}, 2), Amount{cents});
    EXPECT_EQ(find_amount(point, notes::kMaxAmount, 2), Amount{cents});
  }
}

}  // namespace
}  // namespace pledger::consortium
