// Hints and the switch to format 3, through whole wallets.
#include "contracts/pool/wallet/test_party.h"
#include "crypto/random.h"

namespace pledger::pool {
namespace {

using consortium::kAlder;
using consortium::kMill;
using consortium::kPress;

TEST(Hints, NoCounterHidesARowFromItsSenderOrItsReceiver) {
  consortium::TestLedger ledger;
  const notes::ViewingKey mill = viewing_key(ledger.key(kMill));
  const notes::Member& alder = *ledger.state()->registry().find(kAlder);
  notes::RowSearch search;
  search.add({kMill, kMill}, notes::Channel::own(mill).tag_key());
  search.add({kPress, kPress}, notes::Channel::own(viewing_key(ledger.key(kPress))).tag_key());
  search.add({kMill, kAlder}, notes::Channel::to(mill, kMill, kAlder, alder.keys)->tag_key());

  const std::vector<notes::RowHit> expected{{1, {kMill, kAlder}}, {1, {kMill, kMill}}};
  Plan plan = ledger.plan(kMill, {{{Operation::release, "R", {1}, kAlder}}});
  for (const uint16_t counter : {0, 3, 4, 7, 8, 127, 128, 1000, UINT16_MAX}) {
    plan.counters = {counter, static_cast<uint8_t>(counter)};
    const ledger::ScanRow row = scan_row_of(ledger.prove(kMill, plan).value().statement);
    std::vector rows{ledger::ScanRow{}, row};
    const ledger::SealNumber seal = plan.anchor.seal + 1 + counter % ledger::kWindowSeals;
    EXPECT_EQ(search.find(notes::tags_of(seal, rows).hints), expected) << counter;

    // Another member's row with the same hint is told apart by the rest of it.
    rows[0].delivery = {.salt = crypto::random<ledger::Salt>(), .peer_tag = row.delivery.peer_tag};
    const notes::TagColumns tags = notes::tags_of(seal, rows);
    EXPECT_EQ(search.find(tags.hints).size(), 4U);
    EXPECT_EQ(search.find(tags), expected);
    EXPECT_EQ(search.find(tags, notes::RowSearch::OwnRows::hinted), expected);
  }
}

TEST(Hints, MoreTransactionsForOneMemberThanAnAnchorHasCountersWasteNoProof) {
  TestWorld world(consortium::sample_consortium(60));
  TestParty alder(world, kAlder, {.share_transactions = false});
  std::vector<SharedTold> told(3 * notes::kPeerCounters);
  for (size_t at = 0; at < told.size(); ++at) {
    told[at] = alder.enter(send(Operation::grant, "G" + std::to_string(at), 1, kMill));
  }
  alder.settle();
  for (const SharedTold& one : told) EXPECT_EQ(one->outcome(), Outcome::committed);
  // An idle merge may be proved beside the grants, and takes none of the pair's counters.
  EXPECT_GE(alder->counters().most_proofs_at_once, notes::kPeerCounters);
  EXPECT_EQ(alder->counters().proofs - alder->counters().housekeeping_proofs, told.size());
  EXPECT_EQ(alder->counters().proofs_again, 0U);
}

TEST(Hints, AWalletWritesFormat2UntilTheSwitchAndThenSpendsItsOldNotes) {
  consortium::TestConsortium members = consortium::sample_consortium(1);
  members.format = ledger::Format::v2;
  TestWorld world(members);
  TestParty alder(world, kAlder);
  TestParty mill(world, kMill);
  EXPECT_EQ(alder.ask(send(Operation::grant, "G", 500, kMill)).outcome(), Outcome::committed);
  EXPECT_EQ(mill.ask(draw("A", 100)).outcome(), Outcome::committed);
  mill.settle();
  EXPECT_EQ(world.ledger.seals().back().header.format, ledger::Format::v2);

  const Balances before = mill.on_ledger();
  const SharedTold crossing = mill.enter(draw("B", before.room.cents));
  world.loop.run_for(500ms);
  world.ledger.switch_format();
  mill.settle();
  EXPECT_EQ(crossing->outcome(), Outcome::committed);
  EXPECT_EQ(world.ledger.seals().back().header.format, ledger::kCurrentFormat);
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  EXPECT_EQ(mill.ask(repay("C", before.limit().cents)).outcome(), Outcome::committed);
  mill.settle();
  EXPECT_EQ(mill.on_ledger(), Balances{.room = before.limit()});
}

}  // namespace
}  // namespace pledger::pool
