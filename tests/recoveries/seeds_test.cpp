// Random histories. `recovery_sim` plays fresh ones.
#include "recoveries/busy_history.h"
#include "recoveries/random_history.h"

namespace pledger::service::recoveries {
namespace {

void play_random_histories(bool has_charges) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    RandomHistory(seed, has_charges).play(/*loses_history=*/seed % 3 == 0);
  }
}

TEST(RecoveredHistory, ComesBackWholeAndNobodyIsToldTwiceToWire) { play_random_histories(false); }

TEST(RecoveredHistory, SoDoesOneWithChargesLateWiresAndUnaskedRepayments) {
  play_random_histories(true);
}

TEST(RecoveredHistory, SoDoesOneWithCreditsWaiversAndNewRates) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    RandomHistory history(seed, /*has_charges=*/true);
    history.has_servicing = true;
    history.play(/*loses_history=*/seed % 3 == 0);
  }
}

TEST(RecoveredHistory, SoDoesABusyOneWithTwoBanks) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    BusyHistory(seed).play();
  }
}

// EPOCH-40. In the last, the wallet took a repayment that was lost twice for a new one.
TEST(RecoveredHistory, SoDoesOneThatASecondRecoveryInterrupts) {
  for (const uint64_t seed : {7, 11, 5000619}) {
    SCOPED_TRACE(seed);
    BusyHistory history(seed);
    history.second_recovery.emplace(seed);
    history.play();
  }
}

// EPOCH-41. A later payback arrived between a repayment's trial and its judging.
TEST(RecoveredHistory, ARepaymentSpendsTheCashThatHadComeBackAsItDid) {
  for (const uint64_t seed : {4003811, 4007723}) BusyHistory(seed).play();
}

// EPOCH-44. It would pay with the cash that the repayment had spent, and draw nothing.
TEST(RecoveredHistory, ALaterTryOfAnInvoiceWaitsForTheRepaymentBeforeIt) {
  RandomHistory(6004590, /*has_charges=*/true).play(/*loses_history=*/true);
}

// In these a payment could pass a refund, a cut could keep one from drawing, a draw that passed a
// payment could make one draw less, and one could take the room of a release that it had followed.
// In the last, one could spend the cash of another.
TEST(RecoveredHistory, ARefundComesBackAsItWas) {
  for (const uint64_t seed : {5673, 6227, 6259, 6486, 6725}) {
    SCOPED_TRACE(seed);
    RandomHistory(seed, /*has_charges=*/true).play(/*loses_history=*/seed % 3 == 0);
  }
}

// EPOCH-46. It would draw just before a return, with room that the return had put aside for a cut.
TEST(RecoveredHistory, ARefundThatHadToWaitStillDoes) { BusyHistory(7304163).play(); }

// EPOCH-43. The first of two releases would fit before the room for the second had come back.
TEST(RecoveredHistory, TheReleasesOfOneTransactionWaitForAllTheirRoom) {
  BusyHistory(7401695).play();
}

// EPOCH-51. That payment would fit after the return, and keep out one that had been accepted.
TEST(RecoveredHistory, AReturnWaitsForThePaymentThatHadBeenOverTheLine) {
  BusyHistory(7509307).play();
}

// The line is over its limit, so the refund cannot draw, and the bank's next payback needs it.
TEST(RecoveredHistory, ARefundStillSpendsAPaybackThatWasReversedAfterIt) {
  RandomHistory(16011, /*has_charges=*/true).play(/*loses_history=*/true);
}

TEST(RecoveredHistory, AReversalWaitsForThePaymentBeforeIt) {
  RandomHistory(6571, /*has_charges=*/true).play(/*loses_history=*/false);
}

TEST(RecoveredHistory, APaybackThatHadBeenSpentIsNotRepaidUnasked) {
  for (const uint64_t seed : {6533, 20316})
    RandomHistory(seed, /*has_charges=*/true).play(/*loses_history=*/seed % 3 == 0);
}

TEST(RecoveredHistory, TheDrawsForARefundComeBackAsTheyWere) {
  for (const uint64_t seed : {1021, 6101})
    RandomHistory(seed, /*has_charges=*/true).play(/*loses_history=*/false);
}

// Here the repayment would spend the draw's cash, and a later try of an invoice would not draw.
TEST(RecoveredHistory, ADrawWaitsForTheRepaymentBeforeIt) {
  RandomHistory(30789).play(/*loses_history=*/true);
}

// Here a payment that did not wait for a lost reversal would be returned.
TEST(RecoveredHistory, APaymentWaitsForTheReversalBeforeIt) {
  RandomHistory(10379).play(/*loses_history=*/false);
}

}  // namespace
}  // namespace pledger::service::recoveries
