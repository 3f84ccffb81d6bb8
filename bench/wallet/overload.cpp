// Real clients whose paced wallets could send more than a modelled cluster takes, in virtual time.
#include <fmt/format.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/percentile.h"
#include "cases.h"
#include "testing/seeded_random.h"
#include "wallet/outbox/pacer.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet_bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSpan = 30s;
constexpr Duration kProving = 1s;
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

struct Waits {
  std::vector<Duration> of_requests;  // From entry to verdict.
  std::vector<Duration> of_records;   // From submission to verdict.
};

class Cores final : public wallet::Proving {
 public:
  explicit Cores(size_t count) : count_(count) {}
  size_t slots() const override { return count_; }
  Duration proof_time() const override { return kProving; }
  void prove(const ledger::LedgerId&, wallet::Built,
             Callback<Result<ledger::Transaction>>) override {}

 private:
  size_t count_;
};

// It starts proofs as the outbox does, and never lacks notes.
class Party {
 public:
  Party(Loop& loop, wallet::FakeNetwork& network, const ledger::Transaction& transaction,
        Waits& waits, const Load& load, bool is_bank)
      : client_(loop, network, network.directory()),
        cores_(is_bank ? 4 * load.cores : load.cores),
        most_requests_(is_bank ? 1 : load.most_requests),
        full_at_(is_bank ? std::min<size_t>(2, load.most_requests) : load.most_requests),
        loop_(loop),
        transaction_(transaction),
        waits_(waits) {}

  void enter() {
    entered_.push_back(loop_.now());
    dispatch();
  }
  void on_seal(size_t records) { pacer_.on_seal(loop_.now(), records, kSealGap); }
  bool is_idle() const { return entered_.empty() && unanswered_ == 0; }

 private:
  void dispatch() {
    std::optional<Duration> wait;
    while (!entered_.empty() && (wait = pacer_.wait(loop_.now(), false)) == Duration{}) prove();
    if (entered_.empty() || !wait || std::exchange(has_alarm_, true)) return;
    loop_.after(*wait, [this] {
      has_alarm_ = false;
      dispatch();
    });
  }

  void prove() {
    const auto end = entered_.begin() + std::min(entered_.size(), most_requests_);
    const std::vector batch(entered_.begin(), end);
    const bool is_full = entered_.size() >= full_at_;
    loop_.after(kProving, [=, this] { submit(batch, is_full); });
    pacer_.on_start(loop_.now(), batch.size(), is_full);
    entered_.erase(entered_.begin(), end);
    ++unanswered_;
  }

  void submit(const std::vector<Instant>& batch, bool is_full) {
    pacer_.on_end();
    client_.submit(
        transaction_,
        [this, batch, sent = loop_.now()](const auto&) {
          --unanswered_;
          pacer_.on_commit(loop_.now(), loop_.now() - sent);
          waits_.of_records.push_back(loop_.now() - sent);
          for (const Instant entered : batch) waits_.of_requests.push_back(loop_.now() - entered);
          dispatch();
        },
        wallet::Pacer::weight_of(batch.size(), is_full));
    dispatch();
  }

  wallet::Client client_;
  Cores cores_;
  wallet::Pacer pacer_{cores_, client_};
  size_t most_requests_;
  size_t full_at_;  // A grant travels alone, but the planner sees that only when another waits.
  Loop& loop_;
  const ledger::Transaction& transaction_;
  Waits& waits_;
  std::deque<Instant> entered_;
  size_t unanswered_ = 0;
  bool has_alarm_ = false;
};

void measure(const Load& load, int ceiling, Duration longest_queue) {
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
  while (parties.size() < kExporters) {
    parties.emplace_back(loop, network, merge, waits, load, false);
    shares.push_back(std::pow(parties.size(), -load.zipf));
  }
  shares.resize(kExporters + kBanks,
                kShareOfGrants / kBanks * std::reduce(shares.begin(), shares.end()));
  while (parties.size() < shares.size()) {
    parties.emplace_back(loop, network, merge, waits, load, true);
  }
  size_t sealed = 0;
  std::function<void()> seal = [&] {
    const size_t records = waits.of_records.size() - sealed;
    sealed += records;
    for (Party& party : parties) party.on_seal(kScale * records);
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
  loop.run_until([&] { return std::ranges::all_of(parties, &Party::is_idle); }, 10min);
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
