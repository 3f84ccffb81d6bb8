// RocksDB, tuned for uniform keys that are looked up once, missed, and then inserted.
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "candidate.h"
#include "store/packed_entry.h"

namespace pledger::bench {
namespace {

constexpr size_t kKeyBytes = ledger::Nullifier::kSize;

rocksdb::Options tuned_options() {
  rocksdb::BlockBasedTableOptions table;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(16));
  table.optimize_filters_for_memory = true;
  table.format_version = 5;
  table.no_block_cache = true;  // Filters and indexes stay in memory, and no block is read twice.
  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = 48 << 20;
  options.max_write_buffer_number = 4;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.04;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 3;
  options.bytes_per_sync = 2 << 20;
  if (std::getenv("ROCKS_UNIVERSAL") != nullptr) {
    options.compaction_style = rocksdb::kCompactionStyleUniversal;
    options.level0_file_num_compaction_trigger = 8;
  }
  return options;
}

// Calls `visit(key, value)` in key order, which is the skip list's fastest.
template <class Visit>
void for_each_sorted(std::vector<ledger::SpentEntry>& entries, Visit visit) {
  std::ranges::sort(entries, {}, &ledger::SpentEntry::nullifier);
  const Bytes packed = store::pack(entries);
  for (ByteView rest = packed; !rest.empty();) {
    const std::string_view entry = as_text(store::PackedEntry{.start = rest.data()}.bytes());
    visit(entry.substr(0, kKeyBytes), entry.substr(kKeyBytes));
    rest = rest.subspan(entry.size());
  }
}

class Rocks final : public Candidate {
 public:
  explicit Rocks(const std::filesystem::path& folder) : folder_(folder) {
    rocksdb::DB* db = nullptr;
    PLEDGER_CHECK(rocksdb::DB::Open(options_, folder, &db).ok());
    db_.reset(db);
  }

  std::vector<std::optional<ledger::Spend>> find(
      std::span<const ledger::Nullifier> nullifiers) override {
    std::vector<rocksdb::Slice> keys;
    keys.reserve(nullifiers.size());
    for (const auto& nullifier : nullifiers) keys.emplace_back(as_text(nullifier));
    std::vector<rocksdb::PinnableSlice> values(keys.size());
    std::vector<rocksdb::Status> statuses(keys.size());
    db_->MultiGet({}, db_->DefaultColumnFamily(), keys.size(), keys.data(), values.data(),
                  statuses.data());
    std::vector<std::optional<ledger::Spend>> spends(keys.size());
    for (size_t at = 0; at < keys.size(); ++at) {
      if (statuses[at].IsNotFound()) continue;
      PLEDGER_CHECK(statuses[at].ok());
      const std::string entry = keys[at].ToString() + values[at].ToString();
      spends[at] = store::find_packed(as_bytes(entry), nullifiers[at]);
    }
    return spends;
  }

  void add(std::vector<ledger::SpentEntry> entries) override {
    rocksdb::WriteBatch batch;
    for_each_sorted(entries, [&](auto key, auto value) { batch.Put(key, value); });
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    PLEDGER_CHECK(db_->Write(options, &batch).ok());
  }

  // Makes the keys already sorted, straight into the last level: a real load cannot, so this only
  // sets the stage, and its time means nothing.
  void fill(uint64_t count) override {
    for (unsigned first_byte = 0; first_byte < 256; ++first_byte) {
      auto entries = random_entries(count / 256);
      for (auto& entry : entries) entry.nullifier.bytes[0] = first_byte;
      const std::string path = folder_ / "incoming";
      rocksdb::SstFileWriter writer({}, options_);
      PLEDGER_CHECK(writer.Open(path).ok());
      for_each_sorted(entries,
                      [&](auto key, auto value) { PLEDGER_CHECK(writer.Put(key, value).ok()); });
      PLEDGER_CHECK(writer.Finish().ok());
      rocksdb::IngestExternalFileOptions ingest;
      ingest.move_files = true;
      PLEDGER_CHECK(db_->IngestExternalFile({path}, ingest).ok());
    }
  }

  void settle() override {
    PLEDGER_CHECK(db_->Flush({}).ok());
    for (uint64_t running = 1; running > 0;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
      PLEDGER_CHECK(db_->GetIntProperty("rocksdb.num-running-compactions", &running));
    }
  }

 private:
  const std::filesystem::path folder_;
  const rocksdb::Options options_ = tuned_options();
  std::unique_ptr<rocksdb::DB> db_;
};

}  // namespace

std::unique_ptr<Candidate> open_rocks(const std::filesystem::path& folder) {
  return std::make_unique<Rocks>(folder);
}

}  // namespace pledger::bench
