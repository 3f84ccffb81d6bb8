// What a lender's flood changes on a light wallet's link, and what its draws then heed.
#include "contracts/pool/wallet/test_light.h"
#include "notes/channel.h"
#include "notes/watermark.h"
#include "testing/known_bug.h"

namespace pledger::pool::light_flood_test {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;

// The mill has all its room from the alder's line, and the alder's wallet watermarks its rows.
struct LightFlood : ::testing::Test, LightWorld {
  static constexpr int64_t kLine = 50'000;  // Beyond its opening limit, which is all drawn.

  explicit LightFlood(ledger::Format format = ledger::kCurrentFormat) : LightWorld(format) {
    EXPECT_TRUE(mill.ask(draw("OWN ROOM", mill.balances().room.cents)).final->is_committed());
    grant(kMill, kLine);
    catch_up(mill);
    loop.run_for(60s);
  }

  void send_rows(Operation operation, int count, int64_t cents = 1) {
    while (count-- > 0) alder.enter(send(operation, "R" + std::to_string(++refs), cents, kMill));
    alder.settle();
  }
  void flood(Operation operation = Operation::grant) {
    send_rows(operation, 100);
    EXPECT_GT(waiting_rows(), 70U);
  }
  // A wallet that knows no watermarks could draw this counter at random. It is not yet sealed.
  void cut_that_passes_for_a_grant() {
    const notes::Member& receiver = *mill->follower().self();
    const notes::ViewingKey key = notes::viewing_key(ledger.key(kAlder));
    const notes::Watermark chance(notes::Channel::to(key, kAlder, kMill, receiver.keys)->tag_key(),
                                  ledger.anchor().seal, /*peer_counter=*/0, /*most_cut=*/{});
    Plan cut = ledger.plan(kAlder, {{{Operation::cut, "CUT", {kLine + 100}, kMill}}});
    cut.counters = {chance.own_counter(notes::Channel::own(key).tag_key(), 0, {}).value(), 0};
    ASSERT_EQ(ledger.submit(ledger.prove(kAlder, cut).value())->verdict,
              ledger::Verdict::committed);
  }
  void fetches_fail(bool fail) {
    for (auto& validator : network.validators) {
      validator.lie_in_fetch = [fail](protocol::Fetched& fetched) {
        if (fail && fetched.row) fetched = {fetched.first, fetched.end};
      };
    }
  }

  Order next_draw() { return draw("D" + std::to_string(++refs), 100); }
  Order next_pair() {
    Order order = send(Operation::pay, "P" + std::to_string(++refs), 100, kAlder);
    order.is_pair = true;
    return order;
  }

  template <class Call>
  int64_t calls() const {
    return std::ranges::count_if(network.envelopes, [](const FakeNetwork::Envelope& envelope) {
      return std::holds_alternative<Call>(envelope.call);
    });
  }
  void enter_in_turn(int count, const std::function<Order()>& order) {
    for (; count > 0; --count, loop.run_for(2s)) told.push_back(mill.enter(order()));
  }
  // Each entry is followed by one Confirm and one transaction. An idle wallet sends Confirms too.
  void expect_usual_calls(const std::function<Order()>& order) {
    constexpr int kEntries = 15;
    alder.cut_power();
    loop.run_for(1s);
    network.envelopes.clear();
    loop.run_for(6s);
    const int64_t idle = calls<protocol::Confirm>() * kEntries / 3;
    network.envelopes.clear();
    for (int entries = 1; entries <= kEntries; ++entries) {
      enter_in_turn(1, order);
      ASSERT_EQ(calls<ledger::Record>(), entries);
    }
    EXPECT_NEAR(calls<protocol::Confirm>(), idle + kEntries, 1);
    EXPECT_GT(waiting_rows(), 0U);
  }
  void expect_all_commit() {
    mill.settle(200s);
    for (const SharedTold& one : told) EXPECT_EQ(one->outcome(), Outcome::committed);
    expect_books_of_a_full_wallet(mill);
  }
  // As a program does that waits for each answer.
  void expect_prompt_draws(int count) {
    while (count-- > 0) {
      const Told one = mill.ask(next_draw());
      ASSERT_EQ(one.outcome(), Outcome::committed);
      ASSERT_LT(one.wait, 1500ms);
    }
  }

