// Real clients whose paced wallets could send more than a modelled cluster takes, in virtual time.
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

// Together they are a twenty-eighth of 3,040 wallets at 100,000 requests a second.
constexpr int kWallets = 110;
constexpr double kRequestsPerSecond = 3600;
constexpr size_t kCores = 8;
constexpr size_t kRequestsPerTransaction = 64;
constexpr Duration kWarmUp = 10s;
constexpr Duration kSpan = 20s;
constexpr Duration kProving = 1s;

struct Waits {
  std::vector<Duration> of_requests;  // From entry to verdict.
  std::vector<Duration> of_records;   // From submission to verdict.
};

// As the outbox does, it starts proofs at a pace that the client's limit sets.
class Party {
 public:
  Party(Loop& loop, wallet::FakeNetwork& network, const ledger::Transaction& transaction,
        Waits& waits)
      : client_(loop, network, network.directory()),
        loop_(loop),
        transaction_(transaction),
        waits_(waits) {}

  void enter() {
    entered_.push_back(loop_.now());
    prove();
  }
  bool is_idle() const { return entered_.empty() && unanswered_ == 0; }

 private:
  void prove() {
    if (is_pausing_ || entered_.empty() || proving_ >= client_.room()) return;
    const auto end = entered_.begin() + std::min(entered_.size(), kRequestsPerTransaction);
    loop_.after(kProving, [this, batch = std::vector(entered_.begin(), end)] { submit(batch); });
    entered_.erase(entered_.begin(), end);
    ++proving_;
    ++unanswered_;
    is_pausing_ = true;
    loop_.after(kProving / std::min(kCores, client_.limit()), [this] {
      is_pausing_ = false;
      prove();
    });
  }

  void submit(const std::vector<Instant>& batch) {
    --proving_;
    client_.submit(
        transaction_,
        [this, batch, sent = loop_.now()](const auto&) {
          --unanswered_;
          waits_.of_records.push_back(loop_.now() - sent);
          for (const Instant entered : batch) waits_.of_requests.push_back(loop_.now() - entered);
          prove();
        },
        batch.size());
  }

  wallet::Client client_;
  Loop& loop_;
  const ledger::Transaction& transaction_;
  Waits& waits_;
  std::deque<Instant> entered_;
  size_t proving_ = 0;
  size_t unanswered_ = 0;
  bool is_pausing_ = false;
};

void measure(int ceiling, Duration longest_queue) {
  const testing::SeededRandom seeded(7);
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  wallet::FakeNetwork network(loop, ledger, 60);
  network.verifying_time = Duration(1s) / ceiling;
  network.longest_queue = longest_queue;
  const auto merge = ledger.prove(consortium::kMill, ledger.plan(consortium::kMill, {})).value();

  Waits waits;
  std::deque<Party> parties;
  std::vector<double> shares;
  while (parties.size() < kWallets) {
    parties.emplace_back(loop, network, merge, waits);
    shares.push_back(std::pow(parties.size(), -0.5));
  }
  std::mt19937 random(7);
  std::discrete_distribution<size_t> party(shares.begin(), shares.end());
  std::exponential_distribution<> gap_s(kRequestsPerSecond);
  for (const Duration span : {kWarmUp, kSpan}) {
    waits = {};
    network.called.clear();
    for (const Instant end = loop.now() + span; loop.now() < end;) {
      parties[party(random)].enter();
      loop.run_for(Duration(std::llround(1e6 * gap_s(random))));
      network.envelopes.clear();
    }
  }
  const double used = 1.0 * std::ssize(waits.of_records) / (ceiling * kSpan / 1s);
  loop.run_until([&] { return std::ranges::all_of(parties, &Party::is_idle); }, 10min);
  std::ranges::sort(waits.of_requests);
  fmt::print("{:8}{:6} ms{:8.2f}{:11.2f}{:10} ms{:10} ms{:14} ms\n", ceiling, longest_queue / 1ms,
             used, 1.0 * std::ssize(network.called) / std::ssize(waits.of_records),
             percentile(waits.of_requests, 0.5) / 1ms, percentile(waits.of_requests, 0.99) / 1ms,
             std::ranges::max(waits.of_records) / 1ms);
}

}  // namespace

void compare_loads() {
  fmt::print("Wallets could send about 850 transactions a second. Waits include the proof.\n");
  fmt::print("{:>8}{:>9}{:>8}{:>11}{:>13}{:>13}{:>17}\n", "ceiling", "queue", "used", "envelopes",
             "median", "p99", "longest record");
  for (const int ceiling : {1000, 600, 300}) measure(ceiling, 60ms);
  measure(300, 3s);
}

}  // namespace pledger::wallet_bench
