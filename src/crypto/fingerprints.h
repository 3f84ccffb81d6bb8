#pragma once

#include "crypto/group.h"

namespace pledger::crypto {

// 64 bits for each point, the same for equal or opposite points. For a few hundred points this is
// several times faster than encoding them. Its time depends on them, so they must not be secret.
std::vector<uint64_t> fingerprints(std::span<const Point> points);

}  // namespace pledger::crypto
