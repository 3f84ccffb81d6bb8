#include "wallet/sync/bookmark.h"

#include <bit>

#include "base/check.h"
#include "wallet/sync/commons.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kFields = "sync.fields";
// Each has at most one row, with no key.
constexpr std::string_view kCursor = "sync.applied";
constexpr std::string_view kHead = "sync.head";
constexpr std::string_view kBase = "sync.base";
constexpr std::string_view kPhase = "sync.phase";

// About 8 s at the peak, and at most 48 MB for a restart to fetch again.
constexpr uint32_t kRowsBetweenWaypoints = 50'000;
constexpr uint64_t kRowsForEachSeal = kRowsBetweenWaypoints / Bookmark::kMostSealsBetweenWaypoints;
// Until the next waypoint, each save of the cursor writes a seal's changes again.
constexpr size_t kMostChangesCarried = 100;

uint64_t stretch_of(const ledger::SealHeader& header, uint32_t phase) {
  return (phase + header.end + header.number * kRowsForEachSeal) / kRowsBetweenWaypoints;
}

Result<Bookmark::Saved> saved_in(const Store& store, const ledger::LedgerId& ledger) {
  using Saved = Bookmark::Saved;
  const auto row = store.get(Saved::kTable, {});
  PLEDGER_TRY(row);
  if (!*row) return Saved{.ledger = ledger};
  auto saved = decode_versioned<Saved>(Saved::kVersion, **row);
  PLEDGER_TRY(saved);
  if (saved->ledger != ledger) {
    return fail("wrong_ledger", "this wallet's store belongs to another ledger");
  }
  const auto cursor = store.get_as<ledger::SealHeader>(kCursor, {});
  PLEDGER_TRY(cursor);
  if (*cursor) saved->cursor = **cursor;
  return saved;
}

// The cursor moves with each of the member's transactions, and the rest seldom. So it has a short
// row of its own, since a row of over 1,000 bytes costs a commit one more page. `before` is what
// the store has.
void put_saved(Store& store, const Bookmark::Saved& saved, Bookmark::Saved before) {
  using Saved = Bookmark::Saved;
  store.put(kCursor, {}, encode(saved.cursor));
  const bool may_be_new = std::exchange(before.cursor, saved.cursor).number == 0;
  if (may_be_new || before != saved)
    store.put(Saved::kTable, {}, encode_versioned(Saved::kVersion, saved));
}

bool awaits_sibling(ledger::Position size, size_t level) { return (size >> level & 1) != 0; }

std::vector<ledger::TreeHash> peaks_of(const ledger::Frontier& frontier) {
  std::vector<ledger::TreeHash> peaks;
  for (size_t level = 0; level < ledger::kTreeDepth; ++level) {
    if (awaits_sibling(frontier.size, level)) peaks.push_back(frontier.left[level]);
  }
  return peaks;
}

Result<ledger::Frontier> frontier_of(ledger::Position size,
                                     std::span<const ledger::TreeHash> peaks) {
  if (std::ssize(peaks) != std::popcount(size)) return fail(damaged_store());
  ledger::Frontier frontier{size};
  for (size_t level = 0, next = 0; level < ledger::kTreeDepth; ++level) {
    if (awaits_sibling(size, level)) frontier.left[level] = peaks[next++];
  }
  return frontier;
}

}  // namespace

Result<ledger::SealHeader> Bookmark::cursor_in(const Store& store, const ledger::LedgerId& ledger) {
  return saved_in(store, ledger).map([](const Saved& saved) { return saved.cursor; });
}

Result<> Bookmark::move_cursor(Store& store, const ledger::LedgerId& ledger,
                               const ledger::SealHeader& cursor) {
  return saved_in(store, ledger).map([&](const Saved& before) {
    Saved saved = before;
    saved.cursor = cursor;
    saved.details_for_others = DetailNeed::kOpen;
    store.erase(kHead, {});
    put_saved(store, saved, before);
  });
}

Result<> Bookmark::add_waypoint(Storage& storage, const SealView& seal, WriteBatch& batch) {
  const auto cursor = storage.get(kCursor, {}).and_then([](const std::optional<Bytes>& row) {
    return row ? decode<ledger::SealHeader>(*row) : ledger::SealHeader();
  });
  PLEDGER_TRY(cursor);
  const auto earlier_fields = storage.keys(kFields, {}, SIZE_MAX);
  PLEDGER_TRY(earlier_fields);
  const auto put = [&](std::string_view table, Bytes key, std::optional<Bytes> value) {
    batch.tables[std::string(table)][std::move(key)] = std::move(value);
  };
  for (const Bytes& key : *earlier_fields) put(kFields, key, std::nullopt);
  for (const ledger::FieldChange& entry : seal.fields.entries())
    put(kFields, encode(entry.key), encode(entry));
  const Saved saved{.ledger = seal.ledger,
                    .cursor = cursor->number > seal.header.number ? *cursor : seal.header,
                    .waypoint = seal.header,
                    .frontier = seal.tree.frontier(),
                    .has_fields = true};
  put(Saved::kTable, {}, encode_versioned(Saved::kVersion, saved));
  put(kCursor, {}, encode(saved.cursor));
  for (const std::string_view table : {kHead, kBase}) put(table, {}, std::nullopt);
  return {};
}

