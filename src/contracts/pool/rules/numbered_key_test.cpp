#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/relation.h"

namespace pledger::pool::numbered_key_test {
namespace {

using consortium::kAlder;
using consortium::kMill;
using consortium::kPress;
using consortium::TestLedger;
using ledger::Format;
using ledger::Verdict;
using testing::ElementsAre;

Verdict verdict_of(TestLedger& ledger, MemberId member, std::vector<NumberedKey> keys) {
  const Plan plan{.anchor = ledger.anchor(), .keys = std::move(keys)};
  return ledger.submit(ledger.prove(member, plan).value()).value().verdict;
}

// What the member's own box gives back, which is also what the builder foretold.
Effects read_back(const TestLedger& ledger, MemberId member, const Plan& plan) {
  const Unproved built = build(ledger.state(), ledger.key(member), plan).value();
  EXPECT_TRUE(prove(ledger.prover(), *ledger.state(), built));
  EXPECT_EQ(read_own(*ledger.state(), viewing_key(ledger.key(member)), member,
                     scan_row_of(built.statement), detail_row_of(built.statement)),
            built.effects);
  return built.effects;
}

TEST(NumberedKeys, OnlyOneOfAMembersTransactionsTakesAKey) {
  TestLedger ledger;
  const NumberedKey key{Series::refusal, 0, 7, 1};
  EXPECT_EQ(verdict_of(ledger, kMill, {key}), Verdict::committed);
  EXPECT_EQ(verdict_of(ledger, kMill, {{Series::knock}, {Series::refusal, 0, 7, 2}}),
            Verdict::spent);
  EXPECT_EQ(verdict_of(ledger, kPress, {key}), Verdict::committed);
  for (const NumberedKey& other : std::vector<NumberedKey>{
           {Series::refusal, 0, 8}, {Series::refusal, 1, 7}, {Series{200}, 0, 7}}) {
    EXPECT_EQ(verdict_of(ledger, kMill, {other}), Verdict::committed);
  }
}

TEST(NumberedKeys, TheyAreReadBackAndAreNoRequests) {
  const TestLedger ledger;
  Plan plan = ledger.plan(kMill, {{{Operation::draw, "D", {5}}, Outcome::overtaken}});
  plan.keys = {{Series::refusal, 0, 7, 9}, {Series{200}, notes::kMaxMembers - 1, kMaxKeyValue}};
  const Effects effects = read_back(ledger, kMill, plan);
  EXPECT_EQ(effects.decisions, plan.decisions);
  EXPECT_EQ(effects.keys, plan.keys);
}

TEST(NumberedKeys, AFullBatchFits) {
  const TestLedger ledger;
  for (const size_t ref_length : {2, 20, 21, 22, 64}) {
    Batch batch(ledger.state()->registry());
    Plan plan = ledger.plan(kMill, {});
    for (uint16_t at = 0; at < 100; ++at) {
      const Decision refused{{Operation::draw, std::string(ref_length, 'R'), {5}, {}, at},
                             Outcome::no_room};
      const NumberedKey key{Series::refusal, 0, kMaxKeyValue - at, kMaxKeyValue};
      if (batch.add(refused)) plan.decisions.push_back(refused);
      if (batch.add(key)) plan.keys.push_back(key);
    }
    EXPECT_EQ(read_back(ledger, kMill, plan).keys, plan.keys);
  }
}

TEST(NumberedKeys, ABanksOwnAreReadAlikeInFormats3And4) {
  for (const Format format : {Format::v3, Format::v4}) {
    const TestLedger ledger(format);
    Plan plan = ledger.plan(kAlder, {{{Operation::stop, "A", {}, kMill}, Outcome::withdrawn},
                                     {{Operation::stop, "B", {}, kMill}},
                                     {{Operation::resume, "C", {}, kMill}}});
    const Stamp first{kMill, 3, 1000};
    const Stamp second{kMill, 4, 2000};
    plan.keys = {key_of(first), key_of(second), key_of(Serial{kMill, 9, 5})};
    const Effects effects = read_back(ledger, kAlder, plan);
    EXPECT_EQ(effects.decisions, plan.decisions);
    EXPECT_THAT(effects.stamps, ElementsAre(Stamped{1, first}, Stamped{2, second}));
    EXPECT_EQ(effects.serial, (Serial{kMill, 9, 5}));

    const Plan knock{.anchor = ledger.anchor(), .keys = {key_of(Knock{kMill, 77, 4})}};
    EXPECT_EQ(read_back(ledger, kAlder, knock).knock, (Knock{kMill, 77, 4}));
  }
}

TEST(NumberedKeys, Format3HasNoOtherKey) {
  const TestLedger ledger(Format::v3);
  const NumberedKey refusal{Series::refusal};
  EXPECT_FALSE(Batch(ledger.state()->registry(), Format::v3).add(refusal));
  EXPECT_EQ(ledger.prove(kMill, {.anchor = ledger.anchor(), .keys = {refusal}}).error().code,
            "old_format");
  EXPECT_EQ(
      ledger.prove(kMill, ledger.plan(kMill, {{{Operation::draw, "D", {5}}, Outcome::overtaken}}))
          .error()
          .code,
      "relation");
}

TEST(Format4, ARowCannotBePassedOffAsOneOfFormat3) {
  TestLedger ledger;
  ledger.commit(kMill, {Operation::draw, "D", {5}});
  ledger::WholeRow row = whole_rows_of(ledger.seals().back()).value().front();
  ASSERT_TRUE(is_sound(row));
  row.scan.format = row.detail.format = Format::v3;
  EXPECT_FALSE(is_sound(row));
}

}  // namespace
}  // namespace pledger::pool::numbered_key_test
