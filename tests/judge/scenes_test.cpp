// Histories that chance seldom produces. Each is held to the whole model, as a random one is.
#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "judge/play.h"
#include "testing/known_bug.h"

namespace pledger::reference {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kBirch;
using consortium::kMill;
using enum pool::Operation;
using enum pool::Outcome;

Order pair(std::string ref, int64_t cents, MemberId bank) {
  return {pay, std::move(ref), {cents}, bank, true};
}

std::vector<Order> behind_many_grants(Order last) {
  std::vector<Order> orders;
  for (int64_t number = 1; number <= 300; ++number)
    orders.push_back({grant, "G" + std::to_string(number), {number % 7 + 1}, consortium::kPress});
  orders.push_back(std::move(last));
  return orders;
}

class Scene : public ::testing::Test {
 protected:
  Act& add(Verb verb, std::vector<Order> orders = {}, Duration pause = {}) {
    Act act{.verb = verb, .orders = std::move(orders), .pause = pause};
    if (verb <= Verb::upload) act.clerk = kClerks[0];
    if (verb == Verb::upload) act.file = std::to_string(script.acts.size()) + ".csv";
    return script.acts.emplace_back(std::move(act));
  }

  void play_it() {
    record = {};
    const Broken broken = play(script, record).value_or(Broken{});
    EXPECT_EQ(broken.promise, "") << broken.detail;
  }
  void TearDown() override {
    if (HasFailure()) std::cout << story_of(script, record);
  }

  const Event& last(Operation operation, const std::string& ref) const {
    const Event* event = record.last({operation, ref});
    if (event == nullptr) throw std::out_of_range(ref + " has not ended");
    return *event;
  }

