#include "disk/read_back.h"

#include <fcntl.h>
#include <isa-l/crc64.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace pledger {
namespace {

constexpr uint64_t kLongestStepInBlocks = 16;  // Past a wider gap, another read is cheaper.

// Not a validator's CRC-32C: all records of one length that end in that checksum have the same one,
// so the record that a dropped write left in place would pass for the new one.
uint64_t print_of(ByteView bytes) { return crc64_ecma_refl(0, bytes.data(), bytes.size()); }

}  // namespace

bool reads_from_the_disk(int direct) {
  struct statx status{};
  return direct >= 0 && ::statx(direct, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) == 0 &&
         (status.stx_mask & STATX_DIOALIGN) != 0 && status.stx_dio_offset_align != 0;
}

void ReadBack::forget(uint64_t offset, size_t size) {
  if (size == 0) return;
  const std::scoped_lock lock(mutex_);
  unsynced_.erase(unsynced_.lower_bound(offset / kDiskBlockBytes),
                  unsynced_.upper_bound((offset + size - 1) / kDiskBlockBytes));
}

void ReadBack::remember(uint64_t offset, ByteView written) {
  const std::scoped_lock lock(mutex_);
  while (!written.empty()) {
    const size_t size = std::min(written.size(), kDiskBlockBytes - offset % kDiskBlockBytes);
    unsynced_[offset / kDiskBlockBytes] = {offset, size, print_of(written.first(size))};
    offset += size;
    written = written.subspan(size);
  }
}

ReadBack::Pieces ReadBack::take() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(unsynced_, {});
}

ReadBack::Found ReadBack::look_for(const Pieces& pieces) const {
  if (direct_.get() < 0 || pieces.empty()) return Found::all;
  const auto buffer = std::make_unique_for_overwrite<DirectBuffer>();
  const size_t most_blocks = buffer->bytes.size() / kDiskBlockBytes;
  for (auto first = pieces.begin(); first != pieces.end();) {
    auto end = std::next(first);
    while (end != pieces.end() && end->first < first->first + most_blocks &&
           end->first - std::prev(end)->first <= kLongestStepInBlocks) {
      ++end;
    }
    const uint64_t start = first->first * kDiskBlockBytes;
    const size_t size = (std::prev(end)->first + 1) * kDiskBlockBytes - start;
    const ssize_t count = ::pread(direct_.get(), buffer->bytes.data(), size, start);
    if (count < 0) return Found::unreadable;
    const ByteView found = ByteView(buffer->bytes).first(count);
    for (; first != end; ++first) {
      const Piece& piece = first->second;
      if (piece.offset - start + piece.size > found.size() ||
          print_of(found.subspan(piece.offset - start, piece.size)) != piece.print) {
        return Found::not_all;
      }
    }
  }
  return Found::all;
}

}  // namespace pledger
