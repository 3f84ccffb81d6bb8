// What a transaction costs the ledger's thread, and the store's background work, at a given number
// of nullifiers. The folder is kept, so a second run measures opening it.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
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

class MeteredStore final : public ledger::SpentSet {
 public:
  explicit MeteredStore(const std::filesystem::path& folder)
      : disk_(store::open_folder(folder).value()), store_(NullifierStore::open(*disk_).value()) {}

  NullifierStore::Spends find(std::span<const ledger::Nullifier> nullifiers) override {
    NullifierStore::Spends spends;
    finding += timed(CLOCK_THREAD_CPUTIME_ID, [&] { spends = store_->find(nullifiers); });
    return spends;
  }

  void add(std::vector<ledger::SpentEntry> entries) override {
    adding += timed(CLOCK_THREAD_CPUTIME_ID,
                    [&] { add_in_lots(std::move(entries), NullifierStore::kRunEntries); });
  }

  void fill(uint64_t count, size_t lot) {
    constexpr size_t kStep = kSealRows * ledger::kNullifiersPerTx;
    for (uint64_t done = 0; done < count; done += kStep) add_in_lots(random_entries(kStep), lot);
    settle();
  }

  void settle() {
    save_in_background();
    maintenance_.get();
  }

  double finding = 0;
  double adding = 0;

 private:
  void add_in_lots(std::vector<ledger::SpentEntry> entries, size_t lot) {
    store_->add(std::move(entries));
    if (store_->added_since_freeze() >= lot) save_in_background();
  }

  // It waits for the last lot, so that every merge is done and counted, however fast the input.
  void save_in_background() {
    if (maintenance_.valid()) maintenance_.get();
    store_->freeze({});
    maintenance_ = std::async(std::launch::async, [this] {
      while (store_->needs_maintenance()) PLEDGER_CHECK(store_->maintain().has_value());
    });
  }

  std::unique_ptr<store::FileSystem> disk_;
  std::unique_ptr<NullifierStore> store_;
  std::future<void> maintenance_;
};

// Preparing is the workers' job in a validator, so it is not timed.
std::vector<ledger::Prepared> next_batch(const ledger::LedgerId& id,
                                         const ledger::SealHeader& head) {
  const auto first = crypto::random<uint64_t>();
  std::vector<ledger::Prepared> batch;
  batch.reserve(kBatchRows);
  for (size_t row = 0; row < kBatchRows; ++row) {
    const auto transaction = ledger::sample::transaction(first + row, {head.number, head.root});
    batch.push_back(ledger::prepare(id, transaction).value());
  }
  return batch;
}

void replay(MeteredStore& spent, uint64_t transactions) {
  const ledger::LedgerId id;
  ledger::Ledger ledger(id, spent);
  PLEDGER_CHECK(ledger.found(ledger::sample::founding()).has_value());
  const double background_before = background_seconds();
  double replaying = 0;
  for (uint64_t done = kBatchRows; done <= transactions; done += kBatchRows) {
    const auto batch = next_batch(id, ledger.head());
    replaying += timed(CLOCK_THREAD_CPUTIME_ID, [&] {
      ledger.apply(batch);
      if (done % kSealRows == 0) ledger.seal({done, 1}, 0);
    });
  }
  PLEDGER_CHECK(ledger.end() == transactions + 1);
  spent.settle();
  const double scale = 1e6 / transactions;
  fmt::print("CPU us/tx: replay {:.2f} (find {:.2f}, add {:.2f}), background {:.2f}\n",
             replaying * scale, spent.finding * scale, spent.adding * scale,
             (background_seconds() - background_before) * scale);
}

}  // namespace
}  // namespace pledger::bench

int main(int argc, char** argv) {
  using namespace pledger::bench;
  CLI::App app("Replays transactions on a store of nullifiers");
  std::filesystem::path folder;
  uint64_t fill_millions = 0;
  uint64_t thousands = 2000;
  bool bulk = false;
  app.add_option("folder", folder)->required();
  app.add_option("--fill", fill_millions, "Millions of nullifiers to add first");
  app.add_flag("--bulk", bulk, "Fill as ageing does, not in the lots of a running validator");
  app.add_option("--replay", thousands, "Thousands of transactions")->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  std::optional<MeteredStore> spent;
  const size_t fill_lot = bulk ? NullifierStore::kBulkEntries : NullifierStore::kRunEntries;
  fmt::print("opened in {:.2f} s\n", timed(CLOCK_MONOTONIC, [&] { spent.emplace(folder); }));
  if (fill_millions > 0) {
    const double seconds =
        timed(CLOCK_MONOTONIC, [&] { spent->fill(fill_millions * 1'000'000, fill_lot); });
    fmt::print("filled in {:.1f} s; background CPU {:.2f} us/tx\n", seconds,
               background_seconds() * pledger::ledger::kNullifiersPerTx / fill_millions);
  }
  if (thousands > 0) replay(*spent, thousands * 1000);
  fmt::print("peak memory {:.0f} MB\n", pledger::peak_megabytes());
  return 0;
}