  TestParty alder{*this, kAlder, {.share_transactions = false}};
  std::vector<SharedTold> told;
  int refs = 0;
};

// The test ledger's own rows have no watermarks in this format, as an altered wallet's may not.
struct LightFloodInFormat3 : LightFlood {
  LightFloodInFormat3() : LightFlood(ledger::Format::v3) {}

  void flood_without_watermarks() {
    for (int count = 0; count < 100; ++count) grant(kMill);
    loop.run_for(1s);
  }
};

// Grants whose hints leave open that they take the whole line. In format 3 they have no watermark,
// and in format 4 each comes with the reversal of no payback.
struct OpaqueFlood : LightFlood, ::testing::WithParamInterface<ledger::Format> {
  OpaqueFlood() : LightFlood(GetParam()) {}

  void opaque_grant() {
    if (GetParam() == ledger::Format::v3) return grant(kMill);
    const std::string ref = "O" + std::to_string(++refs);
    const Plan plan = ledger.plan(
        kAlder, {{{Operation::grant, ref, {1}, kMill}},
                 {{Operation::reverse, ref, {}, kMill, 0, pack({.payback = Place{}})}}});
    ASSERT_EQ(ledger.submit(ledger.prove(kAlder, plan).value())->verdict,
              ledger::Verdict::committed);
    ledger.seal();
  }
  void opaque_flood() {
    for (int count = 0; count < 100; ++count) opaque_grant();
    loop.run_for(1s);
  }
};

INSTANTIATE_TEST_SUITE_P(Formats, OpaqueFlood,
                         ::testing::Values(ledger::Format::v3, ledger::Format::v4));

TEST_F(LightFloodInFormat3, OfGrantsDelaysNoDrawOnceWatermarksAreBelieved) {
  flood();
  expect_prompt_draws(10);
  EXPECT_GT(waiting_rows(), 0U);
}

TEST_F(LightFloodInFormat3, AnUnreadCutFromBeforeTheSwitchIsNotTakenForAWatermarkedOne) {
  alder.cut_power();
  mill.cut_power_and_restart();
  catch_up(mill);
  fetches_fail(true);
  cut_that_passes_for_a_grant();
  ledger.seal();
  ledger.switch_format();
  grant(kMill);
  loop.run_for(1s);
  const SharedTold drawn = mill.enter(next_draw());
  loop.run_for(10s);
  fetches_fail(false);
  mill.settle(200s);
  EXPECT_EQ(drawn->outcome(), Outcome::no_room);
}

TEST_F(LightFlood, ABanksFirstRowAfterAStartDelaysNoDraw) {
  mill.cut_power_and_restart();
  catch_up(mill);
  fetches_fail(true);
  grant(kMill);
  loop.run_for(1s);
  expect_prompt_draws(1);
  EXPECT_EQ(waiting_rows(), 1U);
}

TEST_F(LightFlood, OfGrantsDelaysNoDrawAndChangesNoCall) {
  flood();
  expect_usual_calls([&] { return next_draw(); });
  expect_prompt_draws(10);
  EXPECT_GT(waiting_rows(), 0U);
  expect_all_commit();
}

TEST_F(LightFlood, OfSmallCutsDelaysNoDraw) {
  flood(Operation::cut);
  expect_prompt_draws(30);
  EXPECT_GT(waiting_rows(), 0U);
}

TEST_F(LightFlood, HidesNoCutFromADrawWhateverItsSize) {
  for (const int64_t cents : {1, 4, 5, 1024, 20'000}) {
    const Amount available = mill.standing()->available;
    send_rows(Operation::grant, 20);
    send_rows(Operation::cut, 1, 20 + cents);
    ASSERT_GT(waiting_rows(), 10U);
    const std::string ref = std::to_string(cents);
    EXPECT_EQ(mill.ask(draw(ref, available.cents - cents + 1)).outcome(), Outcome::no_room);
    loop.run_for(10s);
  }
}

TEST_F(LightFlood, HidesNoCutFromDrawsThatAreCoveredOnlyOneByOne) {
  flood();
  send_rows(Operation::cut, 1, 16'384);
  int committed = 0;
  for (int count = 0; count < 5; ++count, loop.run_for(count % 2 * 2s))
    told.push_back(mill.enter(draw(std::to_string(count), 10'000, std::to_string(count))));
  mill.settle(200s);
  for (const SharedTold& one : told) committed += one->outcome() == Outcome::committed ? 1 : 0;
  EXPECT_EQ(committed, 3);
}

TEST_F(LightFlood, HidesNoEarlierCutThatAPaybackFrees) {
  Order pair = next_pair();
  pair.amount = {kLine};
  const ledger::Position paid = mill.ask(pair).final->state.position;
  ledger.commit(kAlder, {Operation::accept, to_string(Place{paid}), {}, kMill});
  ledger.commit(kAlder, {Operation::cut, "CUT", {100'000 + kLine}, kMill});
  ledger.commit(kBirch, {Operation::grant, "OTHER", {30'000}, kMill});
  ASSERT_EQ(mill.ask(repay("OWN ROOM", 100'000)).outcome(), Outcome::committed);
  catch_up(mill);
  ASSERT_EQ(mill.standing()->available.cents, 30'000);
  flood();
  send_rows(Operation::pay, 1, kLine);
  const SharedTold drawn = mill.enter(draw("D", 20'000));
  mill.settle(200s);
  EXPECT_EQ(drawn->outcome(), Outcome::no_room);
}

// Its requests were entered before the flood, and so may spend each note that it had once.
struct LightQueue : LightFlood, ::testing::WithParamInterface<Operation> {};

TEST_P(LightQueue, SoonStopsForACutOrAStopThatIsBehindAFlood) {
  const bool is_cut = GetParam() == Operation::cut;
  alder.cut_power();
  mill.cut_power();
  proving.emplace(loop, loop, ledger.prover(), /*slots=*/1, 1s);
  mill.cut_power_and_restart();
  loop.run_for(30s);  // Its slots hurry at first.
  for (int count = 0; count < 2000; ++count) {
    Order order = is_cut ? next_draw() : next_pair();
    order.amount = {10};
    told.push_back(mill.enter(order));
  }
  const auto committed = [&] {
    return std::ranges::count(told, Outcome::committed, &Told::outcome);
  };
  loop.run_for(3s);
  for (int count = 0; count < 60; ++count) grant(kMill);
  ledger.commit(kAlder, {GetParam(), "LAST", {is_cut ? 100'000 + kLine : 0}, kMill});
  const int64_t before = committed();
  mill.settle(600s);
  EXPECT_LT(committed() - before, std::ssize(told) / 2);
}

INSTANTIATE_TEST_SUITE_P(Rows, LightQueue, ::testing::Values(Operation::cut, Operation::stop));

TEST_F(LightFloodInFormat3, OfWatermarksHidesNoCutThatHasNone) {
  flood();
  for (const char* ref : {"A", "B", "C", "D"})  // One alone might bear a watermark by chance.
    ledger.commit(kAlder, {Operation::cut, ref, {(kLine + 100) / 4}, kMill});
  loop.run_for(1s);
  const SharedTold drawn = mill.enter(next_draw());
  mill.settle(200s);
  EXPECT_EQ(drawn->outcome(), Outcome::no_room);
}

TEST_F(LightFlood, OfWatermarksHidesNoCutThatBearsOneByChance) {
  flood();
  cut_that_passes_for_a_grant();
  ledger.seal();
  loop.run_for(1s);
  const SharedTold drawn = mill.enter(next_draw());
  mill.settle(200s);
  EXPECT_EQ(drawn->outcome(), Outcome::no_room);
}

TEST_F(LightFloodInFormat3, WithoutWatermarksDelaysNoDrawOnOtherRoom) {
  for (const char* ref : {"A", "B", "C"})
    ledger.commit(kBirch, {Operation::grant, ref, {60'000}, kMill});
  catch_up(mill);
  flood_without_watermarks();
  expect_prompt_draws(15);
}

TEST_P(OpaqueFlood, ChangesNoCallWhileDrawsWait) {
  opaque_flood();
  expect_usual_calls([&] { return next_draw(); });
  EXPECT_FALSE(told.front()->final);
  expect_all_commit();
}

TEST_F(LightFlood, ChangesNoCallWhilePairsWait) {
  flood();
  expect_usual_calls([&] { return next_pair(); });
  expect_all_commit();
  EXPECT_EQ(mill->counters().proofs_again, 0U);
}

TEST_P(OpaqueFlood, OfAFewRowsAddsNoTransaction) {
  for (int count = 0; count < 4; ++count) opaque_grant();
  loop.run_for(100ms);
  network.envelopes.clear();
  EXPECT_GT(mill.ask(next_draw()).wait, 2s);
  EXPECT_EQ(calls<ledger::Record>(), 1);
}

// A relay could match a call with the row that has just come.
TEST_P(OpaqueFlood, OfAFewRowsAddsNoCallWhileADrawWaits) {
  alder.cut_power();
  fetches_fail(true);
  opaque_grant();
  loop.run_for(10s);
  const auto calls_in_a_while = [&] {
    network.envelopes.clear();
    loop.run_for(3s);
    return calls<protocol::Confirm>() + calls<ledger::Record>();
  };
  const int64_t usual = calls_in_a_while();
  const SharedTold drawn = mill.enter(next_draw());
  EXPECT_LE(calls_in_a_while(), usual);
  EXPECT_FALSE(drawn->final);
}

TEST_P(OpaqueFlood, OfOneRowThatARelayWithholdsSilencesNoWallet) {
  fetches_fail(true);
  opaque_grant();
  loop.run_for(1s);
  enter_in_turn(1, [&] { return next_draw(); });
  loop.run_for(6s);
  expect_usual_calls([&] { return next_draw(); });
  fetches_fail(false);
  expect_all_commit();
}

TEST_F(LightFlood, ARestartKeepsWhatWasSpentAheadOfTheHead) {
  flood();
  expect_prompt_draws(25);
  mill.cut_power_and_restart();
  ASSERT_TRUE(loop.run_until([&] { return mill->ready(); }, 200s));
  expect_books_of_a_full_wallet(mill);
  expect_can_spend_everything(mill);
}

TEST_F(LightFlood, AChangeOfSourceKeepsWhatWasSpentAheadOfTheHead) {
  flood();
  expect_prompt_draws(10);
  network.served_from = ledger.seals().back().header.end;
  loop.run_for(10s);
  for (auto& relay : network.relays) relay.feed_delay = 20s;
  ASSERT_TRUE(loop.run_until([&] { return !is_light(); }, 30s));
  enter_in_turn(15, [&] { return next_draw(); });
  for (auto& relay : network.relays) relay.feed_delay = {};
  expect_all_commit();
  expect_can_spend_everything(mill);
}

TEST_P(OpaqueFlood, ARecoveryTakesBackStandInsThatWereAheadOfTheHead) {
  opaque_flood();
  const ledger::SealNumber kept = ledger.seals().size();
  enter_in_turn(15, [&] { return next_draw(); });
  network.recover(kept);
  ASSERT_TRUE(loop.run_until([&] { return mill.wants_to_reopen; }, 60s));
  mill.cut_power_and_restart();
  ASSERT_TRUE(loop.run_until([&] { return mill->ready(); }, 200s));
  mill->confirm_losses();
  mill.settle(200s);
  EXPECT_EQ(mill.on_ledger().room.cents, kLine + 100 - 15 * 100);
  expect_can_spend_everything(mill);
}

TEST_F(LightFloodInFormat3, WithoutWatermarksSilencesNoProgramThatAwaitsEachAnswer) {
  flood_without_watermarks();
  const SharedTold drawn = mill.enter(next_draw());
  loop.run_for(5s);
  const pledger::testing::KnownBug mark("LAG-17");
  EXPECT_TRUE(drawn->final);
}

}  // namespace
}  // namespace pledger::pool::light_flood_test
