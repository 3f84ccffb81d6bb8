// What the wallet's store keeps of uploaded files.
#pragma once

#include "base/slicer.h"
#include "contracts/pool/api/import.h"
#include "wallet/store/store.h"

namespace pledger::service {

// A row that did not commit. It is filed under its request, which may yet be tried again.
struct Setback {
  ImportId import;
  uint64_t index = 0;  // Among the import's rows.
  pool::LedgerRequest request;
  Ending ending{};
};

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

  // For each row of a retry, the round that it is to follow.
  void put_rounds(const ImportId& id, std::span<const uint16_t> rounds);
  Result<std::optional<uint16_t>> round(const ImportId& id, size_t index) const;

  void put_source(const ImportId& id, const Source& source);
  Result<Source> source(const Import& import) const;
  // Without reading them.
  Result<size_t> count_left_out(const ImportId& id) const;

  // How many of an unfinished import's rows the desk has taken.
  Result<uint64_t> entered(const ImportId& id) const;
  void set_entered(const ImportId& id, std::optional<uint64_t> rows);

  Result<std::vector<Setback>> setbacks(const RequestName& name) const;
  void set_setbacks(const RequestName& name, const std::vector<Setback>& setbacks);

 private:
  wallet::Store& store_;
};

}  // namespace pledger::service
