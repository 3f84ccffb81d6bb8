// What ledgers of format 3 hold in their boxes. Release 0.6 gives the same bytes.
#include <gmock/gmock.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/rules/earlier/greeting.h"
#include "contracts/pool/rules/memo.h"

namespace pledger::pool::earlier_vectors_test {
namespace {

using enum Operation;

const std::vector<Decision> kDecisions{
    {{pay,
      "W",
      {500},
      3,
      1,
      pack({.value_date = Date{20'830},
            .loan = Place{1042, 3},
            .interest = {76'667},
            .fees = {100},
            .passing = Passing::credits_too})}},
    {{terms,
      "T",
      {},
      3,
      0,
      pack(
          {.terms = LineTerms{{65'000}, DayCount::act_365_fixed, {2}, {1}, 90, Date{9}, {-300}}})}},
    decision_of_stamp({3, 4, 1'800'000'000'000}),
    {{reverse, "R", {7}, 3, 0, pack({.payback = Place{9, 1}})}, Outcome::no_debt},
    {{cancel, "P9-0", {7}, 3}},
    decision_for({3, 5, 1}),
    decision_of_knock({3, 77, 4})};

TEST(Format3, KeepsTheBytesOfItsBoxes) {
  notes::OwnTransaction own{
      .record = {.memo = pack_own_memo({.decisions = kDecisions}, ledger::Format::v3)},
      .message = pack_message(ledger::Format::v3, kDecisions, notes::Role::exporter)};
  EXPECT_EQ(to_hex(own.record.memo),
            "00038f04010f0c778c301565d4045d8d544d80a0f1c2b1342f0e8132070809010f0f778c70255112"
            "864d8d545502778a70945d91d548150501");
  EXPECT_EQ(to_hex(own.message.memo),
            "0f048137f403365e51920883fbd604640f0c813440e8fb030102015b0a9c040f0f8470d6400700");
  EXPECT_EQ(unpack_own_memo(ledger::Format::v3, own).value().decisions, kDecisions);
}

TEST(Format3, ABorrowerGreetsItsBankOnlyUntilTheSwitch) {
  consortium::TestLedger ledger(ledger::Format::v3);
  const std::array payment{Decision{{pay, "INV", {1}, consortium::kAlder}}};
  const SaltStart random{1, 2, 3, 4, 5};
  const auto start = [&] {
    return with_greeting(random, *ledger.state(), viewing_key(ledger.key(consortium::kMill)),
                         consortium::kMill, payment);
  };
  const SaltStart greeted = start();
  ledger.switch_format();
  EXPECT_THAT(std::span(greeted).first(3), ::testing::ElementsAre(1, 2, 3));
  EXPECT_EQ(start(), random);
}

}  // namespace
}  // namespace pledger::pool::earlier_vectors_test
