#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "consortium/testing/test_ledger.h"

namespace pledger::pool {
namespace {

using namespace consortium;
using enum Operation;
using ledger::Verdict;
using testing::ElementsAre;

Balances cents(int64_t room, int64_t drawn, int64_t cash) { return {{room}, {drawn}, {cash}}; }

Verdict verdict_of(TestLedger& ledger, MemberId member, const Plan& plan) {
  return ledger.submit(ledger.prove(member, plan).value()).value().verdict;
}

TEST(Pool, EachOperationMovesWhatItShould) {
  TestLedger ledger;
  ledger.commit(kMill, {draw, "INV-1", {20'000}});
  EXPECT_EQ(ledger.restore(kMill).balances, cents(50'000, 50'000, 50'000));
  ledger.commit(kMill, {repay, "INV-1", {5'000}});
  ledger.commit(kAlder, {grant, "G-1", {1'000}, kMill});
  ledger.commit(kMill, {release, "R-1", {300}, kBirch});
  ledger.commit(kMill, {pay, "P-1", {40}, kBirch});
  ledger.commit(kBirch, {pay, "P-1", {15}, kPress});

  EXPECT_EQ(ledger.restore(kMill).balances, cents(55'700, 45'000, 44'960));
  EXPECT_EQ(ledger.restore(kAlder).balances, cents(899'000, 0, 0));
  EXPECT_EQ(ledger.restore(kBirch).balances, cents(450'300, 0, 25));
  EXPECT_EQ(ledger.restore(kPress).balances, cents(50'000, 0, 15));
  EXPECT_EQ(ledger.restore(kCedar).history.size(), 1U);
}

TEST(Pool, FiveRequestsWithTheLongestRefsShareATransactionAndAreRestored) {
  TestLedger ledger;
  const auto ref = [](char letter) { return std::string(notes::kMaxRefBytes, letter); };
  Plan plan = ledger.plan(kAlder, {{{draw, ref('A'), {500}}},
                                   {{pay, ref('B'), {200}, kBirch}},
                                   {{grant, ref('C'), {30}, kBirch, 7}},
                                   {{release, ref('D'), {4}, kBirch}},
                                   {{repay, ref('E'), notes::kMaxAmount}, Outcome::no_debt}});
  plan.outputs = {{cents(899'466, 0, 0), notes::kMaxPieces}, {cents(0, 500, 300), 3}};
  plan.counterparty_pieces = 2;
  const Built built = build(ledger.state(), ledger.key(kAlder), plan).value();
  ledger.submit(prove(ledger.prover(), *ledger.state(), built).value()).value();
  ledger.seal();

  EXPECT_EQ(ledger.restore(kAlder).history.back(), built.effects);
  EXPECT_EQ(ledger.restore(kAlder).unspent.size(), notes::kMaxPieces + 3U);
  EXPECT_THAT(ledger.restore(kBirch).history.back().received,
              ElementsAre(Transfer{kAlder, grant, {30}}, Transfer{kAlder, release, {4}},
                          Transfer{kAlder, pay, {200}}));
  EXPECT_EQ(ledger.restore(kBirch).unspent.size(), 1U + 2U);
}

TEST(Pool, ARetryWithOtherNotesCannotDrawTwice) {
  TestLedger ledger;
  const Request request{draw, "INV-7", {100}};
  ledger.commit(kMill, request);
  EXPECT_EQ(verdict_of(ledger, kMill, ledger.plan(kMill, {{request}})), Verdict::spent);
  EXPECT_EQ(verdict_of(ledger, kMill, ledger.plan(kMill, {{{draw, "INV-7", {999}}}})),
            Verdict::spent);
  EXPECT_EQ(verdict_of(ledger, kPress, ledger.plan(kPress, {{request}})), Verdict::committed);
}

TEST(Pool, ARefusalIsFinalUntilTheRoundIsRaised) {
  TestLedger ledger;
  Request request{draw, "INV-7", {100}};
  const Plan refusal{.anchor = ledger.anchor(), .decisions = {{request, Outcome::no_room}}};
  EXPECT_EQ(verdict_of(ledger, kMill, refusal), Verdict::committed);
  EXPECT_EQ(verdict_of(ledger, kMill, ledger.plan(kMill, {{request}})), Verdict::spent);
  request.round = 1;
  EXPECT_EQ(verdict_of(ledger, kMill, ledger.plan(kMill, {{request}})), Verdict::committed);
}

TEST(Pool, PiecesOfOneNoteAreSpentApart) {
  TestLedger ledger;
  Plan recut = ledger.plan(kPress, {});
  recut.outputs[0].count = 3;
  ASSERT_EQ(verdict_of(ledger, kPress, recut), Verdict::committed);
  ledger.seal();

  const Plan all = ledger.plan(kPress, {});
  const auto spend = [&](size_t piece, int64_t room) {
    return verdict_of(ledger, kPress,
                      {all.anchor, {all.inputs.at(piece)}, {}, {{cents(room, 0, 0)}}});
  };
  EXPECT_EQ(spend(2, 16'668), Verdict::committed);
  EXPECT_EQ(spend(0, 16'666), Verdict::committed);
  EXPECT_EQ(spend(2, 16'668), Verdict::spent);
}

// Every party, operation and outcome, at several amounts, all proved against the genesis.
std::vector<ledger::Transaction> assorted_transactions(const TestLedger& ledger) {
  const std::vector<std::pair<MemberId, std::vector<Decision>>> kinds{
      {kMill, {}},
      {kMill, {{{draw, "A", {1}}}}},
      {kMill, {{{repay, std::string(64, 'B'), {30'000}}}}},
      {kMill, {{{draw, "C", notes::kMaxAmount}, Outcome::no_room}}},
      {kMill, {{{pay, "D", {5}, kAlder}}, {{draw, "E", {5}}}}},
      {kMill, {{{pay, "F", {5}, kAlder}}}},
      {kPress, {{{release, "G", {50'000}, kBirch}}}},
      {kAlder, {{{grant, "H", {900'000}, kPress}}}},
      {kCedar, {{{draw, "I", {77}}}}}};
  std::vector<ledger::Transaction> transactions;
  transactions.reserve(kinds.size());
  for (const auto& [member, decisions] : kinds) {
    transactions.push_back(ledger.prove(member, ledger.plan(member, decisions)).value());
  }
  return transactions;
}

// Blanks what a fresh salt makes random. Whatever is left could tell transactions apart.
Bytes shape_of(ledger::Transaction transaction) {
  ledger::Statement& statement = transaction.statement;
  std::get<ledger::AddToSum>(statement.transcript.back()).addend = {};
  return encode(ledger::Transaction{{statement.contract, statement.anchor, statement.transcript}});
}

TEST(Pool, SizeAndShapeShowNoPartyOperationOrAmount) {
  const TestLedger ledger;
  const auto transactions = assorted_transactions(ledger);
  for (const ledger::Transaction& transaction : transactions) {
    EXPECT_EQ(encoded_size(transaction), encoded_size(transactions.front()));
    EXPECT_EQ(shape_of(transaction), shape_of(transactions.front()));
  }
}

TEST(Pool, NothingRepeatsBetweenOnePartysCommits) {
  TestLedger ledger;
  for (const char* ref : {"A", "B", "C"}) ledger.commit(kAlder, {grant, ref, {5}, kMill});
  for (const char* ref : {"A", "B", "C"}) ledger.commit(kAlder, {draw, ref, {5}});

  std::set<Bytes> seen;
  for (const ledger::Seal& seal : std::span(ledger.seals()).subspan(1)) {
    const auto statement = std::get<ledger::Transaction>(records_of(seal).value().at(0)).statement;
    const Bytes hidden =
        encode(statement.nullifiers, statement.notes, statement.delivery, statement.own_box,
               std::get<ledger::AddToSum>(statement.transcript.back()).addend);
    for (auto at = hidden.begin(); at + 8 <= hidden.end(); ++at) {
      ASSERT_TRUE(seen.emplace(at, at + 8).second);
    }
  }
}

// One request for each piece that any member holds, so that all nullifiers are distinct.
std::vector<ledger::Transaction> independent_requests(const TestLedger& ledger) {
  std::vector<ledger::Transaction> transactions;
  for (const MemberId member : {kAlder, kBirch, kMill, kPress}) {
    for (const auto& [id, piece] : ledger.restore(member).unspent) {
      const bool has_room = piece.balances.room > Amount{};
      const bool is_even = transactions.size() % 2 == 0;
      Request request{has_room ? (is_even            ? draw
                                  : member == kAlder ? grant
                                                     : release)
                               : (is_even ? repay : pay),
                      std::to_string(transactions.size()), Amount{1 + id.slot + id.index}};
      if (has_counterparty(request.operation)) request.to = kCedar;
      const Plan plan{ledger.anchor(),
                      {ledger.input(piece.held, id.position, id.index)},
                      {{request}},
                      {{piece.balances + change_for_sender(request.operation, request.amount)}}};
      transactions.push_back(ledger.prove(member, plan).value());
    }
  }
  return transactions;
}

TEST(Pool, AnyOrderGivesTheSameVerdictsAndPublicFields) {
  const TestLedger origin(sample_consortium(6));
  const std::vector<ledger::Transaction> requests = independent_requests(origin);
  const auto fields_after = [&](const std::vector<size_t>& order, size_t seal_every) {
    TestLedger ledger(origin.genesis());
    for (size_t i = 0; i < order.size(); ++i) {
      RC_ASSERT(ledger.submit(requests[order[i]]).value().verdict == Verdict::committed);
      if (i % seal_every == 0) ledger.seal();
    }
    ledger.seal();
    return ledger.fields().entries();
  };
  std::vector<size_t> in_turn(requests.size());
  std::iota(in_turn.begin(), in_turn.end(), 0);
  const auto expected = fields_after(in_turn, requests.size());
  ASSERT_EQ(requests.size(), 30U);
  ASSERT_NE(expected, origin.fields().entries());

  EXPECT_TRUE(rc::check([&] {
    std::vector<size_t> order = in_turn;
    std::shuffle(order.begin(), order.end(), std::mt19937(*rc::gen::arbitrary<uint32_t>()));
    RC_ASSERT(fields_after(order, *rc::gen::inRange<size_t>(1, 10)) == expected);
  }));
}

}  // namespace
}  // namespace pledger::pool
