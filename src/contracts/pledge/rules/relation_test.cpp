#include "contracts/pledge/rules/relation.h"

#include <gtest/gtest.h>

#include "consortium/scripts.h"
#include "consortium/testing/test_ledger.h"
#include "crypto/random.h"
#include "notes/ref.h"

namespace pledger::pledge {
namespace {

using namespace consortium;
using ledger::Verdict;

struct Past {
  std::optional<notes::Input> book;
  InvoiceSet in_book;
};

class Pledging : public ::testing::Test {
 protected:
  void SetUp() override { ledger.enact(Deploy{kRelation}); }

  notes::Frame frame() const {
    return {.key = key,
            .sender = ledger.state()->registry().membership(kMill),
            .salt = crypto::random<ledger::Salt>(),
            .earlier_keys = earlier_keys};
  }
  PledgeWitness pledge(const std::string& invoice, notes::MemberId to) const {
    Past now = past;
    if (now.book) now.book = ledger.input(now.book->held, now.book->position, 0);
    return {frame(),
            {invoice, {100}},
            ledger.state()->registry().membership(to),
            now.book,
            now.in_book};
  }
  ledger::Statement statement_of(const PledgeWitness& witness) const {
    return witness.statement(ledger.id(), ledger.anchor()).value();
  }
  bool can_prove(const PledgeWitness& witness) const {
    return witness.satisfies(ledger.id(), statement_of(witness)).has_value();
  }
  Verdict verdict_of(const PledgeWitness& witness) {
    EXPECT_TRUE(can_prove(witness));
    const auto [statement, kept] =
        assemble({ledger.id(), contract()}, witness.frame, ledger.anchor(), witness.transcript())
            .value();
    const ledger::Receipt receipt = ledger.apply(ledger::Transaction{statement}).value();
    ledger.seal();
    if (receipt.verdict == Verdict::committed) {
      past.book = {kept.front(), receipt.position};
      past.in_book.insert(item_in_book(as_text(witness.frame.parcel->message.memo)));
    }
    return receipt.verdict;
  }
  void renew() {
    earlier_keys = {{0, viewing_key(key)}};
    key = ledger.key(ledger.renew(kMill));
  }

  TestLedger ledger;
  notes::SpendingKey key = ledger.key(kMill);
  notes::EarlierKeys earlier_keys;
  Past past;
};

TEST_F(Pledging, AnInvoiceIsPledgedOnceAcrossKeys) {
  const std::string longest(notes::kMaxRefBytes, 'A');
  EXPECT_EQ(verdict_of(pledge(longest, kAlder)), Verdict::committed);
  EXPECT_FALSE(can_prove(pledge(longest, kBirch)));
  renew();
  EXPECT_FALSE(can_prove(pledge(longest, kBirch)));
  EXPECT_EQ(verdict_of(pledge("INV-2", kBirch)), Verdict::committed);
  EXPECT_FALSE(can_prove(pledge("INV-2", kAlder)));
}

TEST_F(Pledging, AnAlteredWalletCannotGetRoundTheBook) {
  ASSERT_EQ(verdict_of(pledge("INV-1", kAlder)), Verdict::committed);
  const Past first = past;
  ASSERT_EQ(verdict_of(pledge("INV-2", kAlder)), Verdict::committed);
  renew();
  for (const char* spelling : {"inv-1", " INV-1", "'INV-1", "INV\u20111"}) {
    EXPECT_FALSE(can_prove(pledge(spelling, kBirch))) << spelling;
  }
  PledgeWitness forgets = pledge("INV-3", kBirch);
  forgets.frame.kept = {past.book->held.note.content};
  EXPECT_FALSE(can_prove(forgets));
  PledgeWitness sends_a_book = pledge("INV-3", kBirch);
  sends_a_book.frame.parcel->content.spare = SetRoot{};
  EXPECT_FALSE(can_prove(sends_a_book));
  past.in_book = first.in_book;
  EXPECT_FALSE(can_prove(pledge("INV-2", kBirch)));
  past = first;
  EXPECT_EQ(verdict_of(pledge("INV-2", kBirch)), Verdict::spent);
  past = {};
  EXPECT_EQ(verdict_of(pledge("INV-1", kBirch)), Verdict::spent);
}

TEST_F(Pledging, ARetiredMemberPledgesNothing) {
  PledgeWitness witness = pledge("INV-1", kBirch);
  witness.frame.sender.member.retired = true;
  const Result<> proved = witness.satisfies(ledger.id(), statement_of(witness));
  ASSERT_FALSE(proved);
  EXPECT_NE(proved.error().message.find("pledges nothing"), std::string::npos);
}

TEST_F(Pledging, NoNullifierDependsOnTheInvoice) {
  ASSERT_EQ(verdict_of(pledge("INV-1", kAlder)), Verdict::committed);
  renew();
  EXPECT_EQ(statement_of(pledge("INV-2", kBirch)).nullifiers,
            statement_of(pledge("INV-3", kBirch)).nullifiers);
}

TEST_F(Pledging, AReplacedKeyDoesNotRecogniseALaterPledge) {
  renew();
  const ledger::Nullifiers shown = statement_of(pledge("INV-2", kBirch)).nullifiers;
  for (const ledger::ContractId& id : {contract(), first_contract()}) {
    const auto guess = marker_nullifier({ledger.id(), id}, earlier_keys.at(0), as_bytes("INV-2"));
    EXPECT_EQ(std::ranges::count(shown, guess), 0);
  }
}

TEST_F(Pledging, ALongBookStillHasEachInvoice) {
  for (int number = 0; number < 40; ++number) {
    ASSERT_EQ(verdict_of(pledge(std::to_string(number), kAlder)), Verdict::committed);
    EXPECT_FALSE(can_prove(pledge(std::to_string(number / 2), kBirch)));
  }
}

TEST_F(Pledging, NothingCommitsBesideTheFirstRelation) {
  const ledger::Script script{ledger::kSystem, {deploy(first_contract(), kFirstRelation)}};
  ASSERT_EQ(ledger.force({.title = "deploy", .steps = {script}}), Verdict::committed);
  EXPECT_NE(verdict_of(pledge("INV-1", kBirch)), Verdict::committed);
}

}  // namespace
}  // namespace pledger::pledge
