// Tells that a table lacks a key without asking the database, which may be in a long write.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "store/filter.h"

namespace pledger::wallet {

// A Bloom filter that is filled a little at a time, so that a large store opens at once. It takes
// 2 to 16 bytes a key, and starts afresh with more room when it is full.
// One thread at a time may change it, while any asks `lacks`.
class KeyFilter {
 public:
  bool lacks(ByteView key) const;

  // Every key that is written must be added.
  void add(ByteView key);

  // Until it knows all of the table's keys: the one from which it wants them, in order.
  const std::optional<Bytes>& wanted_from() const { return wanted_from_; }
  // `keys` are the next of those.
  void fill(const std::vector<Bytes>& keys, bool are_last);

 private:
  void set(ByteView key);

  static constexpr size_t kFirstBlocks = 128;

  mutable std::mutex mutex_;
  std::vector<store::FilterBlock> blocks_ = std::vector<store::FilterBlock>(kFirstBlocks);
  size_t keys_ = 0;
  std::optional<Bytes> wanted_from_ = Bytes{};
};

}  // namespace pledger::wallet
