#include "wallet/sync/bookmark.h"

#include "crypto/random.h"
#include "wallet/sync/chain.h"

namespace pledger::wallet {
namespace {

constexpr uint8_t kVersion = 1;
constexpr std::string_view kCursor = "sync.cursor";
constexpr std::string_view kFields = "sync.fields";

// About 8 s at the peak, and at most 48 MB for a restart to fetch again.
constexpr uint32_t kRowsBetweenWaypoints = 50'000;
// Thousands of wallets that share a feed also share a disk.
constexpr uint32_t kRowsBetweenSharedWaypoints = 1'000'000;
constexpr uint64_t kRowsForEachSeal = 1000;

}  // namespace

Result<SharedSeal> Bookmark::load(const ledger::LedgerId& ledger) {
  // So that those on one disk do not all write at the same seal.
  if (fields_ == Fields::leave_out)
    shared_phase_ = crypto::random_below(kRowsBetweenSharedWaypoints);
  saved_.ledger = ledger;
  const auto row = store_.get(kCursor, {});
  PLEDGER_TRY(row);
  if (!*row) return nullptr;
  const auto saved = decode_versioned<Saved>(kVersion, **row);
  PLEDGER_TRY(saved);
  if (saved->ledger != ledger) {
    return fail("wrong_ledger", "this wallet's store belongs to another ledger");
  }
  saved_ = *saved;
  if (!saved_.has_fields) return nullptr;

  const auto entries = store_.list_as<ledger::FieldChange>(kFields);
  PLEDGER_TRY(entries);
  ledger::Fields fields;
  for (const ledger::FieldChange& entry : *entries) fields.apply(entry);
  return resume_view(ledger, saved_.waypoint, saved_.frontier, std::move(fields));
}

bool Bookmark::advance(const SealView& seal) {
  if (seal.header.number > saved_.cursor.number) saved_.cursor = seal.header;
  if (saved_.has_fields) {
    for (const auto& [key, value] : seal.changes) unsaved_fields_[key] = value;
  }
  const bool lacks_fields = fields_ == Fields::keep && !saved_.has_fields;
  if (!lacks_fields && stretch_of(seal.header) == stretch_of(saved_.waypoint)) return false;
  saved_.waypoint = seal.header;
  saved_.frontier = seal.tree.frontier();
  // Once a store has the fields, they are kept up to date whoever opens it.
  if (saved_.has_fields || lacks_fields) save_fields(seal.fields);
  // Left to linger, it would reach the disk sooner in a wallet that has other things to write, and
  // a crash would show which kind this is. Those that share a feed make no request from it.
  if (fields_ == Fields::keep) store_.when_durable([] {});
  return true;
}

void Bookmark::save() { store_.put(kCursor, {}, encode_versioned(kVersion, saved_)); }

uint64_t Bookmark::stretch_of(const ledger::SealHeader& header) const {
  const uint64_t rows = header.end + header.number * kRowsForEachSeal;
  return fields_ == Fields::keep ? rows / kRowsBetweenWaypoints
                                 : (rows + shared_phase_) / kRowsBetweenSharedWaypoints;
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
