// The requests that cost validators and relays the most, and their sender next to nothing.
#pragma once

#include "cluster/layout.h"
#include "net/http.h"

namespace pledger::flood {

struct Kind {
  std::string name;
  double share = 0;                        // Of the requests that are sent.
  std::vector<net::HttpRequest> requests;  // Made once, and sent again and again.
  bool is_invalid = false;                 // Validators mark their replies to it, for the relay.
};

// It copies committed transactions from the feed, so it waits until there are some. The last kind
// is the one that reads the feed.
Result<std::vector<Kind>> make_costly_calls(const cluster::Layout& layout, const net::Tls& member);

}  // namespace pledger::flood
