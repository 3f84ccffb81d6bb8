// Looking host names up with the system's resolver. It blocks.
#pragma once

#include <optional>
#include <span>

#include "net/address.h"

namespace pledger::net {

// An IP address of the host. Of a name with both kinds it is the IPv4 one, so that a server that
// listens on a name and a relay that calls it agree.
std::optional<std::string> look_up(const std::string& host);

// With its host looked up, or unchanged if the name is not found.
Address prefer_ipv4(const Address& address);

// Gives the resolver time for those names that this process has yet to look up, so that a slow name
// server is not taken for silent hosts. Connections then use its answers.
void await_first_lookups(std::span<const Address> addresses);

}  // namespace pledger::net
