#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <random>

#include "base/codec.h"
#include "base/files.h"
#include "base/temp_dir.h"
#include "testing/seeds.h"
#include "wallet/store/database.h"
#include "wallet/store/history_table.h"
#include "wallet/store/memory_storage.h"

namespace pledger::wallet {
namespace {

Bytes bytes(std::string_view text) { return to_bytes(as_bytes(text)); }

WriteBatch one_row(std::string_view key, std::string_view value) {
  return {.tables = {{"table", {{bytes(key), bytes(value)}}}}};
}

class DatabaseTest : public ::testing::Test {
 protected:
  std::shared_ptr<Storage> open(const std::string& name = "wallet.db") {
    return open_database(folder.path() / name, key).value();
  }
  static std::optional<Bytes> get(Storage& storage, std::string_view row) {
    return storage.get("table", as_bytes(row)).value();
  }

  TempDir folder;
  crypto::Key key = crypto::random_key();
};

// As they do between SQLCipher 3 and 4.
TEST_F(DatabaseTest, HistoryCanBeErasedFromASequenceOnAndGrowAgain) {
  const auto rows = [](uint64_t first, uint64_t end, const std::string& text) {
    WriteBatch batch;
    for (uint64_t at = first; at < end; ++at) batch.history.push_back({at, at, 1, text, {1}});
    return batch;
  };
  for (const std::shared_ptr<Storage>& storage :
       std::vector<std::shared_ptr<Storage>>{open(), std::make_shared<MemoryStorage>()}) {
    ASSERT_TRUE(storage->apply(rows(0, 1000, "early")));
    ASSERT_TRUE(storage->apply({.history = {HistoryRow::erasing_from(300)}}));
    ASSERT_TRUE(storage->apply(rows(400, 900, "later")));
    EXPECT_EQ(storage->history({.containing = {{"early"}}, .limit = 2000})->size(), 300U);
    EXPECT_EQ(storage->history({.containing = {{"later"}}, .limit = 2000})->size(), 500U);
  }
}

TEST_F(DatabaseTest, OneOfManyHoldsADescriptorOnlyUntilItsWritesAreSynced) {
  const auto descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto idle = descriptors();
  auto store =
      open_database(folder.path() / "wallet.db", key, {}, {.is_one_of_many = true}).value();
  // These are enough for a checkpoint.
  const std::string value(30'000, 'x');
  for (int row = 0; row < 100; ++row) {
    ASSERT_TRUE(store->apply(one_row(std::to_string(row), value)));
    ASSERT_GT(descriptors(), idle);
    ASSERT_TRUE(store->sync());
    ASSERT_EQ(get(*store, std::to_string(row / 2)), bytes(value));
    ASSERT_EQ(descriptors(), idle);
  }
  store.reset();
  store = open_database(folder.path() / "wallet.db", key, {}, {true, true}).value();
  EXPECT_EQ(get(*store, "99"), bytes(value));
  EXPECT_EQ(descriptors(), idle);
}

TEST_F(DatabaseTest, OnlyABusyStoreKeepsThePagesThatItWroteInMemory) {
  const auto bytes_read = [] {
    std::string name;
    size_t count = 0;
    std::ifstream("/proc/thread-self/io") >> name >> count;
    return count;
  };
  const auto read_again = [&](const std::string& name, std::chrono::seconds quiet_after) {
    const auto store =
        open_database(folder.path() / name, key, {}, {.quiet_after = quiet_after}).value();
    for (int row = 0; row < 60; ++row)
      EXPECT_TRUE(store->apply(one_row(std::to_string(row), std::string(200'000, 'x'))));
    const size_t before = bytes_read();
    EXPECT_EQ(store->list("table", {}).value().size(), 60U);
    return bytes_read() - before;
  };
  EXPECT_LT(read_again("busy.db", std::chrono::hours(1)), 100'000U);
  EXPECT_GT(read_again("quiet.db", {}), 6'000'000U);
}

TEST_F(DatabaseTest, OneOfManySavesNothingInALogThatWasReplaced) {
  const auto log = folder.path() / "wallet.db-wal";
  const auto store =
      open_database(folder.path() / "wallet.db", key, {}, {.is_one_of_many = true}).value();
  ASSERT_TRUE(store->apply_and_sync(one_row("first", "value")));
  const Bytes older = read_file(log).value();
  ASSERT_TRUE(store->apply_and_sync(one_row("second", "value")));
  std::filesystem::remove(log);
  ASSERT_TRUE(write_file(log, older));
  EXPECT_FALSE(store->apply_and_sync(one_row("third", "value")));
}

TEST_F(DatabaseTest, OpensAfterTheLibrarysDefaultsHaveChanged) {
  ASSERT_TRUE(open()->apply(one_row("key", "value")));
  sql::Connection library = sql::Connection::open(":memory:").value();
  ASSERT_TRUE(library.script("PRAGMA cipher_default_use_hmac = OFF"));
  const auto reopened = open_database(folder.path() / "wallet.db", key);
  ASSERT_TRUE(library.script("PRAGMA cipher_default_use_hmac = ON"));
  ASSERT_TRUE(reopened);
  EXPECT_EQ(get(**reopened, "key"), bytes("value"));
}

TEST_F(DatabaseTest, AgreesWithTheFakeOnRandomWritesAndQueries) {
  std::mt19937 random(test_seed(1));
  const auto below = [&](uint32_t bound) -> uint32_t { return random() % bound; };
  const auto word = [&] { return std::string("aAb%_").substr(below(5), below(3)); };
  auto database = open();
  MemoryStorage fake;
  uint64_t sequence = 0;
  uint64_t time = 0;
  for (int round = 0; round < 150; ++round) {
    WriteBatch batch;
    for (int count = 0; count < 30; ++count) {
      auto& value = batch.tables[word()][bytes(word() + word())];
      if (below(3) > 0) value = bytes(word());
      batch.history.push_back({sequence += 1 + below(9), time += below(2), below(8),
                               word() + word() + word(), bytes(word())});
    }
    ASSERT_TRUE(database->apply(batch) && fake.apply(batch));
    if (round % 50 == 0) database.reset(), database = open();

    const std::string table = word();
    const Bytes prefix = bytes(word());
    EXPECT_EQ(database->get(table, prefix).value(), fake.get(table, prefix).value());
    EXPECT_EQ(database->list(table, prefix).value(), fake.list(table, prefix).value());
    const KeyRange keys{prefix, bytes(word()), round % 2 == 0};
    EXPECT_EQ(database->range(table, keys, 4).value(), fake.range(table, keys, 4).value());
    HistoryQuery query{.with_labels = below(8),
                       .containing = {{word()}},
                       .newest_first = below(2) == 0,
                       .limit = below(2) == 0 ? 7U : 5000U};
    if (round % 3 == 0) query.containing.push_back({"aab%", "b%_a"});
    if (below(3) == 0) query.from_sequence = below(sequence);
    if (below(3) == 0) query.until_sequence = below(sequence + 9);
    if (below(3) == 0) query.from_time_ms = below(time + 2);
    if (below(3) == 0) query.until_time_ms = below(time + 2);
    EXPECT_EQ(database->history(query).value(), fake.history(query).value());
  }
}

TEST_F(DatabaseTest, ASearchFindsEveryRareRowAmongMany) {
  const auto database = open();
  WriteBatch batch;
  for (uint64_t index = 0; index < 2000; ++index) {
    const uint32_t labels = index % 700 == 0 ? 3 : 1;
    batch.history.push_back(
        {3 * index, index, labels, "Inv-" + std::to_string(index * 7919) + "."});
  }
  ASSERT_TRUE(database->apply(batch));
  for (const HistoryRow& row : batch.history) {
    const HistoryQuery query{.containing = {{"iNV" + row.text.substr(3)}},
                             .newest_first = row.sequence % 2 == 0};
    ASSERT_EQ(database->history(query).value(), std::vector{row});
  }
  EXPECT_EQ(database->history({.from_sequence = 1, .with_labels = 2}).value(),
            (std::vector{batch.history[1400], batch.history[700]}));
}

TEST_F(DatabaseTest, ASearchOfManyTurnsMissesNoRowInEitherDirection) {
  const auto database = open();
  WriteBatch batch;
  for (uint64_t index = 0; index < 20'000; ++index)
    batch.history.push_back({2 * index, index, 1, "INV-"});
  ASSERT_TRUE(database->apply(batch));
  for (const char* text : {"v", "inv-"}) {
    HistoryQuery query{.from_sequence = 2,
                       .until_sequence = 39'998,
                       .containing = {{text}},
                       .newest_first = false,
                       .limit = 20'000};
    std::vector expected(batch.history.begin() + 1, batch.history.end() - 1);
    EXPECT_TRUE(database->history(query).value() == expected);
    query.newest_first = true;
    std::ranges::reverse(expected);
    EXPECT_TRUE(database->history(query).value() == expected);
  }
}

TEST(HistoryTable, ASearchOfAnyLengthPassesOverBlocksThatLackIt) {
  auto connection = sql::Connection::open(":memory:").value();
  ASSERT_TRUE(connection.script(history_table::kSchema));
  std::vector<HistoryRow> rows(25'600);
  for (uint64_t index = 0; index < rows.size(); ++index) {
    rows[index] = {index, index, 1, "INV-" + std::to_string(index * 7919) + "\nann"};
  }
  rows[9'000].text = "Q1-7V";
  ASSERT_TRUE(history_table::append(connection, rows));
  for (const char* text : {"q", "7v", "1-7", "q1-7v"}) {
    uint64_t to_read = 0;
    bool finds_it = false;
    for (history_table::Span left{0, rows.size()}; !left.empty();) {
      const uint64_t from = left.from;
      for (const auto spans = history_table::next_spans(
               connection, {.containing = {{text}}, .newest_first = false}, left);
           const history_table::Span& span : spans.value()) {
        to_read += span.until - span.from;
        finds_it |= span.from <= 9'000 && 9'000 < span.until;
      }
      EXPECT_LT((left.empty() ? rows.size() : left.from) - from, 10'000)
          << "one turn took them all";
    }
    EXPECT_TRUE(finds_it) << text;
    EXPECT_LT(to_read, rows.size() / 20) << text;
  }
}

TEST_F(DatabaseTest, ASearchStopsOnceItsCallerHasGone) {
  const auto database = open();
  WriteBatch batch;
  for (uint64_t index = 0; index < 5000; ++index) batch.history.push_back({index, index, 1, "INV"});
  ASSERT_TRUE(database->apply(batch));
  int asked = 0;
  EXPECT_FALSE(database->history({.limit = 5000, .is_abandoned = [&] { return ++asked == 2; }}));
  EXPECT_EQ(asked, 2);
}

TEST(HistoryQuery, SearchesForPlainTextInEitherCase) {
  EXPECT_TRUE(HistoryQuery{.containing = {{"nv-7"}}}.accepts(0, "INV-77"));
  EXPECT_FALSE(HistoryQuery{.containing = {{"I%7"}}}.accepts(0, "INV-77"));
  EXPECT_FALSE(HistoryQuery{.with_labels = 3}.accepts(1, "INV-77"));
}

TEST_F(DatabaseTest, NothingIsInTheClearAndOnlyThreeFilesAreOpen) {
  const auto database = open();
  WriteBatch batch = one_row("PLANTED-KEY", "PLANTED-VALUE");
  batch.history.push_back({1, 1, 0, "PLANTED-REF", bytes("PLANTED-AMOUNT")});
  ASSERT_TRUE(database->apply(batch) && database->sync());
  ASSERT_TRUE(database->back_up(folder.path() / "backup"));
  std::vector<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(folder.path())) {
    names.push_back(file.path().filename());
    const Bytes content = read_file(file).value();
    EXPECT_EQ(as_text(content).find("PLANTED"), std::string::npos);
    EXPECT_EQ(as_text(content).find("history"), std::string::npos);
  }
  EXPECT_THAT(names, ::testing::UnorderedElementsAre("wallet.db", "wallet.db-wal", "wallet.db-mark",
                                                     "backup"));
}

TEST_F(DatabaseTest, RefusesAnotherKeyAndASecondOpener) {
  auto database = open();
  ASSERT_TRUE(database->apply(one_row("a", "1")));
  EXPECT_EQ(open_database(folder.path() / "wallet.db", key).error().code, "in_use");
  database.reset();
  EXPECT_EQ(open_database(folder.path() / "wallet.db", crypto::random_key()).error().code,
            "wrong_key");
  EXPECT_EQ(get(*open(), "a"), bytes("1"));
}

TEST_F(DatabaseTest, ABackupHoldsWhatWasWrittenBeforeIt) {
  const auto database = open();
  const std::string large(5'000'000, 'x');  // So that it is copied in many parts.
  ASSERT_TRUE(database->apply(one_row("large", large)));
  ASSERT_TRUE(database->apply(one_row("a", "1")));
  ASSERT_TRUE(database->back_up(folder.path() / "backup"));
  ASSERT_TRUE(database->apply(one_row("a", "2")));
  EXPECT_EQ(get(*open("backup"), "a"), bytes("1"));
  EXPECT_TRUE(get(*open("backup"), "large") == bytes(large));
  EXPECT_EQ(get(*database, "a"), bytes("2"));
}

TEST_F(DatabaseTest, ALogCutAnywhereKeepsWholeBatchesInOrder) {
  open().reset();
  const auto database = open();
  std::vector<size_t> synced_sizes;
  for (uint64_t count = 1; count <= 4; ++count) {
    WriteBatch batch = one_row("count", std::to_string(count));
    batch.history.push_back({count, count, 0, "", Bytes(3000)});
    ASSERT_TRUE(database->apply(batch) && database->sync());
    synced_sizes.push_back(std::filesystem::file_size(folder.path() / "wallet.db-wal"));
  }
  const Bytes main = read_file(folder.path() / "wallet.db").value();
  const Bytes log = read_file(folder.path() / "wallet.db-wal").value();
  for (size_t cut = 0; cut <= log.size(); cut += 2060) {
    ASSERT_TRUE(write_file(folder.path() / "cut.db", main));
    ASSERT_TRUE(write_file(folder.path() / "cut.db-wal", ByteView(log).first(cut)));
    const auto survivor = open("cut.db");
    const size_t whole = std::ranges::count_if(synced_sizes, [&](size_t at) { return at <= cut; });
    EXPECT_EQ(survivor->history({}).value().size(), whole);
    EXPECT_EQ(get(*survivor, "count").value_or(bytes("0")), bytes(std::to_string(whole)));
  }
}

TEST_F(DatabaseTest, AWriteThatDoesNotFitChangesNothingAndWorksLater) {
  const auto database = open();
  WriteBatch batch = one_row("a", "1");
  batch.history.push_back({1, 1, 0, "", Bytes(1 << 20)});

  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &usual), 0);
  const rlimit tight{1 << 18, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &tight), 0);
  const Result<> refused = database->apply(batch);
  setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);

  EXPECT_EQ(refused.error().code, "storage");
  EXPECT_EQ(get(*database, "a"), std::nullopt);
  ASSERT_TRUE(database->apply(batch) && database->sync());
  EXPECT_EQ(database->history({}).value(), batch.history);
}

}  // namespace
}  // namespace pledger::wallet
