#include "wallet/store/key_filter.h"

#include <functional>

namespace pledger::wallet {
namespace {

// Then one absent key in 200 passes for present.
constexpr size_t kMostKeysInWord = 4;
constexpr size_t kGrowth = 8;

struct Place {
  size_t word;
  uint64_t bits;
};

Place place_of(ByteView key, size_t words) {
  const uint64_t hash = std::hash<std::string_view>{}(as_text(key));
  uint64_t bits = 0;
  for (const int shift : {0, 6, 12, 18}) bits |= uint64_t{1} << (hash >> shift) % 64;
  return {(hash >> 24) % words, bits};
}

}  // namespace

bool KeyFilter::lacks(ByteView key) const {
  const std::scoped_lock lock(mutex_);
  const auto [word, bits] = place_of(key, words_.size());
  return !wanted_from_ && (words_[word] & bits) != bits;
}

void KeyFilter::add(ByteView key) {
  const std::scoped_lock lock(mutex_);
  set(key);
}

void KeyFilter::fill(const std::vector<Bytes>& keys, bool are_last) {
  const std::scoped_lock lock(mutex_);
  const size_t words = words_.size();
  for (const Bytes& key : keys) set(key);
  if (words_.size() == words) wanted_from_ = are_last ? std::nullopt : std::optional(keys.back());
}

void KeyFilter::set(ByteView key) {
  const auto [word, bits] = place_of(key, words_.size());
  if ((words_[word] & bits) == bits) return;
  words_[word] |= bits;
  if (++keys_ <= kMostKeysInWord * words_.size()) return;
  words_.assign(kGrowth * words_.size(), 0);
  keys_ = 0;
  wanted_from_ = Bytes{};
}

}  // namespace pledger::wallet
