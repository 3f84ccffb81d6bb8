// What a relay can see of a wallet, and what it can make the wallet believe.
#include <set>

#include "contracts/pool/wallet/test_party.h"
#include "testing/seeded_random.h"

namespace pledger::pool {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using consortium::kPress;

// An envelope as the relay and the validator see it, apart from what looks random.
struct Seen {
  int64_t after_ms = 0;
  size_t bytes = 0;
  std::optional<ledger::SealNumber> root_age;  // None for a Confirm.
  bool operator==(const Seen&) const = default;
};

void PrintTo(const Seen& seen, std::ostream* out) {
  *out << seen.bytes << " bytes after " << seen.after_ms << " ms, root age "
       << ::testing::PrintToString(seen.root_age);
}

class RelayView : public TestWorld {
 public:
  using TestWorld::TestWorld;

  // Everything that is sent in `span`, with one seal of somebody else's every half second.
  std::vector<Seen> watch(Duration span) {
    const Instant began = loop.now();
    network.envelopes.clear();
    std::vector<Seen> seen;
    for (int ticks = 0; loop.now() < began + span; ++ticks) {
      if (ticks % 50 == 0) ledger.commit(consortium::kCedar, {Operation::draw, next_ref(), {1}});
      loop.run_for(10ms);
      for (const auto& [arrived, bytes, call] : std::exchange(network.envelopes, {})) {
        seen.push_back({(arrived - began) / 1ms, bytes, root_age_of(call)});
      }
    }
    return seen;
  }

  // In one transaction.
  void deliver(const std::vector<std::pair<Operation, int64_t>>& transfers) {
    std::vector<pool::Decision> decisions;
    decisions.reserve(transfers.size());
    for (const auto& [operation, cents] : transfers) {
      decisions.push_back({{operation, next_ref(), {cents}, kMill}});
    }
    ASSERT_TRUE(ledger.submit(ledger.prove(kAlder, ledger.plan(kAlder, decisions)).value()));
    ledger.seal();
  }

  std::string next_ref() { return "R" + std::to_string(++refs_); }

 private:
  std::optional<ledger::SealNumber> root_age_of(const protocol::Call& call) const {
    const auto* record = std::get_if<ledger::Record>(&call);
    if (record == nullptr) return std::nullopt;
    return ledger.anchor().seal - std::get<ledger::Transaction>(*record).statement.anchor.seal;
  }

