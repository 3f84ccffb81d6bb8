// Checking that the disk has what a sync says it has. A thin volume that runs out of room in the
// middle of a write may report success, and keep only the first blocks.
#pragma once

#include <map>
#include <mutex>

#include "base/bytes.h"
#include "base/descriptor.h"

namespace pledger {

inline constexpr size_t kDiskBlockBytes = 4096;  // Direct reads and writes are of whole blocks.

struct alignas(kDiskBlockBytes) DirectBuffer {
  std::array<uint8_t, 1 << 20> bytes;
};

// Whether the kernel says that a descriptor with `O_DIRECT` really has it. ext4 with `data=journal`
// takes the flag, and reads the page cache all the same.
bool reads_from_the_disk(int direct);

// Remembers the latest write to each block of one file. Any thread may call it.
class ReadBack {
 public:
  struct Piece {
    uint64_t offset = 0;
    size_t size = 0;
    uint64_t print = 0;
  };
  using Pieces = std::map<uint64_t, Piece>;  // By block.

  // `direct` reads the file around the page cache. It is -1 if the file system cannot.
  explicit ReadBack(int direct) : direct_(direct) {}

  // Before a write, since one that fails may leave any part of itself.
  void forget(uint64_t offset, size_t size);
  void remember(uint64_t offset, ByteView written);

  // Take the pieces before a sync, and look for them after it. `unreadable` leaves `errno` set.
  enum class Found : uint8_t { all, not_all, unreadable };
  Pieces take();
  Found look_for(const Pieces& pieces) const;

 private:
  Descriptor direct_;
  std::mutex mutex_;
  Pieces unsynced_;
};

}  // namespace pledger
