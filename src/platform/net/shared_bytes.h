#pragma once

#include <memory>

#include "base/bytes.h"

namespace pledger::net {

// Immutable, so that many connections can send it with no copy of their own.
using SharedBytes = std::shared_ptr<const Bytes>;

inline SharedBytes share(Bytes bytes) { return std::make_shared<const Bytes>(std::move(bytes)); }
inline SharedBytes share(std::string_view text) { return share(to_bytes(as_bytes(text))); }

}  // namespace pledger::net
