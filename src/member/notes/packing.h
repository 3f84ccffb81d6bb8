// A dense encoding for what goes in a transaction's boxes. Their size is fixed, so the bytes that a
// request takes decide how many share a proof, and so how many cores a party needs.
#pragma once

#include "base/bytes.h"

namespace pledger::notes {

inline constexpr size_t kMaxPackedTextBytes = 127;

// Seven bits to a byte, lowest first.
size_t packed_size(uint64_t number);
// One byte of length, and then six bits a character if all are from the space to the underscore in
// ASCII, as in nearly every normalised reference. Other text takes its own bytes.
size_t packed_size(std::string_view text);

class Packer {
 public:
  void byte(uint8_t value) { bytes_.push_back(value); }
  void number(uint64_t value);
  void text(std::string_view value);  // Of at most kMaxPackedTextBytes.
  void raw(ByteView value) { bytes_.insert(bytes_.end(), value.begin(), value.end()); }
  void sized(ByteView value);  // Behind its length.

  Bytes take() { return std::move(bytes_); }

 private:
  Bytes bytes_;
};

// After a read that fails, `ok` is false for good and reads give zeros. So a caller checks once.
class Unpacker {
 public:
  explicit Unpacker(ByteView input) : rest_(input) {}

  bool ok() const { return ok_; }
  bool has_more() const { return ok_ && !rest_.empty(); }
  void reject() { ok_ = false; }

  uint8_t byte();
  uint64_t number(uint64_t most);  // Fails on a larger one.
  std::string text();
  void raw(std::span<uint8_t> out);
  Bytes sized();

 private:
  ByteView take(size_t size);

  ByteView rest_;
  bool ok_ = true;
};

}  // namespace pledger::notes
