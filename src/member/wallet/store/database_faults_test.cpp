// The store on a disk that fails as real ones do under Linux.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <random>
#include <ranges>
#include <set>
#include <thread>

#include "base/files.h"
#include "base/temp_dir.h"
#include "testing/ruined_inode.h"
#include "testing/seeds.h"
#include "wallet/store/database.h"
#include "wallet/store/file_layer.h"
#include "wallet/store/growth_check.h"
#include "wallet/store/leftover_log.h"
#include "wallet/store/page_prints.h"
#include "wallet/store/pages.h"
#include "wallet/store/sql.h"

namespace pledger::wallet {
namespace {

namespace fs = std::filesystem;
using namespace std::string_literals;

std::function<void(int descriptor)> on_dropped_cache;
bool fails_syncs_of_folders = false;

// The real files play the page cache, and this keeps what has reached the disk beneath one store.
// While it is full, a sync of new blocks fails once and marks them clean. As on ext4, no later
// write to those blocks reaches the disk until the file's cache has been dropped.
class ThinVolume final : public sql::FileLayer {
 public:
  explicit ThinVolume(const fs::path& store)
      : images_{{Kind::main, {.path = store}},
                {Kind::log, {.path = log_of(store)}},
                {Kind::other, {.path = mark_of(store)}}} {
    images_[Kind::main].stored = read_file(store).value_or(Bytes());
    sqlite3_vfs_register(sqlite3_vfs_find(name()), /*makeDflt=*/1);
    on_dropped_cache = [this](int descriptor) { drop_cache(descriptor); };
    // A host's store opens its files as plain ones, so only their names tell their kinds.
    static const auto open_layered = vfs()->xOpen;
    vfs()->xOpen = [](sqlite3_vfs* layer, const char* path, sqlite3_file* file, int flags,
                      int* given) {
      auto& images = static_cast<ThinVolume*>(layer->pAppData)->images_;
      for (const auto& [kind, flag] :
           {std::pair(Kind::main, SQLITE_OPEN_MAIN_DB), std::pair(Kind::log, SQLITE_OPEN_WAL)}) {
        if (path != nullptr && images[kind].path == path)
          flags = (flags & ~SQLITE_OPEN_TRANSIENT_DB) | flag;
      }
      return open_layered(layer, path, file, flags, given);
    };
  }
  ~ThinVolume() override {
    on_dropped_cache = {};
    sqlite3_vfs_register(sqlite3_vfs_find("unix"), /*makeDflt=*/1);
  }

  int read(File file, std::span<uint8_t> out, int64_t offset) override {
    return before_read() ? FileLayer::read(file, out, offset) : SQLITE_IOERR_READ;
  }
  int write(File file, ByteView content, int64_t offset) override {
    if (!before_step(file.kind, /*is_sync=*/false)) return SQLITE_FULL;
    // A new store has a journal for a moment, before it has a mark.
    if (Image& image = images_[file.kind]; fs::exists(image.path)) {
      image.dirty.emplace_back(offset, to_bytes(content));
    }
    return FileLayer::write(file, content, offset);
  }
  int truncate(File file, int64_t size) override {
    if (!before_step(file.kind, /*is_sync=*/false)) return SQLITE_IOERR_TRUNCATE;
    Image& image = images_[file.kind];
    image.stored.resize(std::min<size_t>(image.stored.size(), size));
    const auto is_cut_off = [&](size_t block) { return block * kPageBytes >= size_t(size); };
    std::erase_if(image.unwritten, is_cut_off);
    std::erase_if(image.holes, is_cut_off);
    return FileLayer::truncate(file, size);
  }
  int sync(File file, int) override {
    if (!before_step(file.kind, /*is_sync=*/true)) return SQLITE_IOERR_FSYNC;
    return write_back(images_[file.kind]);
  }

  // With a seed, some of the writes that were not synced are there too, and some of the log's in
  // part.
  void write_what_a_power_cut_leaves(const fs::path& file, std::optional<uint64_t> seed = {}) {
    std::mt19937_64 random(seed.value_or(0));
    for (const auto& [kind, path] :
         {std::pair(Kind::main, file), std::pair(Kind::log, log_of(file)),
          std::pair(Kind::other, mark_of(file))}) {
      Bytes left = images_[kind].stored;
      const uint64_t kept_quarters = seed ? random() % 5 : 0;
      for (const auto& [offset, content] : images_[kind].dirty) {
        if (random() % 4 >= kept_quarters) continue;
        const size_t size =
            kind == Kind::log && random() % 8 == 0 ? content.size() / 2 : content.size();
        left.resize(std::max(left.size(), offset + size));
        std::copy_n(content.begin(), size, &left[offset]);
      }
      std::ofstream(path) << as_text(left);
    }
  }

  bool is_full = false;
  bool hides_failures = false;  // As a loop device does with the end of a write that ran short.
  // Runs before each write, truncation and sync, which fails if it returns false.
  std::function<bool(Kind kind, bool is_sync)> before_step = [](Kind, bool) { return true; };
  std::function<bool()> before_read = [] { return true; };  // The same for each read.

 private:
  struct Image {
    fs::path path{};
    Bytes stored{};
    std::vector<std::pair<size_t, Bytes>> dirty{};
    std::set<size_t> unwritten{};  // Blocks.
    std::set<size_t> holes{};      // Those that are still new to the disk.
  };

  int write_back(Image& image) const {
    int status = SQLITE_OK;
    const size_t allotted = (image.stored.size() + kPageBytes - 1) / kPageBytes;
    for (const auto& [offset, content] : std::exchange(image.dirty, {})) {
      for (size_t done = 0, count = 0; done < content.size(); done += count) {
        const size_t at = offset + done;
        count = std::min(content.size() - done, kPageBytes - at % kPageBytes);
        if (is_full && (at / kPageBytes >= allotted || image.holes.contains(at / kPageBytes))) {
          image.holes.insert(at / kPageBytes);
          image.unwritten.insert(at / kPageBytes);
          status = SQLITE_IOERR_FSYNC;
        }
        if (hides_failures) image.stored.resize(std::max(image.stored.size(), at + count));
        if (image.unwritten.contains(at / kPageBytes)) continue;
        image.holes.erase(at / kPageBytes);
        image.stored.resize(std::max(image.stored.size(), at + count));
        std::copy_n(&content[done], count, &image.stored[at]);
      }
    }
    return hides_failures ? SQLITE_OK : status;
  }

  void drop_cache(int descriptor) {
    for (auto& [kind, image] : images_) {
      std::error_code missing;
      if (!fs::equivalent(image.path, "/proc/self/fd/" + std::to_string(descriptor), missing)) {
        continue;
      }
      write_back(image);
      image.unwritten.clear();
      std::ofstream(image.path) << as_text(image.stored);
    }
  }

