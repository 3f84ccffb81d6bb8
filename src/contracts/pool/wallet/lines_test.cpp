// What a bank and its borrower see and can do. Alder has granted the mill 100,000, of which the
// mill has drawn 30,000 and holds it as cash.
#include <gmock/gmock.h>

#include "contracts/pool/wallet/test_lines.h"

namespace pledger::pool::lines_test {
namespace {

using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using consortium::kPress;
using ::testing::ElementsAre;
using enum Operation;
using enum PaymentStatus;

class Lines : public ::testing::Test {
 protected:
  // Long enough for the housekeeping timer, and for what it makes to be sealed and saved.
  void rest() { world.loop.run_for(10s); }
  void commit(TestParty& party, Order order) {
    ASSERT_EQ(party.ask(std::move(order)).outcome(), Outcome::committed);
    party.settle();
  }
  Payment paid(std::string ref, int64_t cents) {
    commit(mill, send(pay, std::move(ref), cents, kAlder));
    return book_of(alder).payments().open().rbegin()->second;
  }
  std::vector<PaymentStatus> statuses() {
    rest();
    std::vector<PaymentStatus> at_bank;
    std::vector<PaymentStatus> at_mill;
    for (const Payment& one : payments_of(alder, true)) at_bank.push_back(one.status);
    for (const Payment& one : payments_of(mill, false)) at_mill.push_back(one.status);
    EXPECT_EQ(at_bank, at_mill);
    return at_bank;
  }
  CreditLine line() { return book_of(alder).lent_to(kMill); }

