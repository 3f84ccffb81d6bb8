// Bookings that had passed each other on their way to the ledger come back as they were.
#include "recoveries/line.h"

namespace pledger::service::recoveries {
namespace {

using pool::Operation;

class OutOfTurn : public Replaying {
 protected:
  OutOfTurn() {
    lend("FIRST", "4", 10, 0);
    lend("SECOND", "4", 20, 0);
    for (const json& payment : bank.payments("accepted"))
      ids[payment["ref"]] = pool::parse_place(payment.value("id", "")).value();
    kept = now();
  }

  // As another copy of the bank's wallet would.
  ledger::Position book(Operation operation, const std::string& ref, int64_t cents,
                        const pool::Details& details) {
    bank.ledger.commit(consortium::kAlder,
                       {operation, ref, {cents}, consortium::kMill, 0, pack(details)});
    return bank.ledger.seals().back().header.end - 1;
  }

  std::map<std::string, pool::Place> ids;
  ledger::SealNumber kept = 0;
};

// EPOCH-49
TEST_F(OutOfTurn, APaybackKeepsItsShares) {
  book(Operation::pay, "LATER", 100, {.shares = {{ids["SECOND"]}}});
  expect_all_back(kept, /*is_bank_first=*/true);
}

TEST_F(OutOfTurn, AReversalTurnsBackAsFarAsItDid) {
  const ledger::Position later = book(Operation::pay, "LATER", 100, {.shares = {{ids["SECOND"]}}});
  const ledger::Position mistake = book(Operation::pay, "WRONG", 400, {.shares = {{ids["FIRST"]}}});
  book(Operation::reverse, "WRONG", 400,
       {.payback = pool::Place{mistake}, .overtaken_by = mistake - later});
  expect_all_back(kept, /*is_bank_first=*/true);
  EXPECT_EQ(bank.get("/v1/loans/" + to_string(ids["FIRST"]))["outstanding"], "3.00");
}

TEST_F(OutOfTurn, ManyPaybacksComeBackInFewSealsAndInTheirOrder) {
  constexpr int kCount = 40;
  for (int count = 0; count < kCount; ++count)
    book(Operation::pay, fmt::format("WIRE-{}", 10 + count), 5, {.shares = {{ids["FIRST"]}}});
  expect_all_back(kept, /*is_bank_first=*/true);
  const json instalments = bank.get("/v1/loans/" + to_string(ids["FIRST"]))["instalments"];
  ASSERT_EQ(instalments.size(), kCount);
  std::set<json> times;
  for (int count = 0; count < kCount; ++count) {
    EXPECT_EQ(instalments[count]["ref"], fmt::format("WIRE-{}", 10 + count));
    times.insert(instalments[count]["time"]);
  }
  EXPECT_LE(times.size(), kCount / 4);
}

// EPOCH-50
TEST_F(OutOfTurn, AWriteOffThatAPaybackHadPassedHoldsUpNothing) {
  book(Operation::pay, "WIRE", 500, {});
  book(Operation::write_off, "OFF", 400, {.loan = ids["SECOND"]});
  book(Operation::pay, "NEXT", 100, {});
  expect_all_back(kept, /*is_bank_first=*/true);
  EXPECT_EQ(bank.line().written_off, notes::Amount{200});
}

}  // namespace
}  // namespace pledger::service::recoveries
