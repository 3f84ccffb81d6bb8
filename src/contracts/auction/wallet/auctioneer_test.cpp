// What clerks see of auctions, with the pool in the same wallets.
#include "contracts/auction/wallet/auctioneer.h"

#include "contracts/auction/rules/relation.h"
#include "contracts/pool/wallet/test_party.h"

namespace pledger::auction {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using pool::TestParty;
using wallet::Outcome;

class Auctions : public ::testing::Test {
 protected:
  Auctions() { world.ledger.enact(consortium::Deploy{kRelation}); }

  TestParty open(notes::MemberId member) {
    return {world, member, {.make_second_contract = [] { return std::make_unique<Auctioneer>(); }}};
  }
  std::optional<Outcome> ask(TestParty& party, const wallet::Request& request) {
    const auto outcome = party.ask(order_of(request, "ana")).final.value().state.outcome;
    world.loop.run_for(1s);
    return outcome;
  }
  static std::string error_of(TestParty& party, const wallet::Request& request) {
    return party->enter(order_of(request, "ana"), {}).error().code;
  }
  Listing listing() const { return find_listing(world.ledger.fields(), id_of(lot)).value(); }

  pool::TestWorld world{consortium::sample_consortium(), 2};
  Lot lot{kMill, "INV-9", {8'000'000}, 2};
};

TEST_F(Auctions, EveryMoveIsInHistoryAndARestoreHasTheSame) {
  TestParty mill = open(kMill);
  TestParty alder = open(kAlder);
  ASSERT_EQ(ask(mill, list_request(lot)), Outcome::committed);
  ASSERT_EQ(ask(alder, bid_request(lot, {425})), Outcome::committed);
  ASSERT_EQ(ask(mill, close_request(lot, kAlder)), Outcome::committed);
  EXPECT_EQ(alder->contract<Auctioneer>().book().award_of(id_of(lot)).value().event.offer.rate,
            Rate{425});

  const auto history = mill.history();
  ASSERT_EQ(history.size(), 4U);
  EXPECT_EQ(std::get<wallet::Transfer>(history[2].what).details, encode(Rate{425}));
  EXPECT_EQ(history[3].after, history[0].after);
  EXPECT_EQ(mill.history({.with_labels = label_of(kClose)}).size(), 1U);
  TestParty restored = open(kMill);
  EXPECT_EQ(restored.history().back().what, history.back().what);
  EXPECT_EQ(restored.history().back().sequence, history.back().sequence);
  EXPECT_EQ(ask(restored, close_request(lot, kAlder)), Outcome::committed);
  EXPECT_EQ(error_of(restored, close_request(lot, std::nullopt)), "conflict");
  EXPECT_EQ(restored->counters().proofs, 0U);
}

TEST_F(Auctions, ABidIsResumedAfterACrashAtAnyTimeAndCountsOnce) {
  TestParty mill = open(kMill);
  TestParty alder = open(kAlder);
  for (const Duration life : {100ms, 990ms, 1010ms, 1030ms, 1200ms}) {
    lot.invoice = std::to_string(life.count());
    ask(mill, list_request(lot));
    const wallet::Request bid = bid_request(lot, {425});
    alder.enter(order_of(bid, "ana"));
    world.loop.run_for(life);
    alder.cut_power_and_restart();
    alder.wait_until_ready();
    alder.settle();
    EXPECT_EQ(alder->find(kBid, bid.ref).value().value().outcome, Outcome::committed);
    EXPECT_EQ(listing().bids, 1U);
  }
}

TEST_F(Auctions, ABidThatLosesTheLastPlaceIsRefusedOnTheLedger) {
  lot.max_bids = 1;
  TestParty mill = open(kMill);
  TestParty alder = open(kAlder);
  TestParty birch = open(kBirch);
  ask(mill, list_request(lot));
  alder.enter(order_of(bid_request(lot, {425}), "ana"));
  world.loop.run_for(200ms);
  EXPECT_EQ(ask(birch, bid_request(lot, {400})), kFull);
  TestParty restored = open(kBirch);
  EXPECT_EQ(ask(restored, bid_request(lot, {400})), kFull);
  TestParty cedar = open(consortium::kCedar);
  EXPECT_EQ(error_of(cedar, bid_request(lot, {390})), "auction_full");
}

TEST_F(Auctions, ARejectedBidCanBeTriedAgain) {
  TestParty mill = open(kMill);
  TestParty alder = open(kAlder);
  ask(mill, list_request(lot));
  wallet::Order order = order_of(bid_request(lot, {425}), "ana");
  order.needs_approval = true;
  const auto told = alder.enter(order);
  ASSERT_TRUE(alder->decline(std::vector{order.request()}, Outcome::rejected, "bo"));
  alder.settle();
  EXPECT_EQ(told->final.value().state.outcome, Outcome::rejected);
  EXPECT_EQ(listing().bids, 0U);
  order = order_of(bid_request(lot, {450}), "ana");
  order.try_again = true;
  EXPECT_TRUE(alder.ask(order).final->is_committed());
}

TEST_F(Auctions, MovesShareTheProversWithThePoolAndTakeTurns) {
  TestParty mill = open(kMill);
  for (int invoice = 0; invoice < 20; ++invoice) {
    lot.invoice = std::to_string(invoice);
    mill.enter(order_of(list_request(lot), "ana"));
  }
  world.loop.run_for(100ms);
  EXPECT_LT(mill.ask(pool::draw("A", 400)).wait, 2100ms);
  mill.settle();
  EXPECT_EQ(mill->counters().committed, 21U);
  EXPECT_EQ(mill->counters().most_proofs_at_once, 2U);
}

TEST_F(Auctions, AMoveThatAnswersNoRequestIsNotMadeTwice) {
  consortium::TestLedger& ledger = world.ledger;
  const auto witness = make_witness(ledger.state()->registry(), ledger.key(kMill), lot, List{});
  ASSERT_TRUE(
      ledger.apply(ledger::Transaction{witness->statement(ledger.id(), ledger.anchor()).value()}));
  ledger.seal();
  TestParty mill = open(kMill);
  EXPECT_EQ(error_of(mill, list_request(lot)), "no_change");
  lot.max_bids = 3;
  EXPECT_EQ(error_of(mill, list_request(lot)), "conflict");
}

TEST_F(Auctions, AMoveThatMisstatesWhatIsAtStakeIsNotEntered) {
  TestParty mill = open(kMill);
  TestParty alder = open(kAlder);
  ask(mill, list_request(lot));
  wallet::Request bid = bid_request(lot, {425});
  bid.amount = {1};
  EXPECT_EQ(error_of(alder, bid), "bad_request");
  EXPECT_EQ(error_of(alder, bid_request(lot, {100'01})), "bad_amount");
  EXPECT_EQ(error_of(alder, close_request(lot, std::nullopt)), "not_allowed");
  EXPECT_EQ(error_of(mill, close_request(lot, kAlder)), "not_found");
}

TEST_F(Auctions, ABankThatWasSuspendedAfterItsBidCannotWin) {
  TestParty mill = open(kMill);
  TestParty alder = open(kAlder);
  TestParty birch = open(kBirch);
  ASSERT_EQ(ask(mill, list_request(lot)), Outcome::committed);
  ASSERT_EQ(ask(alder, bid_request(lot, {425})), Outcome::committed);
  ASSERT_EQ(ask(birch, bid_request(lot, {450})), Outcome::committed);
  world.ledger.enact(consortium::SetSuspended{"alder", true});
  world.loop.run_for(2s);

  const auto bid = mill->contract<Auctioneer>().book().bid_of(id_of(lot), kAlder).value();
  const Close award{world.ledger.input(bid.event.received.value(), bid.position, 0)};
  EXPECT_FALSE(make_witness(world.ledger.state()->registry(), world.ledger.key(kMill), lot, award));
  const auto refused = mill->enter(order_of(close_request(lot, kAlder), "ana"), {});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, "not_allowed");
  EXPECT_EQ(ask(mill, close_request(lot, kBirch)), Outcome::committed);
}

TEST_F(Auctions, NoMemoOfAStolenKeyStopsTheWalletOfTheNewOne) {
  consortium::TestLedger& ledger = world.ledger;
  const auto memo_of = [&](const auto& alter) {
    wallet::Decision decision{list_request(lot), Outcome::committed};
    alter(decision);
    return encode_versioned(1, decision);
  };
  const std::vector<Bytes> memos = {
      {0xFF},
      memo_of([](auto& one) { one.request.to = 4000; }),
      memo_of([](auto& one) { one.request.ref = "\xFF\n"; }),
      memo_of([](auto& one) { one.request.operation = pool::draw("A", 1).operation; }),
      memo_of([](auto& one) { one.outcome = last_value(Outcome{}); })};
  for (const Bytes& memo : memos) {
    lot.invoice += "X";
    auto witness = make_witness(ledger.state()->registry(), ledger.key(kMill), lot, List{}).value();
    witness.memo = memo;
    const auto statement = witness.statement(ledger.id(), ledger.anchor()).value();
    const auto proof = ledger.prover().prove(ledger.id(), statement, witness).value();
    ASSERT_EQ(ledger.submit(ledger::Transaction{statement, proof})->verdict,
              ledger::Verdict::committed);
    ledger.seal();
  }

  TestParty renewed = open(ledger.renew(kMill));
  world.loop.run_for(10s);
  ASSERT_FALSE(renewed->fault()) << renewed->fault()->message;
  EXPECT_TRUE(renewed.ask(pool::draw("A", 400)).final->is_committed());
  EXPECT_FALSE(renewed->find(kList, list_request({kMill, "INV-9", {1}, 1}).ref).value());
  EXPECT_EQ(ask(renewed, close_request(lot, std::nullopt)), Outcome::committed);
}

TEST_F(Auctions, AReplacedKeyDoesNotRecogniseALaterBid) {
  TestParty alder = open(world.ledger.renew(kAlder));
  TestParty mill = open(kMill);
  world.loop.run_for(10s);
  ask(mill, list_request(lot));
  ASSERT_EQ(ask(alder, bid_request(lot, {425})), Outcome::committed);

  const auto seen_by = [&](notes::MemberId holder) {
    const ledger::Nullifier marker =
        marker_nullifier({world.ledger.id(), contract()}, viewing_key(world.ledger.key(holder)),
                         encode(uint8_t{1}, id_of(lot)));
    return std::ranges::any_of(world.ledger.seals(), [&](const ledger::Seal& seal) {
      const Bytes rows = encode(seal.detail.rows);
      return !std::ranges::search(rows, marker.bytes).empty();
    });
  };
  EXPECT_FALSE(seen_by(kAlder));
  EXPECT_TRUE(seen_by(world.ledger.genesis().seeds.size() - 1));
}

TEST_F(Auctions, ANewKeyCannotBidInAnAuctionThatWasOpenBeforeIt) {
  TestParty mill = open(kMill);
  ask(mill, list_request(lot));
  TestParty alder = open(world.ledger.renew(kAlder));
  world.loop.run_for(10s);
  EXPECT_EQ(error_of(alder, bid_request(lot, {425})), "not_allowed");
  EXPECT_EQ(listing().bids, 0U);
}

TEST_F(Auctions, ABidFromBeforeANewKeyStandsAndThatKeySeesTheAward) {
  consortium::TestLedger& ledger = world.ledger;
  TestParty mill = open(kMill);
  ask(mill, list_request(lot));
  const auto witness =
      make_witness(ledger.state()->registry(), ledger.key(kAlder), lot, Bid{{425}});
  const auto statement = witness.value().statement(ledger.id(), ledger.anchor()).value();
  ASSERT_EQ(ledger.apply(ledger::Transaction{statement})->verdict, ledger::Verdict::committed);
  ledger.seal();
  const notes::MemberId renewed = ledger.renew(kAlder);
  TestParty alder = open(renewed);
  world.loop.run_for(10s);
  EXPECT_EQ(error_of(alder, bid_request(lot, {300})), "conflict");

  world.loop.run_for(2s);
  EXPECT_EQ(mill->contract<Auctioneer>().book().entries(id_of(lot)).size(), 1U);
  ASSERT_EQ(ask(mill, close_request(lot, kAlder)), Outcome::committed);
  EXPECT_EQ(alder->contract<Auctioneer>().book().award_of(id_of(lot)).value().event.offer.rate,
            Rate{425});
}

}  // namespace
}  // namespace pledger::auction
