// Real clients whose paced wallets could send more than a modelled cluster takes, in virtual time.
#include <fmt/format.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/percentile.h"
#include "cases.h"
#include "testing/seeded_random.h"
#include "wallet/testing/paced_party.h"

namespace pledger::wallet_bench {
namespace {

using namespace std::chrono_literals;
using wallet::PacedParty;

constexpr Duration kSpan = 30s;
constexpr Duration kSealGap = 250ms;
constexpr size_t kScale = 20;  // The real ledger has so many times the parties and the rates.
constexpr size_t kExporters = 3000 / kScale;
constexpr size_t kBanks = 40 / kScale;
constexpr double kShareOfGrants = 0.04;

struct Load {
  const char* name;
  double requests_per_second;
  double zipf;
  size_t cores;  // Of an exporter. A bank has four times as many.
  size_t most_requests;
};

void measure(const Load& load, int ceiling, Duration longest_queue) {
  const testing::SeededRandom seeded(7);
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  wallet::FakeNetwork network(loop, ledger, 60);
  network.verifying_time = Duration(1s) / ceiling;
  network.longest_queue = longest_queue;
  const auto merge = ledger.prove(consortium::kMill, ledger.plan(consortium::kMill, {})).value();

  PacedParty::Waits waits;
  std::deque<PacedParty> parties;
  std::vector<double> shares;
  const PacedParty::Shape exporter{load.cores, load.most_requests, load.most_requests};
  const PacedParty::Shape bank{4 * load.cores, 1, std::min<size_t>(2, load.most_requests)};
  while (parties.size() < kExporters) {
    parties.emplace_back(loop, network, merge, waits, exporter);
    shares.push_back(std::pow(parties.size(), -load.zipf));
  }
  shares.resize(kExporters + kBanks,
                kShareOfGrants / kBanks * std::reduce(shares.begin(), shares.end()));
  while (parties.size() < shares.size()) {
    parties.emplace_back(loop, network, merge, waits, bank);
  }
  size_t sealed = 0;
  std::function<void()> seal = [&] {
    const size_t records = waits.of_records.size() - sealed;
    sealed += records;
    for (PacedParty& party : parties) party.on_seal(kScale * records, kSealGap);
    loop.after(kSealGap, seal);
  };
  seal();
  std::mt19937 random(7);
  std::discrete_distribution<size_t> party(shares.begin(), shares.end());
  std::exponential_distribution<> gap_s(load.requests_per_second);
  for (const Instant end = loop.now() + kSpan; loop.now() < end;) {
    parties[party(random)].enter();
    loop.run_for(Duration(std::llround(1e6 * gap_s(random))));
    network.envelopes.clear();
  }
  const double used = 1.0 * std::ssize(waits.of_records) / (ceiling * kSpan / 1s);
  loop.run_until([&] { return std::ranges::all_of(parties, &PacedParty::is_idle); }, 10min);
  std::ranges::sort(waits.of_requests);
  std::ranges::sort(waits.of_records);
  fmt::print("{:<10}{:8}{:6} ms{:8.2f}{:11.2f}{:10} ms{:10} ms{:10} ms\n", load.name, ceiling,
             longest_queue / 1ms, used,
             1.0 * std::ssize(network.called) / std::ssize(waits.of_records),
             percentile(waits.of_requests, 0.5) / 1ms, percentile(waits.of_requests, 0.99) / 1ms,
             percentile(waits.of_records, 0.99) / 1ms);
}

}  // namespace

void compare_loads() {
  fmt::print("From a cold start, at a twentieth of the size. Waits include the proof.\n");
  fmt::print("{:<10}{:>8}{:>9}{:>8}{:>11}{:>13}{:>13}{:>13}\n", "load", "ceiling", "queue", "used",
             "envelopes", "median", "p99", "commit p99");
  const Load shared{"shared", 5000, 0.6, 64, 64};
  for (const int ceiling : {1100, 900, 600}) measure(shared, ceiling, 60ms);
  measure(shared, 900, 250ms);
  for (const int ceiling : {1030, 900}) measure({"unshared", 1000, 0, 64, 1}, ceiling, 60ms);
}

}  // namespace pledger::wallet_bench
