#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/place.h"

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

// Refs of this length, with amounts of some tens of thousands, for as long as they fit.
std::vector<Decision> fill(const TestLedger& ledger, size_t ref_length, LedgerRequest request,
                           Outcome outcome = Outcome::committed) {
  Batch batch(ledger.state()->registry());
  std::vector<Decision> decisions;
  for (;;) {
    request.ref = fmt::format("{:X>{}}", decisions.size(), ref_length);
    if (!batch.add({request, outcome})) return decisions;
    decisions.push_back({request, outcome});
  }
}

TEST(Pool, DozensOfRequestsFitATransaction) {
  const TestLedger ledger;
  const Amount usual{50'000'00};
  EXPECT_EQ(fill(ledger, 12, {draw, "", usual}).size(), kMaxRequestsPerTx);
  EXPECT_EQ(fill(ledger, 12, {pay, "", usual, kAlder}).size(), kMaxRequestsPerTx);
  EXPECT_EQ(fill(ledger, 36, {draw, "", usual}).size(), 42U);
  EXPECT_EQ(fill(ledger, 36, {pay, "", usual, kAlder}).size(), 41U);
  EXPECT_EQ(fill(ledger, 36, {grant, "", usual, kMill}).size(), 3U);
  EXPECT_EQ(fill(ledger, 12, {grant, "", usual, kMill}).size(), 7U);
}

