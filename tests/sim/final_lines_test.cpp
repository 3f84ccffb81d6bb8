// Few seeds reach a cancellation, so the oracle's rules for one are tested by themselves.
#include "sim/final_lines.h"

#include <gmock/gmock.h>

#include "sim/final_ledger.h"

namespace pledger::sim {
namespace {

using pool::Operation;

class TheOracle : public ::testing::Test {
 protected:
  static constexpr MemberId kBank = 0;
  static constexpr MemberId kFirm = kBanks;
  static constexpr Amount kLimit{100};
  static constexpr Amount kSum{30};

  TheOracle() { lines.apply(kFirm, {Operation::pay, "INV-1", kSum, kBank}, place); }

  void bank_sends(const pool::LedgerRequest& request) {
    ++place.position;
    lines.apply(kBank, request, place);
  }

  const pool::LedgerRequest stop{Operation::stop, "STOP-1", {}, kFirm};
  const pool::LedgerRequest acceptance{Operation::accept, "P1-0", {}, kFirm};
  const pool::LedgerRequest cancellation{Operation::cancel, "P1-0", kSum, kFirm};
  Report report;
  Lines lines{Founding{.opening_lines = {{kBank, kFirm, kLimit}}}, report};
  pool::Place place{1};
};

TEST_F(TheOracle, UndoesALateAcceptanceOnceAndKeepsTheLineStopped) {
  bank_sends(stop);
  bank_sends(acceptance);
  bank_sends({Operation::write_off, "OFF-1", kSum, kFirm});
  bank_sends(cancellation);
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_EQ(lines.of(kBank, kFirm), (Line{.limit = kLimit, .is_stopped = true}));
  EXPECT_EQ(after_sending({.cash = kSum}, cancellation), pool::Balances{});
  bank_sends(cancellation);
  EXPECT_TRUE(report.violations.contains(Promise::exactly_once));
}

TEST_F(TheOracle, ObjectsIfAnAcceptanceThatWasInTimeIsCancelled) {
  bank_sends(acceptance);
  bank_sends(stop);
  bank_sends(cancellation);
  EXPECT_TRUE(report.violations.contains(Promise::exactly_once));
}

}  // namespace
}  // namespace pledger::sim
