// Checking that the disk has what a sync says it has. A thin volume that runs out of room in the
// middle of a write may report success, and keep only the first blocks.
#pragma once

#include <map>
#include <mutex>

#include "base/bytes.h"
#include "base/descriptor.h"

namespace pledger::store {

inline constexpr size_t kDiskBlockBytes = 4096;  // Direct reads and writes are of whole blocks.

struct alignas(kDiskBlockBytes) DirectBuffer {
  std::array<uint8_t, 1 << 20> bytes;
};

// Remembers the latest write to each block of one file. Any thread may call it.
class ReadBack {
 public:
  struct Piece {
    uint64_t offset = 0;
    size_t size = 0;
    size_t hash = 0;
  };
  using Pieces = std::map<uint64_t, Piece>;  // By block.

  // `direct` reads the file around the page cache. It is -1 if the file system cannot.
  explicit ReadBack(int direct) : direct_(direct) {}

  // Before a write, since one that fails may leave any part of itself.
  void forget(uint64_t offset, size_t size);
  void remember(uint64_t offset, ByteView written);

  // Take the pieces before a sync, and look for them after it. A read that fails shows no loss.
  Pieces take();
  bool has_lost_any(const Pieces& pieces) const;

 private:
  Descriptor direct_;
  std::mutex mutex_;
  Pieces unsynced_;
};

}  // namespace pledger::store
