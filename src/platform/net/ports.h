#pragma once

#include <cstdint>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"

namespace pledger::net {

// Consecutive free ports, kept from other reservations and from outgoing connections for as long
// as this object lives. Servers in any process may listen on them meanwhile.
class ReservedPorts {
 public:
  static Result<ReservedPorts> reserve(unsigned count);

  uint16_t first() const { return first_; }

 private:
  explicit ReservedPorts(uint16_t first) : first_(first) {}
  bool hold_next();

  uint16_t first_;
  std::vector<Descriptor> sockets_;
};

}  // namespace pledger::net
