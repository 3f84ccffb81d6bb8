// How long the log's syncs take while seals, checkpoints and merges share the disk.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/check.h"
#include "base/percentile.h"
#include "ledger/sample.h"
#include "store/log.h"
#include "store/stored_ledger.h"

namespace pledger::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kTransactionBytes = 3200;
constexpr uint64_t kSegmentBytes = 16 << 20;
constexpr auto kGroupInterval = 5ms;
constexpr auto kSealInterval = 250ms;

void seal_until(const std::stop_token& stop, store::StoredLedger& stored, uint64_t rate) {
  ledger::Ledger& ledger = stored.ledger();
  for (auto due = Clock::now(); !stop.stop_requested(); due += kSealInterval) {
    std::this_thread::sleep_until(due);
    const ledger::Anchor anchor{ledger.head().number, ledger.head().root};
    std::vector<ledger::Prepared> records;
    while (records.size() < kSealInterval * rate / 1s) {
      const auto transaction = ledger::sample::transaction(ledger.end() + records.size(), anchor);
      records.push_back(ledger::prepare({}, transaction).value());
    }
    ledger.apply(records);
    PLEDGER_CHECK(stored.keep(ledger.seal({}, 0).value().files).has_value());
  }
}

void maintain_until(const std::stop_token& stop, store::StoredLedger& stored) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kSealInterval)) {
    PLEDGER_CHECK(stored.archive().sync().has_value() && stored.maintain().has_value());
  }
}

void print_waits(const char* label, std::vector<double> waits_ms) {
  if (waits_ms.empty()) return;
  std::ranges::sort(waits_ms);
  const auto at = [&](double share) { return percentile(waits_ms, share); };
  fmt::print("{}, ms: p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, max {:.2f}\n", label, at(0.5), at(0.99),
             at(0.999), at(1));
}

void write_log(store::FileSystem& disk, uint64_t rate, std::chrono::seconds length) {
  store::Log log = store::Log::open(disk, [](auto, auto) {}).value();
  const Bytes record(kGroupInterval * rate / 1s * kTransactionBytes, 1);
  const std::array group{ByteView(record)};
  std::vector<double> usual_ms;
  std::vector<double> new_segment_ms;
  for (auto due = Clock::now(), end = due + length; due < end; due += kGroupInterval) {
    std::this_thread::sleep_until(due);
    const auto start = Clock::now();
    const bool is_full = log.segment_bytes() >= kSegmentBytes;
    PLEDGER_CHECK((is_full ? log.write_in_new_segment(group) : log.write(group)).has_value());
    PLEDGER_CHECK(log.drop_before(log.segment() - 1).has_value());
    (is_full ? new_segment_ms : usual_ms).push_back((Clock::now() - start) / 1.0ms);
  }
  print_waits("log sync", usual_ms);
  print_waits("with a new segment", new_segment_ms);
}

}  // namespace
}  // namespace pledger::bench

int main(int argc, char** argv) {
  using namespace pledger;
  CLI::App app("Times the log's syncs beside the store's other writes");
  std::filesystem::path folder;
  uint64_t rate = 2000;
  uint32_t seconds = 30;
  app.add_option("folder", folder)->required()->check(CLI::NonexistentPath);
  app.add_option("--rate", rate, "Transactions a second")->check(CLI::Range(200, 100'000));
  app.add_option("--seconds", seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const auto disk = store::open_folder(folder).value();
  const auto stored = store::StoredLedger::open(*disk, {}).value();
  PLEDGER_CHECK(
      stored->keep(stored->ledger().found(ledger::sample::founding())->files).has_value());
  const std::jthread sealer(bench::seal_until, std::ref(*stored), rate);
  const std::jthread maintainer(bench::maintain_until, std::ref(*stored));
  bench::write_log(*disk, rate, std::chrono::seconds(seconds));
  return 0;
}
