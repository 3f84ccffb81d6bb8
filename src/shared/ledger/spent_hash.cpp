#include "ledger/spent_hash.h"

#include <bit>

#include "crypto/hash.h"

namespace pledger::ledger {
namespace {

template <class Short>
Short first_bytes(ByteView bytes) {
  Short first;
  std::memcpy(first.bytes.data(), bytes.data(), Short::kSize);
  return first;
}

}  // namespace

ShortNullifier shortened(const Nullifier& nullifier) {
  return first_bytes<ShortNullifier>(nullifier);
}

ShortId shortened(const RecordId& id) { return first_bytes<ShortId>(id); }

void SpentHash::add(const ShortNullifier& nullifier, const Spend& spend) {
  // The domain is short so that an entry takes one block of SHA-256.
  const auto hash = crypto::hash<std::array<uint8_t, 32>>("spent", nullifier, spend);
  const auto lanes = std::bit_cast<decltype(sum)>(hash);
  for (size_t lane = 0; lane < sum.size(); ++lane) sum[lane] += lanes[lane];
  ++count;
}

SpentHash& SpentHash::operator+=(const SpentHash& other) {
  for (size_t lane = 0; lane < sum.size(); ++lane) sum[lane] += other.sum[lane];
  count += other.count;
  return *this;
}

}  // namespace pledger::ledger
