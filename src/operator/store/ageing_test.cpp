#include "store/ageing.h"

#include <gtest/gtest.h>

#include "base/temp_dir.h"
#include "ledger/hint.h"
#include "ledger/leaf.h"
#include "ledger/outline.h"
#include "ledger/sample.h"
#include "store/coded/catalogue.h"
#include "store/filler.h"
#include "store/memory_file_system.h"
#include "store/names.h"
#include "store/snapshot.h"
#include "store/spent_audit.h"
#include "store/stored_ledger.h"

namespace pledger::store {
namespace {

constexpr uint64_t kRows = kFillerRows + 100;
constexpr uint64_t kNotes = kRows * ledger::kNotesPerTx - 1;

class AgeingTest : public ::testing::Test {
 protected:
  std::unique_ptr<StoredLedger> open(FileSystem& disk) const {
    return StoredLedger::open(disk, id_, {}, ledger::FillerRule::allowed).value();
  }

  void commit_one(FileSystem& disk, uint64_t serial) const {
    const auto stored = open(disk);
    const ledger::SealHeader head = stored->ledger().head();
    const auto prepared =
        ledger::prepare(id_, ledger::sample::transaction(serial, {head.number, head.root})).value();
    EXPECT_EQ(stored->ledger().apply({&prepared, 1}).front().verdict, ledger::Verdict::committed);
    ASSERT_TRUE(stored->keep(stored->ledger().seal({1, 1}, 1)->files));
    ASSERT_TRUE(stored->save());
  }