Result<SharedSeal> Bookmark::load(const ledger::LedgerId& ledger) {
  const auto saved = saved_in(store_, ledger);
  PLEDGER_TRY(saved);
  in_store_ = saved_ = *saved;
  const auto phase = store_.get_as<uint32_t>(kPhase, {});
  PLEDGER_TRY(phase);
  phase_ = phase->value_or(0);
  if (!saved_.has_fields) return nullptr;

  const auto base = store_.get_as<ledger::SealHash>(kBase, {});
  PLEDGER_TRY(base);
  has_base_ = base->has_value();
  if (has_base_ && (!commons_ || commons_->base_hash() != **base)) {
    return forget_waypoint().map([] { return SharedSeal(); });
  }

  const auto head = store_.get_as<Head>(kHead, {});
  PLEDGER_TRY(head);
  const auto entries = store_.list_as<ledger::FieldChange>(kFields);
  PLEDGER_TRY(entries);
  auto waypoint = resume_view(ledger, saved_.waypoint, saved_.frontier,
                              has_base_ ? commons_->base() : ledger::Fields(), *entries, commons_);
  PLEDGER_TRY(waypoint);
  is_certified_ = head->has_value();
  const Head at_cursor = head->value_or(Head{saved_.frontier.size, peaks_of(saved_.frontier)});
  const auto frontier = frontier_of(at_cursor.tree_size, at_cursor.peaks);
  PLEDGER_TRY(frontier);
  cursor_frontier_ = *frontier;
  cursor_fields_ = saved_fields_ = (*waypoint)->fields;
  for (const ledger::FieldChange& change : at_cursor.changes) cursor_fields_.apply(change);
  return waypoint;
}

Result<SharedSeal> Bookmark::view_of_cursor(const SharedSeal& waypoint) const {
  PLEDGER_CHECK(is_certified_);
  if (waypoint->header == saved_.cursor) return waypoint;
  return resume_view(saved_.ledger, saved_.cursor, cursor_frontier_, waypoint->fields,
                     cursor_fields_.changes_since(waypoint->fields), commons_);
}

void Bookmark::set_certified(bool is_certified) {
  if (std::exchange(is_certified_, is_certified) && !is_certified) store_.erase(kHead, {});
}

void Bookmark::advance(const SealView& seal) {
  if (seal.header.number < saved_.cursor.number) return;
  saved_.cursor = seal.header;
  cursor_frontier_ = seal.tree.frontier();
  cursor_fields_ = seal.fields;
}

Result<> Bookmark::start_over() {
  return drop_fields().map([this] { saved_.cursor = {}; });
}

Result<> Bookmark::forget_waypoint() {
  return drop_fields().map([this] {
    saved_.details_for_others = std::max(saved_.details_for_others, DetailNeed::kOpen);
    save();
  });
}

Result<> Bookmark::drop_fields() {
  PLEDGER_TRY(store_.clear({kFields, kBase}));
  set_certified(false);
  saved_fields_ = {};
  has_base_ = false;
  saved_ = {.ledger = saved_.ledger,
            .cursor = saved_.cursor,
            .details_for_others = saved_.details_for_others};
  return {};
}

bool Bookmark::is_due(const SealView& seal) const {
  const bool is_newly_abridged =
      seal.registry().is_abridged() && !notes::Registry::is_abridged_in(saved_fields_);
  return !saved_.has_fields || is_newly_abridged || is_due_after(saved_.waypoint, seal);
}

bool Bookmark::is_due_after(const ledger::SealHeader& waypoint, const SealView& seal) const {
  return seal.changes.size() > kMostChangesCarried ||
         stretch_of(seal.header, phase_) != stretch_of(waypoint, phase_);
}

void Bookmark::set_waypoint(const SealView& seal) {
  saved_.waypoint = seal.header;
  saved_.frontier = seal.tree.frontier();
  save_fields(seal.fields);
  // The schedule changes only here, since a restart must know which waypoint had been next.
  if (phase_ == 0 && new_phase_ != 0) store_.put(kPhase, {}, encode(phase_ = new_phase_));
}

void Bookmark::save() {
  put_saved(store_, saved_, std::exchange(in_store_, saved_));
  if (!is_certified_) return;
  store_.put(kHead, {},
             encode(Head{cursor_frontier_.size, peaks_of(cursor_frontier_),
                         cursor_fields_.changes_since(saved_fields_)}));
}

void Bookmark::save_fields(const ledger::Fields& fields) {
  if (!std::exchange(saved_.has_fields, true) && commons_) {
    has_base_ = true;
    saved_fields_ = commons_->base();
    store_.put(kBase, {}, encode(commons_->base_hash()));
  }
  for (const ledger::FieldChange& change : fields.changes_since(saved_fields_)) {
    if (change.value || (has_base_ && commons_->base().find(change.key) != nullptr)) {
      store_.put(kFields, encode(change.key), encode(change));
    } else {
      store_.erase(kFields, encode(change.key));
    }
  }
  saved_fields_ = fields;
}

}  // namespace pledger::wallet