  int refs_ = 0;
};

TEST(RelayView, TimesSizesAndRootAgesShowNoPartyOperationAmountOrOutcome) {
  const auto traffic_of = [](MemberId member, const Order& order, Outcome outcome) {
    RelayView world;
    TestParty party(world, member);
    world.loop.run_for(Instant(2s) - world.loop.now());
    const SharedTold told = party.enter(order);
    const std::vector<Seen> seen = world.watch(5s);
    EXPECT_EQ(told->outcome(), outcome);
    return seen;
  };
  using enum Outcome;
  const auto usual = traffic_of(kMill, draw("A", 1), committed);
  ASSERT_EQ(std::ranges::count_if(usual, [](const Seen& seen) { return seen.root_age > 0U; }), 1);
  EXPECT_EQ(traffic_of(kPress, draw("A MUCH LONGER REFERENCE", 50'000), committed), usual);
  EXPECT_EQ(traffic_of(kMill, repay("A", 29'999), committed), usual);
  EXPECT_EQ(traffic_of(kMill, send(Operation::pay, "A", 7, kAlder), committed), usual);
  EXPECT_EQ(traffic_of(kMill, send(Operation::release, "A", 70'000, kAlder), committed), usual);
  EXPECT_EQ(traffic_of(kBirch, send(Operation::grant, "A", 400'000, kPress), committed), usual);
  EXPECT_EQ(traffic_of(kAlder, send(Operation::stop, "A", 0, kMill), committed), usual);
  EXPECT_EQ(traffic_of(kAlder, send(Operation::cut, "A", 7, kMill), committed), usual);
  EXPECT_EQ(traffic_of(kMill, draw("A", 70'001), no_room), usual);
  EXPECT_EQ(traffic_of(kPress, repay("A", 1), no_debt), usual);
}

TEST(RelayView, AFullTransactionLooksLikeASingleRequest) {
  const auto traffic_of = [](size_t draws) {
    RelayView world;
    TestParty party(world, kMill);
    world.loop.run_for(Instant(2s) - world.loop.now());
    std::vector<SharedTold> told;
    while (told.size() < draws) told.push_back(party.enter(draw(std::to_string(told.size()), 5)));
    const std::vector<Seen> seen = world.watch(5s);
    for (const SharedTold& one : told) EXPECT_EQ(one->outcome(), Outcome::committed);
    world.loop.run_for(10min);
    EXPECT_EQ(party->counters().proofs, 1U) << "merges followed " << draws << " draws";
    return seen;
  };
  EXPECT_EQ(traffic_of(kMaxRequestsPerTx), traffic_of(1));
}

// The mill's room is one note, so a second draw gets it only by taking the first one's place.
TEST(RelayView, AnAbandonedProofLeavesNoTrace) {
  const auto traffic_of = [](Duration first, int64_t cents, uint64_t abandoned) {
    RelayView world;
    TestParty party(world, kMill);
    world.loop.run_for(Instant(2s) - world.loop.now());
    world.loop.after(first, [&] { party.enter(draw("FIRST", cents)); });
    world.loop.after(440ms, [&] { party.enter(draw("SECOND", 5, "ben")); });
    const std::vector<Seen> seen = world.watch(5s);
    EXPECT_EQ(party->counters().committed, 2U);
    EXPECT_EQ(party->counters().proofs_abandoned, abandoned);
    EXPECT_EQ(party->counters().proofs, 1 + abandoned);
    return seen;
  };
  const auto together = traffic_of(440ms, 5, 0);
  EXPECT_EQ(traffic_of(0ms, 5, 1), together);
  EXPECT_EQ(traffic_of(200ms, 69'995, 1), together);
}

// The press has no debt, so each repayment relies on the draw before it and the rows go as runs.
TEST(RelayView, RowsThatDependOnEachOtherLookLikeAnyOthers) {
  const auto traffic_of = [](bool repays) {
    RelayView world(consortium::sample_consortium(6), 8);
    TestParty party(world, kPress);
    world.loop.run_for(Instant(2s) - world.loop.now());
    std::vector<Order> rows;
    while (rows.size() < 150) {
      const std::string ref = std::to_string(rows.size());
      rows.push_back(repays && rows.size() % 2 == 1 ? repay(ref, 5) : draw(ref, 5));
    }
    EXPECT_TRUE(party->enter_file(rows, {}, {}));
    const std::vector<Seen> seen = world.watch(5s);
    EXPECT_EQ(party->counters().committed, rows.size());
    return seen;
  };
  EXPECT_EQ(traffic_of(true), traffic_of(false));
}

TEST(RelayView, AWalletSendsNothingWhenItIsPaid) {
  const auto traffic_after = [](const std::vector<std::pair<Operation, int64_t>>& transfers) {
    RelayView world;
    world.ledger.commit(kAlder, {Operation::draw, "CASH", {1000}});
    const TestParty party(world, kMill);
    world.loop.run_for(Instant(2s) - world.loop.now());
    if (!transfers.empty()) world.deliver(transfers);
    return world.watch(9s);
  };
  const auto unpaid = traffic_after({});
  EXPECT_EQ(traffic_after({{Operation::grant, 500}}), unpaid);
  EXPECT_EQ(traffic_after({{Operation::pay, 500}}), unpaid);
  EXPECT_EQ(traffic_after({{Operation::grant, 500}, {Operation::pay, 5}}), unpaid);
}

TEST(RelayView, HousekeepingComesAtARandomTime) {
  std::set<int64_t> seconds;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    const testing::SeededRandom random(seed);
    RelayView world;
    TestParty party(world, kMill);
    while (world.ledger.restore(kMill).unspent.size() < plan::kNotesKept + plan::kInputs) {
      world.deliver({{Operation::grant, 500}});
    }
    const Instant paid = world.loop.now();
    ASSERT_TRUE(world.loop.run_until([&] { return party->counters().proofs > 0; }, 10min));
    seconds.insert((world.loop.now() - paid) / 1s);
  }
  EXPECT_GE(seconds.size(), 5U);
}

TEST(RelayView, ARequestNeedNotWaitForHousekeeping) {
  RelayView world;
  world.ledger.commit(kAlder, {Operation::draw, "CASH", {1000}});
  TestParty party(world, kMill);
  world.deliver({{Operation::grant, 500}, {Operation::pay, 5}});
  world.loop.run_for(1s);
  const Told told = party.ask(draw("ALL", 70'500));
  EXPECT_EQ(told.outcome(), Outcome::committed);
  EXPECT_LT(told.wait, 3s);
}

// Every relay serves the ledger as `change` leaves it, with all hashes made to fit.
void forge_feed(TestWorld& world, const std::function<void(ledger::Seal&)>& change) {
  for (FakeNetwork::Relay& relay : world.network.relays) {
    relay.tamper = [&world, change](ledger::SealNumber number, ledger::Part part, Bytes& file) {
      ledger::SealHash previous = world.ledger.seals().front().header.previous;
      for (ledger::Seal seal : std::span(world.ledger.seals()).first(number)) {
        change(seal);
        seal.header.previous = previous;
        file = ledger::encode_seal(seal)[index_of(part)];
        previous = ledger::hash_of(seal.header);
      }
    };
  }
}

TEST(ForgedFeed, AHiddenGrantCausesNoRefusalAndIsNotLost) {
  TestWorld world;
  TestParty party(world, kMill);
  forge_feed(world, [](ledger::Seal& seal) {
    if (seal.header.number == 2) seal.scan.rows[0].delivery = {};
  });
  world.ledger.commit(kAlder, {Operation::grant, "MORE", {30'000}, kMill});
  world.loop.run_for(100ms);
  const SharedTold told = party.enter(draw("ALL", 100'000));
  world.loop.run_for(10s);
  EXPECT_EQ(told->outcome(), std::nullopt);

  world.network.relays[1] = {};
  party.settle();
  EXPECT_EQ(told->outcome(), Outcome::committed);
  EXPECT_EQ(party.balances(), party.on_ledger());
  EXPECT_FALSE(party->fault());
}

TEST(ForgedFeed, AGrantThatIsToldTwiceCountsOnce) {
  TestWorld world;
  TestParty party(world, kMill);
  world.ledger.commit(kAlder, {Operation::grant, "MORE", {30'000}, kMill});
  forge_feed(world, [&world](ledger::Seal& seal) {
    if (seal.header.number != 3) return;
    seal.scan.rows = world.ledger.seals()[1].scan.rows;
    ledger::Frontier tree;
    for (const ledger::Seal& earlier : std::span(world.ledger.seals()).first(2)) {
      for (const ledger::ScanRow& row : earlier.scan.rows) tree.append(row.leaf);
    }
    tree.append(seal.scan.rows[0].leaf);
    seal.header.root = tree.root();
  });
  world.ledger.commit(kPress, {Operation::draw, "OTHER", {1}});
  world.loop.run_for(10s);
  EXPECT_LE(party.standing()->balances.room, party.on_ledger().room);

  world.network.relays = {{}, {}};
  party.cut_power_and_restart();
  party.wait_until_ready();
  EXPECT_EQ(party.balances(), party.on_ledger());
  EXPECT_FALSE(party->fault());
}

}  // namespace
}  // namespace pledger::pool
