// Nothing that one validator says of a transaction keeps its request from the ledger.
#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool {
namespace {

using consortium::kMill;
using ledger::Verdict;
using protocol::Answer;

constexpr ledger::Position kFar = 1'000'000'000;

class FalseVerdict : public ::testing::TestWithParam<wallet::FeedMode>, protected TestWorld {
 protected:
  // The nearest validator passes no record on, and gives this reply to each.
  void drop_and_say(Answer answer, ledger::Receipt receipt) {
    network.validators.assign(5, {.extra_delay = 30ms});
    network.validators[0] = {.health = FakeNetwork::Health::short_of_room,
                             .lie = [=, this](protocol::Reply& reply) {
                               if (reply.answer != Answer::busy) return;
                               reply.answer = answer;
                               reply.receipt = receipt;
                               ++lies;
                             }};
    keep_confirming();
  }

  // So the wallet always knows which is the quickest.
  void keep_confirming() {
    mill->client().confirm([](const auto&) {});
    asking = loop.start_timer(200ms, [this] { keep_confirming(); });
  }

  void expect_on_ledger(const std::string& ref, int64_t cents) {
    const auto is_sealed = [&] { return mill->unsealed().empty(); };
    ASSERT_TRUE(loop.run_until(is_sealed, 2min)) << ref;
    const wallet::RequestState state = mill.state_of(Operation::draw, ref);
    EXPECT_EQ(outcome_of(state), Outcome::committed);
    EXPECT_EQ(state.position + 1, ledger.seals().back().header.end);
    drawn += cents;
    EXPECT_EQ(mill.balances().drawn.cents, drawn);
  }

  // The receipt of its refusal is false. Gives the order that asks afresh.
  Order refuse_falsely(Order order) {
    drop_and_say(Answer::judged, {Verdict::committed, kFar});
    loop.run_for(10s);
    EXPECT_NE(mill.ask(order).outcome().value(), Outcome::committed);
    EXPECT_EQ(lies, 1U);
    asking = {};
    network.validators.assign(5, {});
    ledger.commit(consortium::kAlder, {Operation::grant, "MORE", {3 * too_much}, kMill});
    order.try_again = true;
    return order;
  }

  void expect_drawn_once() {
    ASSERT_TRUE(loop.run_until([&] { return mill->ready() && mill->unsealed().empty(); }, 2min));
    EXPECT_EQ(mill.on_ledger().drawn.cents, drawn + too_much);
    EXPECT_EQ(outcome_of(mill.state_of(Operation::draw, "A")), Outcome::committed);
  }

