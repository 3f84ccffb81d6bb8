#include "disclosure/full_statement.h"

#include <gtest/gtest.h>

#include "contracts/pool/wallet/codes.h"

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

}  // namespace
}  // namespace pledger::disclosure
