// A line with hundreds of loans and paybacks: its window of keys, and its attachments.
#include <gmock/gmock.h>

#include "contracts/pool/wallet/test_light.h"
#include "contracts/pool/wallet/test_lines.h"
#include "wallet/sync/bookmark.h"

namespace pledger::pool::busy_line_test {
namespace {

using consortium::kAlder;
using consortium::kMill;

struct BusyLine : ::testing::Test, LightWorld {
  void borrow(int count, int64_t cents = 10) {
    mill.ask(draw(next_ref(), count * cents));
    for (int number = 0; number < count; ++number)
      mill.enter(send(Operation::pay, next_ref(), cents, kAlder));
    mill.settle();
    catch_up(bank);
  }
  // These give the number of the bank's transactions.
  size_t accept_all() {
    for (const auto open = book_of(bank).payments().open(); const auto& [id, payment] : open)
      bank.enter(answer(Operation::accept, payment));
    return transactions_until_settled();
  }
  size_t pay_back(int count) {
    for (int number = 0; number < count; ++number)
      told.push_back(bank.enter(send(Operation::pay, next_ref(), 1, kMill)));
    return transactions_until_settled();
  }
  size_t transactions_until_settled() {
    const ledger::Position first = ledger.seals().back().header.end;
    bank.settle();
    std::set<ledger::Position> positions;
    for (const HistoryEntry& entry : bank.history()) {
      if (entry.position >= first) positions.insert(entry.position);
    }
    return positions.size();
  }

  static std::map<Place, Amount> outstanding_at(TestParty& party, bool is_lent) {
    std::map<Place, Amount> all;
    const LoanBook& book = *party->contract<Engine>().lending().loans().value();
    for (const auto& line : book.open().of_lines(is_lent, {})) {
      for (const auto& [turn, brief] : line.second) all[turn.id()] = brief.outstanding;
    }
    return all;
  }
  void expect_both_sides_to_agree() {
    catch_up(mill);
    EXPECT_EQ(outstanding_at(mill, /*is_lent=*/false), outstanding_at(bank, /*is_lent=*/true));
    expect_books_of_a_full_wallet(mill);
  }
  void add_seals(size_t count) {
    for (; count > 0; --count, loop.run_for(250ms)) {
      add_strangers_rows(1);
      ledger.seal();
    }
  }
  // Whether it asks for detail files long after its start.
  bool mill_reads_details() {
    bank.cut_power();
    add_seals(2 * Bookmark::kMostSealsBetweenWaypoints + ledger::kWindowSeals);
    catch_up(mill);
    loop.run_for(30s);
    network.fetched.clear();
    add_seals(1);
    loop.run_for(30s);
    const bool reads =
        std::ranges::count(network.fetched, ledger::Part::detail, &protocol::FeedRange::part) > 0;
    bank.restart_with(wallet::FeedMode::full);
    bank.wait_until_ready();
    return reads;
  }
  std::string next_ref() { return "REFERENCE-" + std::to_string(++refs); }

  using Bookmark = wallet::Bookmark;
  TestParty bank{*this, kAlder};
  std::vector<SharedTold> told;
  int refs = 10'000;
};

TEST_F(BusyLine, PaybacksDoNotWaitForEachOthersCommits) {
  mill.restart_with(wallet::FeedMode::full);
  mill.wait_until_ready();
  borrow(1, 1'000);
  accept_all();
  pay_back(60);  // The bank's cash is in several notes from now on.
  told.clear();
  network.commit_time = 500ms;
  for (int number = 0; number < 100; ++number, loop.run_for(50ms))
    told.push_back(bank.enter(send(Operation::pay, next_ref(), 1, kMill)));
  EXPECT_GT(transactions_until_settled(), 0U);
  // One transaction for each commit would carry ten a second, and keep the last for six seconds.
  for (const SharedTold& one : told) {
    EXPECT_EQ(one->outcome(), Outcome::committed);
    EXPECT_LT(one->wait, 3s);
  }
  expect_both_sides_to_agree();
}

TEST(LargeLoan, ItsFirstPaybacksDoNotWaitForEachOthersChange) {
  constexpr int64_t kLoan = 50'000'000'00;
  consortium::TestConsortium members = consortium::sample_consortium();
  members.members.at(kAlder).share = {2 * kLoan};
  members.limits.at(0) = {"mill", "alder", {2 * kLoan}, {kLoan}};
  TestWorld world(members, /*slots=*/32);
  TestParty bank(world, kAlder);
  world.ledger.commit(kMill, {Operation::pay, "LOAN", {kLoan}, kAlder});
  world.loop.run_for(1s);
  bank.ask(answer(Operation::accept, book_of(bank).payments().open().begin()->second));
  world.loop.run_for(1s);
  std::vector<SharedTold> told;
  for (int number = 0; number < 30; ++number, world.loop.run_for(100ms))
    told.push_back(bank.enter(send(Operation::pay, std::to_string(number), 1'000'00, kMill)));
  bank.settle();
  for (const SharedTold& one : told) {
    EXPECT_EQ(one->outcome(), Outcome::committed);
    EXPECT_LT(one->wait, 1'500ms);
  }
}

TEST_F(BusyLine, ALightWalletGetsAttachmentsOnceItsLineIsBusy) {
  borrow(40);
  EXPECT_EQ(accept_all(), 1U);
  EXPECT_GE(pay_back(40), 7U);
  borrow(120);
  EXPECT_LE(accept_all(), 3U);
  EXPECT_LE(pay_back(120), 4U);
  expect_both_sides_to_agree();
}

TEST_F(BusyLine, AFullWalletReadsAllDetailsUntilItHasSaidThatItStops) {
  borrow(120);
  mill.restart_with(wallet::FeedMode::full);
  EXPECT_TRUE(mill_reads_details());
  EXPECT_LE(accept_all(), 3U);
  expect_both_sides_to_agree();

  borrow(1);
  EXPECT_GE(pay_back(40), 7U);
  add_seals(ledger::kWindowSeals + 2);
  expect_both_sides_to_agree();
  add_seals(2 * Bookmark::kMostSealsBetweenWaypoints);
  catch_up(mill);
  mill.cut_power_and_restart();
  EXPECT_FALSE(mill_reads_details());
}

// Otherwise a bank could have a relay watch which wallet fetches that seal.
TEST_F(BusyLine, AnAttachmentThatNobodyAskedForBringsOnlyItsMoney) {
  mill.restart_with(wallet::FeedMode::full);
  ASSERT_FALSE(mill_reads_details());
  bank.cut_power();
  const Balances before = mill.balances();
  std::vector<Decision> grants;
  while (grants.size() < 30) grants.push_back({{Operation::grant, next_ref(), {1}, kMill}});
  network.fetched.clear();
  ASSERT_EQ(ledger.submit(ledger.prove(kAlder, ledger.plan(kAlder, grants)).value())->verdict,
            ledger::Verdict::committed);
  add_seals(1);
  loop.run_for(30s);
  EXPECT_EQ(mill.balances().room, before.room + Amount{30});
  EXPECT_EQ(std::ranges::count(network.fetched, ledger::Part::detail, &protocol::FeedRange::part),
            0);
  expect_books_of_a_full_wallet(mill);
}

}  // namespace
}  // namespace pledger::pool::busy_line_test
