#include <gtest/gtest.h>

#include "testing/virtual_loop.h"
#include "wallet/requests/book_tables.h"
#include "wallet/store/memory_storage.h"
#include "wallet/sync/bookmark.h"
#include "wallet/testing/old_draws.h"
#include "wallet/upgrade/old_rows.h"
#include "wallet/upgrade/tables.h"

namespace pledger::wallet {
namespace {

constexpr uint64_t kOldDraws = 4'100;  // More than one write takes.

std::shared_ptr<MemoryStorage> storage_with(const WriteBatch& batch) {
  auto storage = std::make_shared<MemoryStorage>();
  PLEDGER_CHECK(storage->apply_and_sync(batch).has_value());
  return storage;
}

std::vector<HistoryRow> history_in(Storage& storage) {
  return storage.history({.newest_first = false, .limit = 2 * kOldDraws}).value();
}

TEST(OldRows, BecomeWhatThisReleaseWouldHaveWrittenAndLaterOnesStay) {
  const auto registry = notes::Registry::of({{.name = "mill"}}).value();
  const Request request{.ref = "INV-1", .amount = {1}};
  HistoryEntry entry{1, 1, 1, Decision{request, Outcome::committed}, "ana", {}, {}, "bo"};
  const HistoryRow first = to_row(entry, registry);
  entry.sequence = 2;
  const HistoryRow later = to_row(entry, registry);
  const Row later_answer{encode(Operation{}, std::string("INV-2")),
                         encode_versioned(kAnswerVersion, RequestState{.clerk = "cy"})};
  WriteBatch batch = old_draws(1);
  batch.history.push_back(later);
  batch.tables["answers"][later_answer.key] = later_answer.value;
  const auto storage = storage_with(batch);

  ASSERT_TRUE(rewrite_old_rows(*storage));
  EXPECT_EQ(history_in(*storage), std::vector({first, later}));
  const RequestState state{request, "ana", 1, Outcome::committed, 1, false, "bo"};
  const Row answer{encode(Operation{}, request.ref), encode_versioned(kAnswerVersion, state)};
  EXPECT_EQ(storage->list(kAnswersTable, {}).value(), std::vector({answer, later_answer}));
}

TEST(OldRows, AreAllRewrittenWheneverThePowerFailsAndThenNeverAgain) {
  const WriteBatch old = old_draws(kOldDraws);
  const auto whole = storage_with(old);
  ASSERT_TRUE(rewrite_old_rows(*whole));
  ASSERT_EQ(from_rows(history_in(*whole)).value().size(), kOldDraws);
  const size_t writes = whole->syncs() - 1;
  ASSERT_EQ(writes, 4);

  for (size_t done = 0; done < writes; ++done) {
    const auto cut_off = storage_with(old);
    cut_off->cut_power_after(done);
    ASSERT_FALSE(rewrite_old_rows(*cut_off));
    const auto restarted = cut_off->after_power_cut();
    ASSERT_TRUE(rewrite_old_rows(*restarted));
    EXPECT_TRUE(history_in(*restarted) == history_in(*whole));
    EXPECT_TRUE(restarted->list(kAnswersTable, {}).value() ==
                whole->list(kAnswersTable, {}).value());
    ASSERT_TRUE(rewrite_old_rows(*restarted));
    EXPECT_EQ(restarted->syncs(), writes - done);
  }
}

TEST(OldTables, AnOldCursorIsUpgradedEvenIfTheOtherTablesAlreadyWere) {
  const ledger::LedgerId ledger;
  const ledger::SealHeader cursor{.number = 7};
  const Bytes old = encode(uint8_t{1}, ledger, cursor, ledger::SealHeader{}, ledger::Frontier{},
                           /*has_fields=*/false, /*has_met_other_copy=*/true);
  testing::VirtualLoop loop;
  Store store(loop, loop,
              storage_with({.tables = {{"wallet_format", {{Bytes{0}, Bytes{2}}}},
                                       {"sync.cursor", {{Bytes{}, old}}}}}));
  ASSERT_TRUE(upgrade_tables(store));

  Bookmark bookmark(store);
  ASSERT_TRUE(bookmark.load(ledger));
  EXPECT_EQ(bookmark.cursor(), cursor);
  EXPECT_EQ(bookmark.details_for_others(), DetailNeed::kForGood);
}

// Releases 0.2 and 0.3 open only versions 1 and 2.
TEST(TablesVersion, AnOpenedStoreIsClosedToEarlierReleasesAndALaterOneIsRefused) {
  testing::VirtualLoop loop;
  const auto at_version = [](uint8_t version) {
    return storage_with({.tables = {{"wallet_format", {{Bytes{0}, Bytes{version}}}}}});
  };
  Store earlier(loop, loop, at_version(2));
  ASSERT_TRUE(upgrade_tables(earlier));
  EXPECT_EQ(earlier.get("wallet_format", Bytes{0}).value(), Bytes{7});
  EXPECT_TRUE(upgrade_tables(earlier));

  Store later(loop, loop, at_version(8));
  EXPECT_FALSE(upgrade_tables(later));
}

}  // namespace
}  // namespace pledger::wallet
