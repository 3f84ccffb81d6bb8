// Reed-Solomon coding, by ISA-L. Shards 0 to k - 1 are the data itself, and any k give all others.
#pragma once

#include "base/bytes.h"

namespace pledger::store {

using ShardNumber = uint16_t;  // A place in a segment's list of holders.

// Computes some shards from k others. Thread-safe.
class Recoder {
 public:
  // `from` has k distinct numbers. All numbers are below `shards`, which is 255 at most.
  Recoder(size_t shards, std::span<const ShardNumber> from, std::span<const ShardNumber> to);

  // The inputs are the same stretch of each shard in `from`. Gives that stretch of each in `to`.
  std::vector<Bytes> run(std::span<const ByteView> inputs) const;

 private:
  size_t inputs_;
  size_t outputs_;
  Bytes tables_;
};

}  // namespace pledger::store
