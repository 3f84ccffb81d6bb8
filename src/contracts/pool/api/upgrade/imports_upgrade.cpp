#include "contracts/pool/api/upgrade/imports_upgrade.h"

#include <algorithm>

#include "contracts/pool/api/imports/import_tables.h"
#include "contracts/pool/rules/wire.h"
#include "wallet/upgrade/version1.h"

namespace pledger::service {
namespace {

constexpr const char* kOldImportsTable = "imports.1";
constexpr const char* kOldRowsTable = "import_rows.1";
constexpr const char* kOldSetbacksTable = "import_setbacks.1";
constexpr const char* kOldLayoutsTable = "import_layouts.1";
constexpr const char* kOldWiresTable = "import_wires.1";  // By import and row.

struct OldSum {
  size_t count = 0;
  notes::Amount total;
};
struct OldImport {
  ImportId id;
  std::string name;
  std::string clerk;
  uint64_t entered_ms = 0;
  OldSum draws;
  OldSum repayments;
  OldTally tally;
};
struct OldSetback {
  sheets::Row row;
  wallet::version1::HeldOrEntered state;
};

struct OldLayout {
  std::vector<std::string> heading_keys;
  std::string reference, operation, amount, counterparty, draws, repayments, draw_word, repay_word;
};

sheets::Profile inherited_profile(const OldLayout& saved) {
  sheets::Profile profile{.headings = sheets::headings_of_profile(saved.heading_keys),
                          .is_inherited = true};
  profile.mapping = {
      {"reference_column", saved.reference}, {"operation_column", saved.operation},
      {"amount_column", saved.amount},       {"counterparty_column", saved.counterparty},
      {"draw_column", saved.draws},          {"repay_column", saved.repayments},
      {"draw_word", saved.draw_word},        {"repay_word", saved.repay_word}};
  std::erase_if(profile.mapping, [](const auto& part) { return part.second.empty(); });
  return profile;
}

// A finished import kept only its setbacks.
Result<std::vector<sheets::Row>> old_rows_of(const wallet::Store& store, const ImportId& id) {
  auto rows = store.get_as<std::vector<sheets::Row>>(kOldRowsTable, encode(id));
  PLEDGER_TRY(rows);
  if (*rows) return std::move(**rows);
  return store.list_as<OldSetback>(kOldSetbacksTable, encode(id)).map([](const auto& olds) {
    std::vector<sheets::Row> kept(olds.size());
    std::ranges::transform(olds, kept.begin(), &OldSetback::row);
    std::ranges::sort(kept, {}, &sheets::Row::number);
    return kept;
  });
}

// Release 0.5 saved a wire's row as it was split at the upload, and listed such rows apart.
struct OldWire {
  uint32_t row = 0;
  bool states_date = false;
};

Result<std::vector<OldWire>> old_wires_of(wallet::Store& store, const ImportId& id) {
  return ImportTables(store).origin(id).and_then([&](const std::optional<ImportId>& origin) {
    return origin ? old_wires_of(store, *origin)
                  : store.list_as<OldWire>(kOldWiresTable, encode(id));
  });
}

Result<> make_wires_whole(wallet::Store& store, Import import) {
  auto wires = old_wires_of(store, import.id);
  PLEDGER_TRY(wires);
  if (wires->empty()) return {};
  std::ranges::sort(*wires, {}, &OldWire::row);
  ImportTables tables(store);
  const size_t requests = import.requests();
  import.sums.clear();
  for (size_t first = 0; first < requests; first += ImportTables::kSliceRows) {
    auto rows = tables.slice(import.id, first);
    PLEDGER_TRY(rows);
    for (sheets::Row& row : *rows) {
      for (const OldWire& wire : std::ranges::equal_range(*wires, row.number, {}, &OldWire::row)) {
        pool::Details details = pool::unpack_details(row.request.details).value();
        if (!wire.states_date) details.value_date.reset();
        row.request.details = pack(details);
        row.request = as_wire(row.request);
      }
      add_to(import.sums, row.request);
    }
    tables.put_rows(import.id, *rows, first);
  }
  tables.put(import);
  return {};
}

}  // namespace

Result<> upgrade_imports(wallet::Store& store) {
  PLEDGER_TRY(store.clear({"import_done.1"}));  // It was a cache, and could be wrong.
  ImportTables tables(store);
  const auto imports = tables.all();
  PLEDGER_TRY(imports);
  for (const Import& import : *imports) PLEDGER_TRY(make_wires_whole(store, import));
  const auto olds = store.list_as<OldImport>(kOldImportsTable);
  PLEDGER_TRY(olds);
  for (const OldImport& old : *olds) {
    const Import import{old.id,
                        old.name,
                        old.clerk,
                        old.entered_ms,
                        {{pool::Operation::draw, old.draws.count, old.draws.total},
                         {pool::Operation::repay, old.repayments.count, old.repayments.total}},
                        old.tally};
    tables.put(import);
    PLEDGER_TRY(old_rows_of(store, old.id).map([&](auto rows) { tables.put_rows(old.id, rows); }));
  }
  // Releases 0.2 to 0.4 kept their counts right with the last of these.
  for (const auto* table :
       {kOldWiresTable, kOldSetbacksTable, kOldRowsTable, kOldImportsTable, "import_setbacks.2"}) {
    const auto rows = store.list(table);
    PLEDGER_TRY(rows);
    for (const wallet::Row& row : *rows) store.erase(table, row.key);
  }
  return {};
}

Result<std::vector<sheets::Profile>> read_old_layouts(const wallet::Store& store) {
  return store.list_as<OldLayout>(kOldLayoutsTable).map([](const std::vector<OldLayout>& layouts) {
    std::vector<sheets::Profile> profiles(layouts.size());
    std::ranges::transform(layouts, profiles.begin(), inherited_profile);
    return profiles;
  });
}

}  // namespace pledger::service
