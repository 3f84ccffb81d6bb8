#include "store/stored_ledger.h"

#include <algorithm>

#include "base/check.h"
#include "ledger/recent_keys.h"
#include "store/kept_checkpoints.h"
#include "store/snapshot.h"

namespace pledger::store {
namespace {

constexpr size_t kMaxHeldBytes = 64 << 20;

// The checkpoint file's version covers this.
struct SavedState {
  ledger::LedgerId id;
  ledger::Checkpoint checkpoint;
};

tl::unexpected<Error> wrong_ledger() {
  return fail("wrong_ledger", "this folder holds another ledger's seals");
}

bool has_request_keys(const Archive& archive, ledger::SealNumber number) {
  return archive.read(number, ledger::Part::scan) && archive.read(number, ledger::Part::evidence);
}

}  // namespace

Result<std::unique_ptr<StoredLedger>> StoredLedger::open(FileSystem& disk,
                                                         const ledger::LedgerId& id,
                                                         const Sizes& sizes,
                                                         ledger::FillerRule filler) {
  std::unique_ptr<StoredLedger> stored(new StoredLedger(disk, id, sizes, filler));
  auto archive = Archive::open(disk, sizes.segment_bytes);
  PLEDGER_TRY(archive);
  stored->archive_ = std::move(*archive);
  PLEDGER_TRY(stored->take_back_kept());
  auto restored = stored->restore();
  if (!restored && restored.error().code == kDamaged) {
    PLEDGER_TRY(set_checkpoint_aside(disk));
    restored = stored->restore();
  }
  PLEDGER_TRY(restored);
  return stored;
}

Result<ledger::SealNumber> StoredLedger::seal_of(const NullifierCheckpoint& checkpoint) const {
  const auto saved = decode<SavedState>(checkpoint.state);
  PLEDGER_TRY(saved);
  if (saved->id != id_) return wrong_ledger();
  return saved->checkpoint.header.number;
}

// The kept checkpoint's number, if the ledger could start from it with nothing to mend.
std::optional<uint64_t> StoredLedger::usable_kept_after(ledger::SealNumber seal) const {
  const auto numbers = list_numbers(disk_, kKeptCheckpointPrefix);
  if (!numbers || numbers->empty()) return {};
  const auto kept = load_kept_checkpoint(disk_, numbers->back());
  const ledger::SealNumber last = kept ? seal_of(*kept).value_or(0) : 0;
  if (last <= seal) return {};
  for (auto number = ledger::RecentKeys::first_kept(last); number <= last; ++number) {
    if (!has_request_keys(*archive_, number)) return {};
  }
  if (!NullifierStore::check(disk_, *kept)) return {};
  return numbers->back();
}

Result<> StoredLedger::take_back_kept() {
  if (const auto names = list_own(disk_, kKeptCheckpointPrefix); names && names->empty()) return {};
  const auto in_use = NullifierCheckpoint::load(disk_);
  if (!in_use && !is_lost(in_use.error())) return fail(in_use.error());
  const auto seal = in_use && !in_use->state.empty() ? seal_of(*in_use) : 0;
  PLEDGER_TRY(seal);
  const std::optional<uint64_t> kept = usable_kept_after(*seal);
  return kept ? take_checkpoint_back(disk_, *kept) : Result<>{};
}

Result<> StoredLedger::remove_kept_if_replaced() {
  if (replaces_kept_ == 0 || saved_seal_ < replaces_kept_) return {};
  return nullifiers_->remove_kept().map([&] { replaces_kept_ = 0; });
}

bool StoredLedger::can_pass(ledger::SealNumber head) const {
  if (!damaged_recent_seals_.empty()) {
    return std::ranges::all_of(damaged_recent_seals_,
                               [&](auto number) { return has_request_keys(*archive_, number); });
  }
  return archive_->read(head + 1) || usable_kept_after(head);
}

Result<> StoredLedger::restore() {
  ledger_.reset();
  nullifiers_.reset();
  auto nullifiers = NullifierStore::open(disk_, sizes_.nullifiers);
  PLEDGER_TRY(nullifiers);
  nullifiers_ = std::move(*nullifiers);
  PLEDGER_TRY(nullifiers_->check_up_to(sizes_.checked_nullifiers));
  std::optional<ledger::Checkpoint> checkpoint;
  if (!nullifiers_->saved_state().empty()) {
    auto saved = decode<SavedState>(nullifiers_->saved_state());
    PLEDGER_TRY(saved);
    if (saved->id != id_) return wrong_ledger();
    if (const ledger::SealHeader& saved_head = saved->checkpoint.header;
        saved_head.number > archive_->last()) {
      has_lost_filler_ = saved_head.number > 1 && saved_head.closed_at.index == 0;
      return damaged("the archive's end");
    }
    checkpoint = std::move(saved->checkpoint);
  }
  saved_seal_ = ledger_.emplace(id_, *nullifiers_, checkpoint).head().number;
  cut_ = {saved_seal_};
  new_snapshot_.reset();
  const Result<ledger::Snapshot> offered = snapshot();
  snapshot_nullifiers_ = offered ? offered->checkpoint.spent.count : 0;
  snapshot_end_ = offered ? offered->checkpoint.header.end : 0;
  snapshot_seal_ = offered ? offered->checkpoint.header.number : UINT64_MAX;
  const auto kept = list_own(disk_, kKeptCheckpointPrefix);
  PLEDGER_TRY(kept);
  // Its own seal may be unknown, but no checkpoint is saved before its seals are.
  replaces_kept_ = kept->empty() ? 0 : std::max<ledger::SealNumber>(archive_->last(), 1);
  PLEDGER_TRY(remove_kept_if_replaced());
  PLEDGER_TRY(absorb_tail());
  // So that an idle ledger frees its room too. On a full disk, `maintain` tries again.
  if (replaces_kept_ != 0 && ledger_->head().number >= replaces_kept_) {
    if (auto saved = save(); !saved && saved.error().code != kDiskFull) return saved;
  }
  return recall_request_keys();
}

// It reads on past a damaged seal, so that all of them can be mended before the next start.
Result<> StoredLedger::recall_request_keys() {
  damaged_recent_seals_.clear();
  const ledger::SealNumber first = ledger::RecentKeys::first_kept(ledger_->head().number);
  for (auto number = ledger_->seal_to_recall().value_or(0); number >= first; --number) {
    const auto header = archive_->header(number);
    const auto evidence = header.and_then([&](const auto&) {
      return archive_->read(number, ledger::Part::evidence).and_then([&](const Bytes& file) {
        return ledger::read_evidence(*header, file);
      });
    });
    if (!evidence && evidence.error().code != kDamaged) return fail(evidence.error());
    if (!evidence) damaged_recent_seals_.push_back(number);
    if (damaged_recent_seals_.empty()) ledger_->recall(*header, *evidence);
  }
  return {};
}

Result<> StoredLedger::absorb_tail() {
  while (ledger_->head().number < archive_->last()) {
    const auto files = archive_->read(ledger_->head().number + 1);
    if (!files && files.error().code == kDamaged) break;
    PLEDGER_TRY(files.and_then(ledger::read_seal).and_then([&](const ledger::Seal& seal) {
      return ledger_->absorb(seal, filler_);
    }));
    cut_checkpoint_if_due();
    while (overloaded()) PLEDGER_TRY(maintain());
  }
  return {};
}

Result<> StoredLedger::keep(const ledger::SealFiles& files) {
  return archive_->put(files).map([&] { cut_checkpoint_if_due(); });
}

Result<> StoredLedger::hold(std::shared_ptr<const ledger::SealFiles> files) {
  return archive_->hold(std::move(files)).map([&] { cut_checkpoint_if_due(); });
}

void StoredLedger::cut_checkpoint_if_due() {
  const ledger::SealNumber head = ledger_->head().number;
  if (auto snapshot = ledger_->take_snapshot()) {
    new_snapshot_ = std::make_shared<const ledger::Snapshot>(std::move(*snapshot));
  }
  const ledger::SealNumber replaces_kept = replaces_kept_;
  const bool due = new_snapshot_ || (cut_.seal < replaces_kept && head >= replaces_kept) ||
                   nullifiers_->added_since_freeze() >= sizes_.checkpoint_nullifiers ||
                   head - cut_.seal >= sizes_.checkpoint_seals;
  if (due && !nullifiers_->has_frozen() && is_all_archived()) cut_checkpoint();
}

// The nullifiers include unsealed ones, which no checkpoint may have.
bool StoredLedger::is_all_archived() const {
  return ledger_->end() == ledger_->head().end && ledger_->head().number <= archive_->last();
}

void StoredLedger::cut_checkpoint() {
  cut_ = {ledger_->head().number, std::exchange(new_snapshot_, nullptr)};
  cut_seal_ = cut_.seal;
  nullifiers_->freeze_unencoded(std::bind_front(state_of, id_, ledger_->checkpoint()));
}

Bytes StoredLedger::state_of(const ledger::LedgerId& id, const ledger::Checkpoint& checkpoint) {
  return encode(SavedState{id, checkpoint});
}

Result<ledger::SealNumber> StoredLedger::seal_in(const NullifierCheckpoint& checkpoint) {
  return decode<SavedState>(checkpoint.state).map([](const SavedState& saved) {
    return saved.checkpoint.header.number;
  });
}

Result<ledger::Snapshot> StoredLedger::snapshot() const {
  ledger::Position offered = snapshot_end_;
  auto snapshot = load_snapshot(disk_);
  // Unless a new one has been saved meanwhile.
  if (!snapshot && is_lost(snapshot.error())) snapshot_end_.compare_exchange_strong(offered, 0);
  if (!snapshot && snapshot.error().code != kNotFound) is_snapshot_unread_ = true;
  if (snapshot && snapshot->checkpoint.header.number > saved_seal_) {
    return fail(kNotFound, "the snapshot's nullifiers are not saved yet");
  }
  return snapshot;
}

void StoredLedger::retry_snapshot() const {
  if (!is_snapshot_unread_.exchange(false)) return;
  ledger::Position none = 0;
  if (const auto found = snapshot()) {
    snapshot_nullifiers_ = found->checkpoint.spent.count;
    snapshot_end_.compare_exchange_strong(none, found->checkpoint.header.end);
  }
}

bool StoredLedger::needs_maintenance() const { return nullifiers_->needs_maintenance(); }

bool StoredLedger::overloaded() const {
  return nullifiers_->overloaded() || archive_->held_bytes() > kMaxHeldBytes;
}

Result<> StoredLedger::maintain() {
  std::optional<Cut> saving;
  PLEDGER_TRY(nullifiers_->maintain([&]() -> Result<> {
    saving = cut_;
    PLEDGER_TRY(archive_->sync());
    return saving->snapshot ? save_snapshot(disk_, *saving->snapshot) : Result<>{};
  }));
  if (!saving) return {};
  if (saving->snapshot) snapshot_seal_ = saving->snapshot->checkpoint.header.number;
  saved_seal_ = saving->seal;
  if (saving->snapshot) {
    snapshot_nullifiers_ = saving->snapshot->checkpoint.spent.count;
    snapshot_end_ = saving->snapshot->checkpoint.header.end;
  }
  return remove_kept_if_replaced();
}

Result<> StoredLedger::save() {
  PLEDGER_CHECK(is_all_archived());
  while (nullifiers_->has_frozen()) PLEDGER_TRY(maintain());
  if (ledger_->head().number > cut_.seal) cut_checkpoint();
  while (nullifiers_->has_frozen()) PLEDGER_TRY(maintain());
  return {};
}

}  // namespace pledger::store
