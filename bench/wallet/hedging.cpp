// The real client on a modelled network in virtual time, where a healthy commit takes 24 ms.
#include <fmt/format.h>

#include "base/percentile.h"
#include "cases.h"
#include "testing/seeded_random.h"
#include "wallet/testing/fake_network.h"

namespace pledger::wallet_bench {
namespace {

using namespace std::chrono_literals;
using wallet::FakeNetwork;
using enum FakeNetwork::Health;

struct Trouble {
  const char* name;
  size_t validators;
  FakeNetwork::Validator state;
  bool silent_relay = false;
  bool loses_leader = false;  // Now and then nothing is taken for 600 ms.
};

// The 99th percentile of the wait, and how many times each call is sent.
std::string measure(const Trouble& trouble, Duration gap) {
  constexpr size_t kAttempts = 600;
  const testing::SeededRandom random(7);
  testing::VirtualLoop loop;
  consortium::TestLedger ledger;
  FakeNetwork network(loop, ledger, 60);
  std::fill_n(network.validators.begin(), trouble.validators, trouble.state);
  network.relays[0].silent = trouble.silent_relay;
  wallet::Client client(loop, network, network.directory());
  const auto merge = ledger.prove(consortium::kMill, ledger.plan(consortium::kMill, {})).value();

  std::vector<Duration> waits;
  for (size_t attempt = 0; attempt < kAttempts; ++attempt) {
    // A wallet sends at most two a second.
    if (attempt * gap % 500ms == 0s) {
      loop.after(attempt * gap, [&] { client.confirm([](const auto&) {}); });
    }
    loop.after(attempt * gap + 1s, [&] {
      client.submit(merge,
                    [&, sent = loop.now()](const auto&) { waits.push_back(loop.now() - sent); });
    });
  }
  for (Duration at = 1s; trouble.loses_leader && at < kAttempts * gap;
       at += std::max<Duration>(5s, 10 * gap)) {
    loop.after(at - 100ms,
               [&] { std::ranges::fill(network.validators, FakeNetwork::Validator{unavailable}); });
    loop.after(at + 500ms,
               [&] { std::ranges::fill(network.validators, FakeNetwork::Validator{}); });
  }
  loop.run_until([&] { return waits.size() == kAttempts; }, kAttempts * gap + 10min);
  std::ranges::sort(waits);
  return fmt::format("{:5} ms {:4.2f}x", percentile(waits, 0.99) / 1ms,
                     1.0 * client.counts().envelopes / client.counts().calls);
}

}  // namespace

void compare_troubles() {
  fmt::print("p99 from submission to commit, and envelopes for each call\n{:28}{:>16}{:>16}\n", "",
             "one a minute", "8 a second");
  for (const Trouble& trouble : {Trouble{"healthy", 0, {}},
                                 {"one paused", 1, {silent}},
                                 {"29 refusing", 29, {refusing}},
                                 {"29 silent", 29, {silent}},
                                 {"a site and its relay silent", 20, {silent}, true},
                                 {"10 slow by 100 ms", 10, {up, 100ms}},
                                 {"10 slow by 500 ms", 10, {up, 500ms}},
                                 {"all slow by 300 ms", 60, {up, 300ms}},
                                 {"elections", 0, {}, false, true}}) {
    fmt::print("{:28}{:>16}{:>16}\n", trouble.name, measure(trouble, 1min),
               measure(trouble, 125ms));
  }
}

}  // namespace pledger::wallet_bench
