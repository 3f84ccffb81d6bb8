#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/auction/rules/relation.h"
#include "notes/ref.h"

namespace pledger::auction {
namespace {

using namespace consortium;
using ledger::Verdict;
using notes::MemberId;

class Auction : public testing::Test {
 protected:
  Auction() {
    ledger.enact(Deploy{kRelation});
    EXPECT_EQ(play(kMill, List{}), Verdict::committed);
    ledger.seal();
  }

  MoveWitness witness(MemberId member, const Move& move) const {
    return make_witness(ledger.state()->registry(), ledger.key(member), lot, move).value();
  }
  Result<ledger::Transaction> prove(const MoveWitness& witness) const {
    const ledger::Statement statement = witness.statement(ledger.id(), ledger.anchor()).value();
    return ledger.prover()
        .prove(ledger.id(), statement, witness)
        .map([&](const ledger::Proof& proof) { return ledger::Transaction{statement, proof}; });
  }
  Verdict play(MemberId member, const Move& move) {
    return ledger.submit(prove(witness(member, move)).value()).value().verdict;
  }

  std::vector<std::pair<ledger::Position, Event>> events_of(MemberId member) const {
    const notes::ViewingKey key = viewing_key(ledger.key(member));
    std::vector<std::pair<ledger::Position, Event>> events;
    for (const Sighting& seen : ledger.scan(member)) {
      const notes::Scope scope{ledger.id(), contract()};
      const notes::Registry& registry = ledger.state()->registry();
      if (const auto note = open_received(scope, registry, key, member, seen.sender, *seen.row)) {
        events.emplace_back(seen.position, event_of(note->held.note.content, seen.sender));
        events.back().second.received = note->held;
      } else if (const auto own = open_own(scope, registry, key, member, *seen.row, *seen.detail);
                 own && own->record.sent) {
        events.emplace_back(seen.position, event_of(own->record.sent->content, member));
      }
    }
    return events;
  }
  notes::Input bid_number(size_t index) const {
    const auto [position, event] = events_of(kMill).at(index);
    return ledger.input(event.received.value(), position, 0);
  }

