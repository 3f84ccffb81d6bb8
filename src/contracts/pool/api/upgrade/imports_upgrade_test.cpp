#include "contracts/pool/api/upgrade/imports_upgrade.h"

#include <gmock/gmock.h>

#include "contracts/pool/api/imports/import_tables.h"
#include "testing/virtual_loop.h"
#include "wallet/store/memory_storage.h"
#include "wallet/upgrade/version1.h"

namespace pledger::service {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;

class ImportTablesTest : public ::testing::Test {
 protected:
  void put_released_import(size_t draws, OldTally tally) {
    store.put("imports.1", encode(id),
              encode(id, std::string("march.csv"), std::string("ann"), uint64_t{7}, draws,
                     notes::Amount{500}, size_t{0}, notes::Amount{}, tally));
  }

  const ImportId id{};
  testing::VirtualLoop loop;
  wallet::Store store{loop, loop, std::make_shared<wallet::MemoryStorage>()};
  ImportTables tables{store};
};

TEST_F(ImportTablesTest, WiresThatWereSavedInPartsAreWholeAgainInAFileAndInItsRetry) {
  const pool::Date day{20'000};
  const Bytes parts = pack(pool::Details{.value_date = day, .interest = {20}, .fees = {10}});
  std::vector<sheets::Row> rows;
  Import import{id};
  for (const uint32_t number : {2, 3, 4}) {
    rows.push_back({number, {pool::Operation::pay, std::to_string(number), {70}, 1, 0, parts}});
    add_to(import.sums, rows.back().request);
  }
  const ImportId retry{{1}};
  for (const ImportId& each : {id, retry}) {
    import.id = each;
    tables.put(import);
    tables.put_rows(each, rows);
  }
  store.put("import_origins.1", encode(retry), encode(id));
  for (const uint32_t number : {2, 3})
    store.put("import_wires.1", encode(id, number),
              encode(number, /*states its date*/ number == 3));
  ASSERT_TRUE(upgrade_imports(store));

  rows[0].request.amount = rows[1].request.amount = {100};
  rows[0].request.details = pack(pool::Details{.wired = {100}});
  rows[1].request.details = pack(pool::Details{.value_date = day, .wired = {100}});
  for (const ImportId& each : {id, retry}) {
    EXPECT_EQ(encode(tables.slice(each, 0).value()), encode(rows));
    EXPECT_EQ(tables.find(each).value().value().sums.at(0).total, notes::Amount{270});
  }
  EXPECT_TRUE(store.list("import_wires.1")->empty());
}

// One large value makes SQLite slow for every key near it.
TEST_F(ImportTablesTest, AReleasedImportKeepsItsRowsAndNoStoredValueGrowsWithThem) {
  std::vector<sheets::Row> rows;
  rows.reserve(2'000);
  for (uint32_t row = 0; row < 2'000; ++row) {
    rows.push_back({row + 2, {pool::Operation::draw, "INV-" + std::to_string(row), {25}}});
  }
  put_released_import(rows.size(), {});
  store.put("import_rows.1", encode(id), encode(rows));
  ASSERT_TRUE(upgrade_imports(store));

  EXPECT_EQ(tables.find(id).value().value().requests(), rows.size());
  std::vector<sheets::Row> kept;
  for (auto slice = tables.slice(id, 0).value(); !slice.empty();
       slice = tables.slice(id, kept.size()).value()) {
    kept.insert(kept.end(), slice.begin(), slice.end());
  }
  EXPECT_EQ(encode(kept), encode(rows));
  EXPECT_TRUE(store.list("import_rows.1")->empty());
  const std::vector<wallet::Row> chunks = store.list("import_rows.2").value();
  for (const wallet::Row& chunk : chunks) EXPECT_LT(chunk.value.size(), 4'096);
}

TEST_F(ImportTablesTest, AFinishedReleasedImportKeepsItsCountsAndItsRefusedRows) {
  put_released_import(3, {.committed = 2, .refused = 1});
  const sheets::Row row{4, {pool::Operation::draw, "C", {300}}};
  const wallet::version1::HeldOrEntered state = wallet::version1::RequestState{
      .request = {.ref = "C", .amount = {300}}, .outcome = wallet::Outcome{1}};
  store.put("import_setbacks.1", encode(id, row.number), encode(row, state));
  ASSERT_TRUE(upgrade_imports(store));

  EXPECT_EQ(tables.find(id).value().value().old_tally.committed, 2);
  EXPECT_THAT(tables.slice(id, 0).value(), ElementsAre(Field(&sheets::Row::number, 4)));

  tables.put_rows(id, std::vector{row, row, row});
  EXPECT_EQ(tables.slice(id, 0)->size(), 3);
}

}  // namespace
}  // namespace pledger::service