  TestWorld world;
  TestParty alder{world, kAlder};
  TestParty mill{world, kMill};
};

TEST_F(Lines, TheReturnsAfterAStopAreEnteredASliceAtATime) {
  constexpr size_t kPayments = 600;
  for (size_t each = 0; each < kPayments; ++each)
    mill.enter(send(pay, "P" + std::to_string(each), 1, kAlder));
  rest();
  ASSERT_EQ(book_of(alder).count_awaiting(true), kPayments);
  alder.enter(send(stop, "STOP", 0, kMill));
  size_t pending = 0;
  size_t most_in_a_task = 0;
  const auto are_all_returned = [&] {
    const size_t before = std::exchange(pending, alder->pending().size());
    most_in_a_task = std::max(most_in_a_task, pending - std::min(pending, before));
    return book_of(alder).payments().open().empty();
  };
  EXPECT_TRUE(world.loop.run_until(are_all_returned, 60s));
  EXPECT_LT(most_in_a_task, kPayments / 3);
}

TEST_F(Lines, PaymentsThatShareATransactionComeOneByOne) {
  for (const char* ref : {"A", "B", "C"}) mill.enter(send(pay, ref, 100, kAlder));
  mill.enter(pool::draw("BETWEEN", 1));
  mill.enter(send(pay, "D", 100, kAlder));
  rest();
  const std::vector<Payment> received = payments_of(alder, true);
  ASSERT_EQ(received.size(), 4U);
  EXPECT_EQ(received[3].place, (Place{received[0].place.position, 3}));
  EXPECT_EQ(received[3].ref, "D");
  EXPECT_EQ(payments_of(mill, false)[3].place, received[3].place);

  commit(alder, answer(accept, received[1]));
  commit(alder, answer(return_payment, received[2]));
  EXPECT_THAT(statuses(), ElementsAre(awaiting, accepted, returned, awaiting));
  EXPECT_EQ(line(), (CreditLine{{100'000}, {100}, {200}, {}, {}, {100'000}}));
  EXPECT_EQ(mill.balances().cash, Amount{29'701});
}

TEST_F(Lines, PaybacksCannotExceedWhatIsPaidOutWithItsWrittenOffPart) {
  commit(alder, pool::draw("PLENTY", 20'000));
  commit(alder, answer(accept, paid("A", 5'000)));
  commit(alder, send(write_off, "W", 4'000, kMill));
  EXPECT_EQ(alder.ask(send(pay, "STRANGER", 1, consortium::kPress)).outcome(), Outcome::no_debt);
  const SharedTold first = alder.enter(send(pay, "FIRST", 3'000, kMill));
  world.loop.run_for(500ms);
  const SharedTold over = alder.enter(send(pay, "OVER", 2'001, kMill));
  EXPECT_EQ(alder.ask(send(pay, "REST", 2'000, kMill)).outcome(), Outcome::committed);
  EXPECT_EQ(first->outcome(), Outcome::committed);
  EXPECT_EQ(over->outcome(), Outcome::no_debt);

  rest();
  world.ledger.commit(kAlder, {pay, "BY AN EARLIER RELEASE", {7}, kMill});
  rest();
  EXPECT_EQ(line().paid_out, Amount{-7});
}

TEST_F(Lines, TheCashOfAnUndecidedPaymentIsReserved) {
  const Payment payment = paid("A", 5'000);
  EXPECT_EQ(alder.ask(send(pay, "EARLY", 1, consortium::kBirch)).outcome(), Outcome::no_cash);
  commit(alder, answer(accept, payment));
  commit(alder, send(pay, "BACK", 2'000, kMill));
  EXPECT_EQ(line().paid_out, Amount{3'000});
}

TEST_F(Lines, ReservedCashDoesNotStandInForADrawThatMayYetFail) {
  paid("A", 5'000);
  alder.enter(pool::draw("D", 5'000));
  world.loop.run_for(300ms);
  const SharedTold payment = alder.enter(send(pay, "P", 5'000, consortium::kBirch));
  world.ledger.enact(consortium::SetFrozen{true});
  rest();
  EXPECT_EQ(payment->outcome(), Outcome::no_cash);
}

// Later requests may have been sent on the cash that the refused one left. If a restart let it go
// ahead after all, they would together spend the reserve.
TEST_F(Lines, RequestsThatWereNotSentAreJudgedAgainInTheirTurnAfterARestart) {
  paid("A", 5'000);
  commit(alder, pool::draw("D", 1'000));
  alder.enter(send(pay, "LARGE", 1'500, consortium::kBirch));
  world.loop.run_for(700ms);
  alder.enter(send(pay, "SMALL", 1'000, consortium::kBirch));
  world.loop.run_for(200ms);
  world.ledger.commit(kAlder, {Operation::draw, "MORE", {500}});
  alder.cut_power_and_restart();
  rest();
  EXPECT_EQ(outcome_of(alder.state_of(pay, "LARGE")), Outcome::committed);
  EXPECT_EQ(outcome_of(alder.state_of(pay, "SMALL")), Outcome::no_cash);
}

TEST_F(Lines, AReturnWaitsQuietlyForCashThatAnAlteredCopySpent) {
  paid("A", 5'000);
  world.ledger.commit(kAlder, {pay, "SPENT", {1}, kPress});
  commit(alder, send(stop, "S", 0, kMill));
  EXPECT_THAT(statuses(), ElementsAre(returning));
  EXPECT_EQ(alder->counters().refused, 0U);
  commit(alder, pool::draw("D", 1));
  EXPECT_THAT(statuses(), ElementsAre(returned));
}

TEST_F(Lines, TwoCopiesThatAnswerDifferentlyGetOneOutcome) {
  const Payment payment = paid("A", 5'000);
  TestParty copy(world, kAlder);
  const SharedTold first = alder.enter(answer(accept, payment));
  world.loop.run_for(300ms);
  const SharedTold second = copy.enter(answer(return_payment, payment));
  EXPECT_THAT(statuses(), ElementsAre(accepted));
  EXPECT_TRUE(first->final->is_committed());
  EXPECT_TRUE(second->final->is_conflict());
  EXPECT_EQ(second->final->state.request, first->final->state.request);

  TestParty restored(world, kAlder);
  EXPECT_TRUE(restored.ask(answer(return_payment, payment)).final->is_conflict());
  EXPECT_EQ(restored.ask(answer(accept, payment)).final->novelty, Novelty::repeat);
}

TEST_F(Lines, ABankReturnsWhatAnotherBankGranted) {
  TestParty birch(world, kBirch);
  commit(mill, send(pay, "A", 5'000, kBirch));
  commit(mill, send(release, "R", 7'000, kBirch));
  rest();
  EXPECT_EQ(payments_of(mill, false).at(0).objection, Objection::over_line);
  EXPECT_EQ(mill.balances(), (Balances{{70'000}, {30'000}, {30'000}}));
  EXPECT_EQ(birch.balances(), (Balances{.room = {450'000}}));
  EXPECT_EQ(book_of(birch).lent_to(kMill), CreditLine{});
}

TEST_F(Lines, AnUnaskedReturnDoesNotFollowItsPaymentPromptly) {
  commit(alder, send(stop, "S", 0, kMill));
  std::set<int64_t> delays_in_half_seconds;
  for (int round = 0; round < 20; ++round) {
    const uint64_t proofs = alder->counters().proofs - alder->counters().housekeeping_proofs;
    mill.ask(send(pay, std::to_string(round), 1, kAlder));
    const Instant paid_at = world.loop.now();
    ASSERT_TRUE(world.loop.run_until(
        [&] { return alder->counters().proofs - alder->counters().housekeeping_proofs > proofs; },
        10s));
    delays_in_half_seconds.insert((world.loop.now() - paid_at) / 500ms);
    rest();
  }
  EXPECT_GT(*delays_in_half_seconds.rbegin(), 1);
  EXPECT_GT(delays_in_half_seconds.size(), 2U);
}

TEST_F(Lines, AReleaseBeyondTheLineComesBackEvenInAFreeze) {
  commit(alder, answer(accept, paid("A", 20'000)));
  paid("B", 10'000);
  world.ledger.commit(kBirch, {grant, "G", {50'000}, kMill});
  world.ledger.enact(consortium::SetFrozen{true});
  rest();
  for (const char* ref : {"R1", "R2", "R3"}) mill.enter(send(release, ref, 40'000, kAlder));
  world.loop.run_until([&] { return !book_of(alder).room_to_return().empty(); }, 10s);
  world.loop.run_for(wallet::Store::kLinger);
  alder.cut_power_and_restart();
  rest();
  EXPECT_EQ(line().limit, Amount{30'000});
  EXPECT_EQ(mill.balances().room, Amount{50'000});
  EXPECT_EQ(alder->counters().faults, 0U);
}

TEST_F(Lines, AStopReturnsWhatAwaitsAndWithdrawsAHeldAcceptance) {
  Order held = answer(accept, paid("A", 5'000));
  held.needs_approval = true;
  const SharedTold acceptance = alder.enter(held);
  commit(alder, send(stop, "S", 0, kMill));
  EXPECT_TRUE(book_of(mill).borrowed_from(kAlder).is_stopped);
  rest();
  EXPECT_THAT(statuses(), ElementsAre(returned));
  EXPECT_EQ(acceptance->outcome(), Outcome::withdrawn);

  commit(alder, send(resume, "S", 0, kMill));
  paid("B", 5'000);
  EXPECT_THAT(statuses(), ElementsAre(returned, awaiting));
}

TEST_F(Lines, AnAcceptanceThatIsEnteredAfterAStopIsRefused) {
  const Payment payment = paid("A", 5'000);
  alder.enter(send(stop, "S", 0, kMill));
  EXPECT_EQ(alder.ask(answer(accept, payment)).outcome(), Outcome::no_room);
  EXPECT_THAT(statuses(), ElementsAre(returned));
}

TEST_F(Lines, ACutIsKeptFromDrawsAndReleasedOnlyWhole) {
  commit(mill, pool::draw("D", 50'000));
  commit(alder, send(cut, "C", 40'000, kMill));
  rest();
  EXPECT_EQ(mill.balances().room, Amount{20'000});
  EXPECT_EQ(mill.standing()->available, Amount{});
  mill.enter(pool::repay("R1", 10'000));
  EXPECT_EQ(mill.ask(pool::draw("MORE", 1)).outcome(), Outcome::no_room);

  TestParty copy(world, kMill);
  commit(mill, pool::repay("R2", 15'000));
  rest();
  EXPECT_EQ(mill.balances().limit(), Amount{60'000});
  EXPECT_EQ(line().limit, Amount{60'000});
  EXPECT_EQ(line().cut, Amount{});
  commit(mill, pool::draw("THE REST", 5'000));
}

TEST_F(Lines, AClerkMayReleaseAPartOfACut) {
  commit(mill, pool::draw("D", 50'000));
  commit(alder, send(cut, "C", 40'000, kMill));
  EXPECT_EQ(mill.ask(send(release, "TOO MUCH", 20'001, kAlder)).outcome(), Outcome::no_room);
  commit(mill, send(release, "PART", 20'000, kAlder));
  EXPECT_EQ(line().cut, Amount{20'000});
}

TEST_F(Lines, ACutIsReleasedOnceThoughAClerksReleaseOvertakesTheWallets) {
  commit(mill, pool::draw("D", 50'000));
  commit(alder, send(cut, "C", 30'000, kMill));
  rest();
  // Stands for a copy of the wallet whose own release of the cut is held up.
  const wallet::Request late = unasked_requests(book_of(mill), {.room = {70'000}}, 1).at(0);
  commit(mill, send(release, "PART", 10'000, kAlder));
  commit(mill, pool::repay("R", 50'000));
  rest();
  EXPECT_EQ(line().cut, Amount{});
  mill.ask(wallet::order_of(late, "copy"));
  mill.settle();
  EXPECT_EQ(mill.balances().limit(), Amount{70'000});
}

TEST_F(Lines, ACutOrWriteOffBeyondTheLineIsRefused) {
  commit(alder, answer(accept, paid("A", 5'000)));
  EXPECT_EQ(alder.ask(send(write_off, "W0", 5'001, kMill)).outcome(), Outcome::no_debt);
  alder.enter(send(write_off, "W1", 3'000, kMill));
  EXPECT_EQ(alder.ask(send(write_off, "W2", 3'000, kMill)).outcome(), Outcome::no_debt);
  EXPECT_EQ(alder.ask(send(cut, "C", 100'001, kMill)).outcome(), Outcome::no_room);
  alder.settle();
  EXPECT_EQ(line().exposure(), Amount{2'000});
  EXPECT_EQ(line().available(), Amount{95'000});
  EXPECT_EQ(book_of(mill).borrowed_from(kAlder).written_off, Amount{});
}

TEST_F(Lines, AnAlteredBankCanCutOnlyWhatItGranted) {
  world.ledger.commit(kBirch, {cut, "C", {50'000}, kMill});
  rest();
  EXPECT_EQ(mill.standing()->available, Amount{70'000});
}

TEST_F(Lines, ABankBorrowsAndPaysBackLikeAnyOther) {
  TestParty birch(world, kBirch);
  commit(birch, pool::draw("D", 9'000));
  commit(birch, send(pay, "NO LINE", 9'000, kAlder));
  commit(alder, send(grant, "G", 9'000, kBirch));
  rest();
  commit(birch, send(pay, "ON THE LINE", 9'000, kAlder));
  commit(alder, answer(accept, book_of(alder).payments().open().begin()->second));
  commit(alder, send(pay, "BACK", 4'000, kBirch));
  commit(birch, answer(accept, book_of(birch).payments().open().begin()->second));
  EXPECT_EQ(book_of(alder).lent_to(kBirch).paid_out, Amount{5'000});
  EXPECT_EQ(book_of(birch).borrowed_from(kAlder), book_of(alder).lent_to(kBirch));
}

TEST_F(Lines, APaymentBehindItsDrawIsWithdrawnIfTheDrawFails) {
  mill.enter(pool::draw("TOO MUCH", 70'000));
  mill.enter(pool::draw("A", 100));
  mill.enter(send(pay, "A", 100, kAlder));
  world.loop.run_for(900ms);
  mill.cut_power_and_restart();
  rest();
  EXPECT_EQ(outcome_of(mill.state_of(Operation::draw, "A")), Outcome::no_room);
  EXPECT_EQ(outcome_of(mill.state_of(pay, "A")), Outcome::withdrawn);
}

}  // namespace
}  // namespace pledger::pool::lines_test
