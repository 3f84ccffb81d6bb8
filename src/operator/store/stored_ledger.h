// A Ledger together with its archive, nullifiers and checkpoint on one disk.
#pragma once

#include <deque>
#include "ledger/ledger.h"
#include "store/archive.h"
#include "store/nullifier_store.h"

namespace pledger::store {

// Tests and the simulator lower these, to reach every path with a few seals.
struct Sizes {
  uint64_t segment_bytes = Archive::kSegmentBytes;
  // A checkpoint is due after this many nullifiers or seals, which bounds a restart's work.
  size_t checkpoint_nullifiers = NullifierStore::kRunEntries;
  uint64_t checkpoint_seals = 4096;
  NullifierSizes nullifiers;
  uint64_t checked_nullifiers = 1 << 18;  // Opening reads a set of up to this many through.
};

// It keeps no thread. One thread uses `ledger`, `keep` and `hold`; another calls `maintain`.
class StoredLedger {
 public:
  // Loads the checkpoint and absorbs the seals after it, from the first if the checkpoint or the
  // nullifiers are damaged. A checkpoint that was set aside is taken back if it is newer and can be
  // used. It stops before a damaged seal, so the head may be below archive().last(): go on from the
  // head. On an empty disk the head is 0: `found`, then `keep`.
  static Result<std::unique_ptr<StoredLedger>> open(
      FileSystem& disk, const ledger::LedgerId& id, const Sizes& sizes = {},
      ledger::FillerRule filler = ledger::FillerRule::refused);

  ledger::Ledger& ledger() { return *ledger_; }          // It may throw NullifiersUnreadable.
  NullifierStore& nullifiers() { return *nullifiers_; }  // For what any thread may call.
  Archive& archive() { return *archive_; }
  std::shared_ptr<Archive> shared_archive() { return archive_; }  // It may outlive the rest.

  // The damaged seals whose request keys still count, the newest first. The ledger can judge
  // nothing without them: `put` a copy of each, and open again.
  const std::deque<ledger::SealNumber>& damaged_recent_seals() const {
    return damaged_recent_seals_;
  }

  // Whether the archive had lost seals that aged a test ledger. They precede the log, so replaying
  // the log on what is left would give another ledger.
  bool has_lost_filler() const { return has_lost_filler_; }

  // Call it with each seal that the ledger has just founded, sealed or absorbed. It does not sync.
  // After a failure, call it again with the same files before the next seal.
  Result<> keep(const ledger::SealFiles& files);
  // The same, but leaves the writing to whoever calls the archive's `write_held` or `sync`.
  Result<> hold(std::shared_ptr<const ledger::SealFiles> files);

  // Whether `maintain` has work. Thread-safe and cheap, as are the next and `overloaded`.
  bool needs_maintenance() const;
  // Whether that includes a checkpoint. Merges alone can wait.
  bool checkpoint_awaits() const { return nullifiers_->has_frozen(); }
  ledger::SealNumber checkpoint_seal() const { return cut_seal_; }  // Of the one that awaits.
  // Saves a checkpoint that is due, or else merges some nullifier files: under a second of work.
  // After a failure such as kDiskFull nothing is lost, and it can be called again.
  Result<> maintain();
  // Whether so many nullifiers or seals await the disk that the ledger should pause, to bound
  // memory.
  bool overloaded() const;

  // These may be called from any thread.
  ledger::SealNumber saved_seal() const { return saved_seal_; }  // Of the checkpoint on the disk.
  // No restart needs the seals up to this one, and nor does a peer that takes the snapshot.
  ledger::SealNumber unneeded_through() const {
    return replaces_kept_ != 0
               ? 0
               : ledger::before_window(std::min(saved_seal_.load(), snapshot_seal_.load()));
  }
  // The newest whose nullifiers are all saved, so that they can be exported.
  Result<ledger::Snapshot> snapshot() const;
  ledger::Position snapshot_end() const { return snapshot_end_; }  // 0 if none can be read.
  ledger::SealNumber snapshot_seal() const { return snapshot_seal_; }
  uint64_t snapshot_nullifiers() const { return snapshot_nullifiers_; }
  void retry_snapshot() const;  // Offers it again if it could not be read, and now can be.
  // Whether opening again would get past this head, since something can now be read. It is slow.
  bool can_pass(ledger::SealNumber head) const;

  // What a NullifierImport must finish with, for `open` to start from this checkpoint.
  static Bytes state_of(const ledger::LedgerId& id, const ledger::Checkpoint& checkpoint);

  static Result<ledger::SealNumber> seal_in(const NullifierCheckpoint& checkpoint);

  // Saves a checkpoint at the head, so that the next `open` has nothing to absorb. For the
  // ledger's thread, with nothing unsealed and no `maintain` running.
  Result<> save();

 private:
  // What is saved with a checkpoint.
  struct Cut {
    ledger::SealNumber seal = 0;
    std::shared_ptr<const ledger::Snapshot> snapshot;
  };

  StoredLedger(FileSystem& disk, const ledger::LedgerId& id, const Sizes& sizes,
               ledger::FillerRule filler)
      : disk_(disk), id_(id), sizes_(sizes), filler_(filler) {}
  Result<ledger::SealNumber> seal_of(const NullifierCheckpoint& checkpoint) const;
  std::optional<uint64_t> usable_kept_after(ledger::SealNumber seal) const;
  Result<> take_back_kept();
  Result<> remove_kept_if_replaced();
  Result<> restore();
  Result<> absorb_tail();
  Result<> recall_request_keys();
  void cut_checkpoint_if_due();
  bool is_all_archived() const;
  void cut_checkpoint();

  FileSystem& disk_;
  const ledger::LedgerId id_;
  const Sizes sizes_;
  const ledger::FillerRule filler_;
  std::shared_ptr<Archive> archive_;
  std::unique_ptr<NullifierStore> nullifiers_;
  std::optional<ledger::Ledger> ledger_;
  std::deque<ledger::SealNumber> damaged_recent_seals_;
  std::shared_ptr<const ledger::Snapshot> new_snapshot_;
  bool has_lost_filler_ = false;
  Cut cut_;  // The last. It changes only while the nullifiers have nothing frozen.
  std::atomic<ledger::SealNumber> cut_seal_ = 0;
  std::atomic<ledger::SealNumber> saved_seal_ = 0;
  // A checkpoint from this seal on replaces the one that is kept. 0 if none is.
  std::atomic<ledger::SealNumber> replaces_kept_ = 0;
  mutable std::atomic<ledger::Position> snapshot_end_ = 0;
  mutable std::atomic<uint64_t> snapshot_nullifiers_ = 0;
  std::atomic<ledger::SealNumber> snapshot_seal_ = UINT64_MAX;
  mutable std::atomic<bool> is_snapshot_unread_ = false;
};

}  // namespace pledger::store
