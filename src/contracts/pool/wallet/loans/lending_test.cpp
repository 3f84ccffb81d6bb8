// Corrections between running wallets. Alder has granted the mill 100,000, of which the mill has
// drawn 30,000 and holds it as cash.
#include <gmock/gmock.h>

#include "contracts/pool/wallet/test_lines.h"

namespace pledger::pool::lending_test {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using consortium::kPress;
using enum Operation;

consortium::TestConsortium founded_in(ledger::Format format) {
  consortium::TestConsortium members = consortium::sample_consortium();
  members.format = format;
  return members;
}

class Loans : public ::testing::Test {
 protected:
  explicit Loans(ledger::Format format = ledger::kCurrentFormat) : world(founded_in(format)) {}

  static Lending& lending_of(TestParty& party) { return party->contract<Engine>().lending(); }
  static std::vector<wallet::Row> rows_of(TestParty& party, std::string_view table) {
    return party->store().list(table).value();
  }

  // Long enough for the housekeeping timer, and for what it makes to be sealed and saved.
  void rest() { world.loop.run_for(15s); }
  static Place commit(TestParty& party, Order order, const Details& details = {}) {
    order.details = pack(details);
    const Told told = party.ask(std::move(order));
    EXPECT_EQ(told.outcome(), Outcome::committed);
    party.settle();
    return {told.final.value().state.position};
  }
  Place lend(const std::string& ref, int64_t cents) {
    Order pair = send(pay, ref, cents, kAlder);
    pair.is_pair = pair.try_again = true;
    const Place id = commit(mill, pair);
    commit(alder, send(accept, to_string(id), cents, kMill));
    return id;
  }
  void lend_to(TestParty& press, int64_t cents) {
    const std::string ref = "P" + std::to_string(cents);
    commit(alder, send(grant, ref, cents, kPress));
    Order pair = send(pay, ref, cents, kAlder);
    pair.is_pair = true;
    commit(alder, send(accept, to_string(commit(press, pair)), cents, kPress));
  }
  CreditLine line() { return book_of(alder).lent_to(kMill); }
  auto everything() {
    rest();
    EXPECT_EQ(book_of(mill).borrowed_from(kAlder), line());
    return std::tuple(line(), mill.on_ledger(), alder.on_ledger());
  }
  // Leaves the store as release 0.4 would have it.
  void forget_loans(TestParty& party) {
    rest();
    wallet::WriteBatch batch;
    for (const char* table :
         {"postings.1", "line_log.1", "first_write_offs.1", "loans.1", "open_loans.1",
          "loan_index.1", "payback_cash.1", "loans_upgrade.1", "written_off_loans.1"}) {
      for (wallet::Row& row : rows_of(party, table)) batch.tables[table][row.key] = std::nullopt;
    }
    for (const auto& [table, newer_bytes] :
         {std::pair("lines.1", 9), {"open_payments.1", 6}, {"decided_payments.1", 6}}) {
      for (wallet::Row& row : rows_of(party, table)) {
        batch.tables[table][row.key] = Bytes(row.value.begin(), row.value.end() - newer_bytes);
      }
    }
    ASSERT_TRUE(party.storage->apply_and_sync(batch));
  }

