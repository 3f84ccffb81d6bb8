// Each test starts from an honest witness, cheats in one way, and names the rule that stops it.
#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/place.h"
#include "contracts/pool/rules/relation.h"

namespace pledger::pool {
namespace {

using namespace consortium;
using enum Operation;
using ledger::Verdict;
using testing::HasSubstr;

class Attack : public testing::Test {
 protected:
  RequestWitness honest(MemberId member, const LedgerRequest& request) const {
    const Unproved built =
        build(ledger.state(), ledger.key(member), ledger.plan(member, {{request}})).value();
    return dynamic_cast<const RequestWitness&>(*built.witness);
  }
  std::string broken_rule(const ledger::Statement& claimed) const {
    const auto proof = ledger.prover().prove(ledger.id(), claimed, witness);
    return proof ? "none" : proof.error().message;
  }
  // With the statement that suits the altered witness best.
  std::string broken_rule() const { return broken_rule(statement()); }
  ledger::Statement statement() const { return witness.assemble().value().statement; }
  ledger::Transaction proved() const {
    return {statement(), ledger.prover().prove(ledger.id(), statement(), witness).value()};
  }

  TestLedger ledger;
  RequestWitness witness = honest(kAlder, {grant, "G-1", {500}, kMill});
};

TEST_F(Attack, TheHonestWitnessHolds) { EXPECT_EQ(broken_rule(), "none"); }

TEST_F(Attack, TwoEqualNotesStillHaveDifferentNullifiers) {
  const notes::ViewingKey mill = viewing_key(ledger.key(kMill));
  const notes::Note note =
      read_received(*ledger.state(), mill, kMill, kAlder, scan_row_of(statement()))
          ->notes.at(0)
          .note;
  const auto nullifier_at = [&](ledger::Position position, uint8_t slot) {
    return piece_nullifier(ledger.state()->scope(), mill, note, {position, slot});
  };
  EXPECT_NE(nullifier_at(8, 2), nullifier_at(9, 2));
  EXPECT_NE(nullifier_at(8, 2), nullifier_at(8, 1));
}

TEST_F(Attack, NamingAnotherPlaceForASecondNullifier) {
  const RequestWitness before = witness;
  for (const ledger::Position step : {uint64_t{1}, uint64_t{1} << ledger::kTreeDepth}) {
    witness = before;
    witness.plan.inputs[0].position += step;
    EXPECT_THAT(broken_rule(), HasSubstr("in the tree"));
  }
  witness = before;
  ++witness.plan.inputs[0].held.slot;
  EXPECT_THAT(broken_rule(), HasSubstr("opens its commitment"));
}

TEST_F(Attack, PublishingAVictimsNullifierOrKeyAsADummy) {
  const ledger::Statement victims = honest(kMill, {draw, "D", {1}}).assemble()->statement;
  ledger::Statement claimed = statement();
  claimed.nullifiers.back() = victims.nullifiers[0];
  EXPECT_THAT(broken_rule(claimed), HasSubstr("every nullifier is derived"));
  claimed = statement();
  claimed.keys = victims.keys;
  EXPECT_THAT(broken_rule(claimed), HasSubstr("every request key is derived"));
}

TEST_F(Attack, CarryingOneRequestTwiceUnderOneKey) {
  witness.plan = ledger.plan(kAlder, {{{grant, "G", {5}, kMill}}, {{grant, "G", {6}, kMill}}});
  EXPECT_THAT(broken_rule(), HasSubstr("no request is carried twice"));
  witness.plan =
      ledger.plan(kAlder, {{{accept, "P7-0", {}, kMill}}, {{return_release, "P7-0", {6}, kMill}}});
  EXPECT_THAT(broken_rule(), HasSubstr("no request is carried twice"));
}

TEST_F(Attack, CarryingMoreRequestsThanKeys) {
  while (witness.plan.decisions.size() <= kMaxRequestsPerTx) {
    witness.plan.decisions.push_back(
        {{draw, std::to_string(witness.plan.decisions.size()), {1}}, Outcome::no_room});
  }
  EXPECT_THAT(broken_rule(ledger::Statement{contract(), ledger.anchor()}), HasSubstr("too many"));
}

TEST_F(Attack, OpeningACommitmentAnotherWay) {
  const RequestWitness before = witness;
  const std::vector<void (*)(notes::Note&)> changes{
      [](notes::Note& note) { note.content.values[0].cents += int64_t{1} << 56; },
      [](notes::Note& note) { note.content.count = 2; },
      [](notes::Note& note) { note.content.spare.emplace(); },
      [](notes::Note& note) { note.unique.bytes.back() ^= 1; },  // For a second nullifier.
      [](notes::Note& note) { note.blinding.bytes.back() ^= 1; }};
  for (const auto change : changes) {
    witness = before;
    change(witness.plan.inputs[0].held.note);
    EXPECT_THAT(broken_rule(), HasSubstr("opens its commitment"));
  }
}

TEST_F(Attack, SpendingAPieceBeyondTheCount) {
  witness.plan.inputs[0].index = 1;
  EXPECT_THAT(broken_rule(), HasSubstr("within its note's count"));
}

TEST_F(Attack, SendingDustAsManyPieces) {
  const notes::Scope& scope = ledger.state()->scope();
  notes::Frame frame{witness.key, witness.sender, witness.salt};
  frame.parcel = {*witness.counterparty, {.count = 4'000}};
  const auto framed = notes::assemble(scope, frame, ledger.anchor(), {}).value();
  EXPECT_THAT(check_frame(scope, frame, {}, framed.statement).error().message,
              HasSubstr("a new note is one piece"));
}

TEST_F(Attack, KeepingPiecesThatAReaderWouldMiscount) {
  const notes::Scope& scope = ledger.state()->scope();
  const auto may_keep = [&](uint16_t count, ledger::Format format, bool is_allowed = true) {
    const notes::Frame frame{.key = witness.key,
                             .sender = witness.sender,
                             .kept = {{.count = count}},
                             .may_keep_pieces = is_allowed};
    const auto framed = notes::assemble(scope, frame, {ledger.anchor(), format}, {}).value();
    return check_frame(scope, frame, {}, framed.statement).has_value();
  };
  EXPECT_TRUE(may_keep(notes::kMaxPieces, ledger::Format::v3));
  for (const uint16_t count : {0, 3, 8192}) EXPECT_FALSE(may_keep(count, ledger::Format::v3));
  EXPECT_FALSE(may_keep(2, ledger::Format::v2));
  EXPECT_FALSE(may_keep(2, ledger::Format::v3, /*is_allowed=*/false));
}

TEST_F(Attack, TakingMoreFromAKeptPieceThanItsShare) {
  witness = honest(kPress, {draw, "CUT", {7}});
  witness.plan.outputs.at(0).pieces = 4;
  const Balances whole = witness.plan.outputs[0].balances;
  ASSERT_EQ(ledger.submit(proved())->verdict, Verdict::committed);
  ledger.seal();
  const RequestWitness with_all = witness = honest(kPress, {draw, "ALL", {1}});
  const std::vector<notes::Input>& pieces = with_all.plan.inputs;
  ASSERT_EQ(pieces.size(), 4U);
  ASSERT_EQ(with_all.plan.outputs.at(0).balances, whole + change_for_sender(draw, {1}));
  const ledger::Transaction spends_all = proved();

  witness.plan.inputs = {pieces[3]};
  EXPECT_THAT(broken_rule(), HasSubstr("exactly what is left"));
  const Balances share = balances_of(pieces[3].held.note, 3);
  witness.plan.decisions.clear();
  witness.plan.inputs = {pieces[3], pieces[3]};
  witness.plan.outputs = {{share + share}};
  EXPECT_THAT(broken_rule(), HasSubstr("spent twice"));
  witness.plan.inputs = {pieces[2]};  // Only the last has the remainders.
  witness.plan.outputs = {{share}};
  EXPECT_THAT(broken_rule(), HasSubstr("exactly what is left"));

  witness.plan.inputs = {pieces[3]};
  ASSERT_EQ(ledger.submit(proved())->verdict, Verdict::committed);
  EXPECT_EQ(ledger.submit(spends_all)->verdict, Verdict::spent);
}

TEST_F(Attack, SpendingWithAnotherKey) {
  witness.key = ledger.key(kBirch);
  EXPECT_THAT(broken_rule(), HasSubstr("spending key is the sender's"));
}

TEST_F(Attack, SpendingAnothersNote) {
  witness.plan.inputs = ledger.plan(kBirch, {}).inputs;
  EXPECT_THAT(broken_rule(), HasSubstr("each input is the sender's"));
}

TEST_F(Attack, SpendingAPieceTwiceInOneTransaction) {
  witness.plan.inputs.push_back(witness.plan.inputs[0]);
  witness.plan.outputs.push_back({balances_of(witness.plan.inputs[0].held.note)});
  EXPECT_THAT(broken_rule(), HasSubstr("spent twice"));
  EXPECT_FALSE(ledger::prepare(ledger.id(), ledger::Transaction{statement()}));
}

TEST_F(Attack, SpendingAPieceTwiceInOneSealOrLater) {
  const auto rival = [&](const char* ref) {
    return ledger.prove(kAlder, ledger.plan(kAlder, {{{draw, ref, {1}}}})).value();
  };
  const std::array rivals{rival("A"), rival("B"), rival("C")};
  EXPECT_EQ(ledger.submit(rivals[0]).value().verdict, Verdict::committed);
  EXPECT_EQ(ledger.submit(rivals[1]).value().verdict, Verdict::spent);
  ledger.seal();
  EXPECT_EQ(ledger.submit(rivals[2]).value().verdict, Verdict::spent);
}

TEST_F(Attack, AnInputThatIsNotInTheTree) {
  notes::HeldNote& held = witness.plan.inputs[0].held;
  held.note.content.values[0] += {1};
  held.commitments[held.slot] = commitment_of(ledger.state()->scope(), held.note);
  witness.plan.outputs[0].balances.room += {1};
  EXPECT_THAT(broken_rule(), HasSubstr("in the tree"));
}

TEST_F(Attack, NegativeAndOverflowingAmounts) {
  const Balances left = witness.plan.outputs[0].balances;
  witness.plan.outputs = {{left + Balances{{7}}}, {Balances{{-7}}}};
  EXPECT_THAT(broken_rule(), HasSubstr("values are in range"));

  // These add up to the honest sum modulo 2^64.
  witness = honest(kAlder, {draw, "D", {1}});
  const Amount half{std::numeric_limits<int64_t>::max()};
  witness.plan.outputs[0].balances.room += {2};
  witness.plan.outputs.resize(3, {Balances{half}});
  EXPECT_THAT(broken_rule(), HasSubstr("values are in range"));

  witness = honest(kAlder, {draw, "D", {1}});
  witness.plan.decisions[0].request.amount = {-1};
  EXPECT_THAT(broken_rule(), HasSubstr("an amount is from 0.01"));

  const ledger::Statement any = statement();
  witness.plan.decisions.clear();
  for (int i = 0; i < 20; ++i) {
    witness.plan.decisions.push_back({{draw, std::to_string(i), notes::kMaxAmount}});
  }
  EXPECT_THAT(broken_rule(any), HasSubstr("sums are in range"));
}

TEST_F(Attack, MakingRoomOrLosingDebt) {
  witness.plan.outputs[0].balances.room += {1};
  EXPECT_THAT(broken_rule(), HasSubstr("exactly what is left"));
  witness = honest(kMill, {draw, "D", {1}});
  witness.plan.outputs[0].balances.drawn -= {1};
  EXPECT_THAT(broken_rule(), HasSubstr("exactly what is left"));
}

TEST_F(Attack, ADrawAndARepaymentThatCoverEachOther) {
  witness.plan = {ledger.anchor(), {}, {{{draw, "D", {9}}}, {{repay, "R", {9}}}}};
  EXPECT_THAT(broken_rule(), HasSubstr("cover each request in its turn"));
}

TEST_F(Attack, HidingADrawFromTheTotal) {
  witness = honest(kMill, {draw, "D", {100}});
  ledger::Statement claimed = statement();
  claimed.transcript =
      transcript_of(*ledger.state(), {witness.key, witness.sender, witness.salt}, {});
  EXPECT_THAT(broken_rule(claimed), HasSubstr("the transcript is the contract's"));
}

TEST_F(Attack, ActingBeyondOnesRole) {
  witness = honest(kMill, {release, "R", {5}, kAlder});
  witness.plan.decisions[0].request.operation = grant;
  EXPECT_THAT(broken_rule(), HasSubstr("only a bank can grant"));

  witness.sender.member.role = notes::Role::bank;
  EXPECT_THAT(broken_rule(), HasSubstr("in the sender's registry"));

  witness = honest(kMill, {pay, "P", {5}, kAlder});
  witness.plan.decisions[0].request.to = kPress;
  witness.counterparty = ledger.state()->registry().membership(kPress);
  EXPECT_THAT(broken_rule(), HasSubstr("to or from a bank"));
}

TEST_F(Attack, AnExporterAnswersAPaymentOrChangesALine) {
  witness = honest(kMill, {pay, "P7-0", {5}, kAlder});
  for (const Operation operation :
       {accept, return_payment, return_release, stop, resume, cut, write_off}) {
    witness.plan.decisions[0].request.operation = operation;
    witness.plan.decisions[0].request.amount = {has_amount(operation) ? 5 : 0};
    EXPECT_THAT(broken_rule(), HasSubstr("only a bank can answer"));
  }
}

TEST_F(Attack, ASecondKeyForOnePayment) {
  for (const char* ref : {"P07-0", "P7-00", "P7-256", "P+7-0", "P7", "7-0"}) {
    witness.plan = ledger.plan(kAlder, {{{accept, ref, {}, kMill}}});
    EXPECT_THAT(broken_rule(), HasSubstr("name the payment by its id")) << ref;
  }
}

TEST_F(Attack, AGrantInAFreezeDressedAsAReturn) {
  ledger.commit(kMill, {release, "R", {700}, kAlder});
  const ledger::Position released_at = ledger.seals().back().header.end - 1;
  ledger.enact(SetFrozen{});
  const auto returning = [&](ledger::Position position, MemberId to, std::vector<int64_t> cents) {
    std::vector<Decision> decisions;
    for (const int64_t amount : cents) {
      const Place place{position, static_cast<uint8_t>(decisions.size())};
      decisions.push_back({{return_release, to_string(place), {amount}, to}});
    }
    witness = honest(kAlder, decisions[0].request);
    witness.plan = ledger.plan(kAlder, decisions);
    return broken_rule();
  };
  const auto is_stopped = HasSubstr("returns only room of the released note");
  EXPECT_EQ(returning(released_at, kMill, {300, 400}), "none");
  EXPECT_THAT(returning(released_at, kMill, {701}), is_stopped);
  EXPECT_THAT(returning(released_at, kMill, {300, 401}), is_stopped);
  EXPECT_THAT(returning(released_at, kPress, {1}), is_stopped);
  EXPECT_THAT(returning(witness.plan.inputs[0].position, kMill, {1}), is_stopped);
}

TEST_F(Attack, AMadeUpRegistryIsProvedAndRefused) {
  witness = honest(kMill, {draw, "D", {5}});
  witness.sender.member.role = notes::Role::bank;
  EXPECT_EQ(ledger.submit(proved()).value().verdict, Verdict::transcript_failed);
}

TEST_F(Attack, TwoCounterpartiesInOneTransaction) {
  witness.plan.decisions.push_back({{grant, "G-2", {1}, kPress}, Outcome::no_room});
  EXPECT_THAT(broken_rule(), HasSubstr("counterparty"));
}

TEST_F(Attack, ASecondKeyForOneRef) {
  witness.plan.decisions[0].request.ref = "g-1";
  EXPECT_THAT(broken_rule(), HasSubstr("normal form"));
}

TEST_F(Attack, ARefusalWithAFalseReason) {
  for (const Outcome outcome : {Outcome::frozen, Outcome::suspended}) {
    witness.plan = {ledger.anchor(), {}, {{{draw, "D", {9}}, outcome}}};
    EXPECT_THAT(broken_rule(), HasSubstr("reason is true"));
  }
}

TEST_F(Attack, SpendingInAnotherLedgerOrContract) {
  const ledger::LedgerId other{{1}};
  EXPECT_FALSE(ledger.prover().prove(other, statement(), witness));
  EXPECT_FALSE(proof::MockVerifier(proof::CpuCost::zero()).verify(other, proved()));

  const notes::Frame frame{witness.key, witness.sender, witness.salt, witness.plan.inputs};
  const notes::Scope elsewhere{ledger.id(), proof::contract_id("other/1")};
  const auto framed = notes::assemble(elsewhere, frame, ledger.anchor(), {}).value();
  EXPECT_THAT(check_frame(elsewhere, frame, {}, framed.statement).error().message,
              HasSubstr("opens its commitment"));
}

TEST_F(Attack, PassingACommitmentOffAsALeaf) {
  notes::Input& input = witness.plan.inputs[0];
  const ledger::TreeHash disguised{input.held.commitments[input.held.slot].bytes};
  witness.plan.anchor.root = ledger::root_from_path(disguised, input.position, input.path).value();
  EXPECT_THAT(broken_rule(), HasSubstr("in the tree"));
}

// Garbage or swapped boxes, false tags, and every other byte but the anchor's seal number, which
// the ledger checks against the root.
TEST_F(Attack, ChangingAnyByteOfTheStatement) {
  const ledger::Transaction transaction = proved();
  const Bytes bytes = encode(transaction.statement);
  for (size_t at = 0; at < bytes.size(); ++at) {
    Bytes changed = bytes;
    changed[at] ^= 1;
    const auto claimed = decode<ledger::Statement>(changed);
    if (!claimed) continue;
    EXPECT_FALSE(ledger.submit(ledger::Transaction{*claimed, transaction.proof})) << at;
    if (claimed->anchor.seal == transaction.statement.anchor.seal) {
      EXPECT_NE(broken_rule(*claimed), "none") << at;
    }
  }
}

TEST_F(Attack, PaddedBytesAndInvalidPoints) {
  Bytes padded = encode(proved());
  padded.push_back(0);
  EXPECT_FALSE(decode<ledger::Transaction>(padded));

  ledger::Transaction transaction = proved();
  std::get<ledger::AddToSum>(transaction.statement.transcript.back())
      .addend.masked.bytes.fill(0xff);
  EXPECT_FALSE(ledger::prepare(ledger.id(), transaction));
}

TEST_F(Attack, ABoxCopiedOntoAnotherLeafIsPassedOver) {
  const ledger::Statement sent = statement();
  const notes::ViewingKey mill = viewing_key(ledger.key(kMill));
  ledger::ScanRow row{ledger::leaf_of(sent), sent.delivery};
  ASSERT_TRUE(read_received(*ledger.state(), mill, kMill, kAlder, row));

  row.leaf = [&] {
    ledger::Statement elsewhere = sent;
    elsewhere.contract = proof::contract_id("other/1");
    return leaf_of(elsewhere);
  }();
  EXPECT_FALSE(read_received(*ledger.state(), mill, kMill, kAlder, row));
  EXPECT_FALSE(read_own(*ledger.state(), viewing_key(witness.key), kAlder, row,
                        {sent.nullifiers, sent.own_box}));
}

TEST_F(Attack, TheSenderCannotSeeItsGrantBeingSpent) {
  ledger.submit(proved()).value();
  ledger.seal();
  const Plan plan = ledger.plan(kMill, {});
  const notes::Input& granted = plan.inputs.back();
  const auto spend = ledger.prove(kMill, plan).value().statement;
  const auto nullifier_for = [&](MemberId member) {
    return piece_nullifier(ledger.state()->scope(), viewing_key(ledger.key(member)),
                           granted.held.note, granted.id());
  };
  EXPECT_THAT(spend.nullifiers, testing::Contains(nullifier_for(kMill)));
  EXPECT_THAT(spend.nullifiers, testing::Not(testing::Contains(nullifier_for(kAlder))));
}

}  // namespace
}  // namespace pledger::pool
