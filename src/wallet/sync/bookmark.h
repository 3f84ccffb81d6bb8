// How far a wallet has read, as it is kept in the store.
#pragma once

#include "wallet/store/store.h"
#include "wallet/sync/detail_need.h"
#include "wallet/sync/seal_view.h"

namespace pledger::wallet {

class Bookmark {
 public:
  // Wallets that share a feed leave the public fields out, since each would hold the same copy.
  // Opened alone later, such a wallet reads the public state again from the genesis.
  enum class Fields : uint8_t { keep, leave_out };

  Bookmark(Store& store, Fields fields) : store_(store), fields_(fields) {}

  // Returns the view to go on from: null if the store is new or has no fields.
  Result<SharedSeal> load(const ledger::LedgerId& ledger);

  // The last seal that was read. Zero for none.
  ledger::SealNumber seal() const { return cursor_.header.number; }
  ledger::Position end() const { return cursor_.header.end; }
  DetailNeed::Stage details() const { return cursor_.details; }

  // Moves on to the next seal, in memory.
  void advance(const SealView& seal);
  // Whether a restart would have much to read again.
  bool is_due() const { return unsaved_rows_ >= rows_between_saves_; }
  void save(const SealView& seal, DetailNeed::Stage details);

 private:
  struct Cursor {
    ledger::LedgerId ledger;
    ledger::SealHeader header;
    ledger::Frontier frontier;
    DetailNeed::Stage details{};
    bool has_fields = false;
  };

  void save_fields(const ledger::Fields& fields);

  Store& store_;
  Fields fields_;
  Cursor cursor_;
  std::map<ledger::FieldKey, std::optional<Bytes>> unsaved_fields_;
  uint64_t unsaved_rows_ = 0;
  uint64_t rows_between_saves_ = 0;
};

}  // namespace pledger::wallet
