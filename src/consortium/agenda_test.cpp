#include "consortium/agenda.h"

#include <gtest/gtest.h>

#include "consortium/testing/test_ledger.h"

namespace pledger::consortium {
namespace {

class Agenda : public testing::Test {
 protected:
  Result<ledger::Transaction> proved(notes::MemberId member, uint8_t slot,
                                     const Bytes& content) const {
    return pool::prove(
        ledger.prover(), *ledger.state(),
        build_post(ledger.state(), ledger.key(member), ledger.anchor(), slot, content).value());
  }
  Result<> post(notes::MemberId bank, const std::vector<Bytes>& wanted) {
    for (;;) {
      const auto next = next_post(ledger.view(), bank, wanted);
      PLEDGER_TRY(next);
      if (!*next) return {};
      const auto receipt = ledger.submit(proved(bank, (*next)->slot, (*next)->content).value());
      PLEDGER_CHECK(receipt.value().verdict == ledger::Verdict::committed);
      ledger.seal();
    }
  }
  Proposal proposed(const Measure& measure) const {
    return propose(ledger.view(), measure).value();
  }

  TestLedger ledger;
};

TEST_F(Agenda, ShowsAProposalOfManyPartsWithOnlyItsTrueSignatures) {
  Admit admit;
  for (int i = 0; i < 30; ++i) {
    admit.members.push_back(enrolment_of("new-" + std::string(i + 1, 'x'), notes::Role::exporter,
                                         spending_key(notes::random_seed())));
  }
  const Proposal proposal = proposed(admit);
  const std::vector<Bytes> parts = posts_of(proposal).value();
  ASSERT_GT(parts.size(), 2U);
  ASSERT_TRUE(post(kAlder, {parts[0], parts[1]}));
  EXPECT_TRUE(agenda_of(ledger.view()).empty());
  ASSERT_TRUE(post(kAlder, parts));

  const ledger::Endorsement real = endorse(ledger.view(), proposal, ledger.key(kBirch)).value();
  const ledger::Endorsement forged{governor_of(ledger.key(kAlder)).key(), real.signature};
  ASSERT_TRUE(post(kBirch, {post_of(hash_of(proposal), real)}));
  ASSERT_TRUE(
      post(kCedar, {post_of(hash_of(proposal), real), post_of(hash_of(proposal), forged), {1, 2}}));
  EXPECT_EQ(agenda_of(ledger.view()).at(0).endorsements, std::vector{real});
  ledger.enact(proposal);
  EXPECT_TRUE(agenda_of(ledger.view()).empty());
}

TEST_F(Agenda, ABankHasOnlyItsSlotsAndGetsThemBack) {
  EXPECT_FALSE(proved(kMill, 0, {}));
  EXPECT_FALSE(proved(kAlder, pool::kPostSlots, {}));
  for (size_t i = 0; i < pool::kPostSlots; ++i)
    ASSERT_TRUE(post(kAlder, *posts_of(proposed(SetFrozen{}))));
  const std::vector<Bytes> more = posts_of(proposed(Deploy{"a/1"})).value();
  EXPECT_EQ(post(kAlder, more).error().code, "too_many_pending");
  ledger.enact(SetFrozen{});
  EXPECT_TRUE(post(kAlder, more));
}

}  // namespace
}  // namespace pledger::consortium
