#include "store/nullifier_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/check.h"
#include "crypto/random.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kVersion = 1;
// Saving comes before merging, to keep restarts short, until lookups would suffer.
constexpr size_t kUrgentRuns = RunTree::kRunsPerMerge + 2;
constexpr size_t kMaxUnsavedRuns = 12;
// Far enough ahead to hide a miss in the cache, and near enough to be there still.
constexpr size_t kPrefetchAhead = 8;

struct CheckpointFile {
  HashKey key;
  std::vector<RunLabel> runs;
  Bytes state;
};

}  // namespace

Result<std::unique_ptr<NullifierStore>> NullifierStore::open(FileSystem& disk, size_t run_entries) {
  std::unique_ptr<NullifierStore> store(new NullifierStore(disk, run_entries));
  if (const auto loaded = store->load(); !loaded) {
    if (!is_lost(loaded.error())) return fail(loaded.error());
    PLEDGER_TRY(erase(disk));
    store->hashes_ = RecentHashes(crypto::random<HashKey>());
  }
  PLEDGER_TRY(store->remove_unlisted_runs());
  return store;
}

Result<> NullifierStore::erase(FileSystem& disk) { return disk.remove(kCheckpointName); }

Result<> NullifierStore::load() {
  auto file = load_checked<CheckpointFile>(disk_, kCheckpointName, kVersion);
  PLEDGER_TRY(file);
  auto tree = RunTree::load(disk_, file->runs);
  PLEDGER_TRY(tree);
  for (const RunLabel& label : file->runs) next_run_ = std::max(next_run_, label.number + 1);
  hashes_ = RecentHashes(file->key);
  saved_state_ = std::move(file->state);
  tree_ = std::move(*tree);
  has_merge_ = tree_.most_crowded().size() >= RunTree::kRunsPerMerge;
  return {};
}

Result<> NullifierStore::remove_unlisted_runs() {
  auto numbers = list_numbers(disk_, kRunPrefix);
  PLEDGER_TRY(numbers);
  absl::flat_hash_set<uint64_t> listed;
  for (const RunLabel& label : tree_.labels()) listed.insert(label.number);
  std::erase_if(*numbers, [&](uint64_t number) { return listed.contains(number); });
  // Or a crash could bring back an older checkpoint, which needs them.
  if (!numbers->empty()) PLEDGER_TRY(disk_.sync_names());
  for (const uint64_t number : *numbers) {
    PLEDGER_TRY(disk_.remove(numbered_name(kRunPrefix, number)));
  }
  return {};
}

void NullifierStore::foresee(std::span<const ledger::Nullifier> nullifiers) {
  const std::lock_guard lock(mutex_);
  for (const ledger::Nullifier& nullifier : nullifiers) {
    const uint64_t hash = hashes_.of(nullifier);
    active_.prefetch(hash);
    tree_.prefetch(hash);
  }
}

std::optional<ledger::Spend> NullifierStore::find(const ledger::Nullifier& nullifier) {
  const PackedEntry wanted{hashes_.of(nullifier), nullifier.bytes.data()};
  if (auto spend = active_.find(wanted)) return spend;
  const std::lock_guard lock(mutex_);
  if (auto spend = frozen_ ? frozen_->unsaved.find(wanted) : std::nullopt) return spend;
  const auto found = tree_.find(disk_, wanted);
  if (!found) throw NullifiersUnreadable(note_failure(found.error()).message);
  return *found;
}

void NullifierStore::add(std::span<const ledger::SpentEntry> entries) {
  for (size_t at = 0; at < entries.size(); ++at) {
    if (at + kPrefetchAhead < entries.size()) {
      active_.prefetch(hashes_.of(entries[at + kPrefetchAhead].nullifier));
    }
    active_.add(hashes_.of(entries[at].nullifier), entries[at]);
  }
  // Ordering this store would wait for the writes above, each of which misses the cache.
  added_.store(active_.entries().size(), std::memory_order_relaxed);
}

void NullifierStore::forget_from(ledger::Position first) {
  active_.forget_from(first);
  added_ = active_.entries().size();
}

