#include "store/stored_ledger.h"

#include <gtest/gtest.h>

#include "ledger/recent_keys.h"
#include "store/ledger_remake.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "store/nullifier_transfer.h"
#include "store/sample_history.h"
#include "store/set_aside.h"
#include "store/snapshot.h"
#include "store/spent_audit.h"
#include "testing/seeds.h"

namespace pledger::store {
namespace {

using ledger::Receipt;
using ledger::Verdict;

class StoredLedgerTest : public ::testing::Test {
 protected:
  std::unique_ptr<StoredLedger> open(FileSystem& disk) const {
    return StoredLedger::open(disk, history_.id, sample::kTinySizes).value();
  }

  Receipt submit(StoredLedger& stored, const ledger::Transaction& transaction) const {
    const ledger::Prepared prepared = ledger::prepare(history_.id, transaction).value();
    return stored.ledger().apply({&prepared, 1}).front();
  }

  // Every transaction gets its first receipt, and a second use of its nullifiers or its
  // request keys is refused.
  void expect_whole_history(StoredLedger& stored) const {
    ASSERT_EQ(stored.ledger().head_hash(), history_.ledger.head_hash());
    for (size_t at = 0; at < history_.transactions.size(); ++at) {
      const ledger::Transaction& first = history_.transactions[at];
      EXPECT_EQ(submit(stored, first), (Receipt{Verdict::committed, at + 1}));
      auto second =
          ledger::sample::transaction(1000 + at, history_.anchor(), {}, history_.founded_in);
      second.statement.nullifiers[0] = first.statement.nullifiers[at % ledger::kNullifiersPerTx];
      EXPECT_EQ(submit(stored, second).verdict, Verdict::spent);
      const auto third =
          ledger::sample::transaction(2000 + at, history_.anchor(), {}, history_.founded_in);
      EXPECT_EQ(submit(stored, ledger::sample::sharing_a_key(third, first, at)).verdict,
                Verdict::spent);
    }
  }

  MemoryFileSystem full_history() const {
    MemoryFileSystem disk;
    EXPECT_TRUE(history_.feed(*open(disk)));
    return disk;
  }

  // From every seal, as if the next one recorded this hash.
  Result<> remake(FileSystem& disk, const ledger::CheckpointHash& hash) const {
    LedgerRemake remake(disk, history_.id, sample::kTinySizes, ledger::FillerRule::refused,
                        {history_.seals.size() + 1, {.snapshot = hash}});
    for (const auto& seal : history_.seals) PLEDGER_TRY(remake.absorb(seal.files));
    return {};
  }

