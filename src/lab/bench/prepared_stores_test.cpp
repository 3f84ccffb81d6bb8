#include "bench/prepared_stores.h"

#include <gtest/gtest.h>

#include "bench/overture.h"
#include "consortium/act_check.h"
#include "contracts/pool/wallet/test_party.h"
#include "store/ageing.h"
#include "store/memory_file_system.h"
#include "store/stored_ledger.h"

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
    return cluster::make_owned_filler(genesis_.genesis, genesis_.seeds, kNotes).value().write;
  }

  void age(bool is_owned = true, ledger::Format format = store::kFillerFormat) {
    ASSERT_TRUE(store::age(disk_, genesis_.genesis, kNotes, is_owned ? owned_filler() : nullptr, {},
                           {}, format));
    const auto archive = store::Archive::open(disk_).value();
    for (ledger::SealNumber seal = 2; seal <= archive->last(); ++seal) {
      world_.ledger.absorb(archive->read(seal).value());
    }
  }

  std::shared_ptr<wallet::MemoryStorage> prepared(MemberId member, const cluster::History& history,
                                                  Mode mode = Mode::full) {
    const OldSeals old =
        make_old_seals(genesis_.genesis, genesis_.seeds, history, {&member, 1}).value();
    auto storage = std::make_shared<wallet::MemoryStorage>();
    EXPECT_TRUE(prepare_store(storage, old, genesis_.seeds[member], member, mode));
    commons_ = old.commons;
    return storage;
  }

  std::unique_ptr<wallet::Wallet> open(MemberId member, std::shared_ptr<wallet::Storage> storage) {
    auto& loop = world_.loop;
    auto wallet =
        wallet::Wallet::open(genesis_.seeds[member], world_.network.directory(), pool::pool_alone(),
                             {.loop = loop,
                              .disk = loop,
                              .scanning = loop,
                              .proving = *world_.proving,
                              .transport = world_.network,
                              .storage = std::move(storage),
                              .check_acts = consortium::check_acts,
                              .commons = std::exchange(commons_, nullptr)})
            .value();
    const auto is_at_head = [&] {
      return wallet->ready() && wallet->follower().head()->anchor() == world_.ledger.anchor();
    };
    EXPECT_TRUE(loop.run_until(is_at_head, 60s));
    return wallet;
  }

  // What a wallet has stored of its notes and their paths, once it is ready.
  std::vector<std::vector<wallet::Row>> tables_of(MemberId member,
                                                  std::shared_ptr<wallet::Storage> storage) {
    const auto wallet = open(member, std::move(storage));
    std::vector<std::vector<wallet::Row>> tables;
    for (const char* name : {"notes", "tree.leaves", "tree.nodes"}) {
      EXPECT_FALSE(tables.emplace_back(wallet->store().list(name).value()).empty()) << name;
    }
    return tables;
  }

  void close_quiet_seals() {
    for (size_t seal = 0; seal < kQuietSeals; ++seal) world_.ledger.seal(/*even_if_empty=*/true);
  }

  void expect_prepared_as_restored(bool is_owned) {
    age(is_owned);
    close_quiet_seals();  // A restore saves its paths at a waypoint among these.
    for (const MemberId member : {kAlder, kMill}) {
      const auto tables = tables_of(member, prepared(member, {kNotes, is_owned}));
      EXPECT_EQ(tables, tables_of(member, std::make_shared<wallet::MemoryStorage>()));
    }
  }

  pool::TestWorld world_{many_members()};
  const consortium::TestGenesis& genesis_ = world_.ledger.genesis();
  store::MemoryFileSystem disk_;
  std::shared_ptr<wallet::Commons> commons_;  // For the store that was just prepared.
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

TEST_F(OwnedHistory, APreparedStoreHoldsWhatARestoreFromTheSeedFinds) {
  expect_prepared_as_restored(true);
}

TEST_F(OwnedHistory, SoDoesOneOverFillerThatNobodyOwns) { expect_prepared_as_restored(false); }

TEST_F(OwnedHistory, AWalletThatWasAsleepHasAllTheFillerStillToRead) {
  const cluster::History history{.notes = kNotes, .format = ledger::kCurrentFormat};
  age(false, history.format);
  close_quiet_seals();
  const auto has_read_filler = [&] {
    return std::ranges::count(world_.network.fetched, 2, &protocol::FeedRange::first) > 0;
  };
  const auto awake = tables_of(kMill, prepared(kMill, history));
  EXPECT_FALSE(has_read_filler());
  EXPECT_EQ(tables_of(kMill, prepared(kMill, history, Mode::asleep)), awake);
  EXPECT_TRUE(has_read_filler());
}

TEST_F(OwnedHistory, AfterTheQuietSealsOnlyABankReadsDetailFiles) {
  close_quiet_seals();
  EXPECT_FALSE(open(kMill, prepared(kMill, {}))->follower().progress().reads_details);
  EXPECT_TRUE(open(kAlder, prepared(kAlder, {}))->follower().progress().reads_details);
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
