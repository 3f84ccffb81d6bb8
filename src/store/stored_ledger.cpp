#include "store/stored_ledger.h"

#include "ledger/recent_keys.h"

#include "base/check.h"
#include "store/snapshot.h"

namespace pledger::store {
namespace {

constexpr size_t kMaxHeldBytes = 64 << 20;

// The checkpoint file's version covers this.
struct SavedState {
  ledger::LedgerId id;
  ledger::Checkpoint checkpoint;
};

}  // namespace

Result<std::unique_ptr<StoredLedger>> StoredLedger::open(FileSystem& disk,
                                                         const ledger::LedgerId& id,
                                                         const Sizes& sizes,
                                                         ledger::FillerRule filler) {
  std::unique_ptr<StoredLedger> stored(new StoredLedger(disk, id, sizes, filler));
  auto archive = Archive::open(disk, sizes.segment_bytes);
  PLEDGER_TRY(archive);
  stored->archive_ = std::move(*archive);
  auto restored = stored->restore();
  if (!restored && restored.error().code == kDamaged) {
    PLEDGER_TRY(NullifierStore::erase(disk));
    restored = stored->restore();
  }
  PLEDGER_TRY(restored);
  return stored;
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
    if (saved->id != id_) return fail("wrong_ledger", "this folder holds another ledger's seals");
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
  snapshot_end_ =
      snapshot().map([](const auto& one) { return one.checkpoint.header.end; }).value_or(0);
  PLEDGER_TRY(absorb_tail());
  return recall_request_keys();
}

// It reads on past a damaged seal, so that all of them can be mended before the next start.
Result<> StoredLedger::recall_request_keys() {
  damaged_recent_seals_.clear();
  const ledger::SealNumber first = ledger::RecentKeys::first_kept(ledger_->head().number);
  for (auto number = ledger_->seal_to_recall().value_or(0); number >= first; --number) {
    const auto header = archive_->read(number, ledger::Part::scan).and_then(ledger::read_header);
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
  const bool due = new_snapshot_ ||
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
  nullifiers_->freeze(state_of(id_, ledger_->checkpoint()));
}

Bytes StoredLedger::state_of(const ledger::LedgerId& id, const ledger::Checkpoint& checkpoint) {
  return encode(SavedState{id, checkpoint});
}

Result<ledger::Snapshot> StoredLedger::snapshot() const {
  ledger::Position offered = snapshot_end_;
  auto snapshot = load_snapshot(disk_);
  // Unless a new one has been saved meanwhile.
  if (!snapshot && is_lost(snapshot.error())) snapshot_end_.compare_exchange_strong(offered, 0);
  if (snapshot && snapshot->checkpoint.header.number > saved_seal_) {
    return fail(kNotFound, "the snapshot's nullifiers are not saved yet");
  }
  return snapshot;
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
  saved_seal_ = saving->seal;
  if (saving->snapshot) snapshot_end_ = saving->snapshot->checkpoint.header.end;
  return {};
}

Result<> StoredLedger::save() {
  PLEDGER_CHECK(is_all_archived());
  while (nullifiers_->has_frozen()) PLEDGER_TRY(maintain());
  if (ledger_->head().number > cut_.seal) cut_checkpoint();
  while (nullifiers_->has_frozen()) PLEDGER_TRY(maintain());
  return {};
}

}  // namespace pledger::store
