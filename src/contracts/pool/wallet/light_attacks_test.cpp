// What banks, relays and validators might try against a light wallet. See docs/privacy.md.
#include <random>

#include "contracts/pool/wallet/test_light.h"
#include "testing/seeds.h"
#include "wallet/link/slots.h"

namespace pledger::pool {
namespace {

using consortium::kMill;
using consortium::kPress;
using FetchKind = protocol::Fetch::Kind;
using FetchSeen = FakeNetwork::FetchSeen;

struct LightAttack : ::testing::Test, LightWorld {
  LightAttack() {
    loop.run_for(1s);
    network.fetched.clear();
  }

  void lie_in_fetches(const std::function<void(protocol::Fetched&)>& lie) {
    for (auto& validator : network.validators) validator.lie_in_fetch = lie;
  }
  void withhold_fetches() {
    lie_in_fetches([](protocol::Fetched& fetched) { fetched = {fetched.first, fetched.end}; });
  }

  std::vector<FetchSeen> fetches_of(FetchKind kind) const {
    std::vector<FetchSeen> fetches = network.fetches;
    std::erase_if(fetches, [&](const FetchSeen& seen) { return seen.call.kind != kind; });
    return fetches;
  }
  void expect_steady_slots() const {
    const std::vector<FetchSeen> slots = fetches_of(FetchKind::row);
    ASSERT_GT(slots.size(), 10U);
    for (size_t slot = 1; slot < slots.size(); ++slot) {
      const Duration gap = slots[slot].sent - slots[slot - 1].sent;
      ASSERT_GE(gap, wallet::Slots::kShortestGap);
      ASSERT_LE(gap, wallet::Slots::kLongestGap);
    }
  }
  std::vector<ledger::Statement> statements_sent() const {
    std::vector<ledger::Statement> statements;
    for (const FakeNetwork::Envelope& envelope : network.envelopes) {
      const auto* sent =
          std::get_if<ledger::Transaction>(std::get_if<ledger::Record>(&envelope.call));
      if (sent != nullptr) statements.push_back(sent->statement);
    }
    return statements;
  }
};

TEST_F(LightAttack, AFloodAndWithheldFetchesChangeNoRootsAgeNoSlotAndNoRequest) {
  const ledger::SealNumber first = ledger.seals().size() + 3;  // Two polls may be out.
  for (const bool withholds : {false, true}) {
    if (withholds) withhold_fetches();
    keep_granting(kMill, 15s);
    ASSERT_LT(mill->follower().head()->header.number + 10, ledger.seals().size());
    network.envelopes.clear();
    const auto for_requests = [&] {
      return mill->counters().proofs - mill->counters().housekeeping_proofs;
    };
    const uint64_t proofs = for_requests();
    const SharedTold told = mill.enter(draw(withholds ? "B" : "A", 100));
    lie_in_fetches(nullptr);
    for (int rows = 0; !loop.run_until([&] { return for_requests() > proofs; }, 250ms);) {
      ASSERT_LT(++rows, 1000);
      grant(kMill);
    }
    const ledger::SealNumber newest = mill->follower().tip()->header.number;
    ASSERT_GE(newest + 1, ledger.seals().size());  // One may be on its way.
    ASSERT_LT(mill->follower().head()->header.number + 10, newest);
    keep_granting(kMill, 3s);
    EXPECT_EQ(told->outcome(), Outcome::committed);
    EXPECT_EQ(statements_sent().back().anchor.seal, newest);
  }
  expect_steady_slots();
  for (ledger::SealNumber seal = first; seal <= ledger.seals().size(); ++seal) {
    const protocol::FeedRange single{.first = seal, .with_certificate = true, .is_summary = true};
    EXPECT_EQ(std::ranges::count(network.fetched, single), 1) << seal;
  }
  EXPECT_EQ(scan_files_asked(), 0U);
}

TEST(LightRestart, AsksForTheSameSealsWhateverMailIsWaiting) {
  const auto asked_after_grants_to = [](MemberId member) {
    LightWorld world;
    world.keep_granting(member, 30s);
    world.mill.cut_power();
    const ledger::SealNumber newest = 120;  // Merges may add some more.
    world.network.fetched.clear();
    world.mill.cut_power_and_restart();
    world.loop.run_for(900ms);
    EXPECT_EQ(world.waiting_rows() > 0, member == kMill);
    std::erase_if(world.network.fetched, [&](const auto& range) { return range.first > newest; });
    EXPECT_FALSE(world.network.fetched.empty());
    return world.network.fetched;
  };
  EXPECT_EQ(asked_after_grants_to(kMill), asked_after_grants_to(kPress));
}

TEST(LightRestart, HurriesForAsLongWhateverMailItMissed) {
  const auto slots_after_grants_to = [](MemberId member) {
    LightWorld world;
    world.mill.cut_power();
    for (int count = 0; count < 40; ++count) world.grant(member);
    for (int count = 0; count < 400; ++count) world.ledger.seal(/*even_if_empty=*/true);
    world.network.fetches.clear();
    world.mill.cut_power_and_restart();
    world.loop.run_for(40s);
    return std::ranges::count(world.network.fetches, FetchKind::row,
                              [](const FetchSeen& seen) { return seen.call.kind; });
  };
  EXPECT_NEAR(slots_after_grants_to(kMill), 168, 8);
  EXPECT_NEAR(slots_after_grants_to(kPress), 168, 8);
}

TEST_F(LightAttack, ARelayThatDropsCallsSeesOneSizeAndCannotSteerSlots) {
  network.relays[0].passes_only_to = network.relays[1].passes_only_to = 0;
  network.relays[1].operator_name = network.relays[0].operator_name = "one";
  network.fetches.clear();
  keep_granting(kPress, 10s);
  keep_granting(kMill, 10s);
  loop.run_for(200s);
  expect_steady_slots();
  const std::vector<FetchSeen> slots = fetches_of(FetchKind::row);
  EXPECT_EQ(std::ranges::count(slots, slots[0].bytes, &FetchSeen::bytes), std::ssize(slots));
  EXPECT_LT(std::ranges::count(slots, 0, &FetchSeen::validator), std::ssize(slots) * 2 / 5);
}

TEST_F(LightAttack, AValidatorThatTwoOperatorsCannotReachIsLeftAlone) {
  network.validators[0].health = FakeNetwork::Health::refusing;
  network.fetches.clear();
  loop.run_for(10min);
  const std::vector<FetchSeen> slots = fetches_of(FetchKind::row);
  EXPECT_LT(std::ranges::count(slots, 0, &FetchSeen::validator), std::ssize(slots) / 20);
}

TEST_F(LightAttack, TheFirstValidatorToAnswerAfterAnOutageDoesNotGetEverySlot) {
  set_health(FakeNetwork::Health::refusing);
  loop.run_for(60s);
  set_health({});
  network.fetches.clear();
  loop.run_for(60s);
  const std::vector<FetchSeen> slots = fetches_of(FetchKind::row);
  EXPECT_LT(std::ranges::count(slots, slots.at(0).validator, &FetchSeen::validator),
            std::ssize(slots) * 3 / 4);
}

TEST_F(LightAttack, ARelayThatAnswersPingsAndLosesFetchesIsLeftAlone) {
  network.relays[0].drops_calls = true;
  network.fetches.clear();
  loop.run_for(10min);
  const std::vector<FetchSeen> slots = fetches_of(FetchKind::row);
  EXPECT_GT(std::ranges::count(slots, 1, &FetchSeen::route), 750);  // Of about 800.
}

TEST_F(LightAttack, AChangedReplyLosesNoGrantAndIsAskedForAgainEvenForADecoy) {
  const std::vector<std::function<void(protocol::Fetched&)>> lies{
      [](auto& reply) { reply.row->scan.delivery.peer_box[0] ^= 1; },
      [](auto& reply) { reply.row->scan.delivery.salt.bytes[0] ^= 1; },
      [](auto& reply) { reply.row->detail.own_box.back() ^= 1; },
      [](auto& reply) { reply.row->notes[0].bytes[0] ^= 1; },
      [](auto& reply) { reply.row->scan.leaf.bytes[0] ^= 1; },
      [](auto& reply) { reply.row.reset(); },
      [](auto& reply) { reply.end = 0; }};
  for (const auto& lie : lies) {
    for (const MemberId receiver : {kPress, kMill}) {
      lie_in_fetches([&](protocol::Fetched& reply) { reply.row ? lie(reply) : void(); });
      grant(receiver);
      network.fetches.clear();
      loop.run_for(5s);
      std::set<ledger::Position> asked;
      for (const FetchSeen& slot : fetches_of(FetchKind::row)) asked.insert(slot.call.position);
      // A decoy may have been drawn just before the grant was found.
      EXPECT_LE(asked.size(), receiver == kMill ? 2U : 1U);
      EXPECT_EQ(waiting_rows(), receiver == kMill ? 1U : 0U);
      lie_in_fetches(nullptr);
      loop.run_for(3s);
    }
  }
  expect_books_of_a_full_wallet(mill);
  expect_can_spend_everything(mill);
}

// The ledger forgets a request's key with the window of roots, so only the wallet can stop this.
TEST_F(LightAttack, AnotherCopysRequestTakesNoSecondEffectHoweverLongItsRowIsWithheld) {
  withhold_fetches();
  ledger.commit(kMill, {Operation::draw, "TWICE", {100}});
  add_seals(*this, 3 * ledger::kWindowSeals);
  loop.run_for(5s);
  const uint64_t merges = mill->counters().proofs;
  const SharedTold told = mill.enter(draw("TWICE", 100));
  loop.run_for(10s);
  EXPECT_EQ(mill->counters().proofs, merges);
  lie_in_fetches(nullptr);
  mill.settle();
  EXPECT_EQ(told->outcome(), Outcome::committed);
  EXPECT_EQ(mill.on_ledger().room.cents, 69'900);
}

TEST_F(LightAttack, AReceiptForAnotherCopysPositionDoesNotPassForItsRow) {
  mill.enter(draw("MINE", 100));
  loop.run_for(990ms);
  const ledger::Position theirs = ledger.seals().back().header.end;
  ledger.commit(kMill, {Operation::draw, "THEIRS", {200}});
  for (auto& validator : network.validators) {
    validator.lie = [&](protocol::Reply& reply) {
      if (reply.answer == protocol::Answer::judged) reply.receipt.position = theirs;
    };
  }
  loop.run_for(5s);
  EXPECT_EQ(mill.state_of(Operation::draw, "THEIRS").position, theirs);
  expect_books_of_a_full_wallet(mill);
}

struct LightCrashes : LightAttack, ::testing::WithParamInterface<uint32_t> {};

TEST_P(LightCrashes, LeaveTheBooksOfAFullWallet) {
  std::mt19937 random(test_seed(GetParam()));
  TestParty twin(*this, kMill, kLight);
  auto backup = mill.storage->after_power_cut();
  int64_t granted = 0;
  std::set<std::string> refs;
  for (int step = 0; step < 150; ++step) {
    TestParty& party = random() % 6 == 0 ? twin : mill;
    const uint32_t dice = random() % 40;
    if (dice < 10) {
      grant(kMill, 10);
      granted += 10;
    } else if (dice < 24) {
      add_seals(*this, 1 + random() % 4);
    } else if (dice < 32) {
      if (party->ready()) party.enter(draw(*refs.insert(std::to_string(random() % 20)).first, 100));
    } else if (dice == 32) {
      backup = mill.storage->after_power_cut();
    } else {
      if (dice == 33) party.storage = backup;
      party.cut_power_and_restart();
    }
    loop.run_for(random() % 1500 * 1ms);
  }
  mill.wait_until_ready();
  for (const std::string& ref : refs) EXPECT_TRUE(mill.ask(draw(ref, 100)).final->is_committed());
  twin.wait_until_ready();
  twin.settle();
  expect_books_of_a_full_wallet(mill);
  expect_books_of_a_full_wallet(twin);
  EXPECT_EQ(mill.on_ledger().room.cents, 70'000 + granted - 100 * std::ssize(refs));
  twin.cut_power();
  expect_can_spend_everything(mill);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LightCrashes, ::testing::Range(0U, 4U));

TEST_F(LightAttack, AFullWalletFetchesAfterEachVerdictJustAsALightOneDoes) {
  TestParty press(*this, kPress);
  for (TestParty* party : {&mill, &press}) {
    const Told told = party->ask(draw("D", 100));
    const FetchSeen seen = fetches_of(FetchKind::path).back();
    EXPECT_EQ(seen.call.position, told.final->state.position);
    EXPECT_EQ(seen.sent, loop.now());
  }
}

TEST_F(LightAttack, TheRowsOfABurstAreFetchedInNoOrder) {
  const ledger::Position first = ledger.seals().back().header.end;
  for (int count = 0; count < 30; ++count) grant(kMill);
  ASSERT_TRUE(loop.run_until([&] { return mill->follower().tip()->header.end == first + 30; }, 9s));
  network.fetches.clear();
  loop.run_until([&] { return network.fetches.size() == 14; }, 20s);
  EXPECT_FALSE(std::ranges::is_sorted(network.fetches, {},
                                      [](const FetchSeen& seen) { return seen.call.position; }));
}

TEST_F(LightAttack, ARelayWithAValidatorCannotHideMailByChangingOrDelayingSummaries) {
  FakeNetwork::Relay& relay = network.relays[0];
  relay.helpers = 1;
  relay.drops_certificates = true;
  relay.tamper_with_summary = [&](ledger::Summary& summary) {
    ledger::OutlineHash hash = ledger.seals().at(summary.first() - 2).header.outlines;
    for (ledger::Outline& outline : summary.outlines) {
      std::ranges::fill(outline.hints, ledger::Tag{});
      hash = hash_after(hash, outline);
    }
    if (summary.header.number % 2 == 0) summary.header.outlines = hash;
  };
  for (int round = 0; round < 12; ++round) {
    relay.feed_delay += 30ms;
    grant(kMill);
    loop.run_for(1s);
  }
  mill.cut_power();
  for (int count = 0; count < 120; ++count) grant(count % 20 == 0 ? kMill : kPress);
  mill.cut_power_and_restart();
  catch_up(mill);
  EXPECT_EQ(scan_files_asked(), 0U);
  relay = {};
  expect_books_of_a_full_wallet(mill);
}

TEST_F(LightAttack, AfterALongOutageItAsksForNoScanFile) {
  network.keeps_certificate = [](ledger::SealNumber) { return false; };
  for (auto& relay : network.relays) relay.refuses = true;
  for (int count = 0; count < 400; ++count) grant(count % 40 == 0 ? kMill : kPress);
  loop.run_for(5min);
  network.fetched.clear();
  for (auto& relay : network.relays) relay.refuses = false;
  catch_up(mill);
  EXPECT_EQ(scan_files_asked(), 0U);
  EXPECT_GE(std::ranges::max(network.fetched, {}, &protocol::FeedRange::count).count, 64U);
  expect_books_of_a_full_wallet(mill);
  expect_can_spend_everything(mill);
}

}  // namespace
}  // namespace pledger::pool
