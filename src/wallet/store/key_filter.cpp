#include "wallet/store/key_filter.h"

#include <functional>

namespace pledger::wallet {
namespace {

// Then about one absent key in 500 passes for present.
constexpr size_t kMostKeysInBlock = 32;
constexpr size_t kGrowth = 8;

struct Place {
  size_t block;
  store::FilterBlock bits;
};

Place place_of(ByteView key, size_t blocks) {
  const uint64_t hash = std::hash<std::string_view>{}(as_text(key));
  return {(hash >> 32) % blocks, store::FilterBlock::of(hash)};
}

}  // namespace

bool KeyFilter::lacks(ByteView key) const {
  const std::scoped_lock lock(mutex_);
  const auto [block, bits] = place_of(key, blocks_.size());
  return !wanted_from_ && !blocks_[block].may_hold(bits);
}

void KeyFilter::add(ByteView key) {
  const std::scoped_lock lock(mutex_);
  set(key);
}

void KeyFilter::fill(const std::vector<Bytes>& keys, bool are_last) {
  const std::scoped_lock lock(mutex_);
  const size_t blocks = blocks_.size();
  for (const Bytes& key : keys) set(key);
  if (blocks_.size() == blocks) wanted_from_ = are_last ? std::nullopt : std::optional(keys.back());
}

void KeyFilter::set(ByteView key) {
  const auto [block, bits] = place_of(key, blocks_.size());
  if (blocks_[block].may_hold(bits)) return;
  blocks_[block].add(bits);
  if (++keys_ <= kMostKeysInBlock * blocks_.size()) return;
  blocks_.assign(kGrowth * blocks_.size(), {});
  keys_ = 0;
  wanted_from_ = Bytes{};
}

}  // namespace pledger::wallet