Decision any_decision(const TestLedger& ledger, MemberId to, size_t number) {
  const auto operation =
      *rc::gen::element(draw, grant, pay, accept, return_release, stop, cut, write_off);
  const size_t length = *rc::gen::element<size_t>(2, 12, 36, notes::kMaxRefBytes);
  const char filler = *rc::gen::element('_', '~');  // Only the first packs into six bits.
  Decision decision{
      {operation, std::to_string(number), {}, to, *rc::gen::element<uint16_t>(0, 0, 65'535)},
      *rc::gen::element(Outcome::committed, Outcome::committed, Outcome::no_room, Outcome::rejected,
                        Outcome::withdrawn)};
  LedgerRequest& request = decision.request;
  request.ref.resize(length, filler);
  if (is_answer(operation))
    request.ref = to_string(Place{ledger.anchor().seal << 40, static_cast<uint8_t>(number)});
  if (!has_counterparty(operation)) request.to.reset();
  if (!has_amount(operation)) return decision;
  const bool moves = decision.outcome == Outcome::committed && operation != cut;
  request.amount = moves ? Amount{*rc::gen::inRange<int64_t>(1, 200)} : notes::kMaxAmount;
  return decision;
}

TEST(Pool, WhatABatchAcceptsIsProvedAndReadBackByBothSides) {
  TestLedger ledger(sample_consortium(6));
  ledger.commit(kAlder, {draw, "CASH", {20'000}});
  EXPECT_TRUE(rc::check([&] {
    const MemberId to = *rc::gen::element(kBirch, kMill);
    Batch batch(ledger.state()->registry());
    std::vector<Decision> decisions;
    std::vector<LedgerRequest> addressed;
    for (size_t number = 0; number < 80; ++number) {
      const Decision decision = any_decision(ledger, to, number);
      RC_ASSERT(Batch(ledger.state()->registry()).add(decision));
      if (!batch.add(decision)) continue;
      decisions.push_back(decision);
      if (is_addressed(decision)) addressed.emplace_back(decision.request).round = 0;
    }
    const Unproved built =
        build(ledger.state(), ledger.key(kAlder), ledger.plan(kAlder, decisions)).value();
    RC_ASSERT(prove(ledger.prover(), *ledger.state(), built).has_value());

    const ledger::ScanRow row = scan_row_of(built.statement);
    const ledger::DetailRow detail = detail_row_of(built.statement);
    RC_ASSERT(read_own(*ledger.state(), viewing_key(ledger.key(kAlder)), kAlder, row, detail) ==
              built.effects);
    const auto incoming = read_incoming(*ledger.state(), viewing_key(ledger.key(to)), to, kAlder,
                                        row, to == kBirch ? &detail : nullptr);
    RC_ASSERT(incoming.has_value() == batch.sends());
    RC_ASSERT(incoming.value_or(addressed) == addressed);
  }));
}

TEST(Pool, TheLargestRecordsFitBesideAFullBatch) {
  const notes::Content largest{{notes::kMaxAmount, notes::kMaxAmount, notes::kMaxAmount}};
  const notes::PieceId last{(uint64_t{1} << ledger::kTreeDepth) - 1, 2, notes::kMaxPieces - 1};
  const notes::OwnRecord record{std::vector(ledger::kNullifiersPerTx, last),
                                {largest, largest},
                                notes::Sent{{UINT16_MAX, notes::kMaxKeyNumber}, largest},
                                Bytes(notes::kOwnBoxRoom / 2)};
  const notes::Channel channel = notes::Channel::own({});
  for (const ledger::Format format : {ledger::Format::v2, ledger::Format::v3, ledger::Format::v4}) {
    const notes::Message message{Bytes(notes::peer_box_room(format) - packed_size(largest) - 1),
                                 Bytes(notes::kOwnBoxRoom - record.memo.size())};
    ledger::Statement statement{.format = format};
    EXPECT_TRUE(add_notes_and_boxes(statement, {{}, {}, channel, channel}, {}, record, message));
  }
  EXPECT_EQ(notes::unpack_own_record(pack(record)), record);
}

TEST(Pool, ABankGetsSumsFromTheScanRowAndNothingOfOtherRequests) {
  TestLedger ledger;
  const auto told = [&](std::vector<Decision> decisions) {
    const auto sent =
        ledger.prove(kAlder, ledger.plan(kAlder, std::move(decisions))).value().statement;
    const ledger::DetailRow detail = detail_row_of(sent);
    const notes::ViewingKey key = viewing_key(ledger.key(kBirch));
    EXPECT_THAT(read_received(*ledger.state(), key, kBirch, kAlder, scan_row_of(sent))->received,
                ElementsAre(Transfer{kAlder, grant, {30}}, Transfer{kAlder, release, {9}}));
    return open_received(ledger.state()->scope(), ledger.state()->registry(), key, kBirch, kAlder,
                         scan_row_of(sent), &detail)
        ->message;
  };
  EXPECT_EQ(told({{{release, "A", {4}, kBirch}},
                  {{grant, "B", {30}, kBirch}},
                  {{release, "C", {5}, kBirch}}}),
            told({{{draw, "D", {500}}},
                  {{release, "A", {4}, kBirch, 3}},
                  {{pay, "E", {501}, kBirch}, Outcome::no_cash},
                  {{grant, "B", {30}, kBirch}},
                  {{write_off, "F", {1}, kBirch}},
                  {{release, "C", {5}, kBirch}}}));
}

TEST(Pool, ANoticeMovesNothingAndAReturnMovesWhatItSays) {
  TestLedger ledger;
  ledger.commit(kMill, {pay, "P", {40}, kAlder});
  ledger.commit(kAlder, {cut, "C", {1'000}, kMill});
  EXPECT_EQ(ledger.restore(kMill).history.back(), Effects{});
  ledger.commit(kAlder, {return_payment, "P7-0", {40}, kMill});
  EXPECT_THAT(ledger.restore(kMill).history.back().received,
              ElementsAre(Transfer{kAlder, return_payment, {40}}));
  EXPECT_EQ(ledger.restore(kMill).balances, cents(70'000, 30'000, 30'000));
  EXPECT_EQ(verdict_of(ledger, kAlder, ledger.plan(kAlder, {{{accept, "P7-0", {}, kMill}}})),
            Verdict::spent);
}

TEST(Pool, ARetryWithOtherNotesCannotDrawTwice) {
  TestLedger ledger;
  const LedgerRequest request{draw, "INV-7", {100}};
  ledger.commit(kMill, request);
  EXPECT_EQ(verdict_of(ledger, kMill, ledger.plan(kMill, {{request}})), Verdict::spent);
  EXPECT_EQ(verdict_of(ledger, kMill, ledger.plan(kMill, {{{draw, "INV-7", {999}}}})),
            Verdict::spent);
  EXPECT_EQ(verdict_of(ledger, kPress, ledger.plan(kPress, {{request}})), Verdict::committed);
}

TEST(Pool, ARefusalIsFinalUntilTheRoundIsRaised) {
  TestLedger ledger;
  LedgerRequest request{draw, "INV-7", {100}};
  const Plan refusal{.anchor = ledger.anchor(), .decisions = {{request, Outcome::no_room}}};
  EXPECT_EQ(verdict_of(ledger, kMill, refusal), Verdict::committed);
  EXPECT_EQ(verdict_of(ledger, kMill, ledger.plan(kMill, {{request}})), Verdict::spent);
  request.round = 1;
  EXPECT_EQ(verdict_of(ledger, kMill, ledger.plan(kMill, {{request}})), Verdict::committed);
}

TEST(Pool, PiecesOfANoteOfFormat1AreSpentApart) {
  TestLedger ledger(ledger::Format::v2);
  notes::HeldNote old{{{kPress}, {{Amount{50'000}}, 3}, {{1}}, {{2}}}};
  old.commitments[0] = commitment_of(ledger.state()->scope(), old.note);
  ledger::Transaction maker = ledger.prove(kPress, ledger.plan(kPress, {})).value();
  maker.statement.notes = old.commitments;
  const ledger::Position position = ledger.apply(maker).value().position;
  ledger.seal();

  const auto spend = [&](uint16_t piece, int64_t room) {
    return verdict_of(
        ledger, kPress,
        {ledger.anchor(), {ledger.input(old, position, piece)}, {}, {{cents(room, 0, 0)}}});
  };
  EXPECT_EQ(spend(2, 16'668), Verdict::committed);
  ledger.switch_format();
  EXPECT_EQ(spend(0, 16'666), Verdict::committed);
  EXPECT_EQ(spend(2, 16'668), Verdict::spent);
}

// Several parties, operations, outcomes and amounts, from empty to full, all proved against the
// genesis.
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
      {kCedar, {{{draw, "I", {77}}}}},
      {kAlder, {{{stop, "J", {}, kMill}}}},
      {kAlder, {{{accept, "P7-0", {}, kMill}}, {{Operation::cut, "K", {5}, kMill}}}},
      {kAlder, {{{return_release, "P7-1", {5}, kMill}}}},
      {kAlder, {{{write_off, "L", {5}, kMill}}}},
      {kPress, fill(ledger, 12, {draw, "", {7}})},
      {kPress, fill(ledger, 64, {draw, "", notes::kMaxAmount}, Outcome::rejected)},
      {kMill, fill(ledger, 36, {pay, "", {7}, kAlder})}};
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
  for (const LedgerRequest& request :
       {LedgerRequest{draw, "", {5}}, LedgerRequest{pay, "", {1}, kBirch}}) {
    ASSERT_EQ(verdict_of(ledger, kAlder, ledger.plan(kAlder, fill(ledger, 12, request))),
              Verdict::committed);
    ledger.seal();
  }

  std::set<Bytes> seen;
  for (const ledger::Seal& seal : std::span(ledger.seals()).subspan(1)) {
    const auto statement = std::get<ledger::Transaction>(records_of(seal).value().at(0)).statement;
    const Bytes hidden =
        encode(statement.nullifiers, statement.notes, statement.delivery, statement.own_box,
               statement.keys, std::get<ledger::AddToSum>(statement.transcript.back()).addend);
    for (auto at = hidden.begin(); at + 8 <= hidden.end(); ++at) {
      ASSERT_TRUE(seen.emplace(at, at + 8).second);
    }
  }
}

// A validator may have both a transaction that failed and the one that took its place.
TEST(Pool, ATransactionThatIsMadeAgainDoesNotShowHowManyRequestsItHas) {
  const TestLedger ledger;
  for (auto decisions : {std::vector<Decision>{}, std::vector<Decision>{{{draw, "A", {1}}}},
                         fill(ledger, 36, {draw, "", {7}})}) {
    const auto failed = ledger.prove(kMill, ledger.plan(kMill, decisions)).value().statement;
    std::ranges::reverse(decisions);
    EXPECT_EQ(ledger.prove(kMill, ledger.plan(kMill, decisions))->statement.keys, failed.keys);
  }
}

// Without a key, the bytes of a box must not tell how full it is, or where an attachment starts.
TEST(Pool, AFullTransactionsBytesLookLikeThoseOfASingleRequest) {
  const TestLedger ledger;
  constexpr int kSamples = 64;
  for (const auto& decisions :
       {std::vector<Decision>{{{draw, "A", {1}}}}, fill(ledger, 36, {pay, "", {7}, kAlder})}) {
    const Plan plan = ledger.plan(kMill, decisions);
    std::vector<std::set<uint8_t>> values(ledger::kOwnBoxBytes + ledger::kPeerBoxBytes);
    for (int sample = 0; sample < kSamples; ++sample) {
      const auto statement = build(ledger.state(), ledger.key(kMill), plan).value().statement;
      ASSERT_TRUE(std::ranges::is_sorted(statement.keys));
      Bytes boxes = statement.own_box;
      std::ranges::copy(statement.delivery.peer_box, std::back_inserter(boxes));
      for (size_t at = 0; at < values.size(); ++at) values[at].insert(boxes.at(at));
    }
    // Random bytes give 57 values on average, and fewer than 32 less than once in 10^18.
    for (const auto& seen : values) ASSERT_GE(seen.size(), 32U);
  }
}

// One request for each piece that any member holds, so that all nullifiers are distinct.
std::vector<ledger::Transaction> independent_requests(const TestLedger& ledger) {
  std::vector<ledger::Transaction> transactions;
  for (const MemberId member : {kAlder, kBirch, kMill, kPress}) {
    uint8_t sent = 0;
    for (const auto& [id, piece] : ledger.restore(member).unspent) {
      const bool has_room = piece.balances.room > Amount{};
      const bool is_even = transactions.size() % 2 == 0;
      LedgerRequest request{has_room ? (is_even            ? draw
                                        : member == kAlder ? grant
                                                           : release)
                                     : (is_even ? repay : pay),
                            std::to_string(transactions.size()), Amount{1 + id.slot + id.index}};
      if (has_counterparty(request.operation)) request.to = kCedar;
      Plan plan{ledger.anchor(),
                {ledger.input(piece.held, id.position, id.index)},
                {{request}},
                {{piece.balances + change_for_sender(request.operation, request.amount)}}};
      plan.counters = {static_cast<uint16_t>(transactions.size()), sent};
      if (request.to) ++sent;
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
