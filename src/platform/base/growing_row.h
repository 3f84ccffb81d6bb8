#pragma once

#include "base/codec.h"

namespace pledger {

// For the `read_custom` of a stored row, which may end before the fields that its type has gained.
bool read_as_far_as_stored(Decoder& in, auto& row) {
  bool ok = !in.rest().empty();
  boost::pfr::for_each_field(
      row, [&](auto& field) { ok = ok && (in.rest().empty() || in.read(field)); });
  return ok;
}

}  // namespace pledger