void NullifierStore::freeze(Bytes state) {
  PLEDGER_CHECK(!has_frozen_);
  UnsavedEntries next(room_for(std::max<size_t>(added_, run_entries_)));
  auto frozen =
      std::make_unique<Frozen>(Frozen{std::exchange(active_, std::move(next)), std::move(state)});
  added_ = 0;
  const std::lock_guard lock(mutex_);
  frozen_ = std::move(frozen);
  has_frozen_ = true;
}

bool NullifierStore::overloaded() const {
  return has_frozen_ && added_ >= kMaxUnsavedRuns * run_entries_;
}

Result<> NullifierStore::maintain(const std::function<Result<>()>& before_saving) {
  if (damaged_) return damaged("the set of nullifiers");
  const RunTree::Runs& crowded = tree_.most_crowded();
  if (has_frozen_ && crowded.size() < kUrgentRuns) {
    if (before_saving) PLEDGER_TRY(before_saving());
    return save_frozen();
  }
  if (crowded.size() < RunTree::kRunsPerMerge) return {};
  return merge({crowded.begin(), crowded.begin() + RunTree::kRunsPerMerge});
}

Result<> NullifierStore::save_frozen() {
  PLEDGER_TRY(extend(tree_.runs(), {}, frozen_->unsaved.entries(), frozen_->state));
  std::unique_lock lock(mutex_);
  const std::unique_ptr<Frozen> saved = std::move(frozen_);
  lock.unlock();
  saved_state_ = std::move(saved->state);
  has_frozen_ = false;
  return {};
}

Result<> NullifierStore::merge(const RunTree::Runs& runs) {
  RunTree::Runs rest = tree_.runs();
  std::vector<Bytes> packed;
  std::vector<PackedEntry> entries;
  entries.reserve(runs.size() * room_for(runs.front()->label().entries));
  for (const auto& run : runs) {
    auto content = run->read_entries(disk_);
    if (!content) return fail(note_failure(content.error()));
    unpack_into(entries, hashes_.key(), packed.emplace_back(std::move(*content)));
    std::erase(rest, run);
  }
  PLEDGER_TRY(extend(std::move(rest), runs.front()->label().range, entries, saved_state_));
  return remove_unlisted_runs();
}

// Makes these runs, with the entries added, the current tree, on disk and then in memory.
Result<> NullifierStore::extend(RunTree::Runs runs, HashRange range,
                                std::span<const PackedEntry> entries, const Bytes& state) {
  auto saved = write_runs(runs, range, entries).and_then([&] { return disk_.sync_names(); });
  RunTree tree(std::move(runs));
  if (saved) {
    saved = save_checked(disk_, kCheckpointName, kVersion,
                         CheckpointFile{hashes_.key(), tree.labels(), state});
  }
  if (!saved) {
    if (saved.error().code == kDiskFull) PLEDGER_TRY(remove_unlisted_runs());
    return saved;
  }
  has_merge_ = tree.most_crowded().size() >= RunTree::kRunsPerMerge;
  const std::lock_guard lock(mutex_);
  std::swap(tree_, tree);
  return {};
}

// Many entries go straight to deep ranges. So the further a bulk load runs ahead of the disk, the
// fewer times it is merged.
Result<> NullifierStore::write_runs(RunTree::Runs& runs, HashRange range,
                                    std::span<const PackedEntry> entries) {
  if (entries.empty()) return {};
  if (entries.size() <= 2 * run_entries_) {
    return Run::write(disk_, next_run_++, range, entries).map([&](Run run) {
      runs.push_back(std::make_shared<const Run>(std::move(run)));
    });
  }
  std::array<std::vector<PackedEntry>, 4> quarters;
  for (auto& quarter : quarters) quarter.reserve(entries.size() * 9 / 32);
  for (const PackedEntry& entry : entries) quarters[range.part_of(entry.hash, 4)].push_back(entry);
  for (uint32_t quarter = 0; quarter < quarters.size(); ++quarter) {
    PLEDGER_TRY(write_runs(runs, range.child(quarter), quarters[quarter]));
  }
  return {};
}

Error NullifierStore::note_failure(Error error) {
  if (!is_lost(error)) return error;
  damaged_ = true;
  // If this fails too, the damage is found again after the next opening.
  std::ignore = erase(disk_);
  return {kDamaged, std::move(error.message)};
}

}  // namespace pledger::store
