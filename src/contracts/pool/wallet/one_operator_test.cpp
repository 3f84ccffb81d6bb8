// What one operator might try with all that it may run at once: a lender's wallet, a validator and
// a relay for the feed. See journal/privacy-of-light-wallets.md.
#include "contracts/pool/wallet/test_light.h"

namespace pledger::pool {
namespace {

struct OneOperator : ::testing::Test, LightWorld {
  std::vector<FakeNetwork::FetchSeen> slots() const {
    std::vector<FakeNetwork::FetchSeen> slots = network.fetches;
    std::erase_if(slots,
                  [](const auto& seen) { return seen.call.kind != protocol::Fetch::Kind::row; });
    return slots;
  }

  double share_of_slots_by_first_relay() {
    network.fetches.clear();
    loop.run_for(2min);
    return 1.0 * std::ranges::count(slots(), 0, &FakeNetwork::FetchSeen::route) / slots().size();
  }

  // Whichever validator gets the transaction first plays the operator's, and says nothing.
  void leave_first_copy_unanswered(TestParty& party, const std::string& ref) {
    const SharedTold told = party.enter(draw(ref, 1));
    network.envelopes.clear();
    set_health(FakeNetwork::Health::losing_replies);
    const auto is_record = [](const FakeNetwork::Envelope& envelope) {
      return std::holds_alternative<ledger::Record>(envelope.call);
    };
    ASSERT_TRUE(
        loop.run_until([&] { return std::ranges::any_of(network.envelopes, is_record); }, 9s));
    set_health(FakeNetwork::Health::up);
    ASSERT_TRUE(loop.run_until([&] { return told->final.has_value(); }, 60s));
  }
};

// The relay repeats a suspect row's hint at a position that the ledger does not have, and its
// validator signs that. A Fetch for the position would show that the row is this member's.
TEST_F(OneOperator, AFalseSummaryMovesNoFetch) {
  constexpr size_t kFalseRows = 2000;
  ASSERT_TRUE(mill.ask(draw("SUSPECT", 1)).final->is_committed());
  mill.settle();
  const ledger::Tag suspect = ledger.seals().back().scan.rows.back().delivery.peer_tag;
  FakeNetwork::Relay& relay = network.relays[0];
  relay.helpers = 1;
  relay.drops_certificates = true;
  std::set<ledger::Position> baits;
  relay.tamper_with_summary = [&](ledger::Summary& summary) {
    const ledger::SealHeader& before = ledger.seals().at(summary.first() - 2).header;
    std::vector<ledger::Tag>& hints = summary.outlines.back().hints;
    hints.resize(hints.size() + kFalseRows);
    hints.back() = suspect;
    summary.cover.append(std::vector<ledger::TreeHash>(kFalseRows));
    ledger::Cover whole;
    for (const ledger::Seal& seal : std::span(ledger.seals()).first(before.number)) {
      for (const ledger::ScanRow& row : seal.scan.rows) whole.append(std::span(&row.leaf, 1));
    }
    whole.append(summary.cover);
    summary.header.end = whole.end;
    summary.header.root = frontier_of(whole).root();
    summary.header.outlines = before.outlines;
    for (const ledger::Outline& outline : summary.outlines)
      summary.header.outlines = hash_after(summary.header.outlines, outline);
    baits.insert(whole.end - 1);
  };
  network.fetches.clear();
  for (int seal = 0; seal < 12; ++seal) {
    grant(consortium::kPress);
    loop.run_for(2s);
  }
  ASSERT_FALSE(baits.empty());
  size_t of_baits = 0;
  size_t of_false_rows = 0;
  for (const FakeNetwork::FetchSeen& slot : slots()) {
    of_baits += baits.count(slot.call.position);
    of_false_rows += slot.call.position >= ledger.seals().back().header.end ? 1 : 0;
  }
  EXPECT_EQ(of_baits, 0U);
  EXPECT_EQ(of_false_rows, 0U);
}

TEST_F(OneOperator, ItsTwoValidatorsNeverPassForACertificate) {
  ledger::Charter charter;
  std::deque<crypto::Signer> signers;
  for (const char* name : {"one", "one", "two", "three", "four"}) {
    charter.validators.push_back(
        {.operator_name = name, .signer = signers.emplace_back(crypto::random_key()).key()});
  }
  const auto known = wallet::KnownValidators::of(charter);
  protocol::ScanReply reply{.certificate = ledger::Certificate{}};
  const ledger::SealVoteHash vote = hash_of(known->set()->ledger(), reply.certificate->seal);
  for (const size_t last_signer : {0, 2}) {
    reply.certificate->signatures = {{0, signers[0].sign(vote)},
                                     {1, signers[1].sign(vote)},
                                     {2, signers[last_signer].sign(vote)}};
    for (int trial = 0; trial < 30; ++trial) {
      wallet::SealCheck check(loop, network, *known);
      check.allow_sampling();
      ASSERT_EQ(check.check(0, reply, "").has_value(), last_signer == 2);
    }
  }
}

// A lender knows its borrower's slots by its own mail. So if they followed a transaction to another
// relay, it would know whose transaction that was.
TEST_F(OneOperator, AnUnansweredTransactionMovesNoSlotToAnotherRelay) {
  double before = share_of_slots_by_first_relay();
  for (int trial = 0; trial < 10; ++trial) {
    leave_first_copy_unanswered(mill, std::to_string(trial));
    const double after = share_of_slots_by_first_relay();
    EXPECT_NEAR(std::exchange(before, after), after, 0.3);
  }
}

// The relay would see a member send a transaction just after its own validator had failed one.
TEST_F(OneOperator, AnUnansweredTransactionIsNotSentAgainThroughAValidatorsRelay) {
  mill.cut_power();
  network.relays[1].is_beside_validator = true;
  TestParty press(*this, consortium::kPress);
  loop.run_for(10s);
  network.relays[1].calls = 0;
  for (int trial = 0; trial < 10; ++trial) {
    leave_first_copy_unanswered(press, std::to_string(trial));
    loop.run_for(20s);
    EXPECT_EQ(std::exchange(network.relays[1].calls, 0), 0U);
  }
}

}  // namespace
}  // namespace pledger::pool
