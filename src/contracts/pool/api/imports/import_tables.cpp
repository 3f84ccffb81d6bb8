#include "contracts/pool/api/imports/import_tables.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "notes/ref.h"

namespace pledger::service {
namespace {

using Rows = std::vector<sheets::Row>;

constexpr const char* kImportsTable = "imports.2";
constexpr const char* kRowsTable = "import_rows.2";      // By import and chunk.
constexpr const char* kRoundsTable = "import_rounds.1";  // By import and chunk.
constexpr const char* kOriginsTable = "import_origins.1";
constexpr const char* kSourcesTable = "import_sources.1";
constexpr const char* kLeftOutTable = "import_left_out.1";      // By import and row.
constexpr const char* kCellsTable = "import_left_out_cells.1";  // By import and row.
constexpr const char* kEnteredTable = "import_entered.1";
constexpr const char* kTurnedAwayTable = "import_turned_away.1";    // By import and row.
constexpr const char* kDifferentTable = "import_different_rows.1";  // By import and range.
constexpr const char* kCorrectionsTable = "import_corrections.1";   // By operation and reference.
constexpr const char* kDoneTable = "import_done.2";                 // By import, epoch and slice.

// SQLite reads a whole value whenever it compares another key with that value's key. So one large
// value would slow down every read and write near it, whatever its table.
constexpr size_t kChunkRows = 32;
constexpr size_t kChunkRounds = 256;

struct SavedSource {
  bool is_workbook = false;
  uint32_t rows_left_out = 0;
  std::vector<std::string> detail_names;
};
bool read_custom(Decoder& in, SavedSource& source) { return read_as_far_as_stored(in, source); }

struct DifferentRows {
  uint32_t first = 0;
  uint32_t last = 0;
  uint64_t unix_ms = 0;
};

struct SavedBadRow {
  uint32_t number = 0;
  std::string problem;
  bool spoils_others = false;
};

Bytes key_of_correction(const pool::LedgerRequest& row) {
  return encode(filing_name(to_wallet(row)).first, notes::plain_ref(row.ref));
}

}  // namespace

void ImportTables::put(const Import& import) {
  store_.put(kImportsTable, encode(import.id), encode(import));
}

Result<std::optional<Import>> ImportTables::find(const ImportId& id) const {
  return store_.get_as<Import>(kImportsTable, encode(id));
}

Result<std::vector<Import>> ImportTables::all() const {
  return store_.list_as<Import>(kImportsTable);
}

void ImportTables::put_rows(const ImportId& id, std::span<const sheets::Row> rows, size_t first) {
  static_assert(kSliceRows % kChunkRows == 0);
  for (size_t at = 0; at < rows.size(); at += kChunkRows) {
    const auto chunk = rows.subspan(at, std::min(kChunkRows, rows.size() - at));
    store_.put(kRowsTable, encode(id, wallet::ordered_key((first + at) / kChunkRows)),
               encode(Rows(chunk.begin(), chunk.end())));
  }
}

Result<Rows> ImportTables::slice(const ImportId& id, size_t first) const {
  Rows rows;
  for (size_t at = first; rows.size() < kSliceRows; at = first + rows.size()) {
    const auto chunk =
        store_.get_as<Rows>(kRowsTable, encode(id, wallet::ordered_key(at / kChunkRows)));
    PLEDGER_TRY(chunk);
    if (!*chunk || at % kChunkRows >= (*chunk)->size()) break;
    rows.insert(rows.end(), (*chunk)->begin() + (at % kChunkRows), (*chunk)->end());
  }
  rows.resize(std::min(rows.size(), kSliceRows));
  return rows;
}

Result<std::optional<ImportId>> ImportTables::origin(const ImportId& retry) const {
  return store_.get_as<ImportId>(kOriginsTable, encode(retry));
}

void ImportTables::put_retry(const ImportId& id, const ImportId& origin,
                             std::span<const uint16_t> rounds) {
  store_.put(kOriginsTable, encode(id), encode(origin));
  for (size_t at = 0; at < rounds.size(); at += kChunkRounds) {
    const auto chunk = rounds.subspan(at, std::min(kChunkRounds, rounds.size() - at));
    store_.put(kRoundsTable, encode(id, wallet::ordered_key(at / kChunkRounds)),
               encode(std::vector(chunk.begin(), chunk.end())));
  }
}

Result<std::optional<uint16_t>> ImportTables::round(const ImportId& id, size_t index) const {
  const Bytes key = encode(id, wallet::ordered_key(index / kChunkRounds));
  return store_.get_as<std::vector<uint16_t>>(kRoundsTable, key).map([&](const auto& chunk) {
    return chunk ? std::optional(chunk->at(index % kChunkRounds)) : std::nullopt;
  });
}

void ImportTables::put_source(const ImportId& id, const Source& source) {
  store_.put(kSourcesTable, encode(id),
             encode(SavedSource{source.is_workbook, static_cast<uint32_t>(source.left_out.size()),
                                source.detail_names}));
  for (const sheets::BadRow& row : source.left_out) {
    store_.put(kLeftOutTable, encode(id, row.number), encode(SavedBadRow{row.number, row.problem}));
    store_.put(kCellsTable, encode(id, row.number), encode(row.cells));
  }
}

// Release 0.2 saved none, and its imports have only their names to go by.
Result<Source> ImportTables::source(const Import& import) const {
  const auto saved = store_.get_as<SavedSource>(kSourcesTable, encode(import.id));
  const auto problems = store_.list_as<SavedBadRow>(kLeftOutTable, encode(import.id));
  PLEDGER_TRY(saved);
  PLEDGER_TRY(problems);
  std::vector<sheets::BadRow> left_out;
  for (const SavedBadRow& row : *problems) {
    const auto cells = store_.get_as<sheets::Cells>(kCellsTable, encode(import.id, row.number));
    PLEDGER_TRY(cells);
    left_out.push_back({row.number, row.problem, false, cells->value_or(sheets::Cells{})});
  }
  std::ranges::sort(left_out, {}, &sheets::BadRow::number);
  return Source{*saved ? (*saved)->is_workbook : absl::EndsWithIgnoreCase(import.name, ".xlsx"),
                std::move(left_out), saved->value_or(SavedSource()).detail_names};
}

Result<size_t> ImportTables::count_left_out(const ImportId& id) const {
  return store_.get_as<SavedSource>(kSourcesTable, encode(id)).map([](auto saved) -> size_t {
    return saved.value_or(SavedSource{}).rows_left_out;
  });
}

Result<uint64_t> ImportTables::entered(const Import& import) const {
  return store_.get_as<uint64_t>(kEnteredTable, encode(import.id)).map([&](auto requests) {
    return requests.value_or(import.old_tally.ended() == import.requests() ? import.requests() : 0);
  });
}

void ImportTables::set_entered(const ImportId& id, uint64_t requests) {
  store_.put(kEnteredTable, encode(id), encode(requests));
}

void ImportTables::note_different(const ImportId& id, const sheets::RowRanges& rows,
                                  uint64_t unix_ms) {
  for (const auto& [first, last] : rows)
    store_.put(kDifferentTable, encode(id, first, last),
               encode(DifferentRows{first, last, unix_ms}));
}

Result<uint64_t> ImportTables::stated_different_at(const ImportId& id, uint32_t row) const {
  return store_.list_as<DifferentRows>(kDifferentTable, encode(id)).map([&](const auto& ranges) {
    uint64_t latest = 0;
    for (const auto& [first, last, unix_ms] : ranges) {
      if (first <= row && row <= last) latest = std::max(latest, unix_ms);
    }
    return latest;
  });
}

void ImportTables::put(const Correction& correction) {
  store_.put(kCorrectionsTable, key_of_correction(correction.request), encode(correction));
}

Result<std::optional<ImportTables::Correction>> ImportTables::correction_of(
    const pool::LedgerRequest& row) const {
  return store_.get_as<Correction>(kCorrectionsTable, key_of_correction(row));
}

void ImportTables::erase_correction_of(const pool::LedgerRequest& row) {
  store_.erase(kCorrectionsTable, key_of_correction(row));
}

void ImportTables::put(const TurnedAway& row) {
  store_.put(kTurnedAwayTable, encode(row.import, row.row), encode(row));
}

Result<std::vector<ImportTables::TurnedAway>> ImportTables::turned_away() const {
  return store_.list_as<TurnedAway>(kTurnedAwayTable);
}

Result<ImportTables::Done> ImportTables::done(const ImportId& id, ledger::Epoch epoch,
                                              size_t first) const {
  return store_.get_as<Done>(kDoneTable, encode(id, epoch, wallet::ordered_key(first)))
      .map([](auto done) { return done.value_or(Done{}); });
}

void ImportTables::set_done(const ImportId& id, ledger::Epoch epoch, size_t first,
                            const Done& done) {
  store_.put(kDoneTable, encode(id, epoch, wallet::ordered_key(first)), encode(done));
}

}  // namespace pledger::service
