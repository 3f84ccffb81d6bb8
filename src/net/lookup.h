#pragma once

#include "net/address.h"

namespace pledger::net {

// For whoever can use only one of a name's addresses. Replaces the name with its IPv4 address if it
// has one, since servers listen on 0.0.0.0 by default. It blocks.
Address prefer_ipv4(const Address& address);

}  // namespace pledger::net
