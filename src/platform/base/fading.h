#pragma once

#include <cmath>

#include "base/loop.h"

namespace pledger {

// The share of a count that is left after `age`, if every `span` divides it by e.
inline double fading(Duration age, Duration span) { return std::exp(-1.0 * age / span); }

}  // namespace pledger
