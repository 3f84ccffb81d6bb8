#include "wallet/sync/bookmark.h"

#include "base/check.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kFields = "sync.fields";
constexpr std::string_view kHead = "sync.head";  // It has at most one row, with no key.

// About 8 s at the peak, and at most 48 MB for a restart to fetch again.
constexpr uint32_t kRowsBetweenWaypoints = 50'000;
constexpr uint64_t kRowsForEachSeal = 1000;

uint64_t stretch_of(const ledger::SealHeader& header) {
  return (header.end + header.number * kRowsForEachSeal) / kRowsBetweenWaypoints;
}

Result<Bookmark::Saved> saved_in(const Store& store, const ledger::LedgerId& ledger) {
  using Saved = Bookmark::Saved;
  const auto row = store.get(Saved::kTable, {});
  PLEDGER_TRY(row);
  if (!*row) return Saved{.ledger = ledger};
  auto saved = decode_versioned<Saved>(Saved::kVersion, **row);
  if (saved && saved->ledger != ledger) {
    return fail("wrong_ledger", "this wallet's store belongs to another ledger");
  }
  return saved;
}

}  // namespace

Result<ledger::SealHeader> Bookmark::cursor_in(const Store& store, const ledger::LedgerId& ledger) {
  return saved_in(store, ledger).map([](const Saved& saved) { return saved.cursor; });
}

Result<> Bookmark::move_cursor(Store& store, const ledger::LedgerId& ledger,
                               const ledger::SealHeader& cursor) {
  return saved_in(store, ledger).map([&](Saved saved) {
    saved.cursor = cursor;
    saved.details_for_others = DetailNeed::kOpen;
    store.erase(kHead, {});
    store.put(Saved::kTable, {}, encode_versioned(Saved::kVersion, saved));
  });
}

Result<SharedSeal> Bookmark::load(const ledger::LedgerId& ledger) {
  const auto saved = saved_in(store_, ledger);
  PLEDGER_TRY(saved);
  saved_ = *saved;
  if (!saved_.has_fields) return nullptr;

  const auto head = store_.get_as<Head>(kHead, {});
  PLEDGER_TRY(head);
  is_certified_ = head->has_value();
  const Head at_cursor = head->value_or(Head{saved_.frontier});
  cursor_frontier_ = at_cursor.frontier;
  for (const auto& [key, value] : at_cursor.changes) cursor_changes_[key] = value;

  const auto entries = store_.list_as<ledger::FieldChange>(kFields);
  PLEDGER_TRY(entries);
  return resume_view(ledger, saved_.waypoint, saved_.frontier, fields_of(*entries));
}

Result<SharedSeal> Bookmark::view_of_cursor(const SharedSeal& waypoint) const {
  PLEDGER_CHECK(is_certified_);
  if (waypoint->header == saved_.cursor) return waypoint;
  ledger::Fields fields = waypoint->fields;
  for (const auto& [key, value] : cursor_changes_) fields.apply({key, value});
  return resume_view(saved_.ledger, saved_.cursor, cursor_frontier_, std::move(fields));
}

void Bookmark::set_certified(bool is_certified) {
  if (std::exchange(is_certified_, is_certified) && !is_certified) store_.erase(kHead, {});
}

void Bookmark::advance(const SealView& seal) {
  if (saved_.has_fields) {
    for (const auto& [key, value] : seal.changes) unsaved_fields_[key] = value;
  }
  if (seal.header.number < saved_.cursor.number) return;
  if (seal.header.number == saved_.cursor.number) cursor_changes_ = unsaved_fields_;
  if (saved_.has_fields) {
    for (const auto& [key, value] : seal.changes) cursor_changes_[key] = value;
  }
  saved_.cursor = seal.header;
  cursor_frontier_ = seal.tree.frontier();
}

void Bookmark::skip(const ledger::Fields& from, const ledger::Fields& to) {
  for (const ledger::FieldChange& entry : from.entries()) unsaved_fields_[entry.key].reset();
  for (ledger::FieldChange& entry : to.entries())
    unsaved_fields_[entry.key] = std::move(entry.value);
}

Result<> Bookmark::start_over() {
  const auto entries = store_.list_as<ledger::FieldChange>(kFields);
  PLEDGER_TRY(entries);
  for (const ledger::FieldChange& entry : *entries) store_.erase(kFields, encode(entry.key));
  unsaved_fields_.clear();
  set_certified(false);
  saved_ = {.ledger = saved_.ledger, .details_for_others = saved_.details_for_others};
  return {};
}

bool Bookmark::is_due(const SealView& seal) const {
  return !saved_.has_fields || stretch_of(seal.header) != stretch_of(saved_.waypoint);
}

void Bookmark::set_waypoint(const SealView& seal) {
  saved_.waypoint = seal.header;
  saved_.frontier = seal.tree.frontier();
  save_fields(seal.fields);
  if (seal.header.number == saved_.cursor.number) cursor_changes_.clear();
}

void Bookmark::save() {
  store_.put(Saved::kTable, {}, encode_versioned(Saved::kVersion, saved_));
  if (!is_certified_) return;
  Head head{cursor_frontier_};
  for (const auto& [key, value] : cursor_changes_) head.changes.push_back({key, value});
  store_.put(kHead, {}, encode(head));
}

void Bookmark::save_fields(const ledger::Fields& fields) {
  if (!std::exchange(saved_.has_fields, true)) {
    for (ledger::FieldChange& entry : fields.entries()) {
      unsaved_fields_[entry.key] = std::move(entry.value);
    }
  }
  for (const auto& [key, value] : std::exchange(unsaved_fields_, {})) {
    if (value) {
      store_.put(kFields, encode(key), encode(ledger::FieldChange{key, value}));
    } else {
      store_.erase(kFields, encode(key));
    }
  }
}

}  // namespace pledger::wallet
