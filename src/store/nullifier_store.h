// The spent set on disk. New nullifiers stay in memory, with no log of their own, until they are
// saved together with a checkpoint; after a crash the archive supplies them again.
#pragma once

#include <atomic>
#include <mutex>
#include <stdexcept>

#include "store/run_tree.h"
#include "store/unsaved_entries.h"

namespace pledger::store {

// Thrown if the files cannot be read. Stop answering and open again: if they were damaged, the
// store then starts empty, to be filled from the archive.
class NullifiersUnreadable : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// One thread may find, add and freeze, while another maintains.
class NullifierStore final : public ledger::SpentSet {
 public:
  static constexpr size_t kRunEntries = 640'000;  // Their filter just fits one huge page.
  // Freezing this many at once writes deep runs directly, which halves what a bulk load writes.
  static constexpr size_t kBulkEntries = 15 * kRunEntries;

  // Starts empty if the checkpoint or a run's filter is missing or damaged.
  static Result<std::unique_ptr<NullifierStore>> open(FileSystem& disk,
                                                      size_t run_entries = kRunEntries);
  // Makes the next `open` start empty.
  static Result<> erase(FileSystem& disk);

  // What was frozen with the nullifiers that are on disk; empty if none are. Not for use while
  // `maintain` runs.
  const Bytes& saved_state() const { return saved_state_; }

  void foresee(std::span<const ledger::Nullifier> nullifiers) override;
  std::optional<ledger::Spend> find(const ledger::Nullifier& nullifier) override;
  void add(std::span<const ledger::SpentEntry> entries) override;
  void forget_from(ledger::Position first) override;  // Never back past a `freeze`.

  size_t added_since_freeze() const { return added_; }
  bool has_frozen() const { return has_frozen_; }
  // Sets aside what was added, for `maintain` to save atomically with `state`. Needs !has_frozen().
  void freeze(Bytes state);

  bool needs_maintenance() const { return has_frozen_ || has_merge_; }
  bool overloaded() const;
  // Saves what is frozen, calling `before_saving` first, or else does one merge.
  Result<> maintain(const std::function<Result<>()>& before_saving = {});

 private:
  struct Frozen {
    UnsavedEntries unsaved;
    Bytes state;
  };

  NullifierStore(FileSystem& disk, size_t run_entries)
      : disk_(disk), run_entries_(run_entries), active_(room_for(run_entries)) {}
  static size_t room_for(size_t entries) { return entries + entries / 8; }
  Result<> load();
  Result<> remove_unlisted_runs();
  Result<> save_frozen();
  Result<> merge(const RunTree::Runs& runs);
  Result<> extend(RunTree::Runs runs, HashRange range, std::span<const PackedEntry> entries,
                  const Bytes& state);
  Result<> write_runs(RunTree::Runs& runs, HashRange range, std::span<const PackedEntry> entries);
  Error note_failure(Error error);

  FileSystem& disk_;
  const size_t run_entries_;
  RecentHashes hashes_{HashKey{}};
  UnsavedEntries active_;

  Bytes saved_state_;
  uint64_t next_run_ = 1;

  std::mutex mutex_;  // Held to change these two, and to read them while `maintain` may run.
  std::unique_ptr<Frozen> frozen_;
  RunTree tree_;

  std::atomic<size_t> added_ = 0;
  std::atomic<bool> has_frozen_ = false;
  std::atomic<bool> has_merge_ = false;
  std::atomic<bool> damaged_ = false;
};

}  // namespace pledger::store