  TestWorld world;
  TestParty alder{world, kAlder};
  TestParty mill{world, kMill};
};

TEST_F(Loans, EachLaterPaybackRepaysItsDrawUnaskedAndOnceAmongCopies) {
  lend("INV", 9'000);
  commit(alder, send(pay, "EARLIER", 1'000, kMill));
  TestParty copy(world, kMill);
  for (TestParty* party : {&mill, &copy}) lending_of(*party).set_repays_unasked(true);
  for (const char* ref : {"W1", "W2"}) commit(alder, send(pay, ref, 4'000, kMill));
  commit(alder, send(pay, "INTEREST", 0, kMill), {.interest = {70}});
  rest();
  EXPECT_EQ(mill.on_ledger(), (Balances{{69'000}, {31'000}, {31'000}}));
}

TEST_F(Loans, TwoCopiesCannotPayBackMoreThanWasLent) {
  TestParty press(world, kPress);
  for (const int64_t cents : {600, 700, 20'000})
    lend_to(press, cents);  // So the copies need not share a note.
  lend("INV", 9'000);
  TestParty copy(world, kAlder);
  copy.settle();
  ASSERT_TRUE(alder->enter(send(pay, "W1", 9'000, kMill), {}));
  ASSERT_TRUE(copy->enter(send(pay, "W2", 500, kMill), {}));
  rest();
  EXPECT_THAT(line().paid_out.cents, ::testing::AnyOf(0, 8'500));
  EXPECT_TRUE(alder->pending().empty() && copy->pending().empty());
}

TEST_F(Loans, ACopyWithAStreamOfPaybacksLetsAnotherCopyHaveItsTurn) {
  for (const int64_t cents : {2'000, 2'100, 2'200, 2'300}) lend(std::to_string(cents), cents);
  TestParty copy(world, kAlder);
  copy.settle();
  std::vector<SharedTold> early;
  for (int tick = 0; tick < 200; ++tick) {
    TestParty& party = tick % 10 == 9 ? copy : alder;
    const SharedTold told = party.enter(send(pay, "W" + std::to_string(tick), 1, kMill));
    if (tick < 100) early.push_back(told);
    world.loop.run_for(200ms);
  }
  const auto unanswered = std::ranges::count_if(early, [](auto& told) { return !told->final; });
  rest();
  EXPECT_EQ(line().paid_out.cents, 8'400);
  EXPECT_EQ(unanswered, 0);
}

TEST_F(Loans, AReversalDrawsAgainJustWhatWasRepaidWithThatCash) {
  lend("INV", 9'000);
  const auto before = everything();
  for (const std::string way : {"KEPT", "BY A CLERK", "UNASKED"}) {
    lending_of(mill).set_repays_unasked(way == "UNASKED");
    const Place payback = commit(alder, send(pay, way, 4'000, kMill));
    if (way == "BY A CLERK") commit(mill, pool::repay("INV", 4'000));
    rest();
    ASSERT_EQ(mill.on_ledger().drawn, Amount{way == "KEPT" ? 39'000 : 35'000});
    commit(alder, send(reverse, way, 4'000, kMill), {.payback = payback});
    EXPECT_EQ(everything(), before) << way;
  }
}

// DEBT-8
TEST_F(Loans, ABankRepaysUnaskedOnlyWhatAnotherBankHasSetOffAgainstItsDebt) {
  TestParty birch(world, kBirch);
  const auto borrow = [&](TestParty& borrower, TestParty& lender, MemberId from, int64_t cents) {
    Order pair = send(pay, "DEAL", cents, from);
    pair.is_pair = true;
    commit(lender, send(accept, to_string(commit(borrower, pair)), cents,
                        from == kAlder ? kBirch : kAlder));
  };
  commit(alder, send(grant, "LINE", 9'000, kBirch));
  commit(birch, send(grant, "LINE", 9'000, kAlder));
  commit(birch, pool::draw("OWN", 8'000));
  lending_of(birch).set_repays_unasked(true);
  borrow(birch, alder, kAlder, 2'000);
  const Amount drawn = birch.on_ledger().drawn;
  borrow(alder, birch, kBirch, 6'000);
  rest();
  EXPECT_EQ(birch.on_ledger().drawn, drawn - Amount{2'000});
}

// BOOK-40. The refund could pass it with other cash, and would then count as the next payback's.
TEST_F(Loans, ARefundAwaitsItsDrawThoughAnotherPaybackComesMeanwhile) {
  lend("INV", 9'000);
  lending_of(mill).set_repays_unasked(true);
  const Place mistake = commit(alder, send(pay, "MISTAKE", 1'000, kMill));
  rest();
  const auto is_open = [&](Operation operation) {
    return std::ranges::any_of(mill->pending(), [&](const auto& open) {
      return open.second->request().operation == to_wallet(operation);
    });
  };
  world.ledger.commit(kAlder, {reverse, "MISTAKE", {1'000}, kMill, 0, pack({.payback = mistake})});
  ASSERT_TRUE(world.loop.run_until([&] { return is_open(Operation::draw); }, 15s));
  world.ledger.commit(kAlder, {pay, "WIRE", {2'000}, kMill});
  const auto are_both_open = [&] { return is_open(Operation::draw) && is_open(refund); };
  EXPECT_FALSE(world.loop.run_until(are_both_open, 60s));
  EXPECT_EQ(mill.on_ledger().drawn, Amount{37'000});
  EXPECT_EQ(book_of(mill).borrowed_from(kAlder).reversing, Amount{});
}

// BOOK-40. Another copy had read the new payback, so its refund needed no draw.
TEST_F(Loans, ADrawThatCommitsAfterItsRefundIsRepaid) {
  lend("INV", 9'000);
  lending_of(mill).set_repays_unasked(true);
  const Place mistake = commit(alder, send(pay, "MISTAKE", 1'000, kMill));
  rest();
  mill.cut_power();
  world.ledger.commit(kAlder, {reverse, "MISTAKE", {1'000}, kMill, 0, pack({.payback = mistake})});
  world.ledger.commit(kAlder, {pay, "WIRE", {2'000}, kMill});
  world.ledger.commit(kMill, {refund, to_string(mistake), {1'000}, kAlder});
  world.ledger.commit(kMill, {Operation::draw, ref_of_redraw(mistake, 1), {1'000}});
  mill.cut_power_and_restart();
  rest();
  EXPECT_EQ(mill.on_ledger().drawn, Amount{37'000});
  EXPECT_THAT(lending_of(mill).payback_cash().unspent(), ::testing::IsEmpty());
}

TEST_F(Loans, AReversalOnAClosedLineIsRefundedWithThePaybackThatReplacesIt) {
  TestParty press(world, kPress);
  lend_to(press, 20'000);
  commit(mill, pool::repay("OPENING", 30'000));
  lending_of(mill).set_repays_unasked(true);
  lend("INV", 9'000);
  const Place payback = commit(alder, send(pay, "W", 9'000, kMill));
  commit(alder, send(cut, "CLOSE", 100'000, kMill));
  ASSERT_EQ(std::get<1>(everything()), Balances{});
  commit(alder, send(reverse, "W", 9'000, kMill), {.payback = payback});
  commit(alder, send(pay, "RIGHT", 9'000, kMill));
  EXPECT_EQ(std::get<1>(everything()), Balances{});
  EXPECT_EQ(line().reversing, Amount{});
}

TEST_F(Loans, ARefundDrawsNothingWhileItsLineHasAnUnspentPayback) {
  lend("INV", 9'000);
  const Place payback = commit(alder, send(pay, "W", 4'000, kMill));
  commit(mill, pool::repay("INV", 4'000));
  commit(alder, send(pay, "RIGHT", 4'500, kMill));
  commit(alder, send(reverse, "W", 4'000, kMill), {.payback = payback});
  EXPECT_EQ(std::get<1>(everything()), (Balances{{65'000}, {35'000}, {30'500}}));
}

TEST_F(Loans, ARefundLeavesOtherCashAloneThoughPaybacksWereRepaidInOneSum) {
  lend("INV", 9'000);
  commit(alder, send(pay, "W1", 4'000, kMill));
  const Place payback = commit(alder, send(pay, "W2", 5'000, kMill));
  commit(mill, pool::draw("UNUSED", 700));
  commit(mill, pool::repay("UNUSED", 700));
  commit(mill, pool::repay("INV", 8'000));
  commit(alder, send(reverse, "W2", 5'000, kMill), {.payback = payback});
  EXPECT_EQ(std::get<1>(everything()), (Balances{{65'000}, {35'000}, {30'000}}));
}

TEST_F(Loans, AReversalLeavesACancelledInvoiceTheCashThatCameBack) {
  commit(mill, pool::repay("OPENING", 30'000));
  lending_of(mill).set_repays_unasked(true);
  lend("INV", 9'000);
  commit(alder, send(cancel, to_string(lend("UNWIRED", 5'000)), 5'000, kMill));
  const Place payback = commit(alder, send(pay, "W", 4'000, kMill));
  rest();
  commit(alder, send(reverse, "W", 4'000, kMill), {.payback = payback});
  rest();
  lend("UNWIRED", 5'000);
  EXPECT_EQ(mill.on_ledger().drawn, Amount{14'000});
}

TEST_F(Loans, AReversalThatRacesTheRepaymentAndAPowerCutStillEndsAsIfNeitherHadBeen) {
  lend("INV", 9'000);
  lending_of(mill).set_repays_unasked(true);
  const auto before = everything();
  for (Duration pause = 0ms; pause < 6s; pause += 300ms) {
    const std::string ref = "W" + std::to_string(pause.count());
    const Place payback = commit(alder, send(pay, ref, 4'000, kMill));
    commit(alder, send(reverse, ref, 4'000, kMill), {.payback = payback});
    world.loop.run_for(pause);
    mill.cut_power_and_restart();
    rest();
    ASSERT_EQ(everything(), before) << ref;
  }
}

TEST_F(Loans, AnotherCopysLateRepaymentCannotSpendARefundedPayback) {
  lend("INV", 9'000);
  const auto before = everything();
  TestParty copy(world, kMill);
  lending_of(copy).set_repays_unasked(true);
  const Place payback = commit(alder, send(pay, "W", 4'000, kMill));
  ASSERT_TRUE(world.loop.run_until([&] { return !copy->pending().empty(); }, 60s));
  copy->store().when_durable([] {});
  world.loop.run_for(100ms);
  copy.cut_power();
  commit(alder, send(reverse, "W", 4'000, kMill), {.payback = payback});
  rest();
  ASSERT_EQ(everything(), before);
  copy.cut_power_and_restart();
  ASSERT_FALSE(copy->pending().empty());
  EXPECT_EQ(everything(), before);
}

TEST_F(Loans, AReversalIsPendingWhileOnlyAnotherBanksRoomCouldCoverIt) {
  TestParty birch(world, kBirch);
  commit(birch, send(grant, "G", 200'000, kMill));
  commit(mill, pool::repay("OPENING", 30'000));
  lending_of(mill).set_repays_unasked(true);
  lend("FIRST", 100'000);
  const Place mistake = commit(alder, send(pay, "MISTAKE", 60'000, kMill));
  rest();
  lend("SECOND", 60'000);
  commit(alder, send(reverse, "MISTAKE", 60'000, kMill), {.payback = mistake});
  rest();
  EXPECT_EQ(std::pair(line().paid_out, line().reversing),
            std::pair(Amount{160'000}, Amount{60'000}));
  EXPECT_EQ(mill->counters().refused, 0U);

  commit(alder, send(pay, "TRUE", 60'000, kMill));
  rest();
  rest();
  EXPECT_EQ(line().reversing, Amount{});
  EXPECT_EQ(mill.on_ledger(), (Balances{{200'000}, {100'000}, {}}));
}

TEST_F(Loans, NothingIsDrawnForAPaymentBeyondTheTenor) {
  commit(alder, send(terms, "T", 0, kMill), {.terms = LineTerms{.tenor_days = 30}});
  Order pair = send(pay, "INV", 9'000, kAlder);
  pair.is_pair = pair.try_again = true;
  for (const auto& [days, outcome] : {std::pair(31, Outcome::no_room), {30, Outcome::committed}}) {
    pair.details = pack({.due = date_at(lending_of(mill).now_ms(), {}) + days});
    EXPECT_EQ(mill.ask(pair).outcome(), outcome);
  }
  rest();
  EXPECT_EQ(std::pair(line().awaiting, mill.on_ledger().drawn),
            std::pair(Amount{9'000}, Amount{39'000}));
}

TEST_F(Loans, ACancelledPaymentCanBeTriedAgainWithNoNewDraw) {
  const Place id = lend("INV", 9'000);
  const auto once = everything();
  commit(alder, send(cancel, to_string(id), 9'000, kMill));
  EXPECT_EQ(line().paid_out, Amount{});
  lend("INV", 9'000);
  EXPECT_EQ(everything(), once);
  EXPECT_EQ(book_of(alder).payments().list({true, PaymentStatus::returned}, {}, 9)->at(0).place,
            id);
}

TEST_F(Loans, CorrectionsTakeTheirTurnAmongAClerksRequests) {
  const Place id = lend("INV", 9'000);
  const Place payback = commit(alder, send(pay, "W", 1, kMill));
  EXPECT_EQ(alder.ask(send(cancel, to_string(id), 9'000, kMill)).outcome(), Outcome::no_debt);
  commit(alder, send(write_off, "LOSS", 8'000, kMill));
  Order reversal = send(reverse, "W", 1, kMill);
  reversal.details = pack({.payback = payback});
  alder.enter(reversal);
  alder.enter(send(write_back, "LOSS", 8'000, kMill));
  const SharedTold whole = alder.enter(send(write_off, "WHOLE", 9'000, kMill));
  EXPECT_EQ(alder.ask(send(write_off, "MORE", 1, kMill)).outcome(), Outcome::no_debt);
  alder.settle();
  EXPECT_EQ(whole->outcome(), Outcome::committed);
  EXPECT_EQ(line().written_off, Amount{9'000});
}

TEST_F(Loans, AReversalMendsALineThatAnEarlierReleaseLetFallBelowZero) {
  TestParty stranger(world, kPress);
  lend("INV", 8'000);
  const auto before = everything();
  world.ledger.commit(kAlder, {pay, "ASTRAY", {8'000}, kPress});
  rest();
  ASSERT_EQ(book_of(alder).lent_to(kPress).paid_out, Amount{-8'000});
  forget_loans(stranger);
  const auto old_store = stranger.storage->after_power_cut();

  commit(alder, send(reverse, "ASTRAY", 8'000, kPress),
         {.payback = Place{alder.state_of(pay, "ASTRAY").position}});
  TestParty upgraded(world, kPress, {}, old_store);
  EXPECT_EQ(everything(), before);
  EXPECT_EQ(book_of(alder).lent_to(kPress), CreditLine{});
  EXPECT_EQ(book_of(upgraded).borrowed_from(kAlder), CreditLine{});
  EXPECT_EQ(upgraded.on_ledger(), (Balances{{50'000}}));
}

TEST_F(Loans, AStoreOfRelease02ShowsAReleaseThatTheBankDidNotKeep) {
  commit(mill, send(release, "R", 500, kBirch));
  const auto is_undone = [](TestParty& party) {
    return party->contract<Engine>().undoing_of(party.state_of(release, "R")).has_value();
  };
  ASSERT_TRUE(is_undone(mill));
  forget_loans(mill);
  const std::string table = "releases_not_kept.1";
  wallet::WriteBatch batch;
  for (wallet::Row& row : rows_of(mill, table)) batch.tables[table][row.key] = std::nullopt;
  ASSERT_TRUE(mill.storage->apply_and_sync(batch));

  TestParty upgraded(world, kMill, {}, mill.storage->after_power_cut());
  rest();
  EXPECT_TRUE(is_undone(upgraded));
}

// No older release has read a seal of format 4, whose postings differ.
class LoansOfFormat3 : public Loans {
 protected:
  LoansOfFormat3() : Loans(ledger::Format::v3) {}
};

TEST_F(LoansOfFormat3, AnOlderStoreGetsTheLoansOfOneFromTheSeedThroughWorkAndPowerCuts) {
  constexpr int kLoans = 700;
  for (int each = 0; each < kLoans; ++each)
    mill.enter(send(pay, "I" + std::to_string(each), 10, kAlder));
  mill.settle();
  for (const auto& [place, payment] : std::map(book_of(alder).payments().open())) {
    if (place.index != 5) alder.enter(answer(place.index == 7 ? return_payment : accept, payment));
  }
  alder.settle(600s);
  commit(alder, send(write_off, "LOSS", 6'000, kMill));
  commit(alder, send(cut, "CUT", 500, kMill));
  const Place payback = commit(alder, send(pay, "W", 2'005, kMill));
  for (TestParty* party : {&alder, &mill}) forget_loans(*party);
  const std::array old_stores{alder.storage->after_power_cut(), mill.storage->after_power_cut()};
  world.ledger.commit(kAlder, {reverse, "W", {2'005}, kMill, 0, pack({.payback = payback})});

  alder.storage = old_stores[0];
  mill.storage = old_stores[1];
  int cuts_midway = 0;
  for (Duration pause = 100us; pause < 9s; pause *= 2) {
    for (TestParty* party : {&alder, &mill}) party->cut_power_and_restart();
    world.ledger.commit(
        kAlder, {pay, "W" + std::to_string(pause.count()), {}, kMill, 0, pack({.fees = {1}})});
    world.loop.run_for(pause);
    cuts_midway += lending_of(alder).loans() ? 0 : 1;
  }
  rest();
  EXPECT_GT(cuts_midway, 2);
  EXPECT_EQ(std::pair(line().written_off, line().reversing), std::pair(Amount{6'000}, Amount{}));
  for (const auto& [upgraded, member] : {std::pair(&alder, kAlder), {&mill, kMill}}) {
    TestParty from_seed(world, member);
    EXPECT_GT(rows_of(from_seed, "open_loans.1").size(), 600U);
    for (const char* table : {"postings.1", "line_log.1", "loans.1", "open_loans.1"}) {
      EXPECT_TRUE(rows_of(*upgraded, table) == rows_of(from_seed, table)) << table;
    }
  }
}

}  // namespace
}  // namespace pledger::pool::lending_test
