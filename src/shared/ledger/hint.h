// From format 3 a row's peer tag is a hint, by which a member finds its rows without their salts.
// It has the low bits of the anchor's number, one part for the sender and one for the receiver.
// notes/hints.h says how the parts are made.
#pragma once

#include <bit>

#include "ledger/transaction.h"

namespace pledger::ledger {

class Hint {
 public:
  enum class Side : uint8_t { own, peer };
  using Part = uint32_t;
  static constexpr size_t kPartBits = 29;
  static constexpr Part kPartMask = (Part{1} << kPartBits) - 1;

  explicit Hint(const Tag& tag) : bits_(std::bit_cast<uint64_t>(tag)) {}
  Hint(SealNumber anchor, Part own, Part peer)
      : bits_((own & kPartMask) | uint64_t{peer & kPartMask} << kPartBits |
              anchor << kAnchorShift) {}

  Tag tag() const { return std::bit_cast<Tag>(bits_); }
  Part part(Side side) const { return bits_ >> (side == Side::own ? 0 : kPartBits) & kPartMask; }
  // The anchor of a row of `seal`. An act's rows name none, and give any number.
  SealNumber anchor_in(SealNumber seal) const {
    return seal - 1 - (seal - 1 - (bits_ >> kAnchorShift)) % kWindowSeals;
  }

 private:
  static constexpr size_t kAnchorShift = 2 * kPartBits;
  static_assert(kWindowSeals == uint64_t{1} << (64 - kAnchorShift));

  uint64_t bits_;
};

// A part that came twice under one anchor would link two transactions in public. So the ledger
// takes each as one more request key.
inline std::array<RequestKey, 2> keys_of(const Hint& hint, SealNumber anchor) {
  const auto key_of = [&](Hint::Side side) {
    const Hint::Part part = hint.part(side) << 1 | static_cast<Hint::Part>(side);
    RequestKey key;
    std::memcpy(key.bytes.data(), &part, sizeof part);
    std::memcpy(key.bytes.data() + sizeof part, &anchor, RequestKey::kSize - sizeof part);
    return key;
  };
  return {key_of(Hint::Side::own), key_of(Hint::Side::peer)};
}

}  // namespace pledger::ledger