  TestParty mill{*this, kMill, {.feed = GetParam()}};
  int64_t drawn = mill.balances().drawn.cents;
  const int64_t too_much = mill.balances().room.cents + 1;
  size_t lies = 0;
  Timer asking;
};

TEST_P(FalseVerdict, ADrawGetsPastTheNearestValidatorWhateverItAlwaysSays) {
  const std::vector<std::pair<Answer, ledger::Receipt>> replies{
      {Answer::judged, {Verdict::committed, 0}},
      {Answer::judged, {Verdict::committed, kFar}},
      {Answer::judged, {Verdict::stale_root, 0}},
      {Answer::judged, {Verdict::stale_root, kFar}},
      {Answer::judged, {Verdict::spent, 1}},
      {Answer::invalid, {}},
      {Answer::judged, {Verdict::committed, UINT64_MAX}}};
  for (size_t index = 0; index < replies.size(); ++index) {
    drop_and_say(replies[index].first, replies[index].second);
    loop.run_for(70s);
    lies = 0;
    mill.enter(draw(std::to_string(index), 10));
    expect_on_ledger(std::to_string(index), 10);
    EXPECT_GT(lies, 0U) << index;
  }
}

TEST_P(FalseVerdict, ADrawGetsPastAValidatorThatSaysThatEveryTranscriptFails) {
  drop_and_say(Answer::judged, {Verdict::transcript_failed, 1});
  loop.run_for(10s);
  mill.enter(draw("A", 10));
  expect_on_ledger("A", 10);
  EXPECT_GE(lies, 3U);
}

TEST_P(FalseVerdict, ADrawThatWasCalledCommittedIsProvedAgainIfItsRootHasGoneStale) {
  drop_and_say(Answer::judged, {Verdict::committed, kFar});
  loop.run_for(10s);
  ASSERT_EQ(mill.ask(draw("A", 10)).outcome(), Outcome::committed);
  ASSERT_EQ(lies, 1U);
  for (size_t seal = 0; seal <= ledger::kWindowSeals; ++seal) ledger.seal(true);
  expect_on_ledger("A", 10);
  EXPECT_GT(mill->counters().proofs_again, 0U);
}

TEST_P(FalseVerdict, ADrawThatWasCalledCommittedGivesWayToAnotherCopys) {
  drop_and_say(Answer::judged, {Verdict::committed, kFar});
  loop.run_for(10s);
  ASSERT_EQ(mill.ask(draw("A", 10)).outcome(), Outcome::committed);
  ledger.commit(kMill, {Operation::draw, "B", {5}});
  drawn += 5;
  expect_on_ledger("A", 10);
}

TEST_P(FalseVerdict, ARefusalThatWasTriedAgainStaysOneWhenItIsProvedAgain) {
  mill.enter(refuse_falsely(draw("A", too_much)));
  for (size_t seal = 0; seal <= ledger::kWindowSeals; ++seal) ledger.seal(true);
  expect_drawn_once();
}

TEST_P(FalseVerdict, ARefusedPairThatWasTriedAgainStaysRefusedWhenItIsProvedAgain) {
  Order pair = send(Operation::pay, "A", too_much, consortium::kAlder);
  pair.is_pair = true;
  mill.enter(refuse_falsely(pair));
  for (size_t seal = 0; seal <= ledger::kWindowSeals; ++seal) ledger.seal(true);
  expect_drawn_once();
}

TEST_P(FalseVerdict, ARefusalThatWasTriedAgainStaysOneAfterARestart) {
  const SharedTold told = mill.enter(refuse_falsely(draw("A", too_much)));
  ASSERT_TRUE(loop.run_until([&] { return told->saved.has_value(); }, 1s));
  mill.cut_power_and_restart();
  expect_drawn_once();
}

TEST_P(FalseVerdict, ARefusalThatIsSealedAfterTheNextTryDoesNotHideIt) {
  const Order again = refuse_falsely(draw("A", too_much));
  loop.run_for(500ms);
  ASSERT_EQ(mill.ask(again).outcome(), Outcome::committed);
  ASSERT_TRUE(loop.run_until([&] { return mill->unsealed().size() == 1; }, 1s));
  EXPECT_EQ(outcome_of(mill.state_of(Operation::draw, "A")), Outcome::committed);
  expect_drawn_once();
  TestParty restored(*this, kMill);
  EXPECT_EQ(outcome_of(restored.state_of(Operation::draw, "A")), Outcome::committed);
}

// A relay sees which validator is called, and must not learn the verdicts from that.
TEST_P(FalseVerdict, TrueAbortsDoNotMoveAWalletFromItsNearestValidator) {
  std::vector<size_t> judges;
  network.validators.assign(5, {.extra_delay = 30ms});
  network.validators[0] = {};
  for (size_t id = 0; id < 5; ++id) {
    network.validators[id].lie = [&, id](protocol::Reply& reply) {
      if (reply.answer == Answer::judged) judges.push_back(id);
    };
  }
  keep_confirming();
  loop.run_for(20s);
  for (int index = 0; index < 12; ++index) {
    mill.enter(draw(std::to_string(index), 10));
    loop.run_for(100ms);
    for (size_t seal = 0; seal <= ledger::kWindowSeals; ++seal) ledger.seal(true);
    expect_on_ledger(std::to_string(index), 10);
  }
  EXPECT_GE(mill->counters().proofs_again, 12U);
  EXPECT_EQ(judges, std::vector<size_t>(judges.size(), 0));
}

TEST_P(FalseVerdict, TheSealCorrectsAFalsePosition) {
  network.validators.assign(5, {.lie = [](protocol::Reply& reply) {
                              if (reply.answer == Answer::judged) reply.receipt.position = kFar;
                            }});
  mill.enter(draw("A", 10));
  expect_on_ledger("A", 10);
}

INSTANTIATE_TEST_SUITE_P(Feeds, FalseVerdict,
                         ::testing::Values(wallet::FeedMode::full, wallet::FeedMode::light));

}  // namespace
}  // namespace pledger::pool
