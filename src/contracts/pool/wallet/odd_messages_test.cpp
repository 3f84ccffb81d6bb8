// The relation of format 4 checks no message's body, so a wallet must take any that arrives.
#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/relation.h"
#include "contracts/pool/wallet/test_lines.h"

namespace pledger::pool::odd_messages_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using enum Operation;

class OddMessages : public ::testing::Test {
 protected:
  // As an altered wallet would, since `build` refuses these.
  void send_unchecked(MemberId from, const LedgerRequest& request) {
    consortium::TestLedger& ledger = world.ledger;
    const Decision stand_in{{pay, "ANY", {1}, request.to}, Outcome::withdrawn};
    const Unproved honest =
        build(ledger.state(), ledger.key(from), ledger.plan(from, {stand_in})).value();
    auto witness = dynamic_cast<const RequestWitness&>(*honest.witness);
    witness.plan.decisions = {{request}};
    witness.plan.outputs.at(0).balances += change_for_sender(request.operation, request.amount);
    const ledger::Statement statement = witness.assemble().value().statement;
    const ledger::Proof proof = ledger.prover().prove(ledger.id(), statement, witness).value();
    ASSERT_EQ(ledger.submit(ledger::Transaction{statement, proof})->verdict,
              ledger::Verdict::committed);
    ledger.seal();
  }

  TestWorld world;
};

TEST_F(OddMessages, StopNeitherSideAndTheirMoneyArrives) {
  const Bytes nonsense = as_details(Bytes{0xff});
  send_unchecked(kMill, {pay, "A", {14}, kAlder, 0, nonsense});
  const Place payment{world.ledger.seals().back().header.end - 1};
  send_unchecked(kAlder, {accept, to_string(payment), {}, kMill, 0, nonsense});
  send_unchecked(kMill, {kFirstNotice, "N", {}, kAlder, 0, nonsense});
  for (const Operation operation : {terms, extend, reverse, pay, kFirstNotice, kLastNotice})
    send_unchecked(kAlder, {operation, "B", {}, kMill, 0, nonsense});

  TestParty alder(world, kAlder);
  TestParty mill(world, kMill);
  for (TestParty* party : {&alder, &mill})
    EXPECT_EQ(party->ask(pool::draw("AFTERWARDS", 1)).outcome(), Outcome::committed);
  EXPECT_EQ(alder.balances().cash, Amount{15});
  EXPECT_EQ(book_of(alder).lent_to(kMill), book_of(mill).borrowed_from(kAlder));
  EXPECT_EQ(book_of(alder).lent_to(kMill).paid_out, Amount{14});
}

}  // namespace
}  // namespace pledger::pool::odd_messages_test
