#pragma once

#include "net/mesh.h"

namespace pledger::validator {

// The lane of the mesh that an encoded message takes, so that votes wait behind no body, and bodies
// behind no history.
net::Lane lane_of(ByteView message);

}  // namespace pledger::validator