  std::map<Kind, Image> images_;
};

// Reports success for one rewriting of a page of the store's own file, and does not do it.
class ForgetfulDisk final : public sql::FileLayer {
 public:
  explicit ForgetfulDisk(size_t store_bytes, int writes_before)
      : store_bytes_(store_bytes), writes_left_(writes_before) {
    sqlite3_vfs_register(sqlite3_vfs_find(name()), /*makeDflt=*/1);
  }
  ~ForgetfulDisk() override { sqlite3_vfs_register(sqlite3_vfs_find("unix"), /*makeDflt=*/1); }

  bool has_dropped() const { return writes_left_ < 0; }

  // No page of so short a log is aligned.
  int write(File file, ByteView content, int64_t offset) override {
    const bool rewrites = content.size() == kPageBytes && offset % kPageBytes == 0 &&
                          std::cmp_less(offset, store_bytes_);
    return rewrites && writes_left_-- == 0 ? SQLITE_OK : FileLayer::write(file, content, offset);
  }

 private:
  size_t store_bytes_;
  int writes_left_;
};

class DatabaseFaults : public ::testing::Test {
 protected:
  Result<std::shared_ptr<Storage>> try_to_open(const fs::path& path) {
    has_lost_writes = false;
    const auto on_lost_writes = [this]() -> Result<> {
      has_lost_writes = true;
      return {};
    };
    return open_database(path, key, on_lost_writes, keeping);
  }
  std::shared_ptr<Storage> open(const fs::path& path) { return try_to_open(path).value(); }
  bool is_called_damaged(const fs::path& path) {
    const auto database = try_to_open(path);
    return !database && database.error().message == damaged_store().message;
  }
  // Returns whether a wallet would have acknowledged it.
  bool save(Storage& storage, size_t value_bytes = 100) {
    const Bytes name = to_bytes(as_bytes(std::to_string(++tried)));
    return storage.apply_and_sync({.tables = {{"table", {{name, Bytes(value_bytes, 7)}}}}})
        .has_value();
  }
  void save_many(Storage& storage, int count) {
    for (int done = 0; done < count; ++done) ASSERT_TRUE(save(storage));
  }
  static size_t rows_in(Storage& storage) { return storage.list("table", {}).value().size(); }
  // Returns a store as a kill of the running one would leave it.
  fs::path killed() {
    fs::path copy = new_name();
    copy_store(file, copy);
    return copy;
  }
  fs::path new_name() { return folder.path() / ("killed-" + std::to_string(++kills)); }
  static void copy_store(const fs::path& from, const fs::path& to) {
    for (const char* ending : {"", "-wal", "-mark", "-prints"}) {
      std::error_code missing;
      fs::remove(fs::path(to).concat(ending), missing);
      fs::copy_file(fs::path(from).concat(ending), fs::path(to).concat(ending), missing);
    }
  }
  // In a log that has only grown.
  size_t end_of_last_commit() const { return fs::file_size(log_of(file)); }
  void restart(std::shared_ptr<Storage>& database) {
    const fs::path cache = killed();
    database.reset();
    copy_store(cache, file);
    database = open(file);
  }
  // Returns what a kill would leave before each write and sync of a checkpoint that adds no page.
  std::vector<fs::path> kills_within_a_checkpoint() {
    std::vector<fs::path> left;
    ThinVolume volume(file);
    auto database = open(file);
    EXPECT_TRUE(database->apply_and_sync({.tables = {{"table", {{Bytes{'1'}, Bytes(100, 8)}}}}}));
    EXPECT_TRUE(database->apply_and_sync({.tables = {{"table", {{Bytes{'9'}, Bytes(100, 8)}}}}}));
    volume.before_step = [&](ThinVolume::Kind kind, bool) {
      if (kind == ThinVolume::Kind::main) left.push_back(killed());
      return true;
    };
    database.reset();
    return left;
  }
  // Syncs of one commit and of several, a checkpoint, a log that is used again, and a close.
  void live_a_life(size_t& acknowledged) {
    const auto database = open_database(file, key, {}, keeping);
    if (!database) return;
    const auto put = [&](size_t bytes, bool is_synced) {
      const Bytes name = to_bytes(as_bytes(std::to_string(++tried)));
      if (!(*database)->apply({.tables = {{"table", {{name, Bytes(bytes, 7)}}}}})) return;
      if (is_synced && (*database)->sync()) acknowledged = rows_in(**database);
    };
    for (const bool is_synced : {true, false, false, true}) put(100, is_synced);
    put(2'100'000, true);
    for (const bool is_synced : {true, true, false, false}) put(100, is_synced);
  }
  // Whether a step of that life is worth a try: each sync, the steps just after, and a few more.
  bool is_notable(bool is_sync) {
    const bool is_near = steps_since_sync < 2 || steps_since_sync % 400 == 0;
    steps_since_sync = is_sync ? 0 : steps_since_sync + 1;
    return is_sync || is_near;
  }
  static void change(const fs::path& path, const std::function<void(Bytes&)>& edit) {
    Bytes content = read_file(path).value();
    edit(content);
    ASSERT_TRUE(write_file(path, content));
  }

