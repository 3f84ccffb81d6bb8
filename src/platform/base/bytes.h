#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace pledger {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

// N bytes whose Tag gives them a meaning: a root passed as a nullifier does not compile.
template <size_t N, class Tag>
struct Blob {
  static constexpr size_t kSize = N;
  std::array<uint8_t, N> bytes{};

  operator ByteView() const { return bytes; }
  bool operator==(const Blob& other) const {
    return std::memcmp(bytes.data(), other.bytes.data(), N) == 0;
  }
  std::strong_ordering operator<=>(const Blob& other) const {
    return std::memcmp(bytes.data(), other.bytes.data(), N) <=> 0;
  }
  template <class H>
  friend H AbslHashValue(H state, const Blob& blob) {
    return H::combine_contiguous(std::move(state), blob.bytes.data(), N);
  }
};

template <class Tag>
using Digest = Blob<32, Tag>;

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
inline Bytes to_bytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

std::string to_hex(ByteView bytes);
std::optional<Bytes> from_hex(std::string_view hex);

}  // namespace pledger
