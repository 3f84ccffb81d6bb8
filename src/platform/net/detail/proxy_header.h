// The PROXY protocol, versions 1 and 2, by which a proxy that passes TLS on unopened says whose
// each connection is. See https://www.haproxy.org/download/2.8/doc/proxy-protocol.txt.
#pragma once

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/loop.h"
#include "base/result.h"

namespace pledger::net {

struct ClientAddress {
  std::string host;
  std::string network;  // As network_of gives it.
};

struct ProxyHeader {
  size_t size = 0;                      // 0 if the connection begins with something else.
  std::optional<ClientAddress> client;  // None for the proxy's own connection.
};

// Nothing if it needs more of the bytes.
Result<std::optional<ProxyHeader>> parse_proxy_header(ByteView start);

// An IP address, in the one form that `peer_of` gives too. Fails for anything else.
Result<std::string> canonical_ip(const std::string& text);
std::string peer_of(const Descriptor& socket);

// Takes the header off a new connection, if it has one. A connection whose header is malformed or
// late is closed, and `done` never runs.
void take_proxy_header(Loop& loop, Descriptor socket,
                       Callback<Descriptor, std::optional<ClientAddress>> done);

}  // namespace pledger::net
