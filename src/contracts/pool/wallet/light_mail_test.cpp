// What a light wallet's requests wait for while its mail is unread.
#include "contracts/pool/wallet/test_light.h"
#include "contracts/pool/wallet/test_lines.h"
#include "testing/known_bug.h"

namespace pledger::pool::light_mail_test {
namespace {

using consortium::kAlder;
using consortium::kMill;

struct LightMail : ::testing::Test, LightWorld {
  // These take it about 25 s to fetch.
  void fall_behind() {
    keep_granting(kMill, 12s);
    EXPECT_GT(waiting_rows(), 20U);
  }
  // The backlog only grows meanwhile.
  void flood_until_final(const SharedTold& told) {
    for (int second = 0; second < 200 && !told->final; ++second) keep_granting(kMill, 1s);
  }
  static Order pair(std::string ref, int64_t cents) {
    Order order = send(Operation::pay, std::move(ref), cents, kAlder);
    order.is_pair = true;
    return order;
  }
};

TEST_F(LightMail, ADrawHeedsACutThatIsStillUnread) {
  grant(kMill, 10'000);
  catch_up(mill);
  fall_behind();
  ledger.commit(kAlder, {Operation::cut, "CUT", {10'000}, kMill});
  loop.run_for(1s);
  EXPECT_EQ(mill.ask(draw("D", 75'000)).outcome(), Outcome::no_room);
}

// MAIL-1. The wallet knew of no mail when they came, and had a transaction for only some of them.
TEST_F(LightMail, DrawsFromAnOutageHeedACutThatCameBeforeThem) {
  for (auto& relay : network.relays) relay.refuses = true;
  loop.run_for(5s);
  keep_granting(kMill, 10s);
  ledger.commit(kAlder, {Operation::cut, "CUT", book_of(mill).borrowed_from(kAlder).limit, kMill});
  keep_granting(consortium::kPress, 20s);
  std::vector<SharedTold> draws;
  for (int count = 0; count < 60; ++count) {
    draws.push_back(mill.enter(draw("D" + std::to_string(count), 100)));
    if (count < 10) loop.run_for(300ms);
  }
  for (auto& relay : network.relays) relay = {.drops_calls = true};  // The feed is back first.
  loop.run_for(5s);
  for (auto& relay : network.relays) relay = {};
  ASSERT_TRUE(loop.run_until(
      [&] { return std::ranges::all_of(draws, [](auto& one) { return one->final.has_value(); }); },
      10min));
  EXPECT_EQ(std::ranges::count(draws, Outcome::committed, &Told::outcome), 0);
}

TEST_F(LightMail, UnderEndlessMailAPairWaitsOnlyForTheRowsBeforeIt) {
  grant(kMill, 1000);
  fall_behind();
  const int64_t rows = waiting_rows();
  const SharedTold told = mill.enter(pair("INV", 100));
  flood_until_final(told);
  EXPECT_EQ(told->outcome(), Outcome::committed);
  EXPECT_LT(told->wait / 1s, rows + 3);
  EXPECT_EQ(mill->counters().proofs_again, 0U);
}

TEST_F(LightMail, UnderEndlessMailARefusalIsProvedAtMostTwice) {
  fall_behind();
  const SharedTold told = mill.enter(draw("TOO MUCH", 1'000'000));
  flood_until_final(told);
  EXPECT_EQ(told->outcome(), Outcome::no_room);
  EXPECT_LE(mill->counters().proofs_again, 1U);
}

TEST_F(LightMail, ARestartFetchesNoneOfItsOwnRowsThatWaitedBehindMail) {
  const auto rush = [&](const std::string& name) {
    for (int count = 0; count < 1300; ++count) {
      const std::string ref = name + std::to_string(count);
      mill.enter(draw(ref, 1, /*clerk=*/ref));
    }
  };
  rush("FOR NOTES ");
  mill.settle();
  catch_up(mill);
  const uint64_t before = mill->counters().transactions;
  rush("BEHIND MAIL ");
  for (int half = 0; half < 2; ++half) {  // All at once would make the roots stale.
    for (int count = 0; count < 50; ++count) grant(kMill);
    loop.run_for(5s);
  }
  ASSERT_GT(mill->counters().transactions - before, 16U);
  ASSERT_GT(waiting_rows(), 50U);
  network.fetched.clear();
  mill.cut_power_and_restart();
  mill.wait_until_ready();
  EXPECT_EQ(scan_files_asked(), 0U);
  expect_books_of_a_full_wallet(mill);
}

TEST_F(LightMail, ARequestThatNeedsChangeWaitsForNoLaterRow) {
  const Balances before = mill.balances();
  mill.enter(draw("ALL", before.room.cents));
  loop.run_for(900ms);
  const SharedTold told = mill.enter(repay("ALL", before.limit().cents));
  for (int count = 0; count < 30; ++count) grant(kMill);
  mill.settle();
  ASSERT_EQ(told->outcome(), Outcome::committed);
  EXPECT_LT(told->wait, 5s);
}

TEST_F(LightMail, ARefusalThatRestsOnItsOwnDrawWaitsForNoLaterRow) {
  const Amount room = mill.balances().room;
  mill.enter(draw("A QUARTER", room.cents / 4));
  loop.run_for(700ms);
  const SharedTold told = mill.enter(draw("ALL", room.cents));
  loop.run_for(200ms);
  for (int count = 0; count < 30; ++count) grant(kMill);
  mill.settle();
  ASSERT_EQ(told->outcome(), Outcome::no_room);
  const pledger::testing::KnownBug mark("LAG-3");
  EXPECT_LT(told->wait, 5s);
}

}  // namespace
}  // namespace pledger::pool::light_mail_test
