#include "contracts/pool/rules/body.h"

#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/relation.h"

namespace pledger::pool::body_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using consortium::TestLedger;
using enum Operation;

const Details kPayback{.value_date = Date{20'830},
                       .loan = Place{1042, 3},
                       .interest = {76'667},
                       .fees = {100},
                       .passing = Passing::credits_too};
const Details kServiced{.loan = Place{1042, 3},
                        .more_loans = {{1043, 3}},
                        .shares = {{{1042, 3}, {{1}, {2}, {3}}}, {{1043, 3}}},
                        .cause = Cause::credit,
                        .holds_surplus = true,
                        .surplus = {5}};
const Details kTerms{
    .terms = LineTerms{{65'000}, DayCount::act_365_fixed, {20'000}, {1}, 0, Date{21'000}, {-300}}};

// Pinned. If one changes, ledgers of format 4 can no longer be read.
TEST(Body, KeepsItsBytes) {
  const std::vector<std::pair<Details, std::string>> vectors{
      {kPayback, "04dea201068389040afbd6040c640e02"},
      {kTerms, "12e8fb03140116a09c0118011a001c88a4011e9c04"},
      {{.terms = LineTerms{}}, "1200"},
      {kServiced, "06838904200122012405270280012906000102038001"},
      {{.payback = Place{1, 255}, .overtaken_by = 3}, "08ff032e03"},
      {{.due = Date{1}, .payback = Place{1, 255}, .is_asked_again = true}, "020108ff031001"}};
  for (const auto& [details, hex] : vectors) {
    EXPECT_EQ(to_hex(pack_body(details)), hex);
    EXPECT_EQ(unpack_body(pack_body(details)), details);
    EXPECT_EQ(unpack_details(pack(details)), details);
  }
}

TEST(Message, KeepsItsBytes) {
  const std::vector<Decision> decisions{
      {{draw, "A", {300}}},
      {{pay, "B", {1}, 7, 2, pack({.due = Date{5}})}},
      {{terms, "C", {}, 7, 0, pack({.terms = LineTerms{}})}, Outcome::overtaken}};
  const OwnMemo memo{.decisions = decisions, .keys = {{Series::refusal, 0, 300, 7}}};
  EXPECT_EQ(to_hex(pack_own_memo(memo, ledger::Format::v4)),
            "0207"
            "010300ac0207"
            "008121ac02"
            "c420"
            "cc088123021200");
  const notes::Message message = pack_message(ledger::Format::v4, decisions, notes::Role::bank);
  EXPECT_EQ(to_hex(message.memo), "0401");
  EXPECT_EQ(to_hex(message.attachment), "44812201020205");
  EXPECT_EQ(to_hex(pack_message(ledger::Format::v4, decisions, notes::Role::bank, true).memo),
            "04012000");
  const std::vector<Decision> acceptance{{{accept, "P1042-3", {}, 7}}};
  EXPECT_EQ(to_hex(pack_message(ledger::Format::v4, acceptance, notes::Role::exporter).memo),
            "05920803");
}

// As a later release, or an altered wallet, would send them.
class AnyMessages : public ::testing::Test {
 protected:
  Result<> send(MemberId from, MemberId to, const std::vector<LedgerRequest>& requests) {
    const Plan honest = ledger.plan(from, {{{stop, "S", {}, to}, Outcome::withdrawn}});
    RequestWitness witness;
    witness.state = ledger.state();
    witness.key = ledger.key(from);
    witness.sender = ledger.state()->registry().membership(from);
    witness.counterparty = ledger.state()->registry().membership(to);
    witness.plan = honest;
    witness.plan.decisions.clear();
    for (const LedgerRequest& request : requests) {
      witness.plan.decisions.push_back({request});
      witness.plan.outputs.at(0).balances += change_for_sender(request.operation, request.amount);
    }
    const ledger::Statement statement = witness.assemble().value().statement;
    PLEDGER_TRY(witness.satisfies(ledger.id(), statement));
    const ledger::ScanRow row = scan_row_of(statement);
    const ledger::DetailRow detail = detail_row_of(statement);
    const State& state = *ledger.state();
    own = read_own(state, viewing_key(ledger.key(from)), from, row, detail).value();
    received = read_itemised(state, viewing_key(ledger.key(to)), to, from, row, &detail).value();
    return {};
  }

  void expect_both_sides_read(const std::vector<Details>& expected) {
    ASSERT_EQ(own.decisions.size(), expected.size());
    ASSERT_EQ(received.received.size(), expected.size());
    for (size_t at = 0; at < expected.size(); ++at) {
      EXPECT_EQ(own.decisions[at].request.details, pack(expected[at])) << at;
      EXPECT_EQ(received.received[at].details, pack(expected[at])) << at;
    }
  }

  static Bytes body(Bytes bytes) { return as_details(bytes); }

  TestLedger ledger;
  Effects own;
  Effects received;
};

TEST_F(AnyMessages, ALaterFieldIsDeliveredAndPassedOver) {
  const Bytes around_a_due_date{100, 9, /*due*/ 2, 5, 101, 3, 'a', 'b', 'c'};
  ASSERT_TRUE(send(kMill, kAlder, {{pay, "A", {14}, kAlder, 0, body(around_a_due_date)}}));
  expect_both_sides_read({{.due = Date{5}}});
}

TEST_F(AnyMessages, ABodyThatMakesNoSenseStillBringsItsMoney) {
  ASSERT_TRUE(send(kMill, kAlder,
                   {{pay, "CUT SHORT", {1}, kAlder, 0, body({2, 5, 4})},
                    {pay, "OUT OF RANGE", {2}, kAlder, 0, body({2, 0xff, 0xff, 0x7f})},
                    {pay, "NOT ITS OWN", {4}, kAlder, 0, body(pack_body(kTerms))},
                    {draw, "D", {8}, {}, 0, body({2, 5})}}));
  EXPECT_TRUE(own.decisions.back().request.details.empty());
  own.decisions.pop_back();
  expect_both_sides_read({{}, {}, {}});
  EXPECT_EQ(balances_of(received.notes.at(0).note).cash, Amount{7});
}

TEST(Body, NoPaybackNamesOrPaysALoanTwice) {
  const Place loan{9, 1};
  for (const Details& odd : std::vector<Details>{{.loan = loan, .more_loans = {loan}},
                                                 {.more_loans = {loan}},
                                                 {.shares = {{loan, {{1}}}, {loan}}}}) {
    EXPECT_EQ(unpack_body(pack_body(odd)), Details{});
    EXPECT_FALSE(unpack_details(pack(odd)));
  }
}

TEST_F(AnyMessages, AFieldThatItsKindNeedsIsZeroIfItIsMissing) {
  ASSERT_TRUE(send(kAlder, kMill,
                   {{terms, "T", {}, kMill}, {extend, "E", {}, kMill}, {reverse, "R", {}, kMill}}));
  expect_both_sides_read(
      {{.terms = LineTerms{}}, {.due = Date{}, .loan = Place{}}, {.payback = Place{}}});
}

TEST_F(AnyMessages, ALaterKindMovesNothingAndTakesNoPlace) {
  ASSERT_TRUE(send(kMill, kAlder,
                   {{kFirstNotice, "N", {9}, kAlder, 0, body({2, 5})},
                    {kLastNotice, "OWN", {}, kAlder},
                    {pay, "A", {14}, kAlder}}));
  expect_both_sides_read({{}});
  EXPECT_EQ(received.received[0].ref, "A");
  ASSERT_TRUE(send(kAlder, kMill, {{kFirstNotice, "N", {9}, kMill}}));
  EXPECT_EQ(received, Effects{});
}

TEST_F(AnyMessages, TheRelationStillChecksEachHead) {
  const auto code_of = [&](const LedgerRequest& request) {
    return send(kMill, kAlder, {request}).error().code;
  };
  EXPECT_EQ(code_of({terms, "T", {}, kAlder}), "not_allowed");
  EXPECT_EQ(code_of({pay, "A", {}, kAlder, 0, pack({.interest = {1}})}), "bad_amount");
  EXPECT_EQ(code_of({pay, "lower case", {1}, kAlder}), "bad_ref");
  EXPECT_EQ(code_of({refund, "P9223372036854775808-0", {1}, kAlder}), "bad_ref");
  EXPECT_EQ(code_of({Operation{31}, "A", {1}, kAlder}), "bad_operation");
}

}  // namespace
}  // namespace pledger::pool::body_test
