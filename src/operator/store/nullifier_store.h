// The spent set on disk. New nullifiers stay in memory, with no log of their own, until they are
// saved together with a checkpoint; after a crash the archive supplies them again.
#pragma once

#include <atomic>
#include <mutex>
#include <stdexcept>

#include "store/nullifier_checkpoint.h"
#include "store/run_tree.h"
#include "store/unsaved_entries.h"

namespace pledger::store {

// Thrown if the files cannot be read. Stop answering and open again, which reads them all: if they
// are damaged, the store then starts empty, to be filled from the archive.
class NullifiersUnreadable : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// One thread may find, add and freeze, while another maintains.
class NullifierStore final : public ledger::SpentSet {
 public:
  static constexpr size_t kRunEntries = NullifierSizes{}.run_entries;
  // Freezing this many at once writes deep runs directly, which halves what a bulk load writes.
  static constexpr size_t kBulkEntries = 15 * kRunEntries;

  // Starts empty if the checkpoint, a run or a filter is missing or damaged, or of version 1. The
  // checkpoint is then set aside.
  static Result<std::unique_ptr<NullifierStore>> open(FileSystem& disk,
                                                      const NullifierSizes& sizes = {});
  // An empty one beside whatever the disk has. Until `publish` it saves no checkpoint, and removes
  // only its own runs.
  static Result<std::unique_ptr<NullifierStore>> draft(FileSystem& disk,
                                                       const NullifierSizes& sizes = {});
  // Makes a draft, which must have nothing unsaved, the set in use. That is the end of the draft.
  Result<> publish(Bytes state);
  // Reads every run and filter that the checkpoint lists, and changes nothing.
  static Result<> check(FileSystem& disk, const NullifierCheckpoint& checkpoint);

  // Reads every run, unless they have more entries than this.
  Result<> check_up_to(uint64_t most_entries);

  // What was frozen with the nullifiers that are on disk; empty if none are. Not for use while
  // `maintain` runs.
  const Bytes& saved_state() const { return saved_state_; }

  void foresee(std::span<const ledger::Nullifier> nullifiers) override;
  std::optional<ledger::Spend> find(const ledger::Nullifier& nullifier) override;
  void add(std::span<const ledger::SpentEntry> entries) override;
  void forget_from(ledger::Position first) override;  // Never back past a `freeze`.

  // These five may be called from any thread.
  // It waits for no disk and no other thread, and says false if it would have to.
  bool surely_lacks(const ledger::Nullifier& nullifier) const;
  // Whether some runs have no whole filter, so that lookups go to the disk.
  bool reads_disk() const { return reads_disk_; }
  // Starts the reads that `find` will need for these, and does not wait for them.
  void read_ahead(std::span<const ledger::Nullifier> nullifiers) const;
  // For NullifierImport: the saved entries from before position `end`, in one of `count` parts.
  Result<Bytes> export_portion(uint32_t index, uint32_t count, ledger::Position end);
  // Reads the run whose turn it is, and returns how many bytes. `maintain` reports any damage.
  size_t scrub(uint64_t turn);

  size_t added_since_freeze() const { return added_; }
  bool has_frozen() const { return has_frozen_; }
  // Sets aside what was added, for `maintain` to save atomically with `state`. Needs !has_frozen().
  void freeze(Bytes state);
  // The same, with a state that `maintain` encodes on its own thread.
  void freeze_unencoded(std::function<Bytes()> state);

  bool needs_maintenance() const { return has_frozen_ || has_merge_ || damaged_; }
  bool overloaded() const;
  // Saves what is frozen, calling `before_saving` first, or else does one merge.
  Result<> maintain(const std::function<Result<>()>& before_saving = {});
  // Removes the checkpoint that was set aside, and its runs. Not while `maintain` runs.
  Result<> remove_kept();

 private:
  struct Frozen {
    UnsavedEntries unsaved;
    std::function<Bytes()> state;
  };
  // Entries to be written as one run, or as several if they are many.
  struct Lot {
    std::span<const PackedEntry> entries;
    HashRange range;
    bool with_filter = true;
    bool splits = false;
  };

  NullifierStore(FileSystem& disk, const NullifierSizes& sizes)
      : disk_(disk), sizes_(sizes), active_(room_for(sizes.run_entries)) {}
  static size_t room_for(size_t entries) { return entries + entries / 8; }
  Result<> load();
  Result<> remove_runs_of_failed_saves();
  Result<> remove_unlisted_runs(std::vector<RunLabel> listed = {});  // Besides the tree's.
  Result<> save_frozen();
  Result<> merge(const RunTree::Merge& due);
  Result<> extend(RunTree::Runs runs, const Lot& lot, const Bytes& state);
  Result<> write_runs(RunTree::Runs& runs, const Lot& lot);
  void adopt(RunTree tree);
  std::shared_ptr<const RunTree> shared_tree() const;
  Error note_failure(Error error);

  FileSystem& disk_;
  const NullifierSizes sizes_;
  RecentHashes hashes_{HashKey{}};

  Bytes saved_state_;
  uint64_t next_run_ = 1;
  std::optional<std::vector<RunLabel>> beside_;  // Only for a draft: the runs that were there.

  mutable std::mutex mutex_;  // Held to change these three, and to read them on another thread.
  UnsavedEntries active_;
  std::unique_ptr<Frozen> frozen_;
  std::shared_ptr<const RunTree> tree_;

  std::atomic<size_t> added_ = 0;
  std::atomic<bool> has_frozen_ = false;
  std::atomic<bool> has_merge_ = false;
  std::atomic<bool> reads_disk_ = false;
  std::atomic<bool> damaged_ = false;
};

}  // namespace pledger::store
