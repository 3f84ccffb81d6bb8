// The outbound proxy that the environment names, by the conventions of curl.
#pragma once

#include <optional>

#include "net/address.h"

namespace pledger::net {

// It is asked for a tunnel with CONNECT, so it sees only what any observer of the link would.
struct Proxy {
  Address address;
  std::string credentials;  // USER:PASSWORD, or empty.
};

// `url` is as in HTTPS_PROXY, and `exceptions` as in NO_PROXY. This machine is never reached
// through a proxy. Fails with `bad_proxy`.
Result<std::optional<Proxy>> choose_proxy(const std::string& host, std::string_view url,
                                          std::string_view exceptions);
Result<std::optional<Proxy>> proxy_for(const std::string& host);  // By the environment.

std::string tunnel_request(const Proxy& proxy, const Address& server);

}  // namespace pledger::net
