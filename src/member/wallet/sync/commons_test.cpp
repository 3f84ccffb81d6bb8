#include "wallet/sync/commons.h"

#include "contracts/pool/wallet/test_viewer.h"

namespace pledger::wallet {
namespace {

class CommonsTest : public ::testing::Test, protected FollowedWorld {
 protected:
  std::unique_ptr<Viewer> open_sharing(
      notes::MemberId member,
      const std::shared_ptr<MemoryStorage>& storage = std::make_shared<MemoryStorage>()) {
    return std::make_unique<Viewer>(loop, network, notes::viewing_key(ledger.key(member)), storage,
                                    false, Scratch{}, commons);
  }

  std::shared_ptr<Commons> commons = std::make_shared<Commons>(
      *resume_view(ledger.id(), ledger.seals().back().header, {}, ledger.fields()).value());
};

TEST_F(CommonsTest, WalletsAtDifferentSealsComeToHoldOneRegistry) {
  const auto early = open_sharing(consortium::kMill);
  for (const bool suspended : {true, false, true}) {
    ledger.enact(consortium::SetSuspended{"press", suspended});
    trade(1);
    expect_complete(*early, consortium::kMill);
  }
  const auto late = open_sharing(consortium::kAlder);
  expect_complete(*late, consortium::kAlder);
  EXPECT_EQ(early->follower->head()->members, late->follower->head()->members);
}

TEST_F(CommonsTest, AStoreKeepsOnlyWhatDiffersAndStillOpensAlone) {
  auto viewer = open_sharing(consortium::kMill);
  ledger.enact(consortium::SetSuspended{"press"});  // It removes the base's registry root.
  trade(15);
  expect_complete(*viewer, consortium::kMill);
  const auto rows = viewer->store.list_as<ledger::FieldChange>("sync.fields").value();
  EXPECT_EQ(std::ranges::count(rows, notes::kMembersField,
                               [](const ledger::FieldChange& row) { return row.key.field; }),
            1);
  const auto storage = viewer->storage;
  viewer.reset();
  trade(1);
  expect_complete(*open_sharing(consortium::kMill, storage->after_power_cut()), consortium::kMill);
  expect_complete(*open(consortium::kMill, storage->after_power_cut()), consortium::kMill);
}

TEST_F(CommonsTest, AnActThatFailsItsCheckStopsEveryWallet) {
  ledger.force({.steps = {ledger::Script{pool::contract(), {ledger::Clear{pool::kOpenersField}}}}});
  for (const notes::MemberId member : {consortium::kMill, consortium::kPress}) {
    const auto viewer = open_sharing(member);
    EXPECT_FALSE(catches_up(*viewer));
    EXPECT_EQ(viewer->follower->failure().value().code, "bad_act");
  }
}

}  // namespace
}  // namespace pledger::wallet
