#include "disclosure/full_statement.h"

#include <gtest/gtest.h>

#include "contracts/pool/wallet/codes.h"
#include "disclosure/entries.h"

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

}  // namespace
}  // namespace pledger::disclosure
