#include "store/coded/recoder.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/check.h"

namespace pledger::store {
namespace {

constexpr size_t kTableBytes = 32;  // What ISA-L makes of each coefficient.

}  // namespace

// Each shard is one row of the code's matrix times the data. So the data is the inverse of the
// given shards' rows times those shards. A Cauchy matrix has that inverse for every choice of rows.
Recoder::Recoder(size_t shards, std::span<const ShardNumber> from, std::span<const ShardNumber> to)
    : inputs_(from.size()), outputs_(to.size()), tables_(inputs_ * outputs_ * kTableBytes) {
  const size_t k = inputs_;
  Bytes code(shards * k);
  gf_gen_cauchy1_matrix(code.data(), static_cast<int>(shards), static_cast<int>(k));
  Bytes given(k * k);
  for (size_t row = 0; row < k; ++row) std::copy_n(&code.at(from[row] * k), k, &given[row * k]);
  Bytes inverse(k * k);
  PLEDGER_CHECK(gf_invert_matrix(given.data(), inverse.data(), static_cast<int>(k)) == 0);

  Bytes wanted(outputs_ * k);
  for (size_t row = 0; row < outputs_; ++row) {
    for (size_t term = 0; term < k; ++term) {
      const uint8_t factor = code.at(to[row] * k + term);
      for (size_t column = 0; factor != 0 && column < k; ++column) {
        wanted[row * k + column] ^= gf_mul(factor, inverse[term * k + column]);
      }
    }
  }
  ec_init_tables(static_cast<int>(k), static_cast<int>(outputs_), wanted.data(), tables_.data());
}

std::vector<Bytes> Recoder::run(std::span<const ByteView> inputs) const {
  PLEDGER_CHECK(inputs.size() == inputs_);
  const size_t size = inputs.front().size();
  std::vector<uint8_t*> sources;
  for (const ByteView input : inputs) {
    PLEDGER_CHECK(input.size() == size);
    sources.push_back(const_cast<uint8_t*>(input.data()));
  }
  std::vector<Bytes> outputs(outputs_);
  std::vector<uint8_t*> targets;
  for (Bytes& output : outputs) {
    output.resize(size);
    targets.push_back(output.data());
  }
  if (outputs.empty()) return outputs;
  ec_encode_data(static_cast<int>(size), static_cast<int>(inputs_), static_cast<int>(outputs_),
                 const_cast<uint8_t*>(tables_.data()), sources.data(), targets.data());
  return outputs;
}

}  // namespace pledger::store
