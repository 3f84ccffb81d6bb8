// What a wallet pays to make a transaction and to find its own, without the prover's second.
#include <benchmark/benchmark.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include "consortium/discrete_log.h"
#include "consortium/testing/test_ledger.h"
#include "crypto/random.h"
#include "notes/tag.h"

namespace {
thread_local uint64_t sha256_bytes = 0;
}

// The linker sends all that is hashed here, with its padding.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_SHA256_Update(SHA256_CTX* context, const void* data, size_t size);
extern "C" int __wrap_SHA256_Update(SHA256_CTX* context, const void* data, size_t size) {
  sha256_bytes += size;
  return __real_SHA256_Update(context, data, size);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace pledger {
namespace {

using namespace consortium;

// As many of these requests as fit, with references of this length.
pool::Plan full_plan(const TestLedger& ledger, pool::LedgerRequest request, size_t ref_length) {
  pool::Batch batch(ledger.state()->registry());
  std::vector<pool::Decision> decisions;
  for (;;) {
    request.ref = fmt::format("{:X>{}}", decisions.size(), ref_length);
    if (!batch.add({request})) return ledger.plan(kAlder, decisions);
    decisions.push_back({request});
  }
}

// With six inputs. `sha256_blocks` is what one check of the relation hashes, and so about what a
// circuit would have to, since it must have room for the fullest transaction.
void build_and_check(benchmark::State& state, const pool::LedgerRequest& request,
                     size_t ref_length) {
  const TestLedger ledger(sample_consortium(ledger::kNullifiersPerTx));
  const pool::Plan plan = request.ref.empty() ? full_plan(ledger, request, ref_length)
                                              : ledger.plan(kAlder, {{request}});
  for ([[maybe_unused]] auto _ : state) {
    benchmark::DoNotOptimize(ledger.prove(kAlder, plan).value());
  }
  const pool::Unproved built = build(ledger.state(), ledger.key(kAlder), plan).value();
  sha256_bytes = 0;
  if (!built.witness->satisfies(ledger.id(), built.statement)) state.SkipWithError("unprovable");
  state.counters["sha256_blocks"] = static_cast<double>(sha256_bytes) / SHA256_CBLOCK;
  state.counters["requests"] = static_cast<double>(plan.decisions.size());
}
BENCHMARK_CAPTURE(build_and_check, one_draw, {pool::Operation::draw, "A", {1}}, 0);
BENCHMARK_CAPTURE(build_and_check, draws_12, {pool::Operation::draw, "", {1}}, 12);
BENCHMARK_CAPTURE(build_and_check, grants_12, {pool::Operation::grant, "", {1}, kBirch}, 12);
BENCHMARK_CAPTURE(build_and_check, grants_36, {pool::Operation::grant, "", {1}, kBirch}, 36);

// Items are pairs of a counterparty and a row.
void find_by_tag(benchmark::State& state) {
  std::vector<notes::TagKey> keys(state.range(0));
  for (auto& key : keys) key = notes::TagKey(crypto::random<Blob<16, notes::TagKeyTag>>());
  std::vector<ledger::Salt> salts(state.range(1));
  std::ranges::generate(salts, crypto::random<ledger::Salt>);
  const std::vector<ledger::Tag> tags(salts.size());
  for ([[maybe_unused]] auto _ : state)
    benchmark::DoNotOptimize(notes::find_tags(keys, salts, tags));
  state.SetItemsProcessed(state.iterations() * state.range(0) * state.range(1));
}
BENCHMARK(find_by_tag)->ArgsProduct({{200, 30'000}, {1, 375, 2900}});

// One seal of format 3, whose rows name five anchors. The index is made anew, as a lone wallet's
// is.
void find_by_hint(benchmark::State& state) {
  std::vector<notes::TagKey> keys(state.range(0));
  for (auto& key : keys) key = notes::TagKey(crypto::random<Blob<16, notes::TagKeyTag>>());
  std::vector<ledger::Tag> hints(state.range(1));
  std::ranges::generate(hints, [] {
    return ledger::Hint(90 + crypto::random_below(5), crypto::random<uint32_t>(),
                        crypto::random<uint32_t>())
        .tag();
  });
  for ([[maybe_unused]] auto _ : state) {
    benchmark::DoNotOptimize(notes::HintIndex(100, hints).find(ledger::Hint::Side::peer, keys));
  }
}
BENCHMARK(find_by_hint)->ArgsProduct({{200, 30'000, 2'000'000}, {1, 375, 2900}});

// What each row would cost with a one-time key in place of the tags.
void find_by_trial_decryption(benchmark::State& state) {
  const crypto::Key mine = crypto::random_key();
  const crypto::ExchangeKey one_time = crypto::exchange_key(crypto::random_key());
  const ledger::PeerBox box{};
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
