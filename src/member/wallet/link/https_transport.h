#pragma once

#include "net/http_client.h"
#include "wallet/link/transport.h"

namespace pledger::wallet {

// With relays, everything goes through them. Without, `validators` has the address of each in the
// charter's order, and they see which member sends what.
struct Endpoints {
  std::vector<net::Address> relays;
  std::vector<net::Address> validators;
  net::Tls tls;
  std::vector<net::Address> feed_relays = {};  // With `relays`: more, that serve only the feed.
  // For a light wallet: a relay gets calls only if its certificate names an operator that has no
  // validator.
  bool needs_independent_relays = false;
  std::shared_ptr<net::Line> line = {};
};

// Connects to a server when it is first needed. Make it on any thread, and use it on `loop`.
std::unique_ptr<Transport> open_https_transport(net::EventLoop& loop,
                                                std::shared_ptr<const Endpoints> endpoints);

}  // namespace pledger::wallet
