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

  void fill(uint64_t count, size_t lot) {
    constexpr size_t kStep = kSealRows * ledger::kNullifiersPerTx;
    for (uint64_t done = 0; done < count; done += kStep) {
      store_->add(random_entries(kStep));
      save_if_it_has(lot);
    }
    settle();
  }

  void settle() {
    save_in_background();
    maintenance_.get();
  }

  void save_if_it_has(size_t lot) {
    if (store_->added_since_freeze() >= lot) save_in_background();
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
      store.save_if_it_has(NullifierStore::kRunEntries);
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
  uint64_t fill_millions = 0;
  uint64_t thousands = 2000;
  size_t filter_mib = pledger::store::NullifierSizes{}.filter_budget_bytes >> 20;
  size_t batches_ahead = 32;
  bool bulk = false;
  bool bare = false;
  app.add_option("folder", folder)->required();
  app.add_option("--fill", fill_millions, "Millions of nullifiers to add first");
  app.add_flag("--bulk", bulk, "Fill as ageing does, not in the lots of a running validator");
  app.add_option("--replay", thousands, "Thousands of transactions")->capture_default_str();
  app.add_flag("--bare", bare, "Leave transcripts empty");
  app.add_option("--filter-mib", filter_mib, "The memory for filters")->capture_default_str();
  app.add_option("--ahead", batches_ahead, "Batches whose reads have started")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  std::optional<KeptStore> spent;
  const size_t fill_lot = bulk ? NullifierStore::kBulkEntries : NullifierStore::kRunEntries;
  fmt::print("opened in {:.2f} s\n",
             timed(CLOCK_MONOTONIC, [&] { spent.emplace(folder, filter_mib); }));
  if (fill_millions > 0) {
    const double seconds =
        timed(CLOCK_MONOTONIC, [&] { spent->fill(fill_millions * 1'000'000, fill_lot); });
    fmt::print("filled in {:.1f} s; background CPU {:.2f} us/tx\n", seconds,
               background_seconds() * pledger::ledger::kNullifiersPerTx / fill_millions);
  }
  if (thousands > 0)
    replay(*spent, thousands * 1000, bare ? pledger::ledger::Transcript{} : pool_like_transcript(),
           batches_ahead);
  fmt::print("peak memory {:.0f} MB\n", pledger::peak_megabytes());
  return 0;
}
