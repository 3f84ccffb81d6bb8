#include "disclosure/full_statement.h"

#include <gtest/gtest.h>

#include "consortium/testing/test_ledger.h"
#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/wallet/codes.h"
#include "disclosure/entries.h"
#include "disclosure/receipt.h"

namespace pledger::disclosure {
namespace {

TEST(OwnStatement, LeavesOutASerialThatAnOlderReleaseTookForARequest) {
  pool::Decision decision = decision_for(pool::Serial{3, 7});
  wallet::HistoryEntry entry;
  entry.what = to_wallet(decision);
  EXPECT_FALSE(is_in_statements(entry));
  decision.request.ref = to_string(pool::Place{7, 0});
  entry.what = to_wallet(decision);
  EXPECT_TRUE(is_in_statements(entry));
}

TEST(DisclosedEntry, KeepsWhatAPaybackPassesOver) {
  for (const auto loan : {std::optional<pool::Place>(), std::optional(pool::Place{7, 1})}) {
    const Bytes details = pack(pool::Details{.loan = loan, .passing = pool::Passing::credits_too});
    Json entry;
    add_details(entry, details);
    document::Reader in(entry, "bad_document");
    EXPECT_EQ(details_of_entry(in), details);
  }
}

TEST(DisclosedEntry, KeepsHowFarAReversalTurnsBack) {
  const Bytes details = pack(pool::Details{.payback = pool::Place{7, 1}, .overtaken_by = 3});
  Json entry;
  add_details(entry, details);
  document::Reader in(entry, "bad_document");
  EXPECT_EQ(details_of_entry(in), details);
}

TEST(DisclosedEntry, KeepsAnyIdThatABanksReversalCanName) {
  const Bytes details = pack(pool::Details{.payback = pool::Place{7, 255}});
  Json entry;
  add_details(entry, details);
  document::Reader in(entry, "bad_document");
  EXPECT_EQ(details_of_entry(in), details);
  EXPECT_TRUE(in.check());
}

TEST(DisclosedEntry, OfAPaybackOfRelease06LacksTheMarkOfItsAnswer) {
  using namespace consortium;
  TestLedger ledger(ledger::Format::v3);
  ledger.commit(kAlder, {pool::Operation::draw, "CASH", {9}});
  pool::Details details{.value_date = pool::Date{20'000}};
  pool::LedgerRequest payback{pool::Operation::pay, "W", {9}, kMill, 0, pack(details)};
  ledger.commit(kAlder, payback);
  const ledger::Seal& seal = ledger.seals().back();
  details.passing = pool::Passing::newer_loans;
  payback.details = pack(details);
  const auto receipt =
      make_receipt({.rows = {seal.scan.rows[0], seal.detail.rows[0]}, .pool = ledger.state()},
                   ledger.prover(), viewing_key(ledger.key(kAlder)), {payback});
  EXPECT_FALSE(receipt.value().at("details").contains("passes"));
}

TEST(DisclosedEntry, FromRelease05HasWhatAPaybackPassesOverInItsLoansId) {
  const auto respelt = [](const Json& details) {
    Json entry{{"details", details}};
    respell_old_details(entry);
    return entry["details"];
  };
  EXPECT_EQ(respelt({{"loan", "P0-191"}}), (Json{{"passes", "credits-too"}}));
  EXPECT_EQ(respelt({{"loan", "P7-65"}}), (Json{{"loan", "P7-1"}, {"passes", "newer-loans"}}));
  for (const Json& other :
       {Json{{"loan", "P7-1"}}, Json{{"loan", "P7"}}, Json{{"loan", 7}}, Json(7)})
    EXPECT_EQ(respelt(other), other);
}

}  // namespace
}  // namespace pledger::disclosure
