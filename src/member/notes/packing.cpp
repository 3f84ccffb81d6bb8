#include "notes/packing.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace pledger::notes {
namespace {

constexpr uint8_t kTopBit = 0x80;  // Of a number: more follows. Of a text's length: it is narrow.
constexpr uint8_t kLowBits = 0x7F;
constexpr size_t kNarrowBits = 6;

bool is_narrow(std::string_view text) {
  return std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '_'; });
}

size_t narrow_bytes(size_t characters) { return (characters * kNarrowBits + 7) / 8; }

}  // namespace

size_t packed_size(uint64_t number) { return (std::bit_width(number | 1) + 6) / 7; }

size_t packed_size(std::string_view text) {
  return 1 + (is_narrow(text) ? narrow_bytes(text.size()) : text.size());
}

void Packer::number(uint64_t value) {
  for (; value > kLowBits; value >>= 7) byte(static_cast<uint8_t>(value) | kTopBit);
  byte(static_cast<uint8_t>(value));
}

void Packer::text(std::string_view value) {
  PLEDGER_CHECK(value.size() <= kMaxPackedTextBytes);
  const bool narrow = is_narrow(value);
  byte(static_cast<uint8_t>(value.size()) | (narrow ? kTopBit : 0));
  if (!narrow) return raw(as_bytes(value));
  uint32_t waiting = 0;
  size_t bits = 0;
  for (const char c : value) {
    waiting |= static_cast<uint32_t>(c - ' ') << bits;
    for (bits += kNarrowBits; bits >= 8; bits -= 8, waiting >>= 8) {
      byte(static_cast<uint8_t>(waiting));
    }
  }
  if (bits > 0) byte(static_cast<uint8_t>(waiting));
}

void Packer::sized(ByteView value) {
  number(value.size());
  raw(value);
}

ByteView Unpacker::take(size_t size) {
  if (size > rest_.size()) reject();
  if (!ok_) return {};
  const ByteView taken = rest_.first(size);
  rest_ = rest_.subspan(size);
  return taken;
}

uint8_t Unpacker::byte() {
  const ByteView taken = take(1);
  return ok_ ? taken[0] : 0;
}

uint64_t Unpacker::number(uint64_t most) {
  uint64_t value = 0;
  for (size_t shift = 0; shift < 63; shift += 7) {
    const uint8_t next = byte();
    value |= uint64_t{static_cast<uint8_t>(next & kLowBits)} << shift;
    if (value > most) break;
    if ((next & kTopBit) == 0) return value;
  }
  reject();
  return 0;
}

std::string Unpacker::text() {
  const uint8_t head = byte();
  const size_t length = head & kLowBits;
  if ((head & kTopBit) == 0) return std::string(as_text(take(length)));
  std::string text;
  uint32_t waiting = 0;
  size_t bits = 0;
  for (const uint8_t next : take(narrow_bytes(length))) {
    waiting |= uint32_t{next} << bits;
    for (bits += 8; bits >= kNarrowBits && text.size() < length; bits -= kNarrowBits) {
      text.push_back(static_cast<char>(' ' + waiting % (1 << kNarrowBits)));
      waiting >>= kNarrowBits;
    }
  }
  return text;
}

void Unpacker::raw(std::span<uint8_t> out) { std::ranges::copy(take(out.size()), out.begin()); }

Bytes Unpacker::sized() { return to_bytes(take(number(rest_.size()))); }

}  // namespace pledger::notes
