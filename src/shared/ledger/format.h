// The ledger's formats, and the sizes that every transaction of one format has.
#pragma once

#include <cstddef>
#include <cstdint>

namespace pledger::ledger {

// In format 1 each request spent a nullifier. Format 2 has request keys and larger boxes. Format 3
// has hints, leaves that cover their rows, outlines and loans. Format 4 has the sizes of format 3,
// and packs other things in the boxes.
enum class Format : uint8_t { v1 = 1, v2 = 2, v3 = 3, v4 = 4 };

// What a new ledger starts in. This release reads every format, and its wallets write format 2 or 3
// on a ledger that the banks have not switched.
inline constexpr Format kCurrentFormat = Format::v4;
inline constexpr Format kOldestWrittenFormat = Format::v2;

constexpr bool is_known(Format format) { return format >= Format::v1 && format <= kCurrentFormat; }

// In every format.
inline constexpr size_t kNullifiersPerTx = 6;
inline constexpr size_t kNotesPerTx = 3;
// Calls are padded to this, so a longer transcript shows its length to a relay.
inline constexpr size_t kPaddedTranscriptBytes = 1024;
// A member that locks itself, which is public anyway, needs the rest.
constexpr size_t max_transcript_bytes(Format format) {
  return format < Format::v3 ? kPaddedTranscriptBytes : 2560;
}
inline constexpr size_t kPeerBoxBytes = 176;  // Every wallet reads this of every transaction.

// From format 2.
inline constexpr size_t kRequestKeyBytes = 10;
inline constexpr size_t kRequestKeysPerTx = 64;
inline constexpr size_t kOwnBoxBytes = 1600;

struct Shape {
  size_t request_keys = 0;
  size_t own_box_bytes = 0;
};

constexpr Shape shape_of(Format format) {
  return format == Format::v1 ? Shape{0, 528} : Shape{kRequestKeysPerTx, kOwnBoxBytes};
}

}  // namespace pledger::ledger