  const sample::History history_{14};
};

TEST_F(StoredLedgerTest, ASumOfNullifiersIsKeptOnlyWithAllTheSealsThatItIsOf) {
  constexpr ledger::SealNumber kAdded = 8;
  for (const ledger::SealNumber kept : {kAdded - 1, kAdded}) {
    MemoryFileSystem disk = full_history();
    SpentAudit audit;
    while (audit.added_through < kAdded)
      ASSERT_TRUE(audit.add(history_.files(audit.added_through + 1)));
    ASSERT_TRUE(audit.save(disk));
    ASSERT_TRUE(set_seals_aside(disk, "lost.", kept));
    ASSERT_TRUE(SpentAudit::require(disk, kAdded + 1));
    EXPECT_EQ(SpentAudit::load(disk, *open(disk)).added_through, kept == kAdded ? kAdded : 0);
  }
}

TEST_F(StoredLedgerTest, ARemakeThatDoesNotMatchItsHashChangesNoFile) {
  MemoryFileSystem before = full_history();
  MemoryFileSystem disk = before;
  const Result<> remade = remake(disk, {});
  ASSERT_FALSE(remade);
  EXPECT_EQ(remade.error().code, "mismatched");
  const std::vector<std::string> names = before.list("").value();
  for (const std::string& name : names) {
    EXPECT_EQ(read_whole(disk, name).value_or(Bytes{}), read_whole(before, name).value()) << name;
  }
  EXPECT_GT(disk.list("")->size(), names.size());
  expect_whole_history(*open(disk));
  EXPECT_EQ(disk.list("").value(), names);
}

TEST_F(StoredLedgerTest, APowerCutAtAnyWriteOfARemakeLeavesTheOldCheckpointOrTheNew) {
  const MemoryFileSystem sound = full_history();
  const ledger::Checkpoint newest = history_.ledger.checkpoint();
  bool finished = false;
  for (uint64_t changes = 0; !finished; ++changes) {
    SCOPED_TRACE(changes);
    MemoryFileSystem disk = sound;
    disk.fail_after(changes);
    finished = remake(disk, hash_of(newest)).has_value();
    disk.cut_power(changes);
    const NullifierCheckpoint saved = NullifierCheckpoint::load(disk).value();
    ASSERT_TRUE(NullifierStore::check(disk, saved));
    ASSERT_TRUE(!finished || saved.state == StoredLedger::state_of(history_.id, newest));
    expect_whole_history(*open(disk));
  }
}

TEST_F(StoredLedgerTest, APowerCutAtAnyWriteKeepsEveryDurableSealAndItsNullifiers) {
  bool finished = false;
  for (uint64_t changes = 0; !finished; ++changes) {
    for (uint64_t seed = 4 * changes; seed < 4 * changes + 4; ++seed) {
      SCOPED_TRACE(testing::Message() << changes << " changes, seed " << seed);
      MemoryFileSystem disk;
      auto stored = open(disk);
      disk.fail_after(changes);
      finished = history_.feed(*stored).has_value();
      const ledger::SealNumber durable = stored->archive().durable();
      disk.cut_power(seed);

      const bool had_checkpoint = disk.open(kCheckpointName, Open::read).has_value();
      stored = open(disk);
      EXPECT_EQ(disk.open(kCheckpointName, Open::read).has_value(), had_checkpoint);
      EXPECT_GE(stored->ledger().head().number, durable);
      ASSERT_TRUE(history_.feed(*stored));
      expect_whole_history(*stored);
    }
  }
}

TEST_F(StoredLedgerTest, AFullDiskStillOpensAndFreeingSpaceIsEnough) {
  // Each disk lays its nullifiers out under its own random key, so each needs a different size.
  const uint64_t needed = full_history().used_bytes();
  for (uint64_t capacity = 0; capacity < needed; capacity += 257) {
    SCOPED_TRACE(capacity);
    MemoryFileSystem disk;
    const auto stored = open(disk);
    disk.set_capacity(capacity);
    if (const Result<> fed = history_.feed(*stored)) {
      ASSERT_LE(disk.used_bytes(), capacity);
      ASSERT_GT(capacity, needed * 9 / 10);
    } else {
      ASSERT_EQ(fed.error().code, kDiskFull);
    }

    MemoryFileSystem restarted = disk;
    restarted.cut_power(capacity);
    EXPECT_GE(open(restarted)->ledger().head().number, stored->archive().durable());

    disk.set_capacity(2 * needed);
    ASSERT_TRUE(history_.feed(*stored));
    expect_whole_history(*stored);
    disk.cut_power(capacity);
    expect_whole_history(*open(disk));
  }
}

TEST_F(StoredLedgerTest, DamagedNullifiersAreNeverBelievedAndAreRebuiltFromTheArchive) {
  const MemoryFileSystem sound = full_history();
  Sizes unchecked = sample::kTinySizes;
  unchecked.checked_nullifiers = 0;  // As a large set is.
  size_t found_while_running = 0;
  for (const uint64_t seed : test_seeds(0, 199)) {
    SCOPED_TRACE(seed);
    MemoryFileSystem disk = sound;
    ASSERT_TRUE(disk.damage(seed, seed % 4 == 0 ? kCheckpointName : kRunPrefix));
    MemoryFileSystem checked_at_opening = disk;
    expect_whole_history(*open(checked_at_opening));
    try {
      expect_whole_history(*StoredLedger::open(disk, history_.id, unchecked).value());
    } catch (const NullifiersUnreadable&) {
      ++found_while_running;
      expect_whole_history(*StoredLedger::open(disk, history_.id, unchecked).value());
    }
  }
  EXPECT_GT(found_while_running, 50);
}

TEST_F(StoredLedgerTest, ARebuildStopsAtADamagedSealAndGoesOnWithAPeersCopy) {
  const MemoryFileSystem sound = full_history();
  for (const uint64_t seed : test_seeds(0, 49)) {
    MemoryFileSystem disk = sound;
    ASSERT_TRUE(disk.remove(kCheckpointName));
    ASSERT_TRUE(disk.damage(seed, seed % 2 == 0 ? kSealsPrefix : kIndexPrefix));
    const auto stored = open(disk);
    EXPECT_LT(stored->ledger().head().number, history_.seals.size());
    ASSERT_TRUE(history_.feed(*stored));
    expect_whole_history(*open(disk));
  }
}

TEST_F(StoredLedgerTest, ACheckpointBeyondTheArchiveIsDropped) {
  MemoryFileSystem disk = full_history();
  ASSERT_TRUE(open(disk)->save());
  ASSERT_TRUE(disk.remove(disk.list(kIndexPrefix)->back()));
  const auto stored = open(disk);
  EXPECT_EQ(stored->ledger().head().number, stored->archive().last());
  ASSERT_TRUE(history_.feed(*stored));
  expect_whole_history(*stored);
}

// With no first seals, as once history is coded, nothing else could give the nullifiers.
TEST_F(StoredLedgerTest, ACheckpointThatCouldNotBeReadIsTakenBackAfterAPowerCutAtAnyWrite) {
  const sample::History history(ledger::kWindowSeals + 20);
  MemoryFileSystem sound;
  ASSERT_TRUE(history.feed(*open(sound)) && open(sound)->save());
  ASSERT_TRUE(open(sound)->archive().drop_through(15));
  for (const char* prefix : {kCheckpointName, kRunPrefix}) {
    for (uint64_t changes = 0; changes < 8; ++changes) {
      MemoryFileSystem disk = sound;
      disk.fail_reads(prefix);
      for (const bool is_readable : {false, true}) {
        if (is_readable) disk.fail_reads({});
        disk.fail_after(changes);
        if (const auto stored = StoredLedger::open(disk, history.id, sample::kTinySizes)) {
          EXPECT_EQ((*stored)->ledger().head().number > 0, is_readable);
        }
        disk.cut_power(changes);
      }
      const auto stored = open(disk);
      EXPECT_EQ(stored->ledger().head_hash(), history.ledger.head_hash());
      EXPECT_EQ(submit(*stored, history.transactions[0]), (Receipt{Verdict::committed, 1}));
      EXPECT_TRUE(disk.list(kKeptCheckpointPrefix)->empty());
    }
  }
}

TEST_F(StoredLedgerTest, AKeptCheckpointOutlastsAnImportAndGoesOnceOneAsNewIsSaved) {
  MemoryFileSystem disk = full_history();
  ASSERT_TRUE(open(disk)->save());
  const std::vector<std::string> runs = disk.list(kRunPrefix).value();
  disk.fail_reads("s");  // The seals and the runs.
  EXPECT_EQ(open(disk)->ledger().head().number, 0);
  ASSERT_TRUE(NullifierImport::begin(disk, {}, 1));
  EXPECT_EQ(disk.list(kRunPrefix), runs);
  disk.fail_reads(kRunPrefix);
  expect_whole_history(*open(disk));
  EXPECT_TRUE(disk.list(kKeptCheckpointPrefix)->empty());
  EXPECT_GT(disk.list(kRunPrefix)->front(), runs.back());
}

TEST_F(StoredLedgerTest, OnlyTheFirstCheckpointIsKeptHoweverManyFailAfterIt) {
  MemoryFileSystem disk = full_history();
  ASSERT_TRUE(open(disk)->save());
  const std::vector<std::string> runs = disk.list(kRunPrefix).value();
  for (int turn = 0; turn < 3; ++turn) {
    disk.fail_reads("s");  // The seals and the runs.
    const auto stored = open(disk);
    EXPECT_EQ(disk.list(kRunPrefix), runs);
    for (ledger::SealNumber number = 1; number < 10; ++number) {
      ASSERT_TRUE(stored->ledger().absorb(ledger::read_seal(history_.files(number)).value()));
    }
    ASSERT_TRUE(stored->save());
    ASSERT_GT(disk.list(kRunPrefix)->size(), runs.size());
  }
  disk.fail_reads({});
  expect_whole_history(*open(disk));
  EXPECT_EQ(disk.list(kRunPrefix), runs);
}

TEST_F(StoredLedgerTest, AnOperatorsCopyIsNotTakenForAKeptCheckpoint) {
  MemoryFileSystem disk = full_history();
  ASSERT_TRUE(open(disk)->save());
  const std::string copy = numbered_name(kKeptCheckpointPrefix, 2) + ".bak";
  ASSERT_TRUE(replace_whole(disk, copy, read_whole(disk, kCheckpointName).value()));
  const std::vector<std::string> runs = disk.list(kRunPrefix).value();
  disk.fail_reads("s");  // The seals and the runs.
  EXPECT_EQ(open(disk)->ledger().head().number, 0);
  EXPECT_EQ(disk.list(kRunPrefix), runs);
  disk.fail_reads({});
  expect_whole_history(*open(disk));
  EXPECT_EQ(disk.list(kKeptCheckpointPrefix), std::vector{copy});
}

TEST_F(StoredLedgerTest, ASnapshotIsOfferedAgainOnceItCanBeRead) {
  MemoryFileSystem disk = full_history();
  const auto stored = open(disk);
  ASSERT_TRUE(stored->save() && save_snapshot(disk, {stored->ledger().checkpoint()}));
  disk.fail_reads(kSnapshotName);
  const auto reopened = open(disk);
  reopened->retry_snapshot();
  EXPECT_EQ(reopened->snapshot_end(), 0);
  disk.fail_reads({});
  reopened->retry_snapshot();
  EXPECT_EQ(reopened->snapshot_end(), history_.ledger.head().end);
}

TEST_F(StoredLedgerTest, ARestartReadsNoSealBeforeTheWindow) {
  const sample::History history(ledger::kWindowSeals + 20);
  MemoryFileSystem disk;
  ASSERT_TRUE(history.feed(*open(disk)));
  ASSERT_TRUE(open(disk)->save());
  const auto first_kept = ledger::RecentKeys::first_kept(history.ledger.head().number);
  const auto segments = disk.list(kSealsPrefix).value();
  const auto first_of = [&](size_t at) { return std::stoull(segments.at(at).substr(6)); };
  size_t removed = 0;
  for (; first_of(removed + 1) <= first_kept; ++removed) {
    ASSERT_TRUE(disk.remove(segments[removed]));
  }
  ASSERT_GT(removed, 1U);
  const auto stored = open(disk);
  EXPECT_EQ(stored->ledger().head_hash(), history.ledger.head_hash());
  EXPECT_FALSE(stored->ledger().seal_to_recall());
}

TEST_F(StoredLedgerTest, ADamagedSealWithRequestKeysIsReplacedBeforeAnythingIsJudged) {
  MemoryFileSystem disk = full_history();
  ASSERT_TRUE(open(disk)->save());
  ASSERT_TRUE(disk.remove(disk.list(kSealsPrefix)->at(2)));
  auto stored = open(disk);
  EXPECT_EQ(stored->ledger().head().number, history_.seals.size());
  ASSERT_TRUE(stored->ledger().seal_to_recall());
  for (const ledger::SealNumber damaged : stored->damaged_recent_seals()) {
    ASSERT_FALSE(stored->archive().read(damaged));
    ASSERT_TRUE(stored->archive().put(history_.files(damaged)));
  }
  stored = open(disk);
  EXPECT_FALSE(stored->ledger().seal_to_recall());
  expect_whole_history(*stored);
}

TEST_F(StoredLedgerTest, RefusesAnotherLedgersDisk) {
  MemoryFileSystem disk = full_history();
  EXPECT_EQ(StoredLedger::open(disk, {}).error().code, "wrong_ledger");
}

}  // namespace
}  // namespace pledger::store
