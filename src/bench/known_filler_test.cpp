#include "bench/known_filler.h"

#include <gtest/gtest.h>

#include "cluster/owned_filler.h"
#include "consortium/act_check.h"
#include "contracts/pool/wallet/test_party.h"
#include "store/ageing.h"
#include "store/memory_file_system.h"
#include "store/stored_ledger.h"
#include "wallet/sync/feed.h"

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;
using consortium::kAlder;
using consortium::kMill;

constexpr uint32_t kMembers = 100;
constexpr uint64_t kNotesEach = 360;
constexpr uint64_t kNotes = kMembers * kNotesEach;  // In three seals.

consortium::TestConsortium many_members() {
  consortium::TestConsortium members = consortium::sample_consortium(pool::kOpeningNotes);
  while (members.members.size() < kMembers) {
    const std::string name = "exporter-" + std::to_string(members.members.size());
    members.members.push_back({name, notes::Role::exporter});
    members.limits.push_back({name, members.members[kAlder].name, {5000}, {1000}});
  }
  return members;
}

class OwnedHistory : public ::testing::Test {
 protected:
  store::FillerOwners owned_filler() const {
    return cluster::make_owned_filler(genesis_.genesis, genesis_.seeds, kNotes).value();
  }

  void age() {
    ASSERT_TRUE(store::age(disk_, genesis_.genesis, kNotes, owned_filler()));
    const auto archive = store::Archive::open(disk_).value();
    for (ledger::SealNumber seal = 2; seal <= archive->last(); ++seal) {
      world_.ledger.absorb(archive->read(seal).value());
    }
  }

  pool::TestWorld world_{many_members()};
  const consortium::TestGenesis& genesis_ = world_.ledger.genesis();
  store::MemoryFileSystem disk_;
};

TEST_F(OwnedHistory, ScanningFindsEveryNoteAndTheyAddUpToTheOpeningBalances) {
  age();
  for (const notes::MemberId member : {kAlder, kMill, kMembers - 1}) {
    const consortium::Restored restored = world_.ledger.restore(member);
    pool::Balances held;
    for (const auto& [id, piece] : restored.unspent) held += piece.balances;
    EXPECT_EQ(restored.unspent.size(), kNotesEach);
    EXPECT_EQ(held, restored.balances);
  }
  EXPECT_EQ(world_.ledger.restore(kMill).balances, (pool::Balances{{70'000}, {30'000}, {30'000}}));
}

TEST_F(OwnedHistory, TheOpeningNotesAreSpentAndTheNewOnesCanBe) {
  const pool::Plan with_opening_notes =
      world_.ledger.plan(kMill, {{{pool::Operation::draw, "EARLY", {1}}}});
  const ledger::Transaction early = world_.ledger.prove(kMill, with_opening_notes).value();
  age();
  EXPECT_EQ(world_.ledger.submit(early)->verdict, ledger::Verdict::spent);
  pool::TestParty mill(world_, kMill);
  pool::expect_can_spend_everything(mill);
}

TEST_F(OwnedHistory, RefusesOtherSeedsAndALedgerThatWasAgedWithoutOwners) {
  const std::vector strangers{notes::random_seed()};
  EXPECT_EQ(cluster::make_owned_filler(genesis_.genesis, strangers, kNotes).error().code,
            "bad_seeds");
  ASSERT_TRUE(store::age(disk_, genesis_.genesis, kNotes));
  EXPECT_EQ(store::age(disk_, genesis_.genesis, kNotes, owned_filler()).error().code, "not_fresh");
}

}  // namespace
}  // namespace pledger::bench