  Script script{.party = kAlder, .cores = 8};
  Record record;
};

TEST_F(Scene, ACutWaitsForThePaybackAboveItThoughNoPaymentAwaitsYet) {
  add(Verb::receive, {{pay, "FIRST", {3'000}, kMill}});
  add(Verb::jam).span = 2s;
  add(Verb::upload,
      {{accept, "FIRST", {}, kMill}, {pay, "BACK", {3'000}, kMill}, {cut, "LESS", {6'000}, kMill}});
  add(Verb::receive, {{pay, "LATE", {3'000}, kMill}}, 1300ms);
  play_it();
  EXPECT_EQ(record.books.lent[kMill].awaiting, Amount{3'000});
}

TEST_F(Scene, APairWaitsToSeeWhatALineTookOfAPaymentThatAGrantOvertook) {
  script.party = kMill;
  script.opening = 2;
  add(Verb::jam).span = 2s;
  add(Verb::enter, {{pay, "OVER", {7'000}, kBirch}});
  add(Verb::receive, {{grant, "MORE", {2'000}, kBirch}}, 1100ms);
  add(Verb::enter, {pair("NEXT", 5'000, kBirch)}, 100ms);
  add(Verb::blind, {}, 500ms).span = 3s;
  play_it();
  EXPECT_EQ(last(draw, "NEXT").outcome, no_room);
}

TEST_F(Scene, APaybackWaitsForAHeldOneOnItsLineButOtherRowsDoNot) {
  script.approval_above = {6'000};
  for (const char* ref : {"FIRST", "SECOND"}) {
    add(Verb::receive, {{pay, ref, {5'000}, kMill}});
    add(Verb::enter, {{accept, ref, {}, kMill}});
  }
  add(Verb::enter, {{write_off, "LOST", {6'000}, kMill}});
  add(Verb::upload,
      {{pay, "HELD", {7'000}, kMill},
       {pay, "BELOW", {2'000}, kMill},
       {grant, "ASIDE", {1'000}, consortium::kPress}},
      5s);
  add(Verb::approve, {{pay, "HELD"}}, 10s);
  play_it();
  EXPECT_LT(last(grant, "ASIDE").position, last(pay, "HELD").position);
  EXPECT_TRUE(last(pay, "HELD").has_committed() && last(pay, "BELOW").has_committed());
  EXPECT_LT(&last(pay, "HELD"), &last(pay, "BELOW"));
}

// A file's acceptance waits for the approval of the payback above it. Another payment awaits too.
class ParkedAcceptance : public Scene {
 protected:
  ParkedAcceptance() {
    script.approval_above = {3'000};
    for (const char* ref : {"FIRST", "SECOND"}) {
      add(Verb::receive, {{pay, ref, {2'000}, kMill}});
      add(Verb::enter, {{accept, ref, {}, kMill}});
    }
    for (const char* ref : {"IN FILE", "OTHER"}) add(Verb::receive, {{pay, ref, {500}, kMill}});
  }

  // Gives the books as they were just before the payback, which is approved last.
  Books play_to_the_approval() {
    add(Verb::approve, {payback}, 20s);
    play_it();
    return last(pay, payback.ref).before;
  }

  const Order payback{pay, "HELD", {4'000}, kMill};
  const Order parked{accept, "IN FILE", {}, kMill};
  const Order stopping{stop, "STOP", {}, kMill};
};

TEST_F(ParkedAcceptance, DoesNotKeepItsPaymentFromGoingBackAtAColleaguesStop) {
  add(Verb::upload, {payback, parked}, 5s);
  add(Verb::enter, {stopping}, 2s).clerk = kClerks[1];
  add(Verb::approve, {stopping}, 1s);
  EXPECT_THAT(play_to_the_approval().undecided, ::testing::IsEmpty());
}

TEST_F(ParkedAcceptance, LetsNoColleagueAcceptOnceTheStopBelowItIsApproved) {
  add(Verb::upload, {payback, parked, stopping}, 5s);
  add(Verb::approve, {stopping}, 1s);
  add(Verb::enter, {{accept, "OTHER", {}, kMill}}, 200ms).clerk = kClerks[1];
  EXPECT_EQ(play_to_the_approval().lent[kMill].paid_out, payback.amount);
  EXPECT_EQ(record.books.lent[kMill].paid_out, Amount{}) << "neither is accepted";
}

TEST_F(ParkedAcceptance, LetsNoColleagueAcceptOnceAClerkWhoRepeatedItHasStoppedTheLine) {
  add(Verb::upload, {payback, parked}, 5s);
  add(Verb::enter, {parked, stopping}, 2s).clerk = kClerks[1];
  add(Verb::approve, {stopping}, 1s);
  add(Verb::enter, {{accept, "OTHER", {}, kMill}}, 200ms);
  const Books before = play_to_the_approval();
  EXPECT_EQ(before.lent[kMill].paid_out, payback.amount);
  EXPECT_TRUE(before.lent[kMill].is_stopped);
  EXPECT_EQ(record.books.lent[kMill].paid_out, Amount{}) << "neither is accepted";
}

// ANSWER-48
TEST_F(ParkedAcceptance, HoldsUpNoStopAndIsOvertakenByIt) {
  add(Verb::upload, {payback, parked, stopping}, 5s);
  add(Verb::approve, {stopping}, 1s);
  const Books before = play_to_the_approval();
  EXPECT_TRUE(before.lent[kMill].is_stopped);
  EXPECT_THAT(before.undecided, ::testing::IsEmpty());
  EXPECT_EQ(std::ranges::count_if(record.events, &Event::is_overtaken), 1);
}

TEST_F(ParkedAcceptance, HoldsUpNoStopOfAClerkWhoRepeatedTheRowsAboveIt) {
  const Order small{pay, "SMALL", {100}, kMill};
  add(Verb::upload, {payback, small}, 5s);
  add(Verb::enter, {small, parked, stopping}, 2s).clerk = kClerks[1];
  add(Verb::approve, {stopping}, 1s);
  EXPECT_TRUE(play_to_the_approval().lent[kMill].is_stopped);
}

TEST_F(ParkedAcceptance, IsNotOvertakenForAHeldRowOfAnotherLine) {
  const Order elsewhere{grant, "ELSEWHERE", {4'000}, consortium::kPress};
  add(Verb::upload, {elsewhere, parked, stopping}, 5s);
  add(Verb::approve, {stopping});
  add(Verb::approve, {elsewhere}, 20s);
  play_it();
  EXPECT_EQ(record.books.lent[kMill].paid_out, Amount{4'500});
}

// The stop waits for its own file's payback, which is slow but needs no approval.
TEST_F(ParkedAcceptance, LetsNoColleagueAcceptWhileAnApprovedStopIsQueued) {
  add(Verb::jam, {}, 5s).span = 6s;
  add(Verb::upload, {{pay, "SLOW", {1'000}, kMill}, parked, stopping});
  add(Verb::approve, {stopping});
  add(Verb::enter, {{accept, "OTHER", {}, kMill}}, 2s).clerk = kClerks[1];
  play_it();
  EXPECT_EQ(record.books.lent[kMill].paid_out, Amount{3'500}) << "only the file's is accepted";
}

TEST_F(Scene, AStopPassesTheSwitchesOfItsFileThatAwaitApproval) {
  script.approval_above = {3'000};
  const Order last_word{stop, "LAST", {}, kMill};
  add(Verb::upload, {{stop, "FIRST", {}, kMill}, {resume, "BETWEEN", {}, kMill}, last_word});
  add(Verb::approve, {last_word}, 1s);
  add(Verb::approve, {{stop, "FIRST"}}, 20s);
  play_it();
  EXPECT_LT(last(stop, "LAST").position, last(stop, "FIRST").position);
  EXPECT_EQ(last(resume, "BETWEEN").outcome, withdrawn);
  EXPECT_TRUE(record.books.lent[kMill].is_stopped);
}

// TURN-3. The firm has other cash, which would cover each payment.
class PaymentBehindItsDraw : public Scene {
 protected:
  PaymentBehindItsDraw() {
    script = {.party = kMill, .opening = 4, .cores = 8};
    add(Verb::enter, {{draw, "NEARLY ALL", {72'000}}});
  }

  const Order drawing{draw, "INVOICE", {4'000}};
  const Order payment{pay, "INVOICE", {4'000}, kAlder};
};

TEST_F(PaymentBehindItsDraw, IsWithdrawnIfTheSameClerksDrawIsRefused) {
  for (const Duration pause : {0ms, 300ms, 900ms}) {
    script.acts.resize(1);
    add(Verb::enter, {drawing}, 5s);
    add(Verb::enter, {payment}, pause);
    play_it();
    EXPECT_EQ(last(draw, "INVOICE").outcome, no_room);
    EXPECT_EQ(last(pay, "INVOICE").outcome, withdrawn);
    EXPECT_FALSE(last(pay, "INVOICE").is_overtaken);
  }
}

TEST_F(PaymentBehindItsDraw, IsWithdrawnIfTheRowAboveItIsRejected) {
  script.acts.clear();
  script.approval_above = {3'000};
  add(Verb::upload, {drawing, payment});
  add(Verb::reject, {drawing});
  add(Verb::approve, {payment});
  play_it();
  EXPECT_EQ(last(draw, "INVOICE").outcome, rejected);
  EXPECT_EQ(last(pay, "INVOICE").outcome, withdrawn);
}

TEST_F(PaymentBehindItsDraw, TakesNoTransactionAtEachChangeOfBank) {
  script.acts.clear();
  script.cores = 4;
  std::vector<Order> rows;
  for (MemberId number = 0; number < 30; ++number) {
    const Amount amount{20 + number * 7 % 50};
    rows.push_back({draw, "ROW" + std::to_string(number), amount});
    rows.push_back({pay, "ROW" + std::to_string(number), amount,
                    std::array{kAlder, kBirch, consortium::kCedar}.at(number % 3)});
  }
  add(Verb::upload, rows);
  script.longest_wait = 5s;
  play_it();
}

TEST_F(PaymentBehindItsDraw, SharesItsTransactionInALongFileWhetherThatIsRefusedOrNot) {
  std::vector<Order> rows;
  for (int number = 0; number < 100; ++number) {
    rows.push_back({draw, "ROW" + std::to_string(number), {60}});
    rows.push_back({pay, rows.back().ref, {60}, kAlder});
  }
  add(Verb::upload, rows, 5s);
  script.longest_wait = 8s;
  play_it();
  EXPECT_EQ(last(pay, "ROW49").outcome, committed);
  EXPECT_EQ(last(draw, "ROW50").outcome, no_room);
  EXPECT_EQ(last(pay, "ROW50").outcome, withdrawn);
  EXPECT_EQ(last(pay, "ROW99").outcome, withdrawn);
}

TEST_F(Scene, ACutIsReleasedThoughItSentARowsReleaseBackBehindAnApproval) {
  script = {.party = kMill, .opening = 1, .approval_above = Amount{6'000}};
  add(Verb::upload, {{release, "HELD", {7'000}, kAlder}, {release, "BELOW", {2'000}, kAlder}});
  add(Verb::receive, {{cut, "LESS", {1'000}, kAlder}});
  play_it();
  EXPECT_EQ(record.books.borrowed[kAlder].cut, Amount{});
}

TEST_F(Scene, APaymentThatAFileRepeatsStaysBehindItsApprovedDraw) {
  script = {.party = kMill, .opening = 0, .approval_above = Amount{3'000}};
  const Order payment{pay, "INVOICE", {4'000}, kAlder};
  add(Verb::enter, {{draw, "BUSY", {1'000}}});
  add(Verb::enter, {{draw, payment.ref, payment.amount}}, 600ms);
  add(Verb::enter, {payment});
  add(Verb::approve, {payment});  // The first that awaits is the draw.
  add(Verb::upload, {payment});
  add(Verb::approve, {payment});
  play_it();
  EXPECT_EQ(last(pay, payment.ref).outcome, committed);
}

// The wallet has the receipt of the second draw, but no seal. Its books still show the cash that
// the repayment left of the first.
TEST_F(Scene, ARepaymentThatIsSentAgainDoesNotRepayForADrawThatHasNotComeBack) {
  script = {.party = kMill, .opening = 1, .cores = 8};
  const Order invoice = pair("INVOICE", 2'000, kAlder);
  const Order repayment{repay, invoice.ref, {1'000}};
  add(Verb::enter, {invoice});
  add(Verb::receive, {{return_payment, invoice.ref, {}, kAlder}}, 4s);
  add(Verb::try_again, {repayment}, 1s);
  add(Verb::try_again, {invoice}, 4s);
  add(Verb::blind, {}, 900ms).span = 1s;
  add(Verb::try_again, {repayment}, 300ms);
  play_it();
  EXPECT_LT(last(repay, invoice.ref).position, last(draw, invoice.ref).position);
  EXPECT_EQ(record.books.drawn, record.opening.drawn + Amount{3'000});
}

TEST_F(Scene, AClerkWhoRepeatsARowWaitsWithItForTheApprovalAboveIt) {
  script = {.party = kMill, .opening = 0, .approval_above = Amount{3'000}, .cores = 8};
  const Order held{draw, "HELD", {5'000}};
  const Order repayment{repay, "BELOW", {1'000}};
  add(Verb::upload, {held, repayment});
  add(Verb::enter, {repayment, {draw, "LATER", {2'000}}});
  add(Verb::reject, {held}, 20s);
  play_it();
  EXPECT_EQ(last(repay, repayment.ref).outcome, no_debt);
  EXPECT_TRUE(last(draw, "LATER").has_committed());
}

// The acceptance has to wait for the cut's seal. The row below needs its set-off only once another
// copy has taken the line, and by then the wallet has restarted.
class RowThatWentAhead : public Scene {
 protected:
  void play_with(const Order& row) {
    add(Verb::enter, {{draw, "CASH", {3'000}}});
    add(Verb::receive, {{pay, "OWED", {3'000}, kBirch}}, 2s);
    add(Verb::upload, {{cut, "LESS", {1'000}, kBirch}, {accept, "OWED", {}, kBirch}, row});
    add(Verb::enter, {pair("ELSEWHERE", 5'000, kBirch)}).copy = 1;
    add(Verb::restart).span = 1500ms;
    play_it();
    EXPECT_EQ(record.books.borrowed[kBirch].awaiting, Amount{8'000});
  }
};

TEST_F(RowThatWentAhead, TakesItsTurnAgainRatherThanBeRefused) {
  play_with(pair("BELOW", 3'000, kBirch));
}

TEST_F(RowThatWentAhead, TakesItsTurnAgainRatherThanBeReturned) {
  play_with({pay, "BELOW", {3'000}, kBirch});
}

// After the cut the row could no longer pass the held one, but its transaction is on its way.
TEST_F(Scene, ARowThatLeftBeforeARestartKeepsItsPartOfALineThatIsCut) {
  script = {.party = kMill, .opening = 3, .approval_above = Amount{3'000}, .cores = 8};
  add(Verb::jam).span = 6s;
  add(Verb::upload, {pair("HELD", 10'000, kAlder), pair("BELOW", 3'000, kAlder)});
  add(Verb::restart, {}, 1200ms).span = 200ms;
  add(Verb::receive, {{cut, "LESS", {16'000}, kAlder}});
  add(Verb::enter, {pair("LATER", 2'000, kAlder)}, 500ms);
  for (script.seed = 0; script.seed < 8 && !HasFailure(); ++script.seed) {
    play_it();
    EXPECT_EQ(last(draw, "BELOW").outcome, committed);
    EXPECT_EQ(last(draw, "LATER").outcome, no_room);
  }
}

class ReturnedPair : public Scene {
 protected:
  ReturnedPair() {
    script.party = kMill;
    script.opening = 4;
    script.cores = 1;
    add(Verb::enter, {invoice});
    add(Verb::receive, {{return_payment, invoice.ref, {}, kAlder}}, 3s);
  }

  void expect_it_to_draw_afresh() const {
    EXPECT_EQ(last(draw, invoice.ref).outcome, committed);
    EXPECT_EQ(last(draw, invoice.ref).position, last(pay, invoice.ref).position);
  }

  const Order invoice = pair("INVOICE", 6'000, kAlder);
  const Order repayment{repay, invoice.ref, invoice.amount};
};

TEST_F(ReturnedPair, IsNotPaidByACopyThatHasYetToReadItsRepayment) {
  add(Verb::enter, {repayment}).copy = 1;
  add(Verb::blind, {}, 700ms).span = 5s;
  add(Verb::try_again, {invoice}, 2s);
  play_it();
  expect_it_to_draw_afresh();
}

TEST_F(ReturnedPair, IsNotPaidBehindItsClerksRepaymentInOneTransaction) {
  add(Verb::enter, {{draw, "TAKES THE CORE", {1}}}, 1s);
  add(Verb::enter, {repayment}, 700ms);
  add(Verb::try_again, {invoice});
  play_it();
  expect_it_to_draw_afresh();
}

TEST_F(ReturnedPair, IsNotOvertakenByItsClerksLaterRepayment) {
  add(Verb::try_again, {invoice}, 1s);
  add(Verb::enter, {repayment}, 500ms);
  add(Verb::jam, {}, 400ms).span = 3s;
  for (script.seed = 0; script.seed < 8 && !HasFailure(); ++script.seed) {
    play_it();
    EXPECT_LT(last(pay, invoice.ref).position, last(repay, invoice.ref).position);
  }
}

TEST_F(ReturnedPair, EndsAsInOneWalletIfAnotherCopyRepaysWhileItIsOnItsWay) {
  add(Verb::try_again, {invoice}, 500ms);
  add(Verb::enter, {repayment}).clerk = kClerks[1];
  play_it();
  const Books in_one_wallet = record.books;

  script.acts.at(3).copy = 1;
  std::swap(script.acts[2], script.acts[3]);
  add(Verb::blind).span = 2s;
  play_it();
  EXPECT_EQ(record.books.cash, in_one_wallet.cash);
  EXPECT_EQ(record.books.drawn, in_one_wallet.drawn);
  EXPECT_EQ(record.books.borrowed, in_one_wallet.borrowed);

  const Event& payment = last(pay, invoice.ref);
  const bool has_own_cash = payment.position < last(repay, invoice.ref).position ||
                            payment.position == last(draw, invoice.ref).position;
  const pledger::testing::KnownBug mark("ANSWER-8");
  EXPECT_TRUE(has_own_cash || !payment.has_committed());
}

TEST_F(Scene, AnotherCopysStopWithdrawsAResumptionThatAwaitsApproval) {
  script.approval_above = {1};
  for (const bool is_behind : {false, true}) {
    script.acts.clear();
    add(Verb::enter, {{resume, "EARLIER", {}, kMill}});
    if (is_behind) add(Verb::blind).span = 8s;
    add(Verb::enter, {{stop, "LATER", {}, kMill}}, 1s).copy = 1;
    add(Verb::approve, {{stop, "LATER", {}, kMill}}).copy = 1;
    add(Verb::approve, {{resume, "EARLIER", {}, kMill}}, 4s);
    play_it();
    EXPECT_EQ(last(resume, "EARLIER").outcome, withdrawn) << is_behind;
  }
}

TEST_F(Scene, AResumptionLiftsAnEarlierStopThatItsCopyHadNotRead) {
  add(Verb::blind).span = 5s;
  add(Verb::enter, {{stop, "EARLIER", {}, kMill}}).copy = 1;
  add(Verb::enter, {{resume, "LATER", {}, kMill}}, 1100ms);
  play_it();
  EXPECT_FALSE(record.books.lent[kMill].is_stopped);
}

TEST_F(Scene, ACopyThatCannotCatchUpTakesAStopButNoResumption) {
  for (const Verb verb : {Verb::enter, Verb::upload}) {
    script.acts.clear();
    add(Verb::enter, {{stop, "ELSEWHERE", {}, kMill}}, 2s).copy = 1;
    add(Verb::blind).span = 14s;
    add(verb, {{resume, "OPEN", {}, kMill}}, 1100ms);
    add(verb, {{stop, "SHUT", {}, consortium::kPress}});
    play_it();
    EXPECT_EQ(record.last({resume, "OPEN"}), nullptr);
    EXPECT_TRUE(last(stop, "SHUT").has_committed());
  }
}

TEST_F(Scene, AResumptionThatIsOnItsWayDoesNotUndoAnotherCopysStop) {
  add(Verb::jam).span = 5s;
  add(Verb::enter, {{resume, "EARLIER", {}, kMill}});
  add(Verb::enter, {{stop, "LATER", {}, kMill}}, 2s).copy = 1;
  play_it();
  EXPECT_TRUE(record.books.lent[kMill].is_stopped);
  EXPECT_EQ(last(resume, "EARLIER").outcome, withdrawn);
}

TEST_F(Scene, AResumptionThatLeftBeforeARestartDoesNotUndoAnotherCopysStop) {
  add(Verb::jam).span = 5s;
  add(Verb::enter, {{resume, "EARLIER", {}, kMill}});
  add(Verb::restart, {}, 1500ms).span = 6s;
  add(Verb::enter, {{stop, "LATER", {}, kMill}}, 500ms).copy = 1;
  play_it();
  EXPECT_TRUE(record.books.lent[kMill].is_stopped);
}

TEST_F(Scene, AStopThatIsOnItsWayOutlastsAnotherCopysResumption) {
  add(Verb::jam).span = 5s;
  add(Verb::enter, {{stop, "EARLIER", {}, kMill}});
  add(Verb::enter, {{resume, "LATER", {}, kMill}}, 2s).copy = 1;
  play_it();
  EXPECT_TRUE(record.books.lent[kMill].is_stopped);
}

TEST_F(Scene, AStopWinsOverAnotherCopysResumptionThatIsOpenAtItsCommit) {
  script.approval_above = {1};
  add(Verb::enter, {{stop, "EARLIER", {}, kMill}});
  add(Verb::enter, {{resume, "LATER", {}, kMill}}, 2s).copy = 1;
  add(Verb::approve, {{stop, "EARLIER", {}, kMill}}, 1s);
  add(Verb::approve, {{resume, "LATER", {}, kMill}}, 4s).copy = 1;
  play_it();
  EXPECT_TRUE(record.books.lent[kMill].is_stopped);
  EXPECT_EQ(last(resume, "LATER").outcome, withdrawn);
}

TEST_F(Scene, APairThatACutOvertakesEndsAsIfItHadComeJustBeforeTheCut) {
  script.party = kMill;
  play_it();
  add(Verb::enter, {pair("A", 3'000, kAlder)});
  add(Verb::receive, {{cut, "ALL", record.opening.borrowed[kAlder].limit, kAlder}}, 2s);
  add(Verb::receive, {{return_payment, "A", {}, kAlder}}, 6s);
  play_it();
  ASSERT_EQ(last(pay, "A").before.borrowed[kAlder].cut, Amount{});
  const Books in_order = record.books;

  script.acts.insert(script.acts.begin(), {.verb = Verb::jam, .span = 4s});
  play_it();
  ASSERT_GT(last(pay, "A").before.borrowed[kAlder].cut, Amount{});
  EXPECT_TRUE(last(pay, "A").has_committed());
  EXPECT_EQ(record.books, in_order);
}

// Two grants leave room for two draws. Another copy draws while both are on their way.
class TwoDraws : public Scene {
 protected:
  // Whether, for some seed, the later commits and the earlier is refused.
  bool can_swap(int other_requests) {
    script.party = kMill;
    play_it();
    add(Verb::enter, {{draw, "ALL", record.opening.room}});
    for (const char* ref : {"ONE", "TWO"}) add(Verb::receive, {{grant, ref, {1'000}, kAlder}}, 2s);
    add(Verb::jam, {}, 1s).span = 4s;
    std::vector<Order> first;
    for (int64_t number = 1; number <= other_requests; ++number)
      first.push_back({pay, "P" + std::to_string(number), {1'000'000}, kBirch});
    first.push_back(earlier);
    add(Verb::enter, first);
    add(Verb::enter, {pair("LATER", 1'000, kAlder)}, 400ms);
    add(Verb::enter, {{draw, "ELSEWHERE", {1'000}}}, 400ms).copy = 1;
    for (script.seed = 0; script.seed < 8; ++script.seed) {
      play_it();
      if (last(draw, "LATER").has_committed() && last(draw, "EARLIER").outcome == no_room)
        return true;
    }
    return false;
  }

  Order earlier{draw, "EARLIER", {1'000}};
};

TEST_F(TwoDraws, GetTheOutcomesOfTheirOrder) { EXPECT_FALSE(can_swap(0)); }

TEST_F(TwoDraws, OfABusyProgramGetTheOutcomesOfTheirOrder) { EXPECT_FALSE(can_swap(64)); }

TEST_F(TwoDraws, ForTwoBanksGetTheOutcomesOfTheirOrder) {
  earlier = pair("EARLIER", 1'000, kBirch);
  EXPECT_FALSE(can_swap(0));
}

TEST_F(TwoDraws, OfABusyProgramForTwoBanksGetTheOutcomesOfTheirOrder) {
  earlier = pair("EARLIER", 1'000, kBirch);
  EXPECT_FALSE(can_swap(64));
}

// A draw adds debt, and a repayment room. So each copy's commit covers what the other refuses.
class CrossedRefusals : public Scene {
 protected:
  bool are_both_refused() {
    script.party = kMill;
    script.opening = 2;
    play_it();
    const Books& books = record.opening;
    add(Verb::upload, {{draw, "AZ7", {1'000}}, {draw, "BZ7", books.room}}, 4s);
    add(Verb::upload, {{repay, "CZ7", {1'000}}, {repay, "DZ7", books.drawn}}).copy = 1;
    for (const size_t copy : {0, 1}) {
      Act& blind = add(Verb::blind, {}, 300ms);
      blind.copy = copy;
      blind.span = 2s;
    }
    for (script.seed = 0; script.seed < 8; ++script.seed) {
      play_it();
      if (!last(draw, "BZ7").has_committed() && !last(repay, "DZ7").has_committed()) return true;
    }
    return false;
  }
};

TEST_F(CrossedRefusals, AreNotGivenByCopiesThatKnowOfEachOther) {
  for (const size_t copy : {0, 1})
    add(Verb::enter, {{draw, "HELLO " + std::to_string(copy), {1'000'000}}}).copy = copy;
  EXPECT_FALSE(are_both_refused());
}

TEST_F(CrossedRefusals, AreNotGivenByCopiesThatHaveYetToMeet) { EXPECT_FALSE(are_both_refused()); }

TEST_F(CrossedRefusals, AreNotGivenInFormat3ByCopiesThatKnowOfEachOther) {
  script.format = ledger::Format::v3;
  for (const size_t copy : {0, 1})
    add(Verb::enter, {{draw, "HELLO " + std::to_string(copy), {1'000'000}}}).copy = copy;
  EXPECT_FALSE(are_both_refused());
}

TEST_F(CrossedRefusals, AreNotGivenInFormat3ByCopiesThatHaveYetToMeet) {
  script.format = ledger::Format::v3;
  const bool are_crossed = are_both_refused();
  const pledger::testing::KnownBug mark("ANSWER-30");
  EXPECT_FALSE(are_crossed);
}

// The copies know of each other. One's draws are held up on their way, while the other repays.
class CrossedRefusalsOfKnownCopies : public Scene {
 protected:
  bool are_both_refused(int rows_below, bool drops_a_proof,
                        ledger::Format format = ledger::kCurrentFormat) {
    script = {.party = kMill, .opening = 2, .cores = 1, .format = format};
    play_it();
    const Books books = record.opening;
    for (const size_t copy : {0, 1})
      add(Verb::enter, {{draw, "HELLO " + std::to_string(copy), {1'000'000}}}).copy = copy;
    std::vector<Order> rows{{draw, "AZ7", {1'000}}, {draw, "BZ7", books.room}};
    for (int64_t number = 1; number <= rows_below; ++number)
      rows.push_back({pay, "P" + std::to_string(number), {1'000'000 + number}, kBirch});
    add(Verb::jam, {}, 4s).span = 9s;
    add(Verb::upload, rows);
    if (drops_a_proof) {
      add(Verb::freeze, {}, 300ms);
      add(Verb::thaw, {}, 1s);
    }
    add(Verb::upload, {{repay, "CZ7", {1'000}}, {repay, "DZ7", books.drawn}}, 3s).copy = 1;
    for (script.seed = 0; script.seed < 4; ++script.seed) {
      play_it();
      EXPECT_TRUE(last(draw, "AZ7").has_committed() && last(repay, "CZ7").has_committed());
      if (!last(draw, "BZ7").has_committed() && !last(repay, "DZ7").has_committed()) return true;
    }
    return false;
  }
};

TEST_F(CrossedRefusalsOfKnownCopies, AreNotGivenWhileFewRequestsWait) {
  EXPECT_FALSE(are_both_refused(/*rows_below=*/62, /*drops_a_proof=*/false));
}

TEST_F(CrossedRefusalsOfKnownCopies, AreNotGivenWhileManyRequestsWait) {
  EXPECT_FALSE(are_both_refused(/*rows_below=*/63, /*drops_a_proof=*/false));
}

TEST_F(CrossedRefusalsOfKnownCopies, AreNotGivenAfterAProofWasDropped) {
  EXPECT_FALSE(are_both_refused(/*rows_below=*/0, /*drops_a_proof=*/true));
}

TEST_F(CrossedRefusalsOfKnownCopies, AreNotGivenInFormat3InALongQueueOrOnASecondTry) {
  EXPECT_FALSE(are_both_refused(/*rows_below=*/63, /*drops_a_proof=*/false, ledger::Format::v3));
  EXPECT_FALSE(are_both_refused(/*rows_below=*/0, /*drops_a_proof=*/true, ledger::Format::v3));
}

// Each of one copy's transactions takes the next refusal key, and its next proof is always ready.
TEST_F(Scene, AnExportersStreamOfRefusalsLetsAnotherCopyHaveItsTurn) {
  script = {.party = kMill, .cores = 8, .longest_wait = 12s};
  for (int64_t number = 1; number <= 100; ++number) {
    add(Verb::enter, {{draw, "BUSY " + std::to_string(number), {1'000'000}}}, 250ms);
    if (number == 8) add(Verb::enter, {{draw, "QUIET", {1'000'000}}}).copy = 1;
  }
  play_it();
  EXPECT_LT(last(draw, "QUIET").position, last(draw, "BUSY 50").position);
}

TEST_F(Scene, AHeldPaymentDoesNotLiveOffTheDrawBelowItWhenAnotherCopySpendsItsCash) {
  script.party = kMill;
  script.approval_above = {1'000};
  play_it();
  const Order rival{pay, "RIVAL", record.opening.cash + Amount{2'000}, kAlder};
  add(Verb::enter, {{draw, "ONE", {1'000}}, {draw, "TWO", {1'000}}}).copy = 1;
  add(Verb::enter, {rival}, 3s).copy = 1;
  add(Verb::approve, {rival}).copy = 1;
  const Order held{pay, "AZ7", {2'000}, kAlder};
  add(Verb::upload, {held, {draw, "BZ7", {1'000}}, {draw, "CZ7", {1'000}}});
  add(Verb::approve, {held}, 5s);
  play_it();
  EXPECT_EQ(last(pay, held.ref).outcome, no_cash);
}

// The other copy's first request spends the cash while the draws are on their way.
TEST_F(Scene, AHeldPaymentDoesNotLiveOffTheDrawBelowItWhenANewCopySpendsItsCash) {
  script = {.party = kMill, .opening = 2, .approval_above = Amount{1'000}, .cores = 8};
  play_it();
  const Order held{pay, "AZ7", {2'000}, kAlder};
  const Order rival{repay, "RIVAL", record.opening.cash};
  add(Verb::jam).span = 4s;
  add(Verb::upload, {held, {draw, "BZ7", {1'000}}, {draw, "CZ7", {1'000}}});
  add(Verb::enter, {rival}).copy = 1;
  add(Verb::approve, {rival}).copy = 1;
  add(Verb::approve, {held}, 8s);
  play_it();
  ASSERT_LT(last(repay, rival.ref).position, last(draw, "BZ7").position);
  EXPECT_EQ(last(pay, held.ref).outcome, no_cash);
}

// No order that keeps each file's own lets both paybacks commit. The files' ids decide which one
// the judge takes up first, so it is played with several references.
TEST_F(Scene, APaybackBehindARepeatedRowDoesNotLiveOffTheAcceptanceBelowIt) {
  using consortium::kPress;
  size_t times_both_committed = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    script = {.seed = seed, .party = kAlder, .opening = 3, .cores = 2};
    add(Verb::receive, {{pay, "A", {4'000}, kPress}});
    add(Verb::receive, {{pay, "B", {6'000}, kBirch}});
    add(Verb::receive, {{pay, "C", {7'000}, kMill}});
    add(Verb::enter, {{accept, "C", {}, kMill}});
    add(Verb::receive, {{pay, "D", {5'000}, kMill}});
    const Order repeated{resume, "REPEATED", {}, kPress};
    const Order first{pay, "FIRST" + std::to_string(seed), {12'000}, kBirch};
    const Order second{pay, "SECOND" + std::to_string(seed), {8'000}, kMill};
    add(Verb::upload, {{accept, "B", {}, kBirch}, repeated}, 2'027ms);
    add(Verb::upload, {repeated, first, {accept, "D", {}, kMill}}, 413ms);
    add(Verb::upload, {second, {accept, "A", {}, kPress}, {resume, "LAST", {}, kBirch}}, 395ms);
    play_it();
    if (last(pay, first.ref).has_committed() && last(pay, second.ref).has_committed())
      ++times_both_committed;
  }
  EXPECT_EQ(times_both_committed, 0U);
}

// The restarted wallet reads its refusal of the first round, and must not take itself for an image.
TEST_F(Scene, ARetryThatIsEnteredBeforeTheSealIsNotOvertakenAfterARestart) {
  script = {.party = kMill, .opening = 2, .cores = 8};
  add(Verb::freeze);
  add(Verb::enter, {{draw, "AZ7", {2'000}}}, 1s);
  add(Verb::blind, {}, 950ms).span = 2s;
  add(Verb::try_again, {{draw, "AZ7", {1'000}}}, 300ms);
  add(Verb::restart, {}, 200ms).span = 100ms;
  play_it();
  EXPECT_EQ(last(draw, "AZ7").deed.amount, Amount{1'000});
  EXPECT_EQ(last(draw, "AZ7").outcome, frozen);
}

// A file repeats the repayment, so it keeps the rank of its entry. The draw has left by its
// approval.
TEST_F(Scene, AnApprovedRequestIsNotOvertakenByOneThatHadLeftBefore) {
  script = {.party = kMill, .opening = 2, .approval_above = Amount{3'000}, .cores = 8};
  play_it();
  const Order repayment{repay, "AZ7", record.opening.drawn + Amount{1'000}};
  add(Verb::enter, {repayment});
  add(Verb::upload, {repayment}).clerk = kClerks[1];
  add(Verb::jam).span = 2s;
  add(Verb::enter, {{draw, "BZ7", {2'000}}});
  add(Verb::approve, {repayment}, 1200ms);
  add(Verb::enter, {{release, "STARTS A JOB", {1'000'000}, kAlder}}).clerk = kClerks[2];
  add(Verb::approve, {{release, "STARTS A JOB"}});
  play_it();
  EXPECT_EQ(last(repay, repayment.ref).outcome, committed);
}

// While a file's two pairs are being proved, another copy's payment leaves the line too little for
// the first, and enough for the second.
class PairThatLosesItsLine : public Scene {
 protected:
  void play_with(bool have_met, int rows_below, bool drops_a_proof) {
    script = {.party = kMill, .opening = 4, .cores = 1};
    play_it();
    const Amount line = record.opening.borrowed[consortium::kCedar].available();
    if (have_met) add(Verb::enter, {{draw, "HELLO", {1'000'000}}}).copy = 1;
    std::vector<Order> rows{pair("AZ7", line.cents - 2'000, consortium::kCedar),
                            pair("BZ7", 3'000, consortium::kCedar)};
    for (int64_t number = 1; number <= rows_below; ++number)
      rows.push_back({pay, "P" + std::to_string(number), {1'000'000 + number}, kBirch});
    add(Verb::jam, {}, 4s).span = drops_a_proof ? 6s : 4s;
    add(Verb::upload, rows);
    if (drops_a_proof) {
      add(Verb::freeze, {}, 300ms);
      add(Verb::thaw, {}, 1s);
    }
    add(Verb::enter, {{pay, "RIVAL", {3'000}, consortium::kCedar}}, 1s).copy = 1;
    // An idle copy's merge of notes can fail the first pair's transaction, which stages nothing.
    for (script.seed = 0; script.seed < 8; ++script.seed) {
      record = {};
      broken = play(script, record).value_or(Broken{}).promise;
      if (last(pay, "AZ7").has_committed()) break;
      EXPECT_EQ(broken, "");
    }
    ASSERT_LT(last(pay, "RIVAL").position, last(pay, "AZ7").position);
    ASSERT_EQ(last(pay, "AZ7").outcome, committed);
  }

  std::string broken;
};

TEST_F(PairThatLosesItsLine, CausesNoRefusal) {
  for (const auto& [have_met, rows_below] : {std::pair(false, 0), {true, 0}, {true, 64}}) {
    play_with(have_met, rows_below, /*drops_a_proof=*/false);
    EXPECT_EQ(broken, "");
    EXPECT_EQ(last(draw, "BZ7").outcome, committed);
  }
}

TEST_F(PairThatLosesItsLine, CausesNoRefusalOnASecondTryBesideAnUnknownCopy) {
  play_with(/*have_met=*/false, /*rows_below=*/0, /*drops_a_proof=*/true);
  const Outcome outcome = last(draw, "BZ7").outcome;
  const pledger::testing::KnownBug mark("ANSWER-58");
  EXPECT_EQ(outcome, committed);
}

TEST_F(Scene, DrawsShareTransactionsWithThePaymentsOfTheirReferences) {
  script.party = kMill;
  std::vector<Order> orders;
  for (int number = 10; number < 30; ++number) {
    orders.push_back({draw, "I" + std::to_string(number), {10}});
    orders.push_back({pay, "I" + std::to_string(number), {10}, kAlder});
  }
  add(Verb::enter, orders);
  play_it();
  EXPECT_LT(last(pay, "I29").position - last(draw, "I10").position, 5);
}

TEST_F(Scene, AnAcceptanceThatIsSetOffLeavesNothingToWriteOff) {
  add(Verb::enter, {pair("OURS", 3'000, kBirch)});
  add(Verb::receive, {{accept, "OURS", {}, kBirch}}, 3s);
  add(Verb::receive, {{pay, "THEIRS", {3'000}, kBirch}}, 1s);
  add(Verb::upload, {{accept, "THEIRS", {}, kBirch}, {write_off, "LOST", {2'000}, kBirch}}, 1s);
  play_it();
  EXPECT_EQ(last(write_off, "LOST").outcome, no_debt);
}

TEST_F(Scene, AnAcceptanceThatIsSetOffKeepsRoomForTheCutOfThatLine) {
  add(Verb::receive, {{pay, "THEIRS", {4'000}, kBirch}});
  add(Verb::enter, {pair("OURS", 7'000, kBirch)});
  add(Verb::receive, {{cut, "LESS", {5'000}, kBirch}}, 2s);
  add(Verb::upload, {{accept, "THEIRS", {}, kBirch}, {draw, "BELOW", {5'000}}}, 1s);
  play_it();
  EXPECT_EQ(last(draw, "BELOW").outcome, no_room);
}

// Another copy has spent a payment's cash, which this one reads only after sending a later draw.
class PassedPayment : public Scene {
 protected:
  PassedPayment() {
    script = {.party = kMill, .opening = 2, .cores = 8};
    add(Verb::enter, {{repay, "ELSEWHERE", {5'000}}}).copy = 1;
    add(Verb::blind, {}, 500ms).span = 2s;
    add(Verb::enter, {{pay, "FIRST", {5'000}, kAlder}}, 700ms);
    add(Verb::enter, {{draw, "LATER", {4'000}}}, 200ms);
  }
};

TEST_F(PassedPayment, DoesNotLiveOffTheDraw) {
  play_it();
  EXPECT_EQ(last(draw, "LATER").outcome, committed);
  EXPECT_EQ(last(pay, "FIRST").outcome, no_cash);
}

TEST_F(PassedPayment, DoesNotGoWithAThirdRequestWhileTheDrawIsOnItsWay) {
  add(Verb::jam, {}, 900ms).span = 2s;
  add(Verb::enter, {{draw, "LAST", {2'000}}}, 500ms);
  play_it();
  EXPECT_EQ(last(draw, "LAST").outcome, committed);
  EXPECT_EQ(last(pay, "FIRST").outcome, no_cash);
}

TEST_F(PassedPayment, DoesNotLiveOffADrawFromBeforeARestart) {
  add(Verb::jam, {}, 900ms).span = 1s;
  add(Verb::restart, {}, 150ms).span = 2s;
  play_it();
  EXPECT_EQ(last(draw, "LATER").outcome, committed);
  EXPECT_EQ(last(pay, "FIRST").outcome, withdrawn);
}

TEST_F(Scene, ARowDoesNotLiveOffTheRowBelowInOneTransaction) {
  script = {.party = kMill, .opening = 1, .cores = 8};
  add(Verb::blind, {}, 80ms).span = 3400ms;
  add(Verb::enter, {{repay, "ELSEWHERE", {3'000}}}).copy = 1;
  add(Verb::upload, {{repay, "FIRST", {3'000}}, {draw, "LATER", {10'000}}}, 1050ms);
  script.seed = 8600724;  // With this the copies choose no note in common.
  play_it();
  EXPECT_EQ(last(repay, "FIRST").outcome, no_debt);
}

// Room for the first request is gone before its entry, which the wallet is slow to read.
class RoomThatIsGone : public Scene {
 protected:
  RoomThatIsGone() { script = {.party = kMill, .opening = 3, .cores = 8}; }

  void draw_elsewhere(int64_t cents) {
    add(Verb::enter, {{draw, "ELSEWHERE", {cents}}}).copy = 1;
    add(Verb::approve, {{draw, "ELSEWHERE"}}).copy = 1;
  }
  void enter_both() {
    add(Verb::enter, {first}, 700ms);
    add(Verb::enter, {later}, 600ms);
  }
  void expect(Outcome of_first, Outcome of_later) {
    play_it();
    EXPECT_EQ(last(draw, first.ref).outcome, of_first);
    EXPECT_EQ(last(later.operation, later.ref).outcome, of_later);
  }

  Order first = pair("FIRST", 12'000, kBirch);
  Order later{repay, "LATER", {1'500}};
};

TEST_F(RoomThatIsGone, IsNotMadeGoodForAPairByALaterRepayment) {
  draw_elsewhere(13'000);
  add(Verb::blind, {}, 500ms).span = 3s;
  enter_both();
  expect(no_room, committed);
}

TEST_F(RoomThatIsGone, ToACutIsNotMadeGoodForAPairByALaterRepayment) {
  add(Verb::enter, {{draw, "OLD", {7'000}}});
  add(Verb::blind, {}, 2s).span = 3s;
  add(Verb::receive, {{cut, "LESS", {6'000}, kAlder}});
  enter_both();
  expect(no_room, committed);
}

// An upload waits for current books, so here the room goes while the rows wait for a core.
TEST_F(RoomThatIsGone, IsNotMadeGoodForAHeldRowByTheRowBelow) {
  script.approval_above = {6'000};
  script.cores = 1;
  draw_elsewhere(13'000);
  add(Verb::enter, {{draw, "TAKES THE CORE", {1}}});
  add(Verb::upload, {first, later}, 600ms);
  add(Verb::blind).span = 3s;
  add(Verb::approve, {first}, 6s);
  expect(no_room, committed);
}

TEST_F(RoomThatIsGone, IsNotMadeGoodByARowThatHadPassedBeforeARestart) {
  script.approval_above = {6'000};
  draw_elsewhere(7'000);
  add(Verb::receive, {{cut, "LESS", {6'000}, kAlder}}, 2s);
  add(Verb::upload, {first, later});
  add(Verb::restart).span = 200ms;
  add(Verb::approve, {first}, 6s);
  expect(no_room, committed);
}

TEST_F(RoomThatIsGone, LeavesTheRestToTheEarlierRequest) {
  later.operation = draw;
  first.amount = {9'000};
  draw_elsewhere(14'000);
  add(Verb::blind, {}, 500ms).span = 3s;
  enter_both();
  expect(committed, no_room);
}

// The room goes too late for any question to show it, and the other copy is refused a cent more.
// The model lets a request be withdrawn only if its clerk is told that it was overtaken.
class RoomThatGoesMeanwhile : public RoomThatIsGone {
 protected:
  RoomThatGoesMeanwhile() {
    script.opening = 2;
    first.amount = {2'000};
    later.amount = {6'000};
    add(Verb::blind, {}, 200ms).span = 4s;
    add(Verb::enter, {{draw, "ELSEWHERE", {10'000}}, {draw, "MORE", {1}}}).copy = 1;
    add(Verb::enter, {first, later});
  }
};

TEST_F(RoomThatGoesMeanwhile, IsNotMadeGoodByARepaymentThatHasLeft) {
  expect(withdrawn, committed);
}

TEST_F(RoomThatGoesMeanwhile, IsNotMadeGoodByARepaymentThatLeftBeforeARestart) {
  add(Verb::restart, {}, 2s).span = 200ms;
  expect(withdrawn, committed);
}

TEST_F(RoomThatGoesMeanwhile, IsNotMadeGoodByARepaymentThatIsSlowToArrive) {
  script.acts[0].span = 2s;
  add(Verb::jam, {}, 1s).span = 4s;
  expect(withdrawn, committed);
}

// Another copy takes room and pays the cut off, so the release cannot count as having come first.
TEST_F(Scene, AReleaseThatLosesItsLineToAnotherCopyDoesNotLiveOffALaterRepayment) {
  script = {.seed = 34003665, .party = kMill, .opening = 3, .cores = 8};
  add(Verb::blind, {}, 360ms).span = 4260ms;
  add(Verb::enter, {{draw, "ELSEWHERE", {10'000}}}).copy = 1;
  add(Verb::enter, {{release, "FIRST", {12'000}, kBirch}});
  add(Verb::enter, {{repay, "LATER", {1'000}}}, 406ms);
  add(Verb::enter, {{repay, "LAST", {2'000}}}, 81ms);
  add(Verb::receive, {{cut, "LESS", {5'000}, kBirch}}, 529ms);
  play_it();
  EXPECT_LE(last(release, "FIRST").position, last(repay, "LATER").position);
}

// If the first proof were replaced, each transaction would have a draw behind the other's payment.
TEST_F(Scene, PaymentsToTwoBanksAmongDrawsDoNotWaitForEachOther) {
  script = {.seed = 60072397, .party = kMill, .opening = 3, .cores = 8};
  add(Verb::enter, {{pay, "A", {1'000}, kAlder}});
  add(Verb::enter, {{draw, "B", {1'000}}});
  add(Verb::enter, {{pay, "C", {6'000}, kBirch}});
  for (const int64_t cents : {5'000, 4'000, 6'000})
    add(Verb::enter, {{draw, std::to_string(cents), {cents}}});
  play_it();
  EXPECT_EQ(record.books.drawn, record.opening.drawn + Amount{16'000});
}

// A payback must not go to a loan that its clerk accepts after it.
class PaybackBeforeAnAcceptance : public Scene {
 protected:
  PaybackBeforeAnAcceptance() {
    script.opening = 4;
    script.longest_delay = 2s;
    add(Verb::receive, {{pay, "OLD", {5'000}, kMill}});
    add(Verb::receive, {{pay, "NEW", {5'000}, kMill}});
    add(Verb::enter, {{accept, "OLD", {}, kMill}});
    add(Verb::enter, {{pay, "BACK", {1'000}, kMill}}, 6s);
    add(Verb::enter, {{accept, "NEW", {}, kMill}}, 200ms);
  }
};

// ANSWER-87
TEST_F(PaybackBeforeAnAcceptance, CommitsFirstAndNamesTheOldLoan) {
  for (script.seed = 0; script.seed < 12 && !HasFailure(); ++script.seed) {
    play_it();
    const auto is_acceptance = [](const Event& event) { return event.deed.operation == accept; };
    ASSERT_EQ(std::ranges::count_if(record.events, is_acceptance), 2);
    const pool::Place old = std::ranges::find_if(record.events, is_acceptance)->deed.payment;
    EXPECT_TRUE(last(pay, "BACK").has_committed());
    EXPECT_EQ(last(pay, "BACK").shares, std::vector{old});
    EXPECT_TRUE(is_acceptance(record.events.back()));
  }
}

// The copy could fail the first for good, and the second would then have passed over its loan.
TEST_F(Scene, APaybackWaitsForTheReceiptOfTheOneBeforeItBesideAnotherCopy) {
  script.opening = 4;
  script.longest_delay = 2s;
  add(Verb::receive, {{pay, "LOAN", {5'000}, kMill}});
  add(Verb::enter, {{accept, "LOAN", {}, kMill}});
  add(Verb::enter, {{grant, "ELSEWHERE", {100}, consortium::kPress}}, 6s).copy = 1;
  add(Verb::enter, {{pay, "PEN", {100}, kMill}}, 6s);
  add(Verb::enter, {{pay, "FIRST", {1'000}, kMill}}, 6s);
  add(Verb::enter, {{pay, "SECOND", {1'000}, kMill}}, 400ms);
  for (script.seed = 0; script.seed < 12 && !HasFailure(); ++script.seed) {
    play_it();
    EXPECT_LE(last(pay, "FIRST").position, last(pay, "SECOND").position);
  }
}

TEST_F(PaybackBeforeAnAcceptance, CommitsFirstInFormat3) {
  script.format = ledger::Format::v3;
  for (script.seed = 0; script.seed < 12 && !HasFailure(); ++script.seed) {
    play_it();
    EXPECT_EQ(record.events.back().deed.operation, accept);
  }
}

// One copy repays a returned payment, while another offers it again.
class ReturnedInvoice : public Scene {
 protected:
  ReturnedInvoice() {
    script = {.party = kMill, .opening = 1, .cores = 8};
    add(Verb::enter, {invoice});
    add(Verb::receive, {{return_payment, invoice.ref, {}, kAlder}}, 3s);
  }

  const Order invoice = pair("INVOICE", 6'000, kAlder);
  const Order repayment{repay, invoice.ref, invoice.amount};
  const Order other{draw, "OTHER", {7'000}};
};

// The repayment is judged just before the return is read, and the draw just after.
TEST_F(ReturnedInvoice, IsNotRepaidWithALaterDraw) {
  add(Verb::enter, {repayment});
  add(Verb::try_again, {invoice}, 30ms).copy = 1;
  add(Verb::enter, {other}, 15ms);
  add(Verb::jam, {}, 900ms).span = 600ms;
  play_it();
  EXPECT_EQ(last(draw, other.ref).outcome, committed);
  EXPECT_EQ(last(repay, invoice.ref).outcome, no_cash);
}

TEST_F(ReturnedInvoice, IsRepaidOrPaidAgainIfTheRetryIsHeldUpInstead) {
  add(Verb::enter, {repayment});
  add(Verb::try_again, {invoice}, 30ms).copy = 1;
  add(Verb::enter, {other}, 15ms);
  Act& jam = add(Verb::jam, {}, 900ms);
  jam.copy = 1;
  jam.span = 600ms;
  play_it();
}

TEST_F(ReturnedInvoice, IsNotRepaidWithADrawOfTheSameTransaction) {
  add(Verb::try_again, {invoice}, 500ms).copy = 1;
  add(Verb::upload, {repayment, other}, 100ms);
  add(Verb::jam, {}, 100ms).span = 2s;
  Act& jam = add(Verb::jam);
  jam.copy = 1;
  jam.span = 1500ms;
  play_it();
  EXPECT_EQ(last(repay, invoice.ref).outcome, no_cash);
}

// The stop has the retry proved again, by when the draw is waiting too.
TEST_F(ReturnedInvoice, IsNotPaidAgainWithADrawOfTheSameTransaction) {
  script.cores = 1;
  script.opening = 0;
  add(Verb::try_again, {invoice}, 80ms).copy = 1;
  add(Verb::enter, {repayment}, 100ms);
  add(Verb::receive, {{stop, "NO MORE", {}, kAlder}}, 100ms);
  add(Verb::enter, {other}).copy = 1;
  add(Verb::jam, {}, 800ms).span = 800ms;
  Act& blind = add(Verb::blind, {}, 500ms);
  blind.copy = 1;
  blind.span = 2s;
  play_it();
  EXPECT_EQ(last(draw, invoice.ref).outcome, no_room);
  EXPECT_EQ(last(pay, invoice.ref).outcome, withdrawn);
}

TEST_F(Scene, APairDoesNotDrawAgainForAPaymentThatWasRejected) {
  script = {.party = kMill, .opening = 4, .approval_above = Amount{3'000}};
  const Order invoice = pair("INVOICE", 6'000, kAlder);
  add(Verb::enter, {{draw, invoice.ref, invoice.amount}});
  add(Verb::approve, {invoice});
  add(Verb::enter, {invoice}, 2s);
  add(Verb::reject, {invoice});
  add(Verb::try_again, {invoice}, 2s);
  add(Verb::approve, {invoice});
  play_it();
  EXPECT_EQ(record.books.drawn, record.opening.drawn + invoice.amount);
}

TEST_F(Scene, AStopWithdrawsAnEarlierResumptionThatIsFarDownAQueue) {
  for (const Verb verb : {Verb::upload, Verb::enter}) {
    script = {.party = kAlder, .cores = 1};
    add(verb, behind_many_grants({resume, "OPEN", {}, kMill}));
    add(Verb::enter, {{stop, "SHUT", {}, kMill}}).clerk = kClerks[1];
    play_it();
    EXPECT_TRUE(record.books.lent[kMill].is_stopped);
    EXPECT_LT(last(stop, "SHUT").position, last(resume, "OPEN").position);
  }
}

TEST_F(Scene, AResumptionWaitsForAnEarlierStopThatIsFarDownAQueue) {
  for (const Verb verb : {Verb::upload, Verb::enter}) {
    script = {.party = kAlder, .cores = 1};
    add(verb, behind_many_grants({stop, "SHUT", {}, kMill}));
    add(Verb::enter, {{resume, "OPEN", {}, kMill}}).clerk = kClerks[1];
    play_it();
    EXPECT_FALSE(record.books.lent[kMill].is_stopped);
  }
}

// The clerk's stop is behind a payment, which waits for a draw, which is behind the file's stop.
TEST_F(Scene, AFilesStopDoesNotWaitForALaterOneThatWaitsForTheFile) {
  script.approval_above = {6'000};
  for (const char* ref : {"FIRST", "SECOND"}) add(Verb::receive, {{pay, ref, {1'000}, kMill}});
  const Order early{stop, "EARLY", {}, kMill};
  const Order late{stop, "LATE", {}, kMill};
  add(Verb::upload,
      {early, {accept, "FIRST", {}, kMill}, {pay, "BACK", {700}, kMill}, {draw, "X", {500}}});
  add(Verb::enter, {{pay, "X", {500}, kBirch}, {accept, "SECOND", {}, kMill}, late}).clerk =
      kClerks[1];
  add(Verb::approve, {late});
  add(Verb::approve, {early}, 2s);
  play_it();
  EXPECT_TRUE(record.books.lent[kMill].is_stopped);
}

}  // namespace
}  // namespace pledger::reference
