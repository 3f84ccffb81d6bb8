#include "contracts/pool/api/upgrade/imports_upgrade.h"

#include <algorithm>

#include "contracts/pool/api/imports/import_tables.h"
#include "wallet/upgrade/version1.h"

namespace pledger::service {
namespace {

constexpr const char* kOldImportsTable = "imports.1";
constexpr const char* kOldRowsTable = "import_rows.1";
constexpr const char* kOldSetbacksTable = "import_setbacks.1";
constexpr const char* kOldLayoutsTable = "import_layouts.1";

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

Result<> upgrade_finished(wallet::Store& store, const ImportId& id) {
  ImportTables tables(store);
  auto olds = store.list_as<OldSetback>(kOldSetbacksTable, encode(id));
  PLEDGER_TRY(olds);
  std::ranges::sort(*olds, {}, [](const OldSetback& old) { return old.row.number; });
  std::vector<sheets::Row> rows;
  for (const OldSetback& old : *olds) rows.push_back(old.row);
  tables.put_rows(id, rows);
  return {};
}

}  // namespace

Result<> upgrade_imports(wallet::Store& store) {
  ImportTables tables(store);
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
    const auto rows = store.get_as<std::vector<sheets::Row>>(kOldRowsTable, encode(old.id));
    PLEDGER_TRY(rows);
    if (*rows) {
      tables.put_rows(old.id, **rows);
    } else {
      PLEDGER_TRY(upgrade_finished(store, old.id));
    }
    const auto setbacks = store.list(kOldSetbacksTable, encode(old.id));
    PLEDGER_TRY(setbacks);
    for (const auto& [key, value] : *setbacks) store.erase(kOldSetbacksTable, key);
    store.erase(kOldRowsTable, encode(old.id));
    store.erase(kOldImportsTable, encode(old.id));
  }
  // Releases 0.2 to 0.4 kept their counts right with this.
  constexpr const char* kFiledSetbacksTable = "import_setbacks.2";
  return store.list(kFiledSetbacksTable).map([&](const std::vector<wallet::Row>& rows) {
    for (const wallet::Row& row : rows) store.erase(kFiledSetbacksTable, row.key);
  });
}

Result<std::vector<sheets::Profile>> read_old_layouts(const wallet::Store& store) {
  return store.list_as<OldLayout>(kOldLayoutsTable).map([](const std::vector<OldLayout>& layouts) {
    std::vector<sheets::Profile> profiles(layouts.size());
    std::ranges::transform(layouts, profiles.begin(), inherited_profile);
    return profiles;
  });
}

}  // namespace pledger::service
