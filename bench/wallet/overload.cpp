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

constexpr Duration kSpan = 60s;
constexpr Duration kRootLasts = 15s;  // After the proof.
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

struct Cluster {
  int ceiling;
  Duration longest_queue = 60ms;
  Duration commit_time = 20ms;
};

std::string measure(const Load& load, const Cluster& cluster) {
  const auto [ceiling, longest_queue, commit_time] = cluster;
  const testing::SeededRandom seeded(7);
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  wallet::FakeNetwork network(loop, ledger, 60);
  network.verifying_time = Duration(1s) / ceiling;
  network.longest_queue = longest_queue;
  network.commit_time = commit_time;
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
  std::vector<size_t> seal_ends;
  std::function<void()> seal = [&] {
    seal_ends.push_back(waits.of_records.size());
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
  // Of each two seconds after the first ten.
  double least_used = 1;
  for (size_t end = 48; end < seal_ends.size(); end += 8) {
    least_used = std::min(least_used, (seal_ends[end] - seal_ends[end - 8]) / 2.0 / ceiling);
  }
  while (!std::ranges::all_of(parties, &PacedParty::is_idle)) {
    loop.run_for(1s);
    network.envelopes.clear();
  }
  std::ranges::sort(waits.of_requests);
  std::ranges::sort(waits.of_records);
  const auto stale =
      waits.of_records.end() - std::ranges::lower_bound(waits.of_records, kRootLasts);
  size_t busy = 0;
  for (const PacedParty& party : parties) busy += party.client().counts().busy;
  return fmt::format(
      "{:<10}{:8}{:6}{:7}{:6.2f}{:6.2f}{:6.2f}{:8}{:8}{:11}{:8}{:6}\n", load.name, ceiling,
      longest_queue / 1ms, commit_time / 1ms, used, least_used,
      1.0 * busy / std::ssize(waits.of_records), percentile(waits.of_requests, 0.5) / 1ms,
      percentile(waits.of_requests, 0.99) / 1ms, percentile(waits.of_records, 0.99) / 1ms,
      waits.of_records.back() / 1ms, stale);
}

}  // namespace

void compare_loads(std::optional<size_t> only) {
  const Load peak{"peak", 100, 1, 8, 64};
  const Load shared{"shared", 5000, 0.6, 64, 64};
  const Load unshared{"unshared", 1000, 0, 64, 1};
  const std::vector<std::pair<Load, Cluster>> cases{
      {peak, {1100}},
      {peak, {40, 250ms}},
      {shared, {1100}},
      {shared, {900}},
      {shared, {600}},
      {shared, {400}},
      {shared, {900, 250ms}},
      {shared, {900, 60ms, 250ms}},
      {unshared, {1030}},
      {unshared, {900}},
      {unshared, {500}},
      {unshared, {500, 60ms, 250ms}},
      {{"unshared", 200, 0, 64, 1}, {100}},
  };
  fmt::print("A minute from a cold start, at a twentieth of the size. Times are in ms.\n");
  fmt::print("{:<10}{:>8}{:>6}{:>7}{:>6}{:>6}{:>6}{:>8}{:>8}{:>11}{:>8}{:>6}\n", "load", "ceiling",
             "queue", "commit", "used", "least", "busy", "median", "p99", "commit p99", "max",
             "stale");
  for (size_t row = 0; row < cases.size(); ++row) {
    if (only.value_or(row) == row) fmt::print("{}", measure(cases[row].first, cases[row].second));
  }
}

}  // namespace pledger::wallet_bench