  TempDir folder;
  fs::path file = folder.path() / "wallet.db";
  fs::path other = folder.path() / "other.db";
  crypto::Key key = crypto::random_key();
  Keeping keeping;
  bool has_lost_writes = false;
  size_t tried = 0;
  size_t kills = 0;
  size_t steps_since_sync = 0;
};

// These also run on a host's store. Its last close is always called clean, as after a power cut
// that has taken the host's flag.
class AnyDatabaseFaults : public DatabaseFaults, public ::testing::WithParamInterface<bool> {
 protected:
  AnyDatabaseFaults() {
    keeping = {.is_one_of_many = GetParam(), .was_closed_cleanly = GetParam()};
  }
};

INSTANTIATE_TEST_SUITE_P(Hosted, AnyDatabaseFaults, ::testing::Bool());

TEST_P(AnyDatabaseFaults, NothingIsAcknowledgedAfterASyncThatFailedInACheckpoint) {
  size_t acknowledged = 0;
  {
    ThinVolume volume(file);
    const auto database = open(file);
    save_many(*database, 600);  // The log has been used again, so it needs no new blocks for now.
    volume.is_full = true;
    while (tried < 3000 && save(*database, 3000)) acknowledged = tried;
    EXPECT_LT(tried, 3000);
    volume.is_full = false;
    EXPECT_FALSE(save(*database));
    EXPECT_FALSE(database->sync());
    volume.write_what_a_power_cut_leaves(other);
  }
  EXPECT_GE(rows_in(*open(other)), acknowledged);
}

TEST_P(AnyDatabaseFaults, NewPagesThatTheDiskDropsInSilenceLoseNothingThatWasAcknowledged) {
  // A young log is the first to need new blocks. Once it is used again, the store's own file is.
  for (const int saved_before : {5, 600}) {
    const fs::path store = folder.path() / ("after-" + std::to_string(saved_before));
    size_t acknowledged = 0;
    tried = 0;
    {
      ThinVolume volume(store);
      const auto database = open(store);
      save_many(*database, saved_before);
      acknowledged = tried;
      volume.is_full = volume.hides_failures = true;
      while (tried < 1500 && save(*database, 3000)) acknowledged = tried;
      ASSERT_LT(tried, 1500) << saved_before;
      volume.write_what_a_power_cut_leaves(other);
    }
    EXPECT_GE(rows_in(*open(other)), acknowledged);
    EXPECT_FALSE(has_lost_writes);
    EXPECT_TRUE(check_database(other, key));
  }
}

TEST_P(AnyDatabaseFaults, ARewrittenPageThatTheDiskDropsInSilenceLosesNothingThatWasAcknowledged) {
  int writes_before = 0;
  for (bool has_dropped = true; has_dropped; ++writes_before) {
    file = new_name();
    tried = 0;
    size_t acknowledged = 12;
    for (const auto database = open(file); tried < acknowledged;) ASSERT_TRUE(save(*database, 700));
    {
      const ForgetfulDisk disk(fs::file_size(file), writes_before);
      // Opening it and closing it each make a checkpoint.
      if (const auto database = try_to_open(file)) {
        while (acknowledged < 24 && save(**database, 700)) ++acknowledged;
      }
      has_dropped = disk.has_dropped();
    }
    keeping.was_closed_cleanly = false;
    EXPECT_EQ(rows_in(*open(file)), acknowledged) << writes_before;
    EXPECT_FALSE(has_lost_writes);
    EXPECT_TRUE(check_database(file, key)) << writes_before;
  }
  EXPECT_GT(writes_before, 3);
}

TEST_F(DatabaseFaults, AHostsStoreGoesOnWithItsLogAfterAKillAndStillMissesItsEnd) {
  keeping = {.is_one_of_many = true};
  auto database = open(file);
  for (int round = 0; round < 12; ++round) {
    ASSERT_TRUE(save(*database, round % 4 == 3 ? 2'100'000 : 100));  // That fills the log.
    ASSERT_TRUE(save(*database));
    const Bytes before = read_file(file).value();
    restart(database);
    EXPECT_EQ(read_file(file).value(), before);
    EXPECT_EQ(rows_in(*database), tried);
    EXPECT_FALSE(has_lost_writes);
  }
  ASSERT_TRUE(save(*database));
  const fs::path cut = killed();
  fs::resize_file(log_of(cut), kLogHeaderBytes + kFrameBytes);
  EXPECT_LT(rows_in(*open(cut)), tried);
  EXPECT_TRUE(has_lost_writes);
}

TEST_F(DatabaseFaults, APageThatGoesBackToAnEarlierStateIsNoticed) {
  const auto put = [&](uint8_t value) {
    EXPECT_TRUE(open(file)->apply_and_sync({.tables = {{"table", {{Bytes{1}, Bytes{value}}}}}}));
    return read_file(file).value();
  };
  const Bytes earlier = put(1);
  const Bytes later = put(2);
  for (size_t at = kPageBytes; at < earlier.size(); at += kPageBytes) {
    Bytes mixed = later;
    std::copy_n(&earlier[at], kPageBytes, &mixed[at]);
    const fs::path copy = killed();
    std::ofstream(copy) << as_text(mixed);
    const auto database = try_to_open(copy);
    if (!database || has_lost_writes) continue;
    if (const auto value = (*database)->get("table", Bytes{1})) {
      EXPECT_EQ(*value, Bytes{2});
    }
  }
}

// Each of its rows is rewritten in every round, and says which round that was.
class OldPages : public DatabaseFaults, public ::testing::WithParamInterface<int> {
 protected:
  void write_round(Storage& storage, uint8_t round) {
    WriteBatch batch;
    for (int row = 0; row < GetParam(); ++row)
      batch.tables["table"][to_bytes(as_bytes(std::to_string(row)))] = Bytes(900, round);
    ASSERT_TRUE(storage.apply_and_sync(batch));
  }
  Bytes after_round(uint8_t round) {
    write_round(*open(file), round);
    return read_file(file).value();
  }
  // Returns whether the store is called damaged. Otherwise it must show that round and no other.
  bool is_noticed(Storage& storage, uint8_t round) {
    const auto rows = storage.list("table", {});
    EXPECT_EQ(storage.damage().has_value(), !rows);
    if (!rows) return true;
    EXPECT_EQ(std::ranges::count(*rows, Bytes(900, round), &Row::value), GetParam());
    return false;
  }
  bool is_noticed(const fs::path& store, uint8_t round) {
    const auto database = try_to_open(store);
    EXPECT_FALSE(has_lost_writes);
    if (database) return is_noticed(**database, round);
    EXPECT_EQ(database.error().message, damaged_store().message);
    return true;
  }
  static void put_back(const fs::path& path, const Bytes& earlier, size_t at, size_t bytes) {
    std::fstream(path).seekp(static_cast<std::streamoff>(at))
        << as_text(ByteView(earlier).subspan(at, bytes));
  }
  // The first pages, and then a few of the rest.
  static std::vector<size_t> some_pages_of(const Bytes& store) {
    std::vector<size_t> offsets;
    for (size_t page = 0; (page + 1) * kPageBytes <= store.size(); page += page < 8 ? 1 : 9)
      offsets.push_back(page * kPageBytes);
    return offsets;
  }
};

// The second is large enough to save its prints.
INSTANTIATE_TEST_SUITE_P(Rows, OldPages, ::testing::Values(20, 300));

TEST_P(OldPages, NoneIsReadFromAStoreThatWasClosedOrFromItsCopy) {
  const Bytes earlier = after_round(1);
  const Bytes later = after_round(2);
  EXPECT_EQ(fs::exists(fs::path(file).concat("-prints")), GetParam() > 100);
  size_t noticed = 0;
  for (const size_t at : some_pages_of(earlier)) {
    const fs::path store = killed();
    put_back(store, earlier, at, kPageBytes);
    const bool is_mixed = read_file(store).value() != later;
    fs::copy_file(store, other, fs::copy_options::overwrite_existing);
    EXPECT_EQ(check_backup_file(other, key).has_value(), !is_mixed) << at;
    noticed += is_noticed(store, 2) ? 1 : 0;
  }
  EXPECT_GE(noticed, 5);
}

TEST_P(OldPages, NoneIsReadFromAStoreThatIsOpen) {
  const Bytes earlier = after_round(1);
  after_round(2);
  size_t noticed = 0;
  for (const size_t at : some_pages_of(earlier)) {
    const fs::path store = killed();
    const auto database = open(store);
    put_back(store, earlier, at, kPageBytes);
    noticed += is_noticed(*database, 2) ? 1 : 0;
  }
  EXPECT_GE(noticed, 4);
}

TEST_P(OldPages, NoneIsReadAfterAKillAtAnyStepOfACheckpointThatAlsoLosesTheSavedPrints) {
  const Bytes earlier = after_round(1);
  after_round(2);
  std::vector<fs::path> left;
  {
    ThinVolume volume(file);
    auto database = open(file);
    ASSERT_TRUE(database->apply_and_sync({.tables = {{"z", {{Bytes{1}, Bytes(9000, 8)}}}}}));
    volume.before_step = [&](ThinVolume::Kind kind, bool) {
      if (kind == ThinVolume::Kind::main) left.push_back(killed());
      return true;
    };
    database.reset();
  }
  ASSERT_GE(left.size(), 6);
  for (const fs::path& store : left) {
    fs::remove(fs::path(store).concat("-prints"));
    copy_store(store, other);
    EXPECT_FALSE(is_noticed(other, 2)) << store;
    put_back(store, earlier, 5 * kPageBytes, kPageBytes);
    EXPECT_TRUE(is_noticed(store, 2)) << store;
  }
}

TEST_P(OldPages, NoneIsCopiedFromALogThatIsUsedAgain) {
  after_round(1);
  const auto database = open(file);
  write_round(*database, 2);
  ASSERT_TRUE(database->back_up(other));
  write_round(*database, 3);
  const Bytes earlier_log = read_file(log_of(file)).value();
  ASSERT_TRUE(database->back_up(other));
  write_round(*database, 4);
  put_back(log_of(file), earlier_log, kLogHeaderBytes + 2 * kFrameBytes, kFrameBytes);
  EXPECT_FALSE(database->back_up(other));
  EXPECT_TRUE(database->damage());
}

TEST_P(OldPages, SavedPrintsThatAreOldOrBadOnlyCostTime) {
  const Bytes earlier = after_round(1);
  const fs::path prints = fs::path(file).concat("-prints");
  const Bytes earlier_prints = read_file(prints).value_or(Bytes());
  after_round(2);
  for (const Bytes& content : {earlier_prints, Bytes(), Bytes(999, 7)}) {
    ASSERT_TRUE(write_file(prints, content));
    EXPECT_FALSE(is_noticed(file, 2));
  }
  ASSERT_TRUE(write_file(file, earlier));  // A whole earlier store is for its provenance to judge.
  EXPECT_FALSE(is_noticed(file, 1));
}

TEST_F(DatabaseFaults, APageThatAPowerCutGarbledInACheckpointComesBackFromTheLog) {
  save_many(*open(file), 100);
  const Bytes before = read_file(file).value();
  const std::vector<fs::path> left = kills_within_a_checkpoint();
  const fs::path& store = left.at(left.size() - 3);
  change(store, [&](Bytes& content) {
    const auto changed = std::ranges::mismatch(content | std::views::drop(kPageBytes),
                                               before | std::views::drop(kPageBytes));
    ASSERT_NE(changed.in1, content.end());
    std::fill_n(&content[(changed.in1 - content.begin()) / kPageBytes * kPageBytes], kPageBytes, 9);
  });
  EXPECT_EQ(rows_in(*open(store)), 100);
  EXPECT_TRUE(check_database(store, key));
}

TEST_P(AnyDatabaseFaults, RestartsWhileTheDiskStillDropsNewPagesLoseNothingThatWasAcknowledged) {
  for (const int saved_before : {5, 600}) {
    file = new_name();
    size_t acknowledged = 0;
    {
      ThinVolume volume(file);
      auto database = try_to_open(file);
      save_many(**database, saved_before);
      acknowledged = rows_in(**database);
      volume.is_full = volume.hides_failures = true;
      for (int start = 0; start < 3; ++start) {
        while (database && acknowledged < 1500 && save(**database, 3000)) ++acknowledged;
        ASSERT_LT(acknowledged, 1500) << saved_before;
        const fs::path cache = killed();
        database = nullptr;
        copy_store(cache, file);
        database = try_to_open(file);
      }
      volume.write_what_a_power_cut_leaves(other);
    }
    ASSERT_TRUE(check_database(other, key)) << saved_before;
    EXPECT_GE(rows_in(*open(other)), acknowledged);
  }
}

TEST_P(AnyDatabaseFaults, NothingIsAcknowledgedInALogWhoseNameMayBeLost) {
  save_many(*open(file), 1);
  fails_syncs_of_folders = true;
  const auto database = try_to_open(file);
  EXPECT_FALSE(database && save(**database));
  fails_syncs_of_folders = false;
  EXPECT_FALSE(database && save(**database));
}

TEST_P(AnyDatabaseFaults, AMomentWithNoDescriptorToSpareFailsNoSync) {
  const auto database = open(file);
  save_many(*database, 1);
  ASSERT_TRUE(database->apply({.tables = {{"table", {{Bytes{'x'}, Bytes(9000, 7)}}}}}));
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  std::atomic<bool> is_short = false;
  std::jthread shortage([&] {
    ::setrlimit(RLIMIT_NOFILE, &none);
    is_short = true;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    ::setrlimit(RLIMIT_NOFILE, &usual);
  });
  while (!is_short) std::this_thread::yield();
  const Result<> synced = database->sync();
  shortage.join();
  EXPECT_TRUE(synced);
  EXPECT_TRUE(save(*database));
}

// A new page replaces no print, so its label ends in the two low bytes of the sum and six zeros.
TEST(GrowthCheck, TakesANewPageWhoseLabelEndsInZerosButNotOneThatLostASector) {
  const TempDir folder;
  const std::filesystem::path file = folder.path() / "store";
  ASSERT_TRUE(write_file(file, {}));
  GrowthCheck check;
  ASSERT_TRUE(check.watch(file, false));
  Bytes page = PagePrints().labelled(Bytes(kPageBytes, 1), 2);
  const auto read = [&](std::span<uint8_t> out, int64_t) {
    std::ranges::copy(page, out.begin());
    return true;
  };
  EXPECT_TRUE(check.are_on_disk({kPageBytes}, read));
  std::ranges::fill(std::span(page).last(512), 0);
  EXPECT_FALSE(check.are_on_disk({kPageBytes}, read));
}

TEST(GrowthCheck, SeesADroppedBlockThatHoldsOnlyTheLastBytesOfAPage) {
  constexpr int64_t kOffset = kLogHeaderBytes + 511 * (kFrameHeaderBytes + kPageBytes) - kPageBytes;
  const TempDir folder;
  ASSERT_TRUE(write_file(folder.path() / "log", {}));
  GrowthCheck growth;
  ASSERT_TRUE(growth.watch(folder.path() / "log", /*keeps_open=*/true));
  for (const size_t dropped : {size_t{0}, kOffset % kPageBytes}) {
    const auto read = [&](std::span<uint8_t> out, int64_t) {
      std::ranges::fill(out, 7);
      std::ranges::fill(out.last(dropped), 0);
      return true;
    };
    EXPECT_EQ(growth.are_on_disk({kOffset}, read), dropped == 0);
  }
}

TEST_F(DatabaseFaults, ABackupDoesNotUseUpTheReportOfAFailedSync) {
  ThinVolume volume(file);
  const auto database = open(file);
  ASSERT_TRUE(save(*database));
  volume.is_full = true;
  ASSERT_TRUE(database->apply({.history = {{1, 1, 0, "", Bytes(100'000)}}}));
  EXPECT_FALSE(database->back_up(other));
  EXPECT_FALSE(database->sync());
}

TEST_P(AnyDatabaseFaults, ARestartAfterAFailedSyncBuildsOnlyOnWhatIsOnTheDisk) {
  size_t shown = 0;
  {
    ThinVolume volume(file);
    auto database = open(file);
    save_many(*database, 5);
    volume.is_full = true;
    EXPECT_FALSE(save(*database, 100'000));
    volume.is_full = false;
    restart(database);
    shown = rows_in(*database);
    EXPECT_GE(shown, 5);
    save_many(*database, 20);
    volume.write_what_a_power_cut_leaves(other);
  }
  EXPECT_EQ(rows_in(*open(other)), shown + 20);
  EXPECT_FALSE(has_lost_writes);
}

TEST_P(AnyDatabaseFaults, ARestartAfterAFailedCheckpointLeavesNoHoleInTheStore) {
  size_t acknowledged = 0;
  {
    ThinVolume volume(file);
    auto database = open(file);
    ASSERT_TRUE(save(*database, 3'000'000));  // From now on the log needs no new blocks.
    ASSERT_TRUE(save(*database));
    volume.is_full = true;
    while (tried < 3000 && save(*database, 3000)) acknowledged = tried;
    volume.is_full = false;
    restart(database);
    save_many(*database, 20);
    volume.write_what_a_power_cut_leaves(other);
  }
  ASSERT_TRUE(check_database(other, key));
  EXPECT_GE(rows_in(*open(other)), acknowledged + 20);
}

// Fails the reads past the first page of each store that is opened while it lives.
class UnreadableVolume final : public sql::FileLayer {
 public:
  UnreadableVolume() { sqlite3_vfs_register(sqlite3_vfs_find(name()), /*makeDflt=*/1); }
  ~UnreadableVolume() override { sqlite3_vfs_register(sqlite3_vfs_find("unix"), /*makeDflt=*/1); }

  int read(File file, std::span<uint8_t> out, int64_t offset) override {
    if (file.kind == Kind::main && size_t(offset) >= kPageBytes) return SQLITE_IOERR_READ;
    return FileLayer::read(file, out, offset);
  }
};

// A member of a group opens its store again after a failed read. A lone wallet is restarted.
TEST_F(DatabaseFaults, AReadThatFailsAnywhereCountsAsAFailedReadAndLosesNothing) {
  size_t stopped = 0;
  for (size_t first_bad = 0, reads = 0; first_bad <= reads; ++first_bad) {
    file = new_name();
    ThinVolume volume(file);
    auto database = open(file);
    save_many(*database, 2);
    sqlite3_vfs_register(sqlite3_vfs_find("unix"), /*makeDflt=*/1);  // For the backup's copy.
    reads = 0;
    volume.before_read = [&] { return reads++ != first_bad; };
    size_t acknowledged = 2;
    for (const bool is_checkpointed : {false, true, false}) {
      if (is_checkpointed) (void)database->back_up(other);
      acknowledged += save(*database) ? 1 : 0;
    }
    volume.before_read = [] { return true; };
    if (acknowledged < 5) {
      ++stopped;
      ASSERT_EQ(database->damage().value_or(Error{}).message, unreadable_store().message);
      EXPECT_FALSE(save(*database));
    }
    database.reset();
    sqlite3_vfs_register(sqlite3_vfs_find(volume.name()), /*makeDflt=*/1);
    EXPECT_GE(rows_in(*open(file)), acknowledged);
    EXPECT_FALSE(has_lost_writes);
  }
  EXPECT_GT(stopped, 10);
}

TEST_F(DatabaseFaults, ACheckWhoseReadsFailSaysSoAndBlamesNeitherTheKeyNorThePages) {
  save_many(*open(file), 2);
  ThinVolume volume(file);
  size_t failures = 0;
  for (size_t first_bad = 0, reads = 0; first_bad <= reads; ++first_bad) {
    reads = 0;
    volume.before_read = [&] { return reads++ < first_bad; };
    const Result<> checked = check_database(file, key);
    if (checked) continue;
    ++failures;
    EXPECT_EQ(checked.error().message, unreadable_store().message) << first_bad;
  }
  EXPECT_GT(failures, 3);
  volume.before_read = [] { return true; };
  EXPECT_TRUE(check_database(file, key));
}

TEST_F(DatabaseFaults, NewPagesThatCouldNotBeReadBackAreNeverTakenForDurable) {
  ThinVolume volume(file);
  auto database = open(file);
  save_many(*database, 5);
  volume.is_full = volume.hides_failures = true;
  ASSERT_TRUE(database->apply({.tables = {{"table", {{Bytes{0}, Bytes(100'000)}}}}}));
  volume.before_read = [] { return false; };
  EXPECT_FALSE(database->sync());
  volume.before_read = [] { return true; };
  volume.is_full = false;
  EXPECT_FALSE(database->sync());
  database.reset();
  EXPECT_EQ(rows_in(*open(file)), 5);
}

TEST_F(DatabaseFaults, ASyncThatReallyFailedIsNotTakenForAFailedRead) {
  ThinVolume volume(file);
  const auto database = open(file);
  save_many(*database, 5);
  volume.is_full = true;
  ASSERT_TRUE(database->apply({.tables = {{"table", {{Bytes{0}, Bytes(100'000)}}}}}));
  volume.before_read = [] { return false; };
  EXPECT_FALSE(database->sync());
  EXPECT_FALSE(database->damage());
}

TEST_F(DatabaseFaults, AFailedReadOfABackupsCopyDoesNotStopTheLiveStore) {
  const auto database = open(file);
  save_many(*database, 5);
  {
    UnreadableVolume volume;
    ASSERT_FALSE(database->back_up(other));
  }
  ASSERT_EQ(rows_in(*open(killed())), 5);
  EXPECT_TRUE(save(*database));
}

TEST_F(DatabaseFaults, AKillAtAnyMomentIsNotTakenForALoss) {
  const auto database = open(file);
  for (int round = 0; round < 40; ++round) {
    ASSERT_TRUE(save(*database, round % 2 == 0 ? 300'000 : 10));
    if (round % 13 == 0) {
      ASSERT_TRUE(database->back_up(other));
    }
    EXPECT_EQ(rows_in(*open(killed())), tried);
    EXPECT_FALSE(has_lost_writes) << round;
  }
}

TEST_F(DatabaseFaults, ATornLastCommitIsNotTakenForALoss) {
  const auto database = open(file);
  save_many(*database, 5);
  const size_t synced = end_of_last_commit();
  const Bytes before = read_file(log_of(file)).value();
  ASSERT_TRUE(database->apply({.history = {{1, 1, 0, "", Bytes(50'000)}}}));
  const std::vector<std::function<void(Bytes&)>> tears{
      [&](Bytes& log) { std::fill_n(&log[synced + 5000], 4096, 0); },
      [&](Bytes& log) { std::ranges::copy(before, log.begin()); }};
  for (const auto& tear : tears) {
    const fs::path torn = killed();
    change(log_of(torn), tear);
    EXPECT_EQ(rows_in(*open(torn)), 5);
    EXPECT_FALSE(has_lost_writes);
  }
}

TEST_F(DatabaseFaults, ABadBitInTheLogIsReportedAsLostWrites) {
  const auto database = open(file);
  save_many(*database, 20);
  const size_t in_last_commit = end_of_last_commit() - 100;
  for (const size_t place : std::vector<size_t>{0, 17, 30, 42, 5000, 30'000, in_last_commit}) {
    const fs::path damaged = killed();
    change(log_of(damaged), [&](Bytes& log) { log.at(place) ^= 1; });
    EXPECT_LT(rows_in(*open(damaged)), tried);
    EXPECT_TRUE(has_lost_writes) << place;
  }
}

TEST_F(DatabaseFaults, NoLostBlockOfTheLogDropsACommitInSilence) {
  const auto database = open(file);
  save_many(*database, 5);
  for (size_t at = 0; at < fs::file_size(log_of(file)); at += kPageBytes) {
    const fs::path damaged = killed();
    change(log_of(damaged),
           [&](Bytes& log) { std::fill_n(&log[at], std::min(kPageBytes, log.size() - at), 0); });
    EXPECT_EQ(rows_in(*open(damaged)) < tried, has_lost_writes) << at;
  }
}

TEST_F(DatabaseFaults, ALogThatIsCutShortIsReportedAsLostWrites) {
  const auto database = open(file);
  save_many(*database, 4);
  const size_t whole_commits = end_of_last_commit();
  save_many(*database, 1);
  for (const size_t size : {end_of_last_commit() - 1, whole_commits, kPageBytes, size_t{0}}) {
    const fs::path damaged = killed();
    fs::resize_file(log_of(damaged), size);
    EXPECT_LT(rows_in(*open(damaged)), tried);
    EXPECT_TRUE(has_lost_writes) << size;
    open(damaged);
    EXPECT_FALSE(has_lost_writes) << size;
  }
}

TEST_P(AnyDatabaseFaults, OnlyALogThatIsLostIsReportedAfterAKillOrAPowerCutAtAnyStep) {
  struct Left {
    fs::path store;
    size_t acknowledged = 0;
    bool is_sound = true;
  };
  for (const uint64_t seed : test_seeds(1, 1)) {
    file = new_name();
    open(file);
    std::vector<Left> all;
    {
      ThinVolume volume(file);
      size_t acknowledged = 0;
      volume.before_step = [&](ThinVolume::Kind, bool is_sync) {
        if (!is_notable(is_sync)) return true;
        all.push_back({killed(), acknowledged});
        for (const bool is_sound : {true, false}) {
          all.push_back({new_name(), acknowledged, is_sound});
          volume.write_what_a_power_cut_leaves(all.back().store, seed << 32 | kills);
        }
        return true;
      };
      live_a_life(acknowledged);
      EXPECT_EQ(acknowledged, 7);
    }
    size_t reported = 0;
    size_t refused = 0;
    for (const auto& [store, acknowledged, is_sound] : all) {
      if (!is_sound) fs::remove(log_of(store));
      const auto database = try_to_open(store);
      if (!is_sound && !database) {
        ASSERT_TRUE(is_called_damaged(store)) << store;
        ++refused;
        continue;
      }
      ASSERT_TRUE(database) << store;
      if (!is_sound && has_lost_writes) {
        // It is just as the last whole checkpoint left it, before any row or after the fifth.
        const size_t rows = rows_in(**database);
        ASSERT_TRUE(rows == 0 || rows == 5) << store;
        ASSERT_TRUE((*database)->back_up(other)) << store;
        ++reported;
        continue;
      }
      ASSERT_FALSE(has_lost_writes) << store;
      ASSERT_GE(rows_in(**database), acknowledged) << store;
    }
    EXPECT_GT(reported, 10);
    EXPECT_GT(refused, 2);
  }
}

TEST_F(DatabaseFaults, AHalfCopiedStoreWithoutItsWholeLogIsDamagedAtEveryStart) {
  save_many(*open(file), 100);
  const std::vector<fs::path> left = kills_within_a_checkpoint();
  ASSERT_GE(left.size(), 4);
  for (const fs::path& store : std::span(left).first(left.size() - 1)) {
    change(log_of(store), [](Bytes& log) { log.at(200) ^= 1; });
    EXPECT_TRUE(is_called_damaged(store)) << store;
    EXPECT_TRUE(is_called_damaged(store)) << store;
    change(log_of(store), [](Bytes& log) { log.at(200) ^= 1; });
    EXPECT_EQ(open(store)->get("table", Bytes{'9'}).value(), Bytes(100, 8));
    EXPECT_FALSE(has_lost_writes);
  }
}

TEST_F(DatabaseFaults, AWholeCheckpointThatWasNotYetMarkedNeedsNoLog) {
  save_many(*open(file), 100);
  const fs::path store = kills_within_a_checkpoint().back();
  fs::resize_file(log_of(store), fs::file_size(log_of(store)) - 1);
  EXPECT_EQ(open(store)->get("table", Bytes{'9'}).value(), Bytes(100, 8));
  EXPECT_FALSE(has_lost_writes);
}

// As an earlier release would, which leaves the mark alone.
TEST_F(DatabaseFaults, ACheckpointThatAnotherProgramFinishedIsNoFault) {
  save_many(*open(file), 100);
  for (const fs::path& store : kills_within_a_checkpoint()) {
    fs::rename(mark_of(store), other);
    open(store);
    fs::rename(other, mark_of(store));
    EXPECT_EQ(open(store)->get("table", Bytes{'9'}).value(), Bytes(100, 8));
    EXPECT_FALSE(has_lost_writes) << store;
  }
}

TEST_F(DatabaseFaults, TheMarkOfAHalfCopiedStoreDoesNotCondemnAnotherInItsPlace) {
  save_many(*open(file), 50);
  fs::copy_file(file, other);
  save_many(*open(file), 50);
  for (const fs::path& store : kills_within_a_checkpoint()) {
    fs::remove(log_of(store));
    fs::copy_file(other, store, fs::copy_options::overwrite_existing);
    EXPECT_EQ(rows_in(*open(store)), 50);
  }
}

TEST_P(AnyDatabaseFaults, NoFailedWriteOrSyncIsTakenForALoss) {
  bool has_failed = true;
  for (size_t failing = 1; has_failed; ++failing) {
    file = new_name();
    open(file);
    size_t acknowledged = 0;
    {
      ThinVolume volume(file);
      size_t steps = steps_since_sync = 0;
      volume.before_step = [&](ThinVolume::Kind, bool is_sync) {
        return !is_notable(is_sync) || ++steps != failing;
      };
      live_a_life(acknowledged);
      has_failed = steps >= failing;
      volume.write_what_a_power_cut_leaves(other, failing);
    }
    for (const fs::path& store : {file, other}) {
      ASSERT_GE(rows_in(*open(store)), acknowledged) << failing;
      ASSERT_FALSE(has_lost_writes) << failing;
      fs::remove(store);
    }
  }
}

// An earlier release moves the log into the store's file, and leaves the mark alone.
TEST_F(DatabaseFaults, AMarkThatIsOutdatedOrBadIsNoFault) {
  const auto database = open(file);
  save_many(*database, 5);
  const fs::path copy = killed();
  fs::remove(mark_of(copy));
  EXPECT_EQ(rows_in(*open(copy)), 5);
  EXPECT_FALSE(has_lost_writes);
  EXPECT_FALSE(fs::exists(log_of(copy)) || fs::exists(mark_of(copy)));

  fs::copy_file(mark_of(file), mark_of(copy));
  EXPECT_EQ(rows_in(*open(copy)), 5);
  EXPECT_FALSE(has_lost_writes);

  const fs::path damaged = killed();
  change(mark_of(damaged), [](Bytes& mark) { mark.at(4) ^= 1; });
  EXPECT_EQ(rows_in(*open(damaged)), 5);
  EXPECT_FALSE(has_lost_writes);
}

TEST_F(DatabaseFaults, AFailedReadOfTheMarkDoesNotHideALostLog) {
  const auto database = open(file);
  save_many(*database, 5);
  const auto is_loss_noticed = [&](bool can_read_mark) {
    const fs::path store = killed();
    fs::remove(log_of(store));
    if (!can_read_mark) {
      fs::remove(mark_of(store));
      fs::create_directory(mark_of(store));  // It opens and syncs, and each read fails.
    }
    return !try_to_open(store) || has_lost_writes;
  };
  ASSERT_TRUE(is_loss_noticed(true));
  EXPECT_TRUE(is_loss_noticed(false));
}

TEST_F(DatabaseFaults, AMarkThatCannotBeReadDoesNotStopANewStore) {
  fs::create_directory(mark_of(file));
  EXPECT_TRUE(try_to_open(file));
}

TEST_F(DatabaseFaults, AMarkWithADamagedInodeCountsAsALossOnceAndAnotherTakesItsPlace) {
  save_many(*open(file), 5);
  const pledger::testing::RuinedInode ruin(fs::path(file).concat("-mark"));
  EXPECT_EQ(rows_in(*open(file)), 5);
  EXPECT_TRUE(std::exchange(has_lost_writes, false));
  EXPECT_EQ(rows_in(*open(file)), 5);
  EXPECT_FALSE(has_lost_writes);
  const auto database = open(file);
  EXPECT_FALSE(has_lost_writes);
  save_many(*database, 5);
  fs::copy_file(file, other);
  fs::copy_file(mark_of(file), mark_of(other));
  EXPECT_EQ(rows_in(*open(other)), 5);
  EXPECT_TRUE(has_lost_writes);
}

TEST_F(DatabaseFaults, ALogThatIsLostWithTheInodeOfItsMarkIsNoticed) {
  const auto database = open(file);
  save_many(*database, 5);
  const fs::path store = killed();
  fs::remove(log_of(store));
  const pledger::testing::RuinedInode ruin(fs::path(store).concat("-mark"));
  EXPECT_TRUE(try_to_open(store));
  EXPECT_TRUE(has_lost_writes);
}

TEST_F(DatabaseFaults, ALogThatFsckClearsTogetherWithItsMarkIsNoticed) {
  const auto database = open(file);
  save_many(*database, 5);
  const fs::path store = killed();
  fs::remove(log_of(store));
  fs::remove(mark_of(store));
  EXPECT_EQ(rows_in(*open(store)), 0);
  EXPECT_TRUE(has_lost_writes);
}

TEST_F(DatabaseFaults, TheOtherMarkIsUsedOnceFsckHasMendedTheFirst) {
  save_many(*open(file), 5);
  const pledger::testing::RuinedInode ruin(fs::path(file).concat("-mark"));
  const auto database = open(file);
  save_many(*database, 5);
  fs::copy_file(file, other);
  fs::copy_file(mark_of(file), fs::path(other).concat("-mark2"));
  ASSERT_TRUE(write_file(fs::path(other).concat("-mark"), as_bytes("stale")));
  has_lost_writes = false;
  EXPECT_EQ(rows_in(*open(other)), 5);
  EXPECT_TRUE(has_lost_writes);
}

TEST_F(DatabaseFaults, TheOtherMarkStillCountsOnceFsckHasClearedTheFirst) {
  save_many(*open(file), 5);
  const pledger::testing::RuinedInode ruin(fs::path(file).concat("-mark"));
  const auto database = open(file);
  save_many(*database, 5);
  fs::copy_file(file, other);
  fs::copy_file(mark_of(file), fs::path(other).concat("-mark2"));
  has_lost_writes = false;
  EXPECT_EQ(rows_in(*open(other)), 5);
  EXPECT_TRUE(has_lost_writes);
}

TEST_F(DatabaseFaults, AStoreOrLogWithADamagedInodeAsksForFsck) {
  for (const char* ending : {"", "-wal"}) {
    file = new_name();
    open(file);
    const pledger::testing::RuinedInode ruin(fs::path(file).concat(ending));
    const auto database = try_to_open(file);
    ASSERT_FALSE(database) << ending;
    EXPECT_NE(database.error().message.find("fsck"), std::string::npos) << ending;
  }
}

TEST_F(DatabaseFaults, AnInodeThatCannotBeReadIsRefusedWithTheRunbooksStepUntilThatPasses) {
  const auto running = open(file);
  save_many(*running, 5);
  for (const char* ending : {"", "-wal", "-mark"}) {
    const fs::path store = killed();
    const fs::path unlucky = fs::path(store).concat(ending);
    fs::rename(unlucky, other);
    {
      const pledger::testing::RuinedInode ruin(unlucky, EIO);
      const auto database = try_to_open(store);
      ASSERT_FALSE(database) << ending;
      for (const std::string& words :
           {unlucky.string(), "Input/output"s, "A damaged file system"s}) {
        EXPECT_NE(database.error().message.find(words), std::string::npos) << words;
      }
    }
    fs::rename(other, unlucky);
    EXPECT_EQ(rows_in(*open(store)), 5);
    EXPECT_FALSE(has_lost_writes);
  }
}

TEST_F(DatabaseFaults, AStoreOnADiskThatTurnedReadOnlyIsRefusedWithTheRunbooksStep) {
  save_many(*open(file), 5);
  // SQLite does this by itself when it cannot open a file for writing.
  sqlite3_vfs read_only = *sqlite3_vfs_find("unix");
  read_only.zName = "read-only";
  read_only.xOpen = [](sqlite3_vfs*, const char* path, sqlite3_file* opened, int flags,
                       int* given) {
    sqlite3_vfs* usual = sqlite3_vfs_find("unix");
    flags = (flags & ~(SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE)) | SQLITE_OPEN_READONLY;
    return usual->xOpen(usual, path, opened, flags, given);
  };
  sqlite3_vfs_register(&read_only, /*makeDflt=*/1);
  const auto database = try_to_open(file);
  sqlite3_vfs_register(sqlite3_vfs_find("unix"), /*makeDflt=*/1);
  sqlite3_vfs_unregister(&read_only);
  ASSERT_FALSE(database);
  for (const char* words : {"Read-only", "A damaged file system"}) {
    EXPECT_NE(database.error().message.find(words), std::string::npos) << database.error().message;
  }
}

TEST_F(DatabaseFaults, ABadBitInALogWithNoMarkIsStillReported) {
  const auto database = open(file);
  save_many(*database, 20);
  const fs::path damaged = killed();
  fs::remove(mark_of(damaged));
  change(log_of(damaged), [](Bytes& log) { log.at(30'000) ^= 1; });
  EXPECT_LT(rows_in(*open(damaged)), tried);
  EXPECT_TRUE(has_lost_writes);
}

TEST_F(DatabaseFaults, APartOfALogIsNotReplayedOverItsOwnCheckpoint) {
  const auto database = open(file);
  save_many(*database, 100);
  ASSERT_TRUE(database->back_up(other));
  const fs::path damaged = killed();
  change(log_of(damaged), [&](Bytes& log) { log.at(30'000) ^= 1; });
  EXPECT_EQ(rows_in(*open(damaged)), tried);
}

TEST_F(DatabaseFaults, ALogIsNotReplayedOverAnOlderCopyOfItsStore) {
  auto database = open(file);
  save_many(*database, 100);
  ASSERT_TRUE(database->back_up(other));
  save_many(*database, 100);
  database.reset();
  database = open(file);
  save_many(*database, 3);
  const fs::path mixed = killed();
  fs::rename(other, mixed);
  EXPECT_EQ(rows_in(*open(mixed)), 100);
  EXPECT_TRUE(has_lost_writes);
}

TEST_F(DatabaseFaults, TheCheckOfABackupWritesNothingAndNoticesAShortFile) {
  ASSERT_TRUE(save(*open(file), 20'000));
  {  // As in a store of an earlier release, which an opening would stamp.
    auto connection = sql::Connection::open(file).value();
    ASSERT_TRUE(connection.script("PRAGMA key = \"x'" + to_hex(key.reveal()) + "'\";" +
                                  "PRAGMA cipher_compatibility = 3; PRAGMA cipher_page_size = 4096;"
                                  "PRAGMA application_id = 0"));
  }
  const Bytes sound = read_file(file).value();
  const fs::path backup = file.parent_path() / "a backup?%41#" / "wallet.db";
  ASSERT_TRUE(write_file(backup, sound));
  EXPECT_TRUE(check_backup_file(backup, key));
  EXPECT_TRUE(read_file(backup).value() == sound);
  EXPECT_EQ(std::distance(fs::directory_iterator(backup.parent_path()), {}), 1);
  for (size_t size = 0; size < sound.size(); size += kPageBytes / 2) {
    ASSERT_TRUE(write_file(backup, ByteView(sound).first(size)));
    EXPECT_FALSE(check_backup_file(backup, key)) << size;
  }
  ASSERT_TRUE(write_file(backup, ByteView(sound).first(1)));  // SQLite takes it for a new store.
  EXPECT_FALSE(check_backup_file(backup, key));
}

// SQLCipher alone would read the last page of a long value as zeros, with no error.
TEST_F(DatabaseFaults, NoDamagedPageGivesAWrongValueOrPassesForABackup) {
  ASSERT_TRUE(save(*open(file), 20'000));
  const Bytes sound = read_file(file).value();
  ASSERT_TRUE(check_database(file, key));
  size_t failed_reads = 0;
  for (size_t at = kPageBytes; at < sound.size(); at += kPageBytes) {
    for (const bool is_zeroed : {false, true}) {
      Bytes content = sound;
      content[at + 1000] ^= 1;
      if (is_zeroed) std::fill_n(&content[at], kPageBytes, 0);
      ASSERT_TRUE(write_file(file, content));
      EXPECT_FALSE(check_backup_file(file, key)) << at;
      EXPECT_FALSE(check_database(file, key)) << at;

      if (is_zeroed) {  // Its print is gone too, so the opening notices.
        EXPECT_TRUE(is_called_damaged(file)) << at;
        continue;
      }
      const auto database = open(file);
      const auto value = database->get("table", as_bytes("1"));
      EXPECT_TRUE(!value || *value == Bytes(20'000, 7)) << at;
      EXPECT_EQ(database->damage().has_value(), !value);
      failed_reads += value ? 0 : 1;
      EXPECT_FALSE(database->back_up(other));
      EXPECT_FALSE(fs::exists(other));
      EXPECT_TRUE(database->damage());
      EXPECT_FALSE(save(*database));
    }
  }
  EXPECT_GE(failed_reads, 5);  // Each of the value's pages, by its flipped bit.
}

}  // namespace
}  // namespace pledger::wallet

// Stands in for the C library's in this program, so that the volume sees the very call.
extern "C" int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) noexcept {
  const auto& drop = pledger::wallet::on_dropped_cache;
  if (drop && offset == 0 && size == 0 && advice == POSIX_FADV_DONTNEED) drop(descriptor);
  return 0;
}

extern "C" int fsync(int descriptor) {
  if (pledger::wallet::fails_syncs_of_folders &&
      std::filesystem::is_directory("/proc/self/fd/" + std::to_string(descriptor))) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}
