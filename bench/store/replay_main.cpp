// What a transaction costs the ledger's thread, and the store's background work, at a given number
// of nullifiers. The folder is kept, so a second run measures opening it.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <future>

#include "../meters.h"
#include "base/check.h"
#include "crypto/random.h"
#include "crypto/sodium.h"
#include "ledger/sample.h"
#include "store/nullifier_store.h"

namespace pledger::bench {
namespace {

using store::NullifierStore;

constexpr size_t kSealRows = 5000;
constexpr size_t kBatchRows = 100;

// As a seal has them: one in six carries an id.
std::vector<ledger::SpentEntry> random_entries(size_t count) {
  std::vector<ledger::Nullifier> nullifiers(count);
  const auto seed = crypto::random<ledger::Nullifier>();
  randombytes_buf_deterministic(nullifiers.data(), count * sizeof seed, seed.bytes.data());
  std::vector<ledger::SpentEntry> entries(count);
  for (size_t at = 0; at < count; ++at) {
    entries[at].nullifier = nullifiers[at];
    if (at % ledger::kNullifiersPerTx == 0) entries[at].spend.id.emplace();
  }
  return entries;
}

// The store's secret hash scatters these as it does any others.
ledger::SpentEntry old_entry(uint64_t serial) {
  ledger::SpentEntry entry{.spend = {.position = serial / ledger::kNullifiersPerTx}};
  std::memcpy(entry.nullifier.bytes.data(), &serial, sizeof serial);
  if (serial % ledger::kNullifiersPerTx == 0) entry.spend.id.emplace();
  return entry;
}

// Writes the tree that a validator would have after so many nullifiers, without its merges. A layer
// has one run for each range of its depth, and four layers make one of the next depth.
class OldSet {
 public:
  explicit OldSet(const std::filesystem::path& folder)
      : disk_(store::open_folder(folder).value()) {}

  void write(uint64_t count) {
    uint64_t written = 0;
    uint64_t lots = (count - 1) / NullifierStore::kRunEntries + 1;
    for (uint8_t depth = 0; lots > 0; ++depth, lots /= 4) {
      for (uint64_t layer = 0; layer < lots % 4; ++layer) written = write_layer(depth, written);
    }
    checkpoint_.state = encode(written);
    PLEDGER_CHECK(checkpoint_.save(*disk_).has_value());
  }

 private:
  using Labels = std::vector<store::RunLabel>;

  uint64_t write_layer(uint8_t depth, uint64_t first) {
    const uint64_t end = first + (NullifierStore::kRunEntries << (2 * depth));
    const uint32_t shares = depth < 3 ? 1 : 16;
    std::vector<std::future<Labels>> written(shares);
    for (uint32_t share = 0; share < shares; ++share) {
      written[share] = std::async(std::launch::async, [=, this] {
        std::map<store::HashRange, Bytes> packed;
        for (uint64_t serial = first; serial < end; ++serial) {
          const ledger::SpentEntry entry = old_entry(serial);
          const auto range = store::HashRange::holding(
              store::keyed_hash(checkpoint_.key, entry.nullifier.bytes.data()), depth);
          if (range.prefix % shares == share) store::append_packed(packed[range], entry);
        }
        return write_runs(packed);
      });
    }
    for (auto& labels : written)
      std::ranges::copy(labels.get(), std::back_inserter(checkpoint_.runs));
    return end;
  }

  Labels write_runs(const std::map<store::HashRange, Bytes>& packed) {
    Labels labels;
    for (const auto& [range, bytes] : packed) {
      std::vector<store::PackedEntry> entries;
      store::unpack_into(entries, checkpoint_.key, bytes);
      labels.push_back(
          store::Run::write(*disk_, next_run_++, range, entries, true).value().label());
    }
    return labels;
  }

  std::unique_ptr<store::FileSystem> disk_;
  store::NullifierCheckpoint checkpoint_{crypto::random<store::HashKey>()};
  std::atomic<uint64_t> next_run_ = 1;
};

// It checks nothing unless an OldSet wrote the folder.
void check_old_entries(NullifierStore& spent) {
  constexpr int kChecks = 2000;
  const uint64_t count = decode<uint64_t>(spent.saved_state()).value_or(0);
  for (int check = 0; count > 0 && check < kChecks; ++check) {
    const auto [nullifier, spend] = old_entry(crypto::random<uint64_t>() % count);
    PLEDGER_CHECK(spent.find(nullifier) == spend);
  }
}

template <class Work>
double timed(clockid_t clock, Work work) {
  const double start = seconds_of(clock);
  work();
  return seconds_of(clock) - start;
}

double background_seconds() {
  return seconds_of(CLOCK_PROCESS_CPUTIME_ID) - seconds_of(CLOCK_THREAD_CPUTIME_ID);
}

// Saves and merges as a validator does, on another thread.
class KeptStore {
 public:
  KeptStore(const std::filesystem::path& folder, size_t filter_mib)
      : disk_(store::open_folder(folder).value()),
        store_(NullifierStore::open(*disk_, {.filter_budget_bytes = filter_mib << 20}).value()),
        state_(store_->saved_state()) {}

  NullifierStore& spent() { return *store_; }

  void fill(uint64_t count) {
    constexpr size_t kStep = kSealRows * ledger::kNullifiersPerTx;
    for (uint64_t done = 0; done < count; done += kStep) {
      store_->add(random_entries(kStep));
      save_if_due();
    }
    settle();
  }

  void settle() {
    save_in_background();
    maintenance_.get();
  }

  void save_if_due() {
    if (store_->added_since_freeze() >= NullifierStore::kRunEntries) save_in_background();
  }

