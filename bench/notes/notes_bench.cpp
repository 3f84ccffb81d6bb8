// What a wallet pays to make a transaction and to find its own, without the prover's second.
#include <benchmark/benchmark.h>

#include "consortium/discrete_log.h"
#include "consortium/testing/test_ledger.h"
#include "crypto/random.h"
#include "notes/tag.h"

namespace pledger {
namespace {

using namespace consortium;

void build_and_check(benchmark::State& state, const pool::Request& request, size_t inputs) {
  const TestLedger ledger(sample_consortium(inputs));
  const pool::Plan plan = ledger.plan(kAlder, {{request}});
  for ([[maybe_unused]] auto _ : state)
    benchmark::DoNotOptimize(ledger.prove(kAlder, plan).value());
}
BENCHMARK_CAPTURE(build_and_check, draw_1_input, {pool::Operation::draw, "A", {1}}, 1);
BENCHMARK_CAPTURE(build_and_check, draw_5_inputs, {pool::Operation::draw, "A", {1}}, 5);
BENCHMARK_CAPTURE(build_and_check, grant_1_input, {pool::Operation::grant, "A", {1}, kMill}, 1);

// Items are pairs of a counterparty and a row.
template <auto kFind>
void find_by_tag(benchmark::State& state) {
  std::vector<notes::TagKey> keys(state.range(0));
  for (auto& key : keys) key = notes::TagKey(crypto::random<Blob<16, notes::TagKeyTag>>());
  std::vector<ledger::Salt> salts(state.range(1));
  std::ranges::generate(salts, crypto::random<ledger::Salt>);
  const std::vector<ledger::Tag> tags(salts.size());
  for ([[maybe_unused]] auto _ : state) benchmark::DoNotOptimize(kFind(keys, salts, tags));
  state.SetItemsProcessed(state.iterations() * state.range(0) * state.range(1));
}
BENCHMARK(find_by_tag<notes::find_tags>)->ArgsProduct({{40, 3040}, {1, 500, 5000}});
BENCHMARK(find_by_tag<notes::find_tags_portably>)->ArgsProduct({{40, 3040}, {500}});

// What each row would cost with a one-time key in place of the tags.
void find_by_trial_decryption(benchmark::State& state) {
  const crypto::Key mine = crypto::random_key();
  const crypto::ExchangeKey one_time = crypto::exchange_key(crypto::random_key());
  const ledger::PeerBox box(ledger::kPeerBoxBytes);
  for ([[maybe_unused]] auto _ : state) {
    benchmark::DoNotOptimize(crypto::decrypt(*crypto::shared_key(mine, one_time), 0, box));
  }
}
BENCHMARK(find_by_trial_decryption);

void test_genesis_of_3040(benchmark::State& state) {
  TestConsortium consortium;
  for (size_t i = 0; i < 3040; ++i) {
    const bool is_bank = i < 40;
    consortium.members.push_back({std::to_string(i),
                                  is_bank ? notes::Role::bank : notes::Role::exporter,
                                  {is_bank ? 50'000'000'000 : 0}});
    if (is_bank) continue;
    consortium.limits.push_back(
        {std::to_string(i), std::to_string(i % 40), {200'000'000}, {35'000'000}});
  }
  for ([[maybe_unused]] auto _ : state) {
    benchmark::DoNotOptimize(make_test_genesis(sample_charter(), consortium).value());
  }
}
BENCHMARK(test_genesis_of_3040)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

// The argument is the number of threads.
void open_a_hundred_billion(benchmark::State& state) {
  constexpr notes::Amount kTotal{100'000'000'000'00};
  const crypto::Point point = crypto::Point::generator_times(crypto::Scalar::of(kTotal.cents));
  for ([[maybe_unused]] auto _ : state) {
    if (find_amount(point, notes::kMaxAmount, state.range(0)) != kTotal)
      state.SkipWithError("wrong total");
  }
}
BENCHMARK(open_a_hundred_billion)->Arg(1)->Arg(4)->UseRealTime()->Unit(benchmark::kSecond);

}  // namespace
}  // namespace pledger
