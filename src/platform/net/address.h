#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pledger::net {

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 address.
  uint16_t port = 0;

  // The same host, `count` ports further on.
  Address plus(unsigned count) const { return {host, static_cast<uint16_t>(port + count)}; }
  bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }
  bool operator==(const Address&) const = default;
};

// HOST:PORT, with an IPv6 address in square brackets.
Result<Address> parse_address(std::string_view text);
std::string to_string(const Address& address);

// A final dot only tells the resolver that a name is complete. Certificates and HTTP have none.
std::string without_final_dot(std::string host);
// Every name under `localhost` means this machine, as RFC 6761 says and browsers and curl do.
std::string name_to_resolve(const std::string& host);

}  // namespace pledger::net