  ledger::Genesis genesis_{{.test = true}, ledger::sample::founding()};
  const ledger::LedgerId id_ = id_of(genesis_.charter);
};

TEST_F(AgeingTest, EveryMachineMakesTheSameLedgerEvenIfInterrupted) {
  MemoryFileSystem straight;
  ASSERT_TRUE(age(straight, genesis_, kNotes));
  const ledger::SealHeader head = open(straight)->ledger().head();
  EXPECT_EQ(head.end, 1 + kRows);

  for (const uint64_t changes : {8, 12, 16, 20}) {
    MemoryFileSystem interrupted;
    interrupted.fail_after(changes);
    ASSERT_FALSE(age(interrupted, genesis_, kNotes));
    interrupted.cut_power(changes);
    ASSERT_TRUE(age(interrupted, genesis_, kNotes));
    EXPECT_EQ(open(interrupted)->ledger().head(), head);
  }
}

TEST_F(AgeingTest, ADiskThatMadeItsOwnNullifiersNeedNotCheckThemAgainstCodedSeals) {
  genesis_.charter.validators.resize(9);
  MemoryFileSystem disk;
  ASSERT_TRUE(age(disk, genesis_, 2 * kRows * ledger::kNotesPerTx, {}, {},
                  AgedShards{HistorySizes::keeping_whole(1), {{4, &disk}}}));
  const auto stored =
      StoredLedger::open(disk, id_of(genesis_.charter), {}, ledger::FillerRule::allowed).value();
  EXPECT_EQ(SpentAudit::load(disk, *stored).due_through, 0);

  ASSERT_TRUE(remove_all(disk, kSpentAuditName));
  EXPECT_GT(SpentAudit::load(disk, *stored).due_through, 0);
}

TEST_F(AgeingTest, OldFillerIsCodedAsItIsMadeEvenIfInterrupted) {
  genesis_.charter.validators.resize(9);
  const uint64_t notes = 2 * kRows * ledger::kNotesPerTx;
  const auto age_coded = [&](MemoryFileSystem& disk) {
    return age(disk, genesis_, notes, {}, {},
               AgedShards{HistorySizes::keeping_whole(1), {{4, &disk}}});
  };
  const auto head_of = [&](MemoryFileSystem& disk) {
    return StoredLedger::open(disk, id_of(genesis_.charter), {}, ledger::FillerRule::allowed)
        .value()
        ->ledger()
        .head();
  };
  MemoryFileSystem straight;
  ASSERT_TRUE(age_coded(straight));
  EXPECT_EQ(load_snapshot(straight).value().coded.through, 3);
  const ledger::SealHeader head = head_of(straight);
  ASSERT_TRUE(age_coded(straight));
  EXPECT_EQ(head_of(straight), head);

  for (const uint64_t changes : {20, 70, 110}) {
    MemoryFileSystem interrupted;
    interrupted.fail_after(changes);
    ASSERT_FALSE(age_coded(interrupted));
    interrupted.cut_power(changes);
    ASSERT_TRUE(age_coded(interrupted));
    EXPECT_EQ(head_of(interrupted), head);
    EXPECT_TRUE(has_shard(interrupted, load_segment(straight, 1).value(), 4).value());
  }
}

TEST_F(AgeingTest, FillersNullifiersAreReallySpent) {
  MemoryFileSystem disk;
  ASSERT_TRUE(age(disk, genesis_, 30));
  const auto nullifiers = make_filler(id_, 2, 10).seal.detail.rows.back().nullifiers;
  const auto store = NullifierStore::open(disk).value();
  for (const auto& nullifier : nullifiers) EXPECT_EQ(store->find(nullifier).value().position, 10);
}

TEST_F(AgeingTest, FillerOfThePresentFormatHasSoundRowsRecentAnchorsAndOutlines) {
  MemoryFileSystem disk;
  ASSERT_TRUE(age(disk, genesis_, 30, {}, {}, {}, ledger::kCurrentFormat));
  commit_one(disk, 1);
  const auto archive = Archive::open(disk).value();
  const ledger::Seal first = ledger::read_seal(archive->read(1).value()).value();
  const ledger::Seal filler = ledger::read_seal(archive->read(2).value()).value();
  EXPECT_EQ(filler.header.outlines,
            hash_after(first.header.outlines, outline_of(filler.header, filler.scan)));
  EXPECT_EQ(std::ranges::count_if(whole_rows_of(filler).value(), ledger::is_sound), 10);

  std::set<ledger::SealNumber> anchors;
  const Filler later = make_filler(id_, 100, 10, {}, ledger::kCurrentFormat);
  for (const ledger::ScanRow& row : later.seal.scan.rows)
    anchors.insert(ledger::Hint(row.delivery.peer_tag).anchor_in(100));
  EXPECT_EQ(anchors, (std::set<ledger::SealNumber>{92, 93, 94, 95, 96}));
}

TEST_F(AgeingTest, RefusesARealLedgerAUsedOneAndTooSmallADisk) {
  MemoryFileSystem disk;
  disk.set_capacity(1 << 20);
  EXPECT_EQ(age(disk, genesis_, UINT64_MAX).error().code, kDiskFull);
  ASSERT_TRUE(age(disk, genesis_, 0));
  commit_one(disk, 1);
  EXPECT_EQ(age(disk, genesis_, 30).error().code, "not_fresh");
  genesis_.charter.test = false;
  EXPECT_EQ(age(disk, genesis_, 30).error().code, "not_a_test");
}

TEST_F(AgeingTest, ValidatorsThatShareFilesDoNotDisturbOneAnother) {
  const TempDir temp;
  ASSERT_TRUE(age(*open_folder(temp.path() / "aged").value(), genesis_, 300));
  ASSERT_TRUE(age(*open_folder(temp.path() / "one").value(), genesis_, 0));
  for (const char* name : {"one", "two"}) {
    ASSERT_TRUE(share_history(temp.path() / "aged", temp.path() / name));
  }
  EXPECT_EQ(share_history(temp.path() / "aged", temp.path() / "one").error().code, "not_fresh");
  const auto one = open_folder(temp.path() / "one").value();
  for (uint64_t serial = 0; serial < 5; ++serial) commit_one(*one, serial);

  const auto two = open_folder(temp.path() / "two").value();
  EXPECT_EQ(open(*two)->ledger().end(), 101);
  commit_one(*two, 0);
  EXPECT_EQ(open(*one)->ledger().end(), 106);
}

}  // namespace
}  // namespace pledger::store
