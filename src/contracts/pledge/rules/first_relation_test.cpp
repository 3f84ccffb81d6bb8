#include "contracts/pledge/rules/first_relation.h"

#include <gtest/gtest.h>

#include "consortium/testing/test_ledger.h"
#include "crypto/random.h"
#include "notes/ref.h"
#include "testing/known_bug.h"

namespace pledger::pledge {
namespace {

using namespace consortium;

class FirstPledging : public ::testing::Test {
 protected:
  void SetUp() override { ledger.enact(Deploy{kFirstRelation}); }

  FirstWitness pledge(const std::string& invoice, notes::MemberId to) const {
    const notes::Registry& registry = ledger.state()->registry();
    return {{.key = ledger.key(kMill),
             .sender = registry.membership(kMill),
             .salt = crypto::random<ledger::Salt>()},
            {invoice, {100}},
            registry.membership(to)};
  }
  ledger::Statement statement_of(const FirstWitness& witness) const {
    return witness.statement(ledger.id(), ledger.anchor()).value();
  }
  bool can_prove(const FirstWitness& witness) const {
    return witness.satisfies(ledger.id(), statement_of(witness)).has_value();
  }
  ledger::Verdict verdict_of(const FirstWitness& witness) {
    EXPECT_TRUE(can_prove(witness));
    return ledger.apply(ledger::Transaction{statement_of(witness)}).value().verdict;
  }

  TestLedger ledger;
};

TEST_F(FirstPledging, TheLedgerTakesOnePledgeOfAnInvoice) {
  const std::string longest(notes::kMaxRefBytes, 'A');
  EXPECT_EQ(verdict_of(pledge(longest, kAlder)), ledger::Verdict::committed);
  EXPECT_EQ(verdict_of(pledge(longest, kBirch)), ledger::Verdict::spent);
  EXPECT_EQ(verdict_of(pledge("INV-2", kBirch)), ledger::Verdict::committed);
}

TEST_F(FirstPledging, AnAlteredWalletCannotGetRoundTheMarker) {
  FirstWitness witness = pledge("INV-1", kBirch);
  witness.frame.markers = pledge("INV-2", kBirch).frame.markers;
  EXPECT_FALSE(can_prove(witness));
  witness.frame.markers.clear();
  EXPECT_FALSE(can_prove(witness));
  for (const char* spelling : {"inv-1", " INV-1", "'INV-1", "INV\u20111"}) {
    EXPECT_FALSE(can_prove(pledge(spelling, kBirch))) << spelling;
  }
}

TEST_F(FirstPledging, ARetiredMemberPledgesNothing) {
  FirstWitness witness = pledge("INV-1", kBirch);
  witness.frame.sender.member.retired = true;
  const Result<> proved = witness.satisfies(ledger.id(), statement_of(witness));
  ASSERT_FALSE(proved);
  EXPECT_NE(proved.error().message.find("pledges nothing"), std::string::npos);
}

TEST_F(FirstPledging, ANewKeyCannotPledgeAnInvoiceAgainNorTheOldOneRecogniseItsPledges) {
  const notes::ViewingKey first = viewing_key(ledger.key(kMill));
  ASSERT_EQ(verdict_of(pledge("INV-1", kAlder)), ledger::Verdict::committed);
  const notes::SpendingKey key = ledger.key(ledger.renew(kMill));
  const auto under_the_new_key = [&](const std::string& invoice) {
    FirstWitness witness = pledge(invoice, kBirch);
    witness.frame.key = key;
    witness.frame.earlier_keys = {{0, first}};
    return witness;
  };
  EXPECT_EQ(verdict_of(under_the_new_key("INV-1")), ledger::Verdict::spent);
  EXPECT_EQ(verdict_of(under_the_new_key("INV-2")), ledger::Verdict::committed);

  const ledger::Statement shown = statement_of(under_the_new_key("INV-3"));
  const ledger::Nullifier guess =
      marker_nullifier({ledger.id(), shown.contract}, first, as_bytes("INV-3"));
  const pledger::testing::KnownBug mark("TOOL-3");
  EXPECT_EQ(std::ranges::count(shown.nullifiers, guess), 0);
}

}  // namespace
}  // namespace pledger::pledge
