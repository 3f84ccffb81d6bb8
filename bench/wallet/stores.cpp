#include <fmt/format.h>
#include <sys/resource.h>

#include <thread>

#include "base/check.h"
#include "base/codec.h"
#include "base/parallel.h"
#include "base/percentile.h"
#include "cases.h"
#include "contracts/pool/wallet/codes.h"
#include "wallet/history/history.h"
#include "wallet/store/database.h"

namespace pledger::wallet_bench {
namespace {

using wallet::HistoryQuery;

constexpr uint64_t kMsPerEntry = 1000;

// In no order, which is the harder case for a search.
std::string reference(uint64_t index) {
  return fmt::format("INV-2027-{:07}", index * 6'180'339 % 10'000'000);
}

wallet::HistoryRow line(uint64_t index) {
  static const auto registry = notes::Registry::of({{.name = "bank"}}).value();
  const pool::Operation operation = index % 2 == 0 ? pool::Operation::draw : pool::Operation::repay;
  const pool::Decision decision{{operation, reference(index), {125'000}},
                                index == 0 ? pool::Outcome::no_room : pool::Outcome::committed};
  return wallet::to_row({.sequence = index * 400,
                         .unix_time_ms = index * kMsPerEntry,
                         .what = to_wallet(decision),
                         .clerk = "clerk-7"},
                        registry);
}

template <class Work>
void in_parallel(const char* what, size_t count, Work work) {
  constexpr size_t kThreads = 16;
  const Stopwatch watch;
  for_each_index(count, kThreads, work);
  fmt::print("{}: {} in {:.2f} s on {} threads, {:.0f} µs of CPU each\n", what, count,
             watch.seconds(), kThreads, 1e6 * watch.cpu_seconds() / count);
}

}  // namespace

Result<> time_history(const std::filesystem::path& folder, uint64_t entries) {
  const auto file = folder / "history";
  auto storage = wallet::open_database(file, crypto::Key());
  PLEDGER_TRY(storage);
  for (uint64_t index = 0; index < entries;) {
    wallet::WriteBatch batch;
    while (batch.history.size() < 10'000 && index < entries) batch.history.push_back(line(index++));
    PLEDGER_TRY((*storage)->apply(batch));
  }
  const uint64_t middle_ms = entries / 2 * kMsPerEntry;
  const std::vector<std::pair<const char*, HistoryQuery>> queries{
      {"the newest page", {}},
      {"a page in the middle", {.until_sequence = line(entries / 2).sequence}},
      {"a period", {.from_time_ms = middle_ms / 2, .until_time_ms = middle_ms}},
      {"the balance at a time", {.until_time_ms = middle_ms, .limit = 1}},
      {"repayments", {.with_labels = wallet::label_of(to_wallet(pool::Operation::repay))}},
      {"a common text", {.containing = {{"inv-2027"}}}},
      {"the one refusal, which is oldest", {.with_labels = wallet::kRefusedLabel}},
      {"one old reference", {.containing = {{reference(77)}}}},
      {"three letters that no row has", {.containing = {{"xyz"}}}},
      {"three of its characters in an order that no row has", {.containing = {{"7-n"}}}},
      {"three digits", {.containing = {{"123"}}}}};
  for (const auto& [what, query] : queries) {
    storage->reset();  // So that nothing is decrypted yet.
    storage = wallet::open_database(file, crypto::Key());
    PLEDGER_TRY(storage);
    const Stopwatch watch;
    const auto rows = (*storage)->history(query);
    PLEDGER_TRY(rows);
    fmt::print("{}: {} rows in {:.2f} ms\n", what, rows->size(), 1e3 * watch.seconds());
  }
  fmt::print("{} entries take {:.0f} MB\n", entries, 1e-6 * std::filesystem::file_size(file));
  return {};
}

Result<> time_new_references(const std::filesystem::path& folder, uint64_t answers) {
  using namespace std::chrono_literals;
  const auto opened = wallet::open_database(folder / "answers", crypto::Key());
  PLEDGER_TRY(opened);
  wallet::Storage& storage = **opened;
  const auto key_of = [](uint64_t index) { return encode(uint8_t{0}, reference(index)); };
  uint64_t written = 0;
  const auto write = [&](size_t count) {
    wallet::WriteBatch batch;
    for (; count > 0; --count, ++written) {
      batch.tables["answers"][key_of(written)] = Bytes(80);
      batch.history.push_back(line(written));
    }
    PLEDGER_CHECK(storage.apply_and_sync(batch).has_value());
  };
  uint64_t unknown = 5 * answers;
  const auto look_up_ms = [&](size_t count) {
    const Stopwatch watch;
    while (count-- > 0) PLEDGER_CHECK(!storage.get("answers", key_of(unknown++)).value());
    return 1e3 * watch.seconds();
  };
  look_up_ms(1);
  while (written < answers) write(5'000);

  // A seal's answers at 200 requests a second.
  const std::jthread disk([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(250ms)) write(50);
  });
  for (const auto& [count, gap] : {std::pair(1, 5ms), std::pair(500, 100ms)}) {
    std::vector<double> waits;
    for (auto left = 10'000ms; left > 0ms; left -= gap) {
      waits.push_back(look_up_ms(count));
      std::this_thread::sleep_for(gap);
    }
    std::ranges::sort(waits);
    fmt::print("{} at a time: p50 {:.3f} ms, p99 {:.3f} ms, most {:.3f} ms\n", count,
               percentile(waits, 0.5), percentile(waits, 0.99), waits.back());
  }
  return {};
}

Result<> time_many_stores(const std::filesystem::path& folder, size_t stores) {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);

  std::vector<std::shared_ptr<wallet::Storage>> all(stores);
  in_parallel("making stores", stores, [&](size_t index) {
    all[index] = wallet::open_database(folder / fmt::format("store-{}", index), {}).value();
  });
  in_parallel("synced batches", 10 * stores, [&](size_t index) {
    wallet::WriteBatch batch{.history = {line(index)}};
    for (const char* table : {"notes", "requests", "tree"}) {
      batch.tables[table][encode(index)] = Bytes(300);
    }
    wallet::Storage& storage = *all[index % stores];
    PLEDGER_CHECK(storage.apply_and_sync(batch).has_value());
  });
  fmt::print("{} descriptors are open\n",
             std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")));
  in_parallel("closing stores", stores, [&](size_t index) { all[index].reset(); });
  return {};
}

}  // namespace pledger::wallet_bench
