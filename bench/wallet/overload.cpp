// Real clients that offer a modelled cluster up to three times what it takes, in virtual time.
#include <fmt/format.h>

#include <cmath>
#include <random>

#include "base/percentile.h"
#include "cases.h"
#include "testing/seeded_random.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet_bench {
namespace {

using namespace std::chrono_literals;

constexpr int kWallets = 110;  // Each is as busy as one of 3,040 at 28 times the rate.
constexpr int kCeiling = 1000;
constexpr Duration kSpan = 30s;
constexpr Duration kProving = 1s;
constexpr Duration kProofLasts = 16s;

// As the outbox does, it proves only what the client has room for.
class Party {
 public:
  Party(Loop& loop, wallet::FakeNetwork& network, const ledger::Transaction& transaction,
        std::vector<Duration>& waits)
      : client(loop, network, network.directory()),
        loop_(loop),
        transaction_(transaction),
        waits_(waits) {}

  void enter() {
    ++unproved_;
    prove();
  }

  wallet::Client client;

 private:
  void prove() {
    for (; unproved_ > 0 && proving_ < client.room(); --unproved_, ++proving_) {
      loop_.after(kProving, [this] { submit(); });
    }
  }

  void submit() {
    --proving_;
    client.submit(transaction_, [this, sent = loop_.now()](const auto&) {
      waits_.push_back(loop_.now() - sent);
      prove();
    });
  }

  Loop& loop_;
  const ledger::Transaction& transaction_;
  std::vector<Duration>& waits_;
  size_t unproved_ = 0;
  size_t proving_ = 0;
};

void measure(double load) {
  const testing::SeededRandom seeded(7);
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  wallet::FakeNetwork network(loop, ledger, 60);
  network.verifying_time = Duration(1s) / kCeiling;
  network.longest_queue = 60ms;
  const auto merge = ledger.prove(consortium::kMill, ledger.plan(consortium::kMill, {})).value();

  std::vector<Duration> waits;
  std::deque<Party> parties;
  std::vector<double> shares;
  while (parties.size() < kWallets) {
    parties.emplace_back(loop, network, merge, waits);
    shares.push_back(std::pow(parties.size(), -0.8));
  }
  std::mt19937 random(7);
  std::discrete_distribution<size_t> party(shares.begin(), shares.end());
  std::exponential_distribution<> gap_s(load * kCeiling);
  for (const Instant end = loop.now() + kSpan + kProving; loop.now() < end;) {
    parties[party(random)].enter();
    loop.run_for(Duration(std::llround(1e6 * gap_s(random))));
    network.envelopes.clear();
  }
  std::ranges::sort(waits);
  const auto stale = waits.end() - std::ranges::upper_bound(waits, kProofLasts - kProving);
  fmt::print("{:7.1f}x{:12.2f}x{:12.2f}{:10} ms{:10} ms{:8}\n", load,
             1.0 * std::ssize(waits) / (kCeiling * kSpan / 1s),
             1.0 * std::ssize(network.called) / std::ssize(waits), percentile(waits, 0.99) / 1ms,
             waits.back() / 1ms, stale);
}

}  // namespace

void compare_loads() {
  fmt::print("Rates are against the ceiling, and waits from submission to commit\n");
  fmt::print("{:>8}{:>13}{:>12}{:>13}{:>13}{:>8}\n", "offered", "committed", "envelopes", "p99",
             "longest", "stale");
  for (const double load : {0.9, 1.2, 2.0, 3.0}) measure(load);
}

}  // namespace pledger::wallet_bench
