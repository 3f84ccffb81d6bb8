// What a body of so many records costs each validator that gets it, and what its signers add.
#include <benchmark/benchmark.h>

#include "ledger/sample.h"
#include "validator/batches/batch.h"
#include "validator/testing/cluster.h"

namespace pledger::validator {
namespace {

constexpr ValidatorId kOrigin = 0;
constexpr ValidatorId kCosigner = 1;
constexpr ValidatorId kReceiver = 2;

Records records_of(int64_t count) {
  const auto point = [] { return crypto::Point::generator_times(crypto::Scalar::random()); };
  Records records;
  for (int64_t serial = 0; serial < count; ++serial) {
    const ledger::AddToSum sum{"sum", crypto::Ciphertext{point(), point()}.encode()};
    records.emplace_back(ledger::sample::transaction(serial, {}, {sum}));
  }
  return records;
}

struct Scene {
  explicit Scene(int64_t count) : records(records_of(count)) {}

  PairKeys keys_of(ValidatorId id) const {
    return {operators.charter, id, operators.secrets[id].envelope};
  }
  Attestation by(ValidatorId id) const {
    return rules.attest(hash, {}, id, crypto::Signer(operators.secrets[id].signer));
  }

  testing::Operators operators = testing::make_operators(60);
  BodyRules rules{operators.charter};
  Records records;
  Bytes batch = rules.encode_batch({1, records});
  BatchHash hash = rules.hash_of(batch);
  std::vector<Attestation> attestations{by(kOrigin), by(kCosigner)};
};

// The co-signer's own copy has no tags, and needs both signatures checked.
void unpack(benchmark::State& state, ValidatorId sender) {
  const Scene scene(state.range(0));
  BodyCopy copy{id_of(scene.hash, scene.attestations),
                std::make_shared<Body>(scene.batch, scene.attestations)};
  if (sender == kOrigin) {
    copy.tags = {tags_of(scene.hash, scene.attestations[1], scene.keys_of(kCosigner))[kReceiver]};
  }
  const PairKeys keys = scene.keys_of(kReceiver);
  while (state.KeepRunning()) {
    if (!scene.rules.check(copy, {sender}, keys)) state.SkipWithError("the body was refused");
    benchmark::DoNotOptimize(scene.rules.prepare(scene.rules.admitted_of(*copy.body).value()));
  }
}
BENCHMARK_CAPTURE(unpack, from_origin, kOrigin)->Arg(1)->Arg(30);
BENCHMARK_CAPTURE(unpack, from_cosigner, kCosigner)->Arg(1)->Arg(30);

void make_tags(benchmark::State& state) {
  const Scene scene(1);
  const PairKeys keys = scene.keys_of(kCosigner);
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(tags_of(scene.hash, scene.attestations[1], keys));
  }
}
BENCHMARK(make_tags);

}  // namespace
}  // namespace pledger::validator