 private:
  // It waits for the last lot, so that every merge is done and counted, however fast the input.
  void save_in_background() {
    if (maintenance_.valid()) maintenance_.get();
    store_->freeze(state_);
    maintenance_ = std::async(std::launch::async, [this] {
      while (store_->needs_maintenance()) PLEDGER_CHECK(store_->maintain().has_value());
    });
  }

  std::unique_ptr<store::FileSystem> disk_;
  std::unique_ptr<NullifierStore> store_;
  Bytes state_;  // Kept as it was, so that a validator can still start from the folder.
  std::future<void> maintenance_;
};

// The queries of a pool's draw: a value, a member of a set, and an encrypted sum.
ledger::Transcript pool_like_transcript() {
  return {ledger::Equals{"terms", {}},
          ledger::Contains{.field = "registries", .item = Bytes(32), .expected = false},
          ledger::AddToSum{"outstanding", crypto::Ciphertext{}.encode()}};
}

// Preparing is the workers' job in a validator, so it is not timed.
std::vector<ledger::Prepared> next_batch(const ledger::LedgerId& id, const ledger::SealHeader& head,
                                         const ledger::Transcript& transcript) {
  const auto first = crypto::random<uint64_t>();
  std::vector<ledger::Prepared> batch;
  batch.reserve(kBatchRows);
  for (size_t row = 0; row < kBatchRows; ++row) {
    const auto transaction =
        ledger::sample::transaction(first + row, {head.number, head.root}, transcript);
    batch.push_back(ledger::prepare(id, transaction).value());
  }
  return batch;
}

void replay(KeptStore& store, uint64_t transactions, const ledger::Transcript& transcript,
            size_t batches_ahead) {
  const ledger::LedgerId id;
  ledger::Ledger ledger(id, store.spent());
  PLEDGER_CHECK(ledger.found(ledger::sample::founding()).has_value());
  const double background_before = background_seconds();
  double replaying = 0;
  double longest_close = 0;
  const double began = seconds_of(CLOCK_MONOTONIC);
  // As in a validator, each batch's reads start on another thread while the one before is judged.
  const auto arrive = [&] {
    return std::async(std::launch::async, [&, head = ledger.head()] {
      auto batch = next_batch(id, head, transcript);
      for (const auto& record : batch) store.spent().read_ahead(record.transactions[0].spends);
      return batch;
    });
  };
  std::deque<std::future<std::vector<ledger::Prepared>>> coming;
  for (uint64_t done = kBatchRows; done <= transactions; done += kBatchRows) {
    while (coming.size() < batches_ahead) coming.push_back(arrive());
    const auto batch = coming.front().get();
    coming.pop_front();
    replaying += timed(CLOCK_THREAD_CPUTIME_ID, [&] { ledger.apply(batch); });
    if (done % kSealRows != 0) continue;
    const double closing = timed(CLOCK_THREAD_CPUTIME_ID, [&] {
      ledger.seal({done, 1}, 0);
      store.save_if_due();
    });
    replaying += closing;
    longest_close = std::max(longest_close, closing);
  }
  PLEDGER_CHECK(ledger.end() == transactions + 1);
  fmt::print("{:.0f} transactions a second\n",
             transactions / (seconds_of(CLOCK_MONOTONIC) - began));
  store.settle();
  const double scale = 1e6 / transactions;
  fmt::print(
      "CPU us/tx: replay {:.2f}, preparing and background {:.2f}; longest closing of a seal {:.2f} "
      "ms\n",
      replaying * scale, (background_seconds() - background_before) * scale, longest_close * 1e3);
}

}  // namespace
}  // namespace pledger::bench

int main(int argc, char** argv) {
  using namespace pledger::bench;
  CLI::App app("Replays transactions on a store of nullifiers");
  std::filesystem::path folder;
  uint64_t old_millions = 0;
  uint64_t fill_millions = 0;
  uint64_t thousands = 2000;
  size_t filter_mib = pledger::store::NullifierSizes{}.filter_budget_bytes >> 20;
  size_t batches_ahead = 32;
  bool bare = false;
  app.add_option("folder", folder)->required();
  app.add_option("--old", old_millions,
                 "Begin afresh with these millions. It takes 30 MB of memory for each");
  app.add_option("--fill", fill_millions, "Millions of nullifiers to add first");
  app.add_option("--replay", thousands, "Thousands of transactions")->capture_default_str();
  app.add_flag("--bare", bare, "Leave transcripts empty");
  app.add_option("--filter-mib", filter_mib, "The memory for filters")->capture_default_str();
  app.add_option("--ahead", batches_ahead, "Batches whose reads have started")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  if (old_millions > 0) OldSet(folder).write(old_millions * 1'000'000);
  std::optional<KeptStore> spent;
  fmt::print("opened in {:.2f} s\n",
             timed(CLOCK_MONOTONIC, [&] { spent.emplace(folder, filter_mib); }));
  if (fill_millions > 0) {
    const double seconds = timed(CLOCK_MONOTONIC, [&] { spent->fill(fill_millions * 1'000'000); });
    fmt::print("filled in {:.1f} s; background CPU {:.2f} us/tx\n", seconds,
               background_seconds() * pledger::ledger::kNullifiersPerTx / fill_millions);
  }
  if (thousands > 0)
    replay(*spent, thousands * 1000, bare ? pledger::ledger::Transcript{} : pool_like_transcript(),
           batches_ahead);
  check_old_entries(spent->spent());
  fmt::print("peak memory {:.0f} MB\n", pledger::peak_megabytes());
  return 0;
}
