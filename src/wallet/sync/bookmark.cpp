#include "wallet/sync/bookmark.h"

#include "crypto/random.h"
#include "wallet/sync/chain.h"

namespace pledger::wallet {
namespace {

constexpr uint8_t kVersion = 1;
constexpr std::string_view kCursor = "sync.cursor";
constexpr std::string_view kFields = "sync.fields";

// About 15 s at the peak, and a fraction of a second for a bank to read again.
constexpr uint32_t kRowsBetweenSaves = 100'000;
// Thousands of wallets that share a feed also share a disk.
constexpr uint32_t kRowsBetweenSharedSaves = 10 * kRowsBetweenSaves;
constexpr uint64_t kRowsForEachSeal = 1000;

}  // namespace

Result<SharedSeal> Bookmark::load(const ledger::LedgerId& ledger) {
  // It differs between wallets, so that those on one disk do not all write at the same seal.
  const uint32_t mean = fields_ == Fields::keep ? kRowsBetweenSaves : kRowsBetweenSharedSaves;
  rows_between_saves_ = mean / 2 + crypto::random_below(mean);
  cursor_.ledger = ledger;
  const auto saved = store_.get(kCursor, {});
  PLEDGER_TRY(saved);
  if (!*saved) return nullptr;
  const auto cursor = decode_versioned<Cursor>(kVersion, **saved);
  PLEDGER_TRY(cursor);
  if (cursor->ledger != ledger) {
    return fail("wrong_ledger", "this wallet's store belongs to another ledger");
  }
  cursor_ = *cursor;
  if (!cursor_.has_fields) return nullptr;

  const auto entries = store_.list_as<ledger::FieldChange>(kFields);
  PLEDGER_TRY(entries);
  ledger::Fields fields;
  for (const ledger::FieldChange& entry : *entries) fields.apply(entry);
  return resume_view(ledger, cursor_.header, cursor_.frontier, std::move(fields));
}

void Bookmark::advance(const SealView& seal) {
  cursor_.header = seal.header;
  unsaved_rows_ += seal.rows.size() + kRowsForEachSeal;
  if (!cursor_.has_fields) return;
  for (const ledger::FieldChange& change : seal.changes) unsaved_fields_[change.key] = change.value;
}

void Bookmark::save(const SealView& seal, DetailNeed::Stage details) {
  // Once a store has the fields, they are kept up to date whoever opens it.
  if (cursor_.has_fields || fields_ == Fields::keep) save_fields(seal.fields);
  cursor_.frontier = seal.tree.frontier();
  cursor_.details = details;
  store_.put(kCursor, {}, encode_versioned(kVersion, cursor_));
  unsaved_rows_ = 0;
}

void Bookmark::save_fields(const ledger::Fields& fields) {
  if (!std::exchange(cursor_.has_fields, true)) {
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
