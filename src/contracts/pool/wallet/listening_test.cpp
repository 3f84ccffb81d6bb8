#include "contracts/pool/wallet/listening.h"

#include "contracts/pool/wallet/test_party.h"

namespace pledger::pool::listening_test {
namespace {

using consortium::kAlder;

// MAIL-2. A wallet decides before each seal whether it needs that seal's detail rows.
TEST(Listening, ExpectsNoAttachmentInTheSealThatBeginsIt) {
  TestWorld world;
  TestParty mill(world, consortium::kMill);
  Listening listening(mill->store());
  listening.on_said(kAlder, /*listens=*/true, 10);
  EXPECT_FALSE(listening.expects_from(kAlder, 10));
  EXPECT_TRUE(listening.expects_from(kAlder, 11));

  // The bank may not have heard that it had stopped.
  listening.on_said(kAlder, /*listens=*/false, 20);
  listening.on_said(kAlder, /*listens=*/true, 21);
  EXPECT_TRUE(listening.expects_from(kAlder, 21));

  listening.on_said(kAlder, /*listens=*/false, 30);
  listening.on_said(kAlder, /*listens=*/true, 200);
  EXPECT_FALSE(listening.expects_any(200));
  EXPECT_TRUE(listening.expects_any(201));
}

}  // namespace
}  // namespace pledger::pool::listening_test
