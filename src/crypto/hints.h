// Nearly all the work of decoding a point is one square root. Whoever is given the root can check
// it instead, so one machine finds it for many, and none of them has to trust it.
#pragma once

#include "crypto/group.h"

namespace pledger::crypto {

struct CiphertextHint {
  PointHint ephemeral;
  PointHint masked;
};

// Their time depends on the points, which must not be secret.
PointHint hint_for(const PointBytes& bytes);
CiphertextHint hint_for(const CiphertextBytes& bytes);

// What Point::decode gives if the hint is right and the point valid, and otherwise nothing.
std::optional<Point> decode_by_hint(const PointBytes& bytes, const PointHint& hint);

// What Ciphertext::decode gives, whatever the hint. A wrong one only costs time.
std::optional<Ciphertext> decode_with_hint(const CiphertextBytes& bytes,
                                           const CiphertextHint& hint);

}  // namespace pledger::crypto
