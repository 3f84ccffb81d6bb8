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

  TestParty mill{*this, kMill, {.feed = GetParam()}};
  int64_t drawn = mill.balances().drawn.cents;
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
