#include "wallet/sync/bookmark.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kFields = "sync.fields";

// About 8 s at the peak, and at most 48 MB for a restart to fetch again.
constexpr uint32_t kRowsBetweenWaypoints = 50'000;
constexpr uint64_t kRowsForEachSeal = 1000;

uint64_t stretch_of(const ledger::SealHeader& header) {
  return (header.end + header.number * kRowsForEachSeal) / kRowsBetweenWaypoints;
}

}  // namespace

Result<SharedSeal> Bookmark::load(const ledger::LedgerId& ledger) {
  saved_.ledger = ledger;
  const auto row = store_.get(Saved::kTable, {});
  PLEDGER_TRY(row);
  if (!*row) return nullptr;
  const auto saved = decode_versioned<Saved>(Saved::kVersion, **row);
  PLEDGER_TRY(saved);
  if (saved->ledger != ledger) {
    return fail("wrong_ledger", "this wallet's store belongs to another ledger");
  }
  saved_ = *saved;
  if (!saved_.has_fields) return nullptr;

  const auto entries = store_.list_as<ledger::FieldChange>(kFields);
  PLEDGER_TRY(entries);
  return resume_view(ledger, saved_.waypoint, saved_.frontier, fields_of(*entries));
}

void Bookmark::advance(const SealView& seal) {
  if (seal.header.number > saved_.cursor.number) saved_.cursor = seal.header;
  if (saved_.has_fields) {
    for (const auto& [key, value] : seal.changes) unsaved_fields_[key] = value;
  }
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
}

void Bookmark::save() { store_.put(Saved::kTable, {}, encode_versioned(Saved::kVersion, saved_)); }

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