  TestLedger ledger;
  Lot lot{kMill, "INV-1", {1'000'000}, 2};
};

TEST_F(Auction, OnlyTheSellerReadsTheBidsAndOnlyTheWinnerHearsOfTheAward) {
  play(kAlder, Bid{{425}});
  play(kBirch, Bid{{390}});
  ledger.seal();
  ASSERT_EQ(events_of(kMill).size(), 2U);
  EXPECT_EQ(events_of(kMill)[1].second.offer, (Offer{id_of(lot), kBirch, {390}}));

  EXPECT_EQ(play(kMill, Close{bid_number(1)}), Verdict::committed);
  EXPECT_EQ(play(kMill, Close{bid_number(0)}), Verdict::spent);
  ledger.seal();
  EXPECT_TRUE(events_of(kBirch).at(1).second.is_award);
  EXPECT_EQ(events_of(kAlder).size(), 1U);
  EXPECT_TRUE(events_of(kCedar).empty());
  EXPECT_TRUE(find_listing(ledger.fields(), id_of(lot))->closed);
}

TEST_F(Auction, NoAlteredWalletBidsAgainWithANewKey) {
  ASSERT_EQ(play(kAlder, Bid{{425}}), Verdict::committed);
  ledger.seal();
  const MemberId renewed = ledger.renew(kAlder);
  const BankKeys present = bank_keys_of(ledger.state()->registry());
  MoveWitness again = witness(renewed, Bid{{300}, present});
  EXPECT_EQ(ledger.submit(prove(again).value())->verdict, Verdict::transcript_failed);
  again.move = Bid{{300}};
  EXPECT_FALSE(prove(again));
  ledger.seal();
  EXPECT_EQ(find_listing(ledger.fields(), id_of(lot))->bids, 1U);

  lot.invoice = "INV-2";
  ASSERT_EQ(play(kMill, List{present}), Verdict::committed);
  ledger.seal();
  EXPECT_EQ(play(renewed, Bid{{300}, present}), Verdict::committed);
  EXPECT_EQ(play(renewed, Bid{{200}, present}), Verdict::spent);
  EXPECT_EQ(witness(renewed, Bid{{1}, present}).statement(ledger.id(), {})->transcript,
            witness(kBirch, Bid{{2}, present}).statement(ledger.id(), {})->transcript);
}

TEST_F(Auction, TheMostKeysFitEveryMoveAndClosingClearsThem) {
  const BankKeys keys(kMaxBankKeys, {9999, 1});
  lot.invoice = std::string(notes::kMaxRefBytes, 'X');
  ASSERT_EQ(play(kMill, List{keys}), Verdict::committed);
  ledger.seal();
  EXPECT_EQ(find_listing(ledger.fields(), id_of(lot))->keys, keys);
  EXPECT_EQ(play(kAlder, Bid{{425}, keys}), Verdict::committed);
  EXPECT_EQ(play(kMill, Close{}), Verdict::committed);
  ledger.seal();
  EXPECT_TRUE(find_listing(ledger.fields(), id_of(lot))->keys.empty());
}

TEST_F(Auction, OfConcurrentBidsExactlyTheCapCommitsAndTheRestGetRetry) {
  std::array banks{kAlder, kBirch, kCedar};
  do {
    lot.invoice += "X";
    play(kMill, List{});
    ledger.seal();
    EXPECT_THAT(
        (std::array{play(banks[0], Bid{{1}}), play(banks[1], Bid{{2}}), play(banks[2], Bid{{3}})}),
        testing::ElementsAre(Verdict::committed, Verdict::committed, Verdict::transcript_failed));
    ledger.seal();
    EXPECT_EQ(find_listing(ledger.fields(), id_of(lot))->bids, 2U);
  } while (std::ranges::next_permutation(banks).found);
}

TEST_F(Auction, ABankBidsOnceAndOnlyWhileTheLotIsOpen) {
  EXPECT_EQ(play(kAlder, Bid{{425}}), Verdict::committed);
  EXPECT_EQ(play(kAlder, Bid{{400}}), Verdict::spent);
  EXPECT_EQ(play(kMill, Close{}), Verdict::committed);
  EXPECT_EQ(play(kBirch, Bid{{400}}), Verdict::transcript_failed);
}

TEST_F(Auction, TheCapCannotBeRaisedNorTheInvoiceListedAgain) {
  lot.max_bids = 3;
  EXPECT_EQ(play(kAlder, Bid{{425}}), Verdict::transcript_failed);
  EXPECT_EQ(play(kMill, List{}), Verdict::spent);
}

TEST_F(Auction, EachMoveNeedsItsRole) {
  MoveWitness by_exporter = witness(kAlder, Bid{{1}});
  by_exporter.key = ledger.key(kPress);
  by_exporter.sender = ledger.state()->registry().membership(kPress);
  EXPECT_THAT(prove(by_exporter).error().message, testing::HasSubstr("only a bank"));

  MoveWitness by_rival = witness(kAlder, Bid{{1}});
  by_rival.move = Close{};
  EXPECT_THAT(prove(by_rival).error().message, testing::HasSubstr("only the seller"));

  MoveWitness misdirected = witness(kAlder, Bid{{1}});
  misdirected.receiver = ledger.state()->registry().membership(kPress);
  EXPECT_THAT(prove(misdirected).error().message, testing::HasSubstr("goes to the seller"));
}

TEST_F(Auction, ASuspensionInThePoolCountsHereAtOnce) {
  const ledger::Transaction in_flight = prove(witness(kAlder, Bid{{1}})).value();
  ledger.enact(SetSuspended{"alder"});
  EXPECT_EQ(ledger.submit(in_flight).value().verdict, Verdict::transcript_failed);
  EXPECT_FALSE(make_witness(ledger.state()->registry(), ledger.key(kAlder), lot, Bid{{1}}));
}

TEST_F(Auction, ASellerCannotAwardARateOrALotThatWasNotBid) {
  play(kAlder, Bid{{425}});
  ledger.seal();
  notes::Input cheaper = bid_number(0);
  cheaper.held.note.content.values[0] = {1};
  EXPECT_FALSE(prove(witness(kMill, Close{cheaper})));

  MoveWitness elsewhere = witness(kMill, Close{bid_number(0)});
  elsewhere.lot.invoice = "INV-2";
  EXPECT_THAT(prove(elsewhere).error().message, testing::HasSubstr("for this invoice"));
}

TEST_F(Auction, NeitherContractSpendsTheOthersNotes) {
  play(kAlder, Bid{{425}});
  ledger.seal();
  EXPECT_EQ(ledger.restore(kMill).history.size(), 1U);
  const notes::Input bid = bid_number(0);
  EXPECT_FALSE(
      ledger.prove(kMill, {ledger.anchor(), {bid}, {}, {{pool::balances_of(bid.held.note)}}}));

  const notes::Input room = ledger.plan(kMill, {}).inputs.at(0);
  const notes::Frame frame{
      ledger.key(kMill), ledger.state()->registry().membership(kMill), {}, {room}};
  const notes::Scope scope{ledger.id(), contract()};
  EXPECT_FALSE(
      check_frame(scope, frame, {}, assemble(scope, frame, ledger.anchor(), {})->statement));
}

// The worst contract that could be deployed: its relation allows anything.
struct Lawless final : proof::Witness {
  ledger::ContractId contract() const override { return proof::contract_id("lawless/1"); }
  Result<> satisfies(const ledger::LedgerId&, const ledger::Statement&) const override {
    return {};
  }
};

TEST_F(Auction, NoContractMintsOrBlocksAnothersNotesOrFields) {
  ledger.enact(Deploy{"lawless/1"});
  const std::array victims{
      ledger.prove(kAlder, ledger.plan(kAlder, {{{pool::Operation::grant, "G", {5}, kPress}}}))
          .value(),
      prove(witness(kAlder, Bid{{425}})).value()};
  for (const ledger::Transaction& victim : victims) {
    ledger::Statement copy = victim.statement;  // The same nullifiers, notes, tags and boxes.
    copy.contract = Lawless().contract();
    copy.transcript = {ledger::Clear{pool::kTermsField}, ledger::Clear{notes::kRegistriesField},
                       ledger::Clear{kLotsField},
                       ledger::Assign{bids_field(id_of(lot)), encode(uint64_t{2})}};
    const ledger::Proof proof = ledger.prover().prove(ledger.id(), copy, Lawless()).value();
    ASSERT_EQ(ledger.submit(ledger::Transaction{copy, proof}).value().verdict, Verdict::committed);
    EXPECT_FALSE(ledger.prover().prove(ledger.id(), victim.statement, Lawless()));
  }
  ledger.seal();
  EXPECT_EQ(ledger.restore(kPress).balances.room, notes::Amount{50'000});
  EXPECT_TRUE(events_of(kMill).empty());
  for (const ledger::Transaction& victim : victims) {
    EXPECT_EQ(ledger.submit(victim).value().verdict, Verdict::committed);
  }
}

TEST(AuctionDeployment, NothingCommitsBeforeIt) {
  TestLedger ledger;
  const MoveWitness witness =
      make_witness(ledger.state()->registry(), ledger.key(kMill), {kMill, "INV-1", {1}, 1}, List{})
          .value();
  const ledger::Statement statement = witness.statement(ledger.id(), ledger.anchor()).value();
  const ledger::Proof proof = ledger.prover().prove(ledger.id(), statement, witness).value();
  EXPECT_EQ(ledger.submit(ledger::Transaction{statement, proof}).value().verdict,
            Verdict::transcript_failed);
}

}  // namespace
}  // namespace pledger::auction
