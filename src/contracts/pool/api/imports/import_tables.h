// What the wallet's store keeps of uploaded files.
#pragma once

#include "base/slicer.h"
#include "contracts/pool/api/imports/import.h"
#include "ledger/recovery.h"
#include "wallet/store/store.h"

namespace pledger::service {

class ImportTables {
 public:
  static constexpr size_t kSliceRows = Slicer::kRows;

  explicit ImportTables(wallet::Store& store) : store_(store) {}

  void put(const Import& import);
  Result<std::optional<Import>> find(const ImportId& id) const;
  Result<std::vector<Import>> all() const;

  // `first` is a multiple of kSliceRows, and the index of the first of `rows`.
  void put_rows(const ImportId& id, std::span<const sheets::Row> rows, size_t first = 0);
  // kSliceRows rows from `first`, or fewer at the end.
  Result<std::vector<sheets::Row>> slice(const ImportId& id, size_t first) const;

  // The import whose rows a retry has, and for each the round that it is to follow.
  void put_retry(const ImportId& id, const ImportId& origin, std::span<const uint16_t> rounds);
  Result<std::optional<ImportId>> origin(const ImportId& retry) const;
  Result<std::optional<uint16_t>> round(const ImportId& id, size_t index) const;

  void put_source(const ImportId& id, const Source& source);
  Result<Source> source(const Import& import) const;
  // Without reading them.
  Result<size_t> count_left_out(const ImportId& id) const;

  // How many of an import's requests the desk has taken.
  Result<uint64_t> entered(const Import& import) const;
  void set_entered(const ImportId& id, uint64_t requests);

  // A clerk has stated, at this time, that these rows only look like other requests.
  void note_different(const ImportId& id, const sheets::RowRanges& rows, uint64_t unix_ms);
  Result<uint64_t> stated_different_at(const ImportId& id, uint32_t row) const;  // Or 0.

  // What an upload last stated under a reference that had other content, and in which round.
  struct Correction {
    pool::LedgerRequest request;
    uint16_t round = 0;
  };
  void put(const Correction& correction);
  Result<std::optional<Correction>> correction_of(const pool::LedgerRequest& row) const;
  void erase_correction_of(const pool::LedgerRequest& row);

  // A row that the wallet could no longer take when its turn came.
  struct TurnedAway {
    ImportId import;
    uint32_t row = 0;  // Its number.
    std::string why;
  };
  void put(const TurnedAway& row);
  Result<std::vector<TurnedAway>> turned_away() const;

  // A bit for each request of the slice from `first` that has committed, and that nothing but a
  // recovery can undo. So the bits hold for one epoch.
  using Done = std::array<uint64_t, kSliceRows / 64>;
  Result<Done> done(const ImportId& id, ledger::Epoch epoch, size_t first) const;
  void set_done(const ImportId& id, ledger::Epoch epoch, size_t first, const Done& done);

 private:
  wallet::Store& store_;
};

}  // namespace pledger::service
