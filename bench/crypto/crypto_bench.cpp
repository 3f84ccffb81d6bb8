// What a wallet pays for each seal and each call, beside the plain way of doing the same.
#include <benchmark/benchmark.h>
#include <sodium.h>

#include "base/check.h"
#include "crypto/fresh_exchange.h"
#include "crypto/signature.h"
#include "crypto/wide_hash.h"

namespace pledger::crypto {
namespace {

constexpr size_t kRows = 375;  // In a seal at the peak.
const Bytes kFile(240 * kRows, 1);

void repeat(benchmark::State& state, auto step) {
  for ([[maybe_unused]] auto _ : state) benchmark::DoNotOptimize(step());
}

// Many signatures, so that the table's entries are not all in the nearest cache.
void check_signature(benchmark::State& state, bool uses_table) {
  const Signer signer(random_key());
  std::vector<Signature> signatures(1000);
  for (size_t i = 0; i < signatures.size(); ++i) signatures[i] = signer.sign(encode(i));
  repeat(state, [&, i = size_t{0}]() mutable {
    i = (i + 1) % signatures.size();
    const Bytes message = encode(i);
    PLEDGER_CHECK(uses_table ? is_signed_by(signer.key(), message, signatures[i])
                             : crypto_sign_verify_detached(signatures[i].bytes.data(),
                                                           message.data(), message.size(),
                                                           signer.key().bytes.data()) == 0);
    return i;
  });
}
BENCHMARK_CAPTURE(check_signature, libsodium, false);
BENCHMARK_CAPTURE(check_signature, table, true);

void exchange(benchmark::State& state, bool uses_table) {
  const ExchangeKey theirs = exchange_key(random_key());
  repeat(state, [&] {
    if (uses_table) return fresh_exchange(theirs);
    const Key secret = random_key();
    return FreshExchange{exchange_key(secret), *shared_key(secret, theirs)};
  });
}
BENCHMARK_CAPTURE(exchange, libsodium, false);
BENCHMARK_CAPTURE(exchange, table, true);

template <class AnyHasher>
void hash_file(benchmark::State& state) {
  repeat(state, [] {
    AnyHasher hasher("pledger.part");
    hasher(kFile.data(), kFile.size());
    return hasher.finish();
  });
}
BENCHMARK(hash_file<Hasher>);
BENCHMARK(hash_file<WideHasher>);

void compress_file_by_way(benchmark::State& state) {
  lanes::States states = lanes::initial_states();
  repeat(state, [&] {
    lanes::ways()[state.range()](states, {kFile.data(), 64, 1024, kFile.size() / 1024});
    return states[0];
  });
}
BENCHMARK(compress_file_by_way)->DenseRange(0, lanes::ways().size() - 1);

void hash_nodes_in_groups_of(benchmark::State& state) {
  const size_t group = state.range();
  Bytes hashes(32 * kRows);
  repeat(state, [&] {
    for (size_t at = 0; at < kRows; at += group) {
      hash_each("pledger.node", ByteView(kFile).subspan(64 * at, 64 * group), group,
                &hashes[32 * at]);
    }
    return hashes.back();
  });
}
BENCHMARK(hash_nodes_in_groups_of)->Arg(1)->Arg(kRows);

}  // namespace
}  // namespace pledger::crypto
