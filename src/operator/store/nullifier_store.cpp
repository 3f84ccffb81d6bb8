#include "store/nullifier_store.h"

#include <algorithm>

#include "base/check.h"
#include "crypto/random.h"
#include "store/kept_checkpoints.h"
#include "store/names.h"
#include "store/nullifier_transfer.h"

namespace pledger::store {
namespace {

// Saving comes before merging, to keep restarts short, until lookups would suffer.
constexpr size_t kUrgentRuns = RunTree::kRunsPerMerge + 2;
constexpr size_t kMaxUnsavedRuns = 12;
// Far enough ahead to hide a miss in the cache, and near enough to be there still.
constexpr size_t kPrefetchAhead = 8;

Result<> check_runs(FileSystem& disk, const RunTree& tree) {
  for (const auto& run : tree.runs()) PLEDGER_TRY(run->read_entries(disk));
  return {};
}

}  // namespace

Result<std::unique_ptr<NullifierStore>> NullifierStore::open(FileSystem& disk,
                                                             const NullifierSizes& sizes) {
  std::unique_ptr<NullifierStore> store(new NullifierStore(disk, sizes));
  if (const auto loaded = store->load(); !loaded) {
    if (!is_lost(loaded.error())) return fail(loaded.error());
    PLEDGER_TRY(set_checkpoint_aside(disk));
    store->hashes_ = RecentHashes(crypto::random<HashKey>());
    store->adopt(RunTree({}, sizes.filter_budget_bytes));
  }
  const auto first_free = first_free_run(disk);
  PLEDGER_TRY(first_free);
  store->next_run_ = std::max(store->next_run_, *first_free);
  PLEDGER_TRY(store->remove_unlisted_runs());
  if (disk.open(kSuspectRunsName, Open::read)) PLEDGER_TRY(disk.remove(kSuspectRunsName));
  return store;
}

Result<std::unique_ptr<NullifierStore>> NullifierStore::draft(FileSystem& disk,
                                                              const NullifierSizes& sizes) {
  const auto numbers = list_numbers(disk, kRunPrefix);
  PLEDGER_TRY(numbers);
  const auto first_run = first_unused_run(disk);
  PLEDGER_TRY(first_run);
  std::unique_ptr<NullifierStore> store(new NullifierStore(disk, sizes));
  store->hashes_ = RecentHashes(crypto::random<HashKey>());
  store->adopt(RunTree({}, sizes.filter_budget_bytes));
  store->next_run_ = *first_run;
  store->beside_.emplace();
  for (const uint64_t number : *numbers) store->beside_->push_back({.number = number});
  return store;
}

Result<> NullifierStore::publish(Bytes state) {
  PLEDGER_CHECK(beside_ && !has_frozen_ && added_ == 0);
  return NullifierCheckpoint{hashes_.key(), tree_->labels(), std::move(state)}.save(disk_);
}

// One run at a time, since a store that is open may have all the memory that filters are allowed.
Result<> NullifierStore::check(FileSystem& disk, const NullifierCheckpoint& checkpoint) {
  for (const RunLabel& label : checkpoint.runs) {
    const auto tree = RunTree::load(disk, {label}, SIZE_MAX);
    PLEDGER_TRY(tree);
    PLEDGER_TRY(check_runs(disk, *tree));
  }
  return {};
}

Result<> NullifierStore::load() {
  auto file = NullifierCheckpoint::load(disk_);
  PLEDGER_TRY(file);
  auto tree = RunTree::load(disk_, file->runs, sizes_.filter_budget_bytes);
  PLEDGER_TRY(tree);
  if (disk_.open(kSuspectRunsName, Open::read)) PLEDGER_TRY(check_runs(disk_, *tree));
  for (const RunLabel& label : file->runs) next_run_ = std::max(next_run_, label.number + 1);
  hashes_ = RecentHashes(file->key);
  saved_state_ = std::move(file->state);
  adopt(std::move(*tree));
  return {};
}

Result<> NullifierStore::check_up_to(uint64_t most_entries) {
  uint64_t entries = 0;
  for (const RunLabel& label : tree_->labels()) entries += label.entries;
  return entries <= most_entries ? check_runs(disk_, *tree_) : Result<>{};
}

void NullifierStore::adopt(RunTree tree) {
  has_merge_ = !tree.next_merge().runs.empty();
  reads_disk_ = !tree.has_whole_filters();
  auto shared = std::make_shared<const RunTree>(std::move(tree));
  const std::lock_guard lock(mutex_);
  std::swap(tree_, shared);  // The old one is freed after the lock.
}

std::shared_ptr<const RunTree> NullifierStore::shared_tree() const {
  const std::lock_guard lock(mutex_);
  return tree_;
}

// A save may fail after its checkpoint has taken the old one's place.
Result<> NullifierStore::remove_runs_of_failed_saves() {
  if (beside_) return remove_unlisted_runs();
  auto on_disk = NullifierCheckpoint::load(disk_);
  if (on_disk) return remove_unlisted_runs(std::move(on_disk->runs));
  return on_disk.error().code == kNotFound ? remove_unlisted_runs() : fail(on_disk.error());
}

Result<> NullifierStore::remove_unlisted_runs(std::vector<RunLabel> listed) {
  std::ranges::copy(tree_->labels(), std::back_inserter(listed));
  if (beside_) listed.insert(listed.end(), beside_->begin(), beside_->end());
  return remove_other_runs(disk_, listed);
}

Result<> NullifierStore::remove_kept() {
  PLEDGER_TRY(remove_all(disk_, kKeptCheckpointPrefix));
  return remove_unlisted_runs();
}

void NullifierStore::foresee(std::span<const ledger::Nullifier> nullifiers) {
  const std::lock_guard lock(mutex_);
  for (const ledger::Nullifier& nullifier : nullifiers) {
    const uint64_t hash = hashes_.of(nullifier);
    active_.prefetch(hash);
    tree_->prefetch(hash);
  }
}

std::optional<ledger::Spend> NullifierStore::find(const ledger::Nullifier& nullifier) {
  const PackedEntry wanted{hashes_.of(nullifier), nullifier.bytes.data()};
  if (auto spend = active_.find(wanted)) return spend;
  const std::lock_guard lock(mutex_);
  if (auto spend = frozen_ ? frozen_->unsaved.find(wanted) : std::nullopt) return spend;
  const auto found = tree_->find(disk_, wanted);
  if (!found) throw NullifiersUnreadable(note_failure(found.error()).message);
  return *found;
}

bool NullifierStore::surely_lacks(const ledger::Nullifier& nullifier) const {
  const uint8_t* bytes = nullifier.bytes.data();
  const PackedEntry wanted{keyed_hash(hashes_.key(), bytes), bytes};
  const std::unique_lock lock(mutex_, std::try_to_lock);
  return lock && !active_.find(wanted) && !(frozen_ && frozen_->unsaved.find(wanted)) &&
         !tree_->would_read_for(wanted.hash);
}

void NullifierStore::read_ahead(std::span<const ledger::Nullifier> nullifiers) const {
  const std::shared_ptr<const RunTree> tree = shared_tree();
  for (const ledger::Nullifier& nullifier : nullifiers) {
    tree->read_ahead(disk_, keyed_hash(hashes_.key(), nullifier.bytes.data()));
  }
}

Result<Bytes> NullifierStore::export_portion(uint32_t index, uint32_t count, ledger::Position end) {
  const auto range = range_of_portion(index, count);
  PLEDGER_TRY(range);
  for (;;) {
    const std::shared_ptr<const RunTree> tree = shared_tree();
    auto portion = read_portion(disk_, hashes_.key(), tree->runs(), *range, end);
    if (portion) return portion;
    // A merge may have removed a run meanwhile, which is no damage.
    if (tree == shared_tree()) return fail(note_failure(portion.error()));
  }
}

size_t NullifierStore::scrub(uint64_t turn) {
  const std::shared_ptr<const RunTree> tree = shared_tree();
  const RunTree::Runs& runs = tree->runs();
  if (runs.empty()) return 0;
  const auto entries = runs[turn % runs.size()]->read_entries(disk_);
  if (!entries && tree == shared_tree()) note_failure(entries.error());
  return entries ? entries->size() : 0;
}

void NullifierStore::add(std::span<const ledger::SpentEntry> entries) {
  const std::lock_guard lock(mutex_);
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
  const std::lock_guard lock(mutex_);
  active_.forget_from(first);
  added_ = active_.entries().size();
}

void NullifierStore::freeze(Bytes state) {
  freeze_unencoded([state = std::move(state)] { return state; });
}

void NullifierStore::freeze_unencoded(std::function<Bytes()> state) {
  PLEDGER_CHECK(!has_frozen_);
  UnsavedEntries next(room_for(std::max<size_t>(added_, sizes_.run_entries)));
  const std::lock_guard lock(mutex_);
  frozen_ =
      std::make_unique<Frozen>(Frozen{std::exchange(active_, std::move(next)), std::move(state)});
  added_ = 0;
  has_frozen_ = true;
}

bool NullifierStore::overloaded() const {
  return has_frozen_ && added_ >= kMaxUnsavedRuns * sizes_.run_entries;
}

Result<> NullifierStore::maintain(const std::function<Result<>()>& before_saving) {
  if (damaged_) return damaged("the set of nullifiers");
  if (has_frozen_ && tree_->crowding() < kUrgentRuns) {
    if (before_saving) PLEDGER_TRY(before_saving());
    return save_frozen();
  }
  const RunTree::Merge due = tree_->next_merge();
  return due.runs.empty() ? Result<>{} : merge(due);
}

Result<> NullifierStore::save_frozen() {
  Bytes state = frozen_->state();
  PLEDGER_TRY(extend(tree_->runs(), {frozen_->unsaved.entries()}, state));
  std::unique_lock lock(mutex_);
  const std::unique_ptr<Frozen> saved = std::move(frozen_);
  lock.unlock();
  saved_state_ = std::move(state);
  has_frozen_ = false;
  return {};
}

Result<> NullifierStore::merge(const RunTree::Merge& due) {
  RunTree::Runs rest = tree_->runs();
  std::vector<Bytes> packed;
  std::vector<PackedEntry> entries;
  size_t total = 0;
  for (const auto& run : due.runs) total += run->label().entries;
  entries.reserve(total);
  for (const auto& run : due.runs) {
    auto content = run->read_entries(disk_);
    if (!content) return fail(note_failure(content.error()));
    unpack_into(entries, hashes_.key(), packed.emplace_back(std::move(*content)));
    std::erase(rest, run);
  }
  const Run& any = *due.runs.front();
  const Lot lot{entries, any.label().range, any.has_filter(), due.splits};
  PLEDGER_TRY(extend(std::move(rest), lot, saved_state_));
  return remove_unlisted_runs();
}

// Makes these runs, with the lot added, the current tree, on disk and then in memory.
Result<> NullifierStore::extend(RunTree::Runs runs, const Lot& lot, const Bytes& state) {
  auto saved = write_runs(runs, lot);
  RunTree tree(std::move(runs), sizes_.filter_budget_bytes);
  if (saved && !beside_) {
    saved = NullifierCheckpoint{hashes_.key(), tree.labels(), state}.save(disk_);
  }
  if (!saved) {
    if (saved.error().code == kDiskFull) PLEDGER_TRY(remove_runs_of_failed_saves());
    return saved;
  }
  adopt(std::move(tree));
  return {};
}

// Many entries go straight to deep ranges. So the further a bulk load runs ahead of the disk, the
// fewer times it is merged.
Result<> NullifierStore::write_runs(RunTree::Runs& runs, const Lot& lot) {
  if (lot.entries.empty()) return {};
  if (!lot.splits && lot.entries.size() <= sizes_.most_run_entries()) {
    return Run::write(disk_, next_run_++, lot.range, lot.entries, lot.with_filter)
        .map([&](Run run) { runs.push_back(std::make_shared<const Run>(std::move(run))); });
  }
  std::array<std::vector<PackedEntry>, 4> quarters;
  for (auto& quarter : quarters) quarter.reserve(lot.entries.size() * 9 / 32);
  for (const PackedEntry& entry : lot.entries) {
    quarters[lot.range.part_of(entry.hash, 4)].push_back(entry);
  }
  for (uint32_t quarter = 0; quarter < quarters.size(); ++quarter) {
    PLEDGER_TRY(write_runs(runs, {quarters[quarter], lot.range.child(quarter), lot.with_filter}));
  }
  return {};
}

Error NullifierStore::note_failure(Error error) {
  if (!is_lost(error)) return error;
  damaged_ = true;
  // The read may work next time, so the next opening decides. If this fails too, any damage is
  // found again after that.
  std::ignore = disk_.open(kSuspectRunsName, Open::create);
  return {kDamaged, std::move(error.message)};
}

}  // namespace pledger::store
